# TJ1: A full log with a large state does not rewrite away the little that stops its removals

- Status: open
- Kind: hang
- Test: `TestAFullLogWithALargeStateTakesRemovalsAfterSomeUpkeep` in internal/log/core is expected to fail
- Cost: None
- Known issue: After another program has taken the last byte of a log disk, the node takes only about 1 MiB more of deletes, drops and its own upkeep, beside the cushion that it may hold for writes in flight. It frees that again only once its garbage exceeds half of its shards' states plus 1 MiB, and with states of over 6 MiB (about 90,000 remembered keys) plus twice that cushion, it stops taking records before then. On a majority of log nodes, deletes, drops and at last trims then wait until room is made on the disks or the states shrink. Nothing is lost. Give the logs disks of their own.

**How it showed.** On one node with a fake disk, at production's settings, with a state of 20 MiB and nothing free but the reserve. After 35 removals of 30,000 bytes a drop was refused, and still was five minutes after the log was trimmed.
After 140 records of upkeep, so was upkeep. A rewrite would have fitted all along. With an empty state the node recovered each time. The build before [CN2's fix](cn2-a-rewrite-outgrows-its-disk.md) does the same. A real server, with a state of 32 MiB and a cushion of 4 MiB, refused removals likewise. It was not tried on a cluster.

**Cause.** [The reserve](b10-others-took-the-logs-room.md) is 5 MiB beside the states. Removals stop at 4 MiB and upkeep at 1 MiB. But `tickSpace` finds a rewrite worth its cost only for garbage of half of what is live plus 1 MiB, however full the disk is.

**What was tried.** Also starting a rewrite when the node refuses removals and has 512 KiB of garbage. That one line makes the test pass. It is not merged, for two reasons that are read from the code:

1. A rewrite on a full disk is written into the reserve, which grows back only if that leaves 8 MiB free (`reserveLeaves`). So the other program can take what the rewrite frees, and the node is left with no room for another. Without the rewrite it recovers when its keys expire.
2. The headers of a large state's parts count as garbage, about a thousandth of it, so a state of 500 MiB would be rewritten again and again.

**What is left to try.** That line, with a reserve that takes back at once what a rewrite has drawn from it, and counting only the garbage since the last rewrite. It needs the simulator's nodes to hold a reserve.
