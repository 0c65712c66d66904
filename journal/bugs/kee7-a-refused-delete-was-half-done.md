# KEE7: OPS20's guard refused a delete that had struck in other shards

- Status: partly fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAGuardOfVersionOneRefusesADeleteWhole` and `TestAGuardOfVersionOneRefusesADeleteWholeWhicheverShardLost` in internal/writer
- Cost: where the home's last rollback was of cluster version 1, a delete under a key writes one more record to each shard, and begins only if all answer. Any other under a key takes one more read, if the dataset has several shards
- Format: the question 233, of cluster version 3

**How it showed.** After a restore by ab18a17 and an upgrade, a replayed delete got 422, and most events were gone.

**Cause.** Each shard judged its own copy, after the home had taken the delete.

**Fix.** Every shard is first given the probe that a drop sends. A loss of version 1 put all shards on guard, so a home that lost nothing is asked when the last one was, and the probes are sent if the key may be older.

**What remains.** Before `upgrade finalize` the home can't be asked that. And a shard's first batch may come between the probe and the copy. A replay must spare that batch and a new delete may take it, but their records are the same, and the home has the delete by then. Both give the 422 which says that other shards may have the delete. `TestAGuardOfVersionOneStopsNoDeleteHalfway` and `TestBeforeFinalizeAGuardOfVersionOneRefusesADeleteWhole` are expected to fail. A fence around the delete was not tried.
