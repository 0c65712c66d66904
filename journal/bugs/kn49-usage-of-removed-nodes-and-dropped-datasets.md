# KN49: Usage loses a removed node's part, and counts dropped datasets

- Status: partly fixed: dropped datasets still count against `dataset_names` and `partitions_used`
- Kind: availability, wrong usage
- Found by: the manual admitted it
- Test: `TestProcessorTimeOutlastsAQueryNodeAndItsDisk` in test/contract, `TestCPUTotalsOutlastEveryDiskInTurn` in internal/query/activity, `TestADroppedDatasetsEntryStaysSmall` in internal/shard, and `TestADroppedDatasetsNameIsFreedInTheEnd` in internal/ingest, which is expected to fail
- Cost: each query node makes two calls every 10 s, and keeps a second file

## How it shows

`dataset_names` and `partitions_used` only grow. `query_cpu_seconds` falls when a query node is removed or loses its disk.

## Cause

A shard keeps each dataset's versions, to tell late records from a namesake's ([S13](s13-dropped-datasets-stay-in-the-shards.md)). Processor time is kept only in each query node's own file.

## Fix

Each query node gives the next two by name a copy of its time, and of that of lost disks and of nodes that have left. Usage takes the highest figure for each node. A cluster with one query node has no copy. A node that first counted under this release counts twice while it is taken back to d33a325.

A dropped dataset's entry had grown to about 820 bytes in each shard, so that S13's reproduction failed again. What few datasets have is now behind a pointer.

## What is left

Forgetting a dataset was not tried. It needs a floor for versions that all of its shards and a rollback agree on, and a mistake there brings dropped events back.
