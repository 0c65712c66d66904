# RET1: Retries followed an old route to a dead shard, so events returned or counted twice

- Status: fixed
- Kind: deleted data returns, wrong answer
- Found by: a model's outside test of [HLD1](hld1-a-dropped-datasets-keys-aged.md)'s fix
- Test: `TestARetryLeavesASilentShardThatItsDatasetHasLeft`, and the two that follow it, in internal/ingest
- Cost: a batch that fails at another shard than the home waits up to 2 s more for a read of the home, one at a time for a dataset

**How it showed.** A reply was lost, and the dataset was dropped or shrunk through another ingest node. A shard that it had left was then down for three key windows. Every retry through the first node got 503, and was at last saved as new: in 5 of 36 datasets after a drop, and 4 of 36 after a shrink.

**Cause.** A node kept a settled route until a shard said that it was wrong, which one that is down can't. The key had moved to the home and aged there, since a `Stall` covers only the present read set.

**Fix.** After a failure at the shard that the route gave, the node asks the home. It forgets the route if the home has another, or no dataset. So a node fails the tries that it begins before its first failure, and no later ones.

**Rejected.** To forget the route at every failure is shorter. But while the home is down too, the node could then no longer write to the partitions that serve.
