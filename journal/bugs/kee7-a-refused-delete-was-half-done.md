# KEE7: OPS20's guard refused a delete that had struck in other shards

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAGuardOfVersionOneStopsNoDeleteHalfway` and `TestAGuardOfVersionOneRefusesADeleteWholeWhicheverShardLost` in internal/dataset

**Settled.** The home alone says when the last rollback of version 1 was, before anything is written, and no copy carries a guard. So the probes are gone. For a key window after such a rollback, an opaque key is refused even if no batch has come. See [Repeats by position](../repeats-by-position.md).

The rest of this page is from before that.

**How it showed.** After a restore by ab18a17 and an upgrade, a replayed delete got 422, and most events were gone.

**Cause.** Each shard judged its own copy, after the home had taken the delete.

**Fix.** Every shard is first given the probe that a drop sends. A loss of version 1 put all shards on guard, so a home that lost nothing is asked when the last one was, and the probes are sent if the key may be older.

**What remains.** Before `upgrade finalize` the home can't be asked that. And a shard's first batch may come between the probe and the copy. A replay must spare that batch and a new delete may take it, but their records are the same, and the home has the delete by then. Both give the 422 which says that other shards may have the delete. `TestAGuardOfVersionOneStopsNoDeleteHalfway` and `TestBeforeFinalizeAGuardOfVersionOneRefusesADeleteWhole` are expected to fail. A fence around the delete was not tried.
