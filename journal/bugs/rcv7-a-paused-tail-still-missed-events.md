# RCV7: A tail that was 100 s behind still missed events

- Status: fixed
- Kind: lost from a tail, and counted
- Found by: a model's outside test
- Test: `TestShardsThatJoinATailedDatasetArePinned` in internal/writer, `TestATailsPinLastsMinutesUnlessErasureOrAFullStoreWaits` in internal/retention
- Cost: a read of the home when a dataset grows. A shard that is tailed keeps replaced tables for up to 6 more minutes, and never for over a twentieth of `erase_within`
- Format: the question `AskTailed`, 174, from cluster version 3

## How it showed

During the pause the dataset got more partitions, or another tenant replaced a lookup table in the shard.

## Cause

Nothing pinned the new shards. And a replacement counted as an erasure, for which pins last 30 s.

## Fix

Whoever widens a dataset first pins the new shards, if its home is pinned for tails. That needs the upgrade to be finalized. A replacement no longer shortens pins.
