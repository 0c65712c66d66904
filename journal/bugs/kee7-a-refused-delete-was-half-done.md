# KEE7: OPS20's guard refused a delete that had struck in other shards

- Status: partly fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAGuardOfVersionOneRefusesADeleteWhole` in internal/writer
- Cost: where the home's last rollback was of cluster version 1, a delete under a key writes one more record to each shard, and begins only if all answer

**How it showed.** After a restore by ab18a17 and an upgrade, a replayed delete got 422, and most events were gone.

**Cause.** Each shard judged its own copy, after the home had taken the delete.

**Fix.** Every shard is first given the probe that a drop sends. A shard's first batch that races the delete, or a loss of version 1 that spared the home, still gives the 422 which says that other shards may have the delete.
