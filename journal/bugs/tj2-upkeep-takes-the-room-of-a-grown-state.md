# TJ2: Upkeep takes the room that the rewrite of a grown state needs

- Status: fixed
- Kind: hang
- Test: `TestUpkeepLeavesTheRoomToRewriteAStateThatHasGrown` in internal/log/core
- Cost: None

**How it showed.** On one node with a fake disk, at production's settings, whose state had grown by 4 MiB and which had nothing free but the reserve. It took 8.5 MB of upkeep. Five minutes after a trim it had not rewritten, and refused every record.
Before [CN2's fix](cn2-a-rewrite-outgrows-its-disk.md) that case ended in a rewrite that ran out of room. It was not tried on a cluster.

**Cause.** `checkHealth` leaves the states' growth out of the room that upkeep must leave, since only upkeep can shrink a state that has outgrown its disk. That is right for deletes that await collection. But no upkeep shrinks the lists of live blocks, the rules or the dashboards.

**Fix.** The allowance applies only once no rewrite fits anyway. Until then upkeep leaves that room.

A log is trimmed only after records of its own, which were upkeep too, so pins could still have used up their room. `Mark`, `Checkpoint`, `Evict` and `Release` now have the purpose `Trims`, and 512 KiB more.
