# STL1: A finished delete's repeat waited for a shard that its dataset had left

- Status: fixed
- Kind: lost data
- Found by: a model's outside test of SND6's fix, which caused it
- Test: `TestAfterThePeriodAFinishedDeletesRepeatNeedsNoShardThatItsDatasetHasLeft` in internal/writer
- Cost: after a rollback, a delete's repeat reads each of its shards once more

**How it showed.** After a replay period, the repeat of a new delete got no answer while such a shard was down, and its key aged. On a build with a short window for deletes it then took 48 later events.

**Cause.** Every repeat was dated first, and that asks all the shards that the rollback found the dataset on.

**Fix.** A delete that all of its shards have takes nothing more, so it is not dated. One that only some have was never acknowledged, and still waits (RET3).
