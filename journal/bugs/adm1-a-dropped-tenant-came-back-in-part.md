# ADM1: An accepted loss brought back parts of a dropped tenant

- Status: fixed
- Kind: wrong answer, deleted data returns
- Found by: a model's outside test
- Test: `TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants` in internal/operator, `TestAPurgeIsRememberedThroughASalvageAndHastensErasure` in internal/writer
- Cost: a shard keeps about 12 bytes for each dropped tenant that it had, and `recover --accept-loss` reads the catalogs once more
- Format: section 181 in `Purge` and catalogs, and the control record `give_up_tenants`, from cluster version 3

## How it showed

The control log lost a tenant's drop, for which some shards had purged. Its token counted what the rest had.

## Cause

A purge left no trace.

## Fix

The catalog notes it, a salvage brings that along, and `recover --accept-loss` drops such tenants again. A control log that came back on old disks can give an id out twice, so the purge must be later than the tenant's first audit entry. Purges from before `finalize` are not noted.
