# OPR2: After a rewind, an accepted loss brought a dropped tenant back

- Status: fixed
- Kind: deleted data returns, access
- Found by: a model's outside test
- Test: `TestARewindKeepsTheOrderOfATenantAndItsPurges` in internal/node, `TestARewindTakesTokensAndTheAuditLogBack` in test/backup
- Cost: the audit entries that wrong clocks dated all show the backup's time, as the shards' do

## How it showed

A tenant was created while the clocks were a year ahead. After `backup --rewind` and a restore it was dropped, and the control log lost the drop. Nothing finished it, and its token could write.

## Cause

A purge shows a [lost drop](adm1-a-dropped-tenant-came-back-in-part.md) only if it is later than the tenant's first audit entry. The rewind left the control state's times ahead.

## Fix

The audit entries go back to the backup's time. So do the shards' purges: one of an id's earlier owner would otherwise be later than the present tenant, and have it dropped. A purge that showed a lost drop before the rewind stays, so that it still does.

[OPR3](opr3-a-rewind-lengthened-tokens.md) has the state's other times. A cluster that an earlier build has restored keeps its entries ahead.
