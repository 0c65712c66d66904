# RET3: After a replay period, a new delete needs shards that its dataset has left

- Status: fixed
- Kind: needless refusal
- Found by: a model's outside test of [SND6](snd6-an-opaque-keys-repeat-after-the-period.md)'s fix, whose cost it is
- Test: `TestAfterThePeriodANewDeleteNeedsNoShardThatItsDatasetHasLeft` in internal/dataset

**Settled.** A rollback gives the home the keys of the deletes that only other shards have kept, so no other shard is asked. That needs cluster version 4. See [Repeats by position](../repeats-by-position.md).

The rest of this page is from before that.

**How it showed.** After a restore and `--end-replays`, datasets of 8 partitions were dropped and made again with one. Two of five log nodes stopped. In the 8 of 12 that still answered queries, a new delete under an opaque key got 503.

**Cause.** For two key windows of service after the period, and at least two hours, such a delete asks every shard that the dataset lay on whether it is a repeat.

**Why it stays.** The silent shard may be the only one that has kept the first try, as in `TestAfterThePeriodADeleteIsKnownByAShardThatHasLeft`. The others then look the same for a new delete and for a repeat, so to go on without it would bring back SND6's loss.

**Way round.** A delete under a UUIDv7, or without a key, does not ask.
