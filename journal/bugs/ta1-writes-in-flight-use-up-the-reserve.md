# TA1: Writes in flight used up a log node's reserve

- Status: fixed
- Kind: hang
- Test: `TestWritesInFlightLeaveTheRoomForRemovals` and `TestAWriteThatFindsTheDiskFullStopsFurtherRecords` in internal/log/logserver, `TestARewriteStopsWhenOthersTakeItsRoom` in internal/log/core; `TestASuddenBurstLeavesTheRoomForRemovals` and `TestABurstOnASmallDiskLeavesTheRoomForRemovals` in internal/log/logserver
- Cost: A log node holds up to 64 MiB more of its disk, if that leaves 256 MiB free. On any disk it holds twice what is in flight beyond 256 KiB, and a frame that needs more waits for one `fallocate`

**How it showed.** `TestALogIsFreedAfterAnotherProgramTookTheLastByte` failed once on a slow machine: its removal was refused for two minutes, with "the log's disks are full".
On starved cores its client sent the record of 2 MiB up to three times, since the reply was slow, and the log took each copy.

**Cause.** The reserve was 5 MiB beside the states, and removals need 4 MiB. Two things could take the difference. Both were made to happen on demand. Which of them struck in that run is not known.

1. The node read its free space every 250 ms. Until then it accepted records, and wrote them a second time as chunks, out of the reserve.
2. A rewrite that had begun on a roomy disk went on copying entries into the reserve. With more entries than that it never ended, and every commit waited behind it.

**Fix.**

- The first write that finds the disk full has the node read its free space at once.
- The reserve has a cushion for what is in flight by then: four times the largest batch so far.
- A rewrite that no longer fits is abandoned ([CN2](cn2-a-rewrite-outgrows-its-disk.md)).

That left a burst larger than any before, and small disks, which had no cushion. An accepted record can't be taken back, so the room for it must be held before it arrives.
Now the server grows the reserve for all that is in flight before it gives the node a frame, from a client or a peer alike. That refuses nothing: a disk without that room takes no records that add anyway. A small disk gets the room back at the next reading.

**The test** now hands its records to the node exactly once, as it had assumed that its client did. What the copies did to it has the tests above.
