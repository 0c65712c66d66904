# TJ1: A full log with a large state does not rewrite away the little that stops its removals

- Status: fixed
- Kind: hang
- Test: `TestAFullLogWithALargeStateTakesRemovalsAfterSomeUpkeep` in internal/log/core, `TestTheReserveTakesBackWhatARewriteFrees` in internal/log/logserver
- Cost: a node that is too full for removals rewrites its states for each 512 KiB of garbage

**How it showed.** On one node with a fake disk, at production's settings, with a state of 20 MiB and nothing free but the reserve. After 35 removals of 30,000 bytes a drop was refused, and still was five minutes after the log was trimmed.
After 140 records of upkeep, so was upkeep. A rewrite would have fitted all along. With an empty state the node recovered each time. The build before [CN2's fix](cn2-a-rewrite-outgrows-its-disk.md) does the same. A real server, with a state of 32 MiB and a cushion of 4 MiB, refused removals likewise. It was not tried on a cluster.

**Cause.** [The reserve](b10-others-took-the-logs-room.md) is 5 MiB beside the states. Removals stop at 4 MiB and upkeep at 1 MiB. But `tickSpace` finds a rewrite worth its cost only for garbage of half of what is live plus 1 MiB, however full the disk is.

**Fix.** A node that refuses removals rewrites for 512 KiB of garbage. That needed two more things:

1. A rewrite on a full disk is written into the reserve, and the other program could take what it freed. The reserve now takes that back as each file is removed. A program that writes in the instant between the two calls can still get some.
2. The headers of a large state's parts look like garbage, about a thousandth of it, so a state of 500 MiB would be rewritten again and again. What a rewrite leaves of those is not counted.

Counting only what was written since the last rewrite failed: entries that it had copied were trimmed afterwards, and never freed.
