# S10: Only the home shard bounded its pending deletes

- Status: fixed
- Kind: crash
- Test: `TestPendingDeletesAreCountedInEveryShard` in internal/ingest
- Cost: none

## How it showed

With no compactor, and the only block outside the home shard, all of 3,000 deletes were taken.

## Cause

The home shard forgets a delete once its own blocks have had it, and no other counted.

## Fix

Mended by later work: every shard of the dataset is asked before a delete, and `pending_deletes` holds in each. The test for it had only one shard.
