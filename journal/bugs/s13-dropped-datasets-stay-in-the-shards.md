# S13: Dropped datasets stayed in every shard that they had touched, without bound

- Status: fixed
- Kind: crash
- Test: `TestWhatDroppedDatasetsLeaveInTheShardsIsLimited` in internal/ingest
- Cost: a new quota; where a tenant has enough names to reach it, widening a dataset first reads up to 256 shards
- Upgrade: A new quota, `partitions_used` (262,144), bounds the shards that a tenant's datasets have ever lain on.

## How it showed

Creating and dropping wide datasets filled every node that holds or replays a shard. The reproduction had come to pass only because of the rate on changes: 127 datasets of 256 partitions still left 14 MiB, so the 10,000 names that are allowed would have left over a gigabyte.

## Cause

A shard keeps about 700 bytes of each dataset that has lain on it, to tell late records from a namesake's. `dataset_names` bounded the names, and `partitions` only the shards of datasets that exist.

## Fix

The quota `partitions_used` bounds those entries, at about 180 MB over all shards. They are still not forgotten: that needs a floor for versions in each shard, and a mistake there would let a late record bring dropped events back.

## Measured again

The reproduction failed once, at 28 MiB for 140 datasets of 256 partitions, which is 820 bytes an entry. Its limit is 25 MiB however many datasets the run gets through, and 140 at 700 bytes come to 24. Another run had 17 MiB for 100, or 700 bytes each.
An entry is a `shard.Dataset` of 568 bytes, as in c1638c7, and its place in a map. So the bound above still holds, to within a fifth. A short form for dropped datasets would save over half, and was not built: 44 places go through a catalog's datasets.
