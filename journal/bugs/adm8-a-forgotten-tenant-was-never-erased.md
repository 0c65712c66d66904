# ADM8: A tenant that a loss forgot could never be erased

- Status: fixed
- Kind: broken promise
- Found by: a model's outside test
- Test: `TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants` in internal/operator
- Cost: none
- Format: the reply to a recovery has `forgotten_tenants`

## How it showed

The control log lost a tenant's creation. Its events stayed in other shards, and in every backup.

## Cause

Only the ids of dropped tenants are purged.

## Fix

`recover` counts the tenants that only shards know, and `--discard-given-up` marks them as dropped. It waits for that word, since those may be the only copies.
