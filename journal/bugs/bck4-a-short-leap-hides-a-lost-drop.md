# BCK4: After a short leap, an accepted loss brought a dropped tenant back

- Status: fixed; the rest is a limit ([checked](../runs/review-of-the-first-redesigns.md#limits)): an accepted loss can undo the drop of a tenant from before `finalize` and from a short leap
- Kind: deleted data returns, access
- Found by: a model's outside test
- Test: `TestAPurgedTenantIsNeverBack` and `TestAPurgeOfAForgottenTenantDropsNoOther` in internal/control
- Cost: a tenant's id takes up to 8 bytes in a record, in place of 1 or 2
- Format: in V4, `put_tenant` gives an id with random bits

## How it showed

The clocks leapt a year, a tenant was created, and they were set back within seconds. Later it was dropped and purged, and the control log lost the drop. Nothing finished it, and its token could write.

## Cause

Ids could recur, so a purge showed a [lost drop](adm1-a-dropped-tenant-came-back-in-part.md) only if it was later than the tenant's first audit entry. That is dated by the agreed time, which followed the leap.

## Fix

[Ids never recur](../random-tenant-ids.md), so any purge proves the drop.

## Tenants with counted ids

The control log has tenant 5, whose creation is dated 12:00 and stamped 11:00. A shard has purged tenant 5 at 11:30, and it is now 13:00.

1. The clocks were briefly an hour ahead at 11:00. The tenant was dropped at 11:30, and an accepted loss undid that.
2. An earlier tenant 5 was dropped at 11:30. The control log came back on disks from 11:00, so its stamps trailed, and it gave the id out again at 12:00. An accepted loss followed.

The records are the same, and dropping the tenant in the second would erase a live tenant's events. So it stays, and `recover` tells the operator to repeat what was lost.
