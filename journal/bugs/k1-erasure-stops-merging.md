# K1: Once erasure fell behind the deletes, small blocks were never merged again

- Status: fixed
- Kind: hang
- Test: `TestABacklogOfErasureDoesNotStopMerges` in internal/compactor/plan, and the checker's `recovers`
- Cost: none

**How it showed.** On four cores a dataset went from 82 to 1,903 blocks in eight minutes, and most queries failed for as long as the load lasted. The checker passed runs in which the blocks grew in the same way.

**Cause.** A block that was due for erasure was left out of merges, and a compactor that is a little behind finds every block due.

**Fix.** A merge that is due keeps its blocks, since it erases too ([starvation.md](../starvation.md)). The checker now fails a run in which a dataset stays above 120 small blocks for each shard. With merging disabled as a planted bug, it reported 1,474 blocks in 6 shards.
