# NW3: A delete's first try struck in shards that had left the dataset at its repeat

- Status: fixed
- Kind: lost data
- Test: `TestARepeatWithoutAKeyReachesEveryShardOfItsFirstTry` in internal/writer
- Cost: One more entry in the home shard, for 2 minutes, for each condition that is deleted without a key

## How it showed

A delete without a key was paused after its home shard had it. The dataset shrank, the delete was repeated, and the dataset grew and was filled again. The first try woke, and took the new events in the shards that had joined.

## Cause

A shard voids a late copy because it has seen the repeat, and the repeat went only to the shards that the dataset had then.

## Fix

The home shard remembers the widest span of such a delete for as long as a try can live, and gives a repeat that span.
