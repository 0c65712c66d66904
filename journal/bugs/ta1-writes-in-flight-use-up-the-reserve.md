# TA1: Writes in flight used up a log node's reserve

- Status: partly fixed
- Kind: hang
- Test: `TestWritesInFlightLeaveTheRoomForRemovals` and `TestAWriteThatFindsTheDiskFullStopsFurtherRecords` in internal/log/logserver, `TestARewriteStopsWhenOthersTakeItsRoom` in internal/log/core; `TestASuddenBurstLeavesTheRoomForRemovals` in internal/log/logserver is expected to fail
- Cost: A log node holds up to 64 MiB more of its disk, if that leaves 256 MiB free.
- Known issue: When another program takes the last byte of a log disk, the records that the node has already accepted come out of its reserve. That has room for 1 MiB of them, and for four times the largest batch since the node started if the disk had 256 MiB to spare. After a larger burst at that very moment, on a majority of log nodes, deletes and drops wait until the logs are trimmed. If it is larger by 3 MiB, trims wait too, until room is made on the disks. Nothing is lost. Give the logs disks of their own.

**How it showed.** `TestALogIsFreedAfterAnotherProgramTookTheLastByte` failed once on a slow machine: its removal was refused for two minutes, with "the log's disks are full".
On starved cores its client sent the record of 2 MiB up to three times, since the reply was slow, and the log took each copy.

**Cause.** The reserve was 5 MiB beside the states, and removals need 4 MiB. Two things could take the difference. Both were made to happen on demand. Which of them struck in that run is not known.

1. The node read its free space every 250 ms. Until then it accepted records, and wrote them a second time as chunks, out of the reserve.
2. A rewrite that had begun on a roomy disk went on copying entries into the reserve. With more entries than that it never ended, and every commit waited behind it.

**Fix.**

- The first write that finds the disk full has the node read its free space at once.
- The reserve has a cushion for what is in flight by then: four times the largest batch so far.
- A rewrite that no longer fits is abandoned ([CN2](cn2-a-rewrite-outgrows-its-disk.md)).

**What is left.** An accepted record can't be taken back, so the room for it must be held before it arrives. A node may have over 32 MiB in flight, and small disks can't spare that.
Closing the gap there would take admitting records only as fast as the cushion grows, on sequencers and followers alike. That was not tried.

**The test** now hands its records to the node exactly once, as it had assumed that its client did. What the copies did to it has the tests above.
