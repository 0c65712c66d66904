# LED7: On ext4 disks that root had filled, a restart of the log nodes stopped the cluster

- Status: partly fixed: open, for lack of time, for nodes that don't run as root
- Kind: hang
- Found by: a model's outside test
- Test: `TestAStartTakesTheReserveBackFromRootsBlocks` in internal/log/logserver. Expected to fail: `TestALogIsFreedAfterRootTookItsOwnBlocksToo` in internal/log/logserver
- Cost: none

**How it showed.** A program of root's took the last byte, the 5% that ext4 keeps for root included. The log nodes restarted, and no log recovered, so nothing could be dropped.

**Cause.** The reserve ends with its process, and its room went to root's blocks. Those don't show as free, so the next start did not try to take it back.

**Fix.** A start always tries.

**What remains.** A node that is not root gets nothing back that it frees until root's blocks are whole again, with or without a restart. It would have to write into its reserve's file, and never free it. Until then the operator must free what root took.
