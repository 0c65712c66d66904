# TJ2: Upkeep takes the room that the rewrite of a grown state needs

- Status: open
- Kind: hang
- Test: `TestUpkeepLeavesTheRoomToRewriteAStateThatHasGrown` in internal/log/core is expected to fail
- Cost: None
- Known issue: On a full log disk, the records of upkeep, such as readers' pins, may use the room that is kept for what the shards' states have gained since the last rewrite. If over 4 MiB of them come while the logs are not trimmed, as while the retention worker is away, no rewrite fits afterwards. On a majority of log nodes, writes, deletes and drops then wait until room is made on the disks or the states shrink. Nothing is lost. Keep the retention worker running and the log disks well short of full.

**How it showed.** On one node with a fake disk, at production's settings, whose state had grown by 4 MiB and which had nothing free but the reserve. It took 8.5 MB of upkeep. Five minutes after a trim it had not rewritten, and refused every record.
Before [CN2's fix](cn2-a-rewrite-outgrows-its-disk.md) that case ended in a rewrite that ran out of room. It was not tried on a cluster.

**Cause.** `checkHealth` leaves the states' growth out of the room that upkeep must leave, since only upkeep can shrink a state that has outgrown its disk. That is right for deletes that await collection. But no upkeep shrinks the lists of live blocks, the rules or the dashboards.

**What was tried.** Without that allowance this test passes, and `TestAStateThatOutgrewItsDiskCanStillShrink` fails.

**What is left to try.** Allow for the growth only if the state did not fit when it was measured, or have the machine say which part of its estimate upkeep can remove.
