# S13: Dropped datasets stayed in every shard that they had touched, without bound

- Status: fixed
- Kind: crash
- Test: `TestWhatDroppedDatasetsLeaveInTheShardsIsLimited` in internal/ingest, `TestADroppedDatasetsEntryStaysSmall` in internal/shard and `TestACompactorDoesNotLookAtDroppedDatasets` in internal/compactor
- Cost: a new quota; where a tenant has enough names to reach it, widening a dataset first reads up to 256 shards
- Upgrade: A new quota, `partitions_used` (262,144), bounds the shards that a tenant's datasets have ever lain on.

## How it showed

Creating and dropping wide datasets filled every node that holds or replays a shard. The reproduction had come to pass only because of the rate on changes: 127 datasets of 256 partitions still left 14 MiB, so the 10,000 names that are allowed would have left over a gigabyte.

## Cause

A shard keeps about 600 bytes of each dataset that has lain on it, to tell late records from a namesake's. `dataset_names` bounded the names, and `partitions` only the shards of datasets that exist.

## Fix

The quota `partitions_used` bounds those entries, at about 160 MB over all shards. They are still not forgotten: that needs a floor for versions in each shard, and a mistake there would let a late record bring dropped events back.

## The cost grew again

The reproduction allows a compactor that starts anew 25 MiB more for 140 dropped datasets of 256 partitions, and it failed. A profile showed two causes. An entry is a `shard.Dataset`, which had grown from 568 bytes in c1638c7 to 632. And a compactor copied every entry of a shard each time that it looked at that, dropped ones too.

| Change, with those above it | An entry's bytes | More heap, in MiB |
| --- | --: | --: |
| None | 632 | 30, and 38 for 137 datasets in another run |
| The table of sources is behind a pointer, and a compactor's views leave out empty datasets | 568 | 25 |
| Four lists that few datasets have take one word each | 504 | 21 |

Each is one run. No stored byte changes. A short form for dropped datasets would save over half, and was not built: 44 places go through a catalog's datasets.
