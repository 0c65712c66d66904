# ADM7: A drop kept a delete's condition past `erase_within`

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestADropDoesNotPutOffTheErasureOfACondition` in internal/writer
- Cost: log nodes rewrite their files within a minute of an erasure in a dataset that has had a drop
- Format: section 180 in `Collected` and catalogs, from cluster version 3

## How it showed

A dataset with `erase_within` of 10 minutes got a delete and a drop. The condition stayed in the logs' files.

## Cause

The log's deadline came from the settings, which the drop had reset.

## Fix

After a drop or a purge it is the shortest that any dataset can ask for.
