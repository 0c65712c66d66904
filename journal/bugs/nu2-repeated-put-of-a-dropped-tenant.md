# NU2: A repeated PUT of a tenant that had been dropped since got 503 for an hour

- Status: fixed
- Kind: hang
- Test: `TestARepeatedPutOfATenantSucceedsAfterItsDrop` in internal/control
- Cost: none

## How it showed

A tenant was created under a key, and dropped. Each repeat under that key got 503, "dropped meanwhile", which tells a client to repeat it again.

## Cause

That answer is from before calls had keys, when a repeat would have created the tenant again. Under a key it changes nothing.

## Fix

The repeat succeeds, as its first try did, and the tenant stays dropped.
