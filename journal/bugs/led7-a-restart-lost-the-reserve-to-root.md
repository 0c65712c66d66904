# LED7: On ext4 disks that root had filled, a restart of the log nodes stopped the cluster

- Status: fixed, from cluster version 4
- Kind: hang
- Found by: a model's outside test
- Test: `TestAStartTakesTheReserveBackFromRootsBlocks`, `TestALogIsFreedAfterRootTookItsOwnBlocksToo` and `TestALogWithoutAnyRoomOutlastsRewritesAndPowerCuts` in internal/log/logserver
- Cost: none

**How it showed.** A program of root's took the last byte, the 5% that ext4 keeps for root included. The log nodes restarted, and no log recovered, so nothing could be dropped.

**Cause.** The reserve ends with its process, and its room went to root's blocks. Those don't show as free, so the next start did not try to take it back.

**Fix.** A start always tries.

That did not help a node that is not root, which gets nothing back that it frees until root's blocks are whole again. From cluster version 4 the reserve outlasts its process, and the node [writes into the reserve's own file](../writing-into-the-reserve.md).
