# FNL1: A compactor stayed degraded after a split had healed

- Status: open, no fix tried
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestABlockThatIsNoLongerTriedIsNotReported` in internal/compactor is expected to fail
- Cost: none

**How it showed.** Two of five hosts were cut off for 55 s under load. In 2 of 4 runs a compactor still said "compaction keeps failing" 120 s after the healing. The answers were exact.

**Cause, by reading.** A failure is kept under its job's first block, until that job succeeds here, the block goes, or 6 minutes pass. The same record makes the planner erase first, so forgetting it sooner needs care.

**A lead.** In 3 of the 4 runs, a compactor that had been cut off also logged that blocks can't be read, with the advice to give them up by a delete. `setAside` asks only the node's own view whether they were collected, and that was probably stale.
