# KN49: Usage loses a removed node's part, and counts dropped datasets

- Status: open
- Kind: availability, wrong usage
- Found by: the manual admitted it
- Test: `TestADroppedDatasetsNameIsFreedInTheEnd` in internal/ingest, which is expected to fail
- Cost: none

## How it shows

`dataset_names` and `partitions_used` only grow. `query_cpu_seconds` falls when a query node is removed or loses its disk.

## Cause

A shard keeps each dataset's versions, to tell late records from a namesake's ([S13](s13-dropped-datasets-stay-in-the-shards.md)). Processor time is kept only in each query node's own file.

## Fix

None was tried. Forgetting a dataset needs a floor for versions that all of its shards and a rollback agree on. Processor time would have to be reported to a log.
