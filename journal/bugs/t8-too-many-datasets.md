# T8: 200,000 datasets kept the workers busy for ever

- Status: fixed
- Kind: hang
- Test: `TestDatasetsAreCountedOverAllNodes` in internal/ingest
- Cost: none

## How it showed

The compactor and the retention worker each burned 1.4 cores.

## Cause

Nothing bounded their number.

## Fix

Mended by later work: the quotas `datasets` and `dataset_names` ([quotas.md](../quotas.md)).
