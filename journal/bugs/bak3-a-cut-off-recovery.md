# BAK3: A recovery that was cut off left a dropped tenant half back

- Status: fixed
- Kind: wrong answer, deleted data returns
- Found by: a model's outside test
- Test: `TestADroppedTenantsTokenNeverWorksAfterAnAcceptedLoss` in test/scenario, `TestAPurgedTenantIsNeverBack` in internal/control, `TestAShardWithoutACopyLocksNoTenantOut` in internal/operator, `TestAWorkerFinishesADropThatTheControlLogLost` in internal/retention, `TestRecoverFinishesTheDropsThatAnEarlierRunLeft` in internal/tools/cli
- Cost: after an accepted loss of the control log, tenants' tokens get 503 until every shard's catalog has been read
- Format: in V4, `give_up_tenants` and the control state have `purges_read`

## How it showed

`recover --accept-loss` was stopped once the logs had resumed. The next run succeeded, but the tenant's token counted a part of its events, and the warnings on datasets were never shown.

## Cause

Only a run that had found logs waiting finished the drops. Once every run and the retention nodes did, the token still worked until one of them had.

## Fix

After a loss of the control log, [tokens wait](../random-tenant-ids.md#tokens-wait) until `recover` or an ingest node has read the shards' purges, and dropped those tenants again.

A shard that no node has can't be asked. `recover --accept-loss` goes on without it, and names it. If it returns with a purge, it gives no snapshot of that tenant, and a retention node finishes the drop.
