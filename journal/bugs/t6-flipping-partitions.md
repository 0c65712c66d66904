# T6: Flipping partitions appended every remembered key again

- Status: fixed
- Kind: crash
- Test: `TestChangingBackAndForthWritesEachKeyOnce` and `TestChangesOfPartitionsAreLimited` in internal/ingest
- Cost: none

## How it showed

80 flips with 200,000 keys took log nodes from 79 to 763 MB.

## Cause

Each change handed over all keys, and changes had no rate.

## Fix

Mended by later work: the taking shard is sent only the keys that it lacks, and changes have a rate ([quotas.md](../quotas.md)).
