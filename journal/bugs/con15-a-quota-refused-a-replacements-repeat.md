# CON15: A quota refused a saved replacement's repeat

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestAReplacementsRepeatIsNeverOverQuota` in internal/ingest
- Cost: none

## How it showed

After `value_bytes` was lowered, the repeat got 422 in place of its receipt.

## Cause

The block was built before the key was looked up.

## Fix

After such a refusal the key is looked up, and a repeat goes on without quotas.
