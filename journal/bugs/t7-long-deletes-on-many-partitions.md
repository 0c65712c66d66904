# T7: Ten long deletes on 64 partitions wrote 3.7 GB

- Status: fixed
- Kind: crash
- Test: `TestLongConditionsAreLimitedByTheShardsThatKeepThem` in internal/ingest
- Cost: none

## How it showed

Each had a comment of 1 MB.

## Cause

Every shard keeps a condition's text, and writes it with each checkpoint.

## Fix

Mended by later work: the quotas `delete_condition_bytes` and `pending_delete_bytes`, the second divided by the dataset's width ([quotas.md](../quotas.md)). That division had no test.
