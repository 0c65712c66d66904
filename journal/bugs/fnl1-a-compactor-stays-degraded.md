# FNL1: A compactor stayed degraded after a split had healed

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestABlockIsReportedOnlyWhileItIsTried` and `TestBlocksCollectedBehindAStaleViewAreNotCalledLost` in internal/compactor
- Cost: one read of the log's position for each job that meets a lost block

**How it showed.** Two of five hosts were cut off for 55 s under load. In 2 of 4 runs a compactor still said "compaction keeps failing" 120 s after the healing. Some also advised giving up sound blocks. The answers were exact.

**Causes.** A failure was reported until its job succeeded here, its block went, or 6 minutes passed. And a job called a block lost by the node's own view, which behind a split still had blocks that were rightly collected.

**Fix.** A block is reported only for 15 s after a failure, or while the try that followed it runs. The record stays for the planner, which erases such a dataset first. A loss is confirmed against the log's committed position before it is reported.
