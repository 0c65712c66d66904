# BCK4: After a short leap, an accepted loss brings a dropped tenant back

- Status: open
- Kind: deleted data returns, access
- Found by: a model's outside test
- Test: `TestAPurgeShowsTheLostDropOfATenantFromAShortLeap` in internal/control is expected to fail
- Cost: none

## How it showed

The clocks leapt a year, a tenant was created, and they were set back within seconds. Later it was dropped and purged, and the control log lost the drop. Nothing finished it, and its token could write.

## Cause

A purge shows a [lost drop](adm1-a-dropped-tenant-came-back-in-part.md) only if it is later than the tenant's first audit entry. That is dated by the agreed time, which followed the leap, and the purge by a stamp. [OPR2](opr2-a-rewind-hid-a-lost-drop.md) mends this only in a rewind.

## What is left

No fix was tried in code. A wrong one drops a live tenant, whose id an earlier owner had before the control log came back on old disks. Two were weighed:

- **Go by the entry's stamp, or by the earliest of the later entries.** The control log's stamps trail just when it has come back on old disks, so the earlier owner's purge could pass for later.
- **Ignore an entry that is dated in the future.** Then any purge of the id counts, the earlier owner's too.

A safe fix needs no clock: a purge would name something random that the tenant got at its creation. That changes both logs' formats.

Until then, drop the tenant again.
