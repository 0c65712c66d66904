# T5: One tenant's field names made a shard's state too large to checkpoint

- Status: fixed
- Kind: hang
- Test: `TestFieldNamesAreCountedOverAllShards` and `TestFieldBytesAreCountedOverAllDatasets` in internal/ingest
- Cost: none

## How it showed

70 datasets of 16,000 field names, with a token that could only ingest.

## Cause

Nothing bounded them.

## Fix

Mended by later work: the quotas `field_names` and `field_bytes` ([quotas.md](../quotas.md)). They bound one tenant. The admin still has to size a cluster for the sum of its tenants' limits.
