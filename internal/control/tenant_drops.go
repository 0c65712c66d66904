package control

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// WouldDropTenant reports whether DropTenant would now count as a new call that has a tenant to drop, and dates it.
func (a *Admin) WouldDropTenant(ctx context.Context, name string) (bool, idempotency.Date, error) {
	r := record{Op: opDropTenant, Tenant: name}
	if err := a.view.Sync(ctx); err != nil {
		return false, idempotency.Date{}, err
	}
	a.view.mu.RLock()
	_, known := a.view.machine.Calls[r.keyOf(clock.ArrivalOf(ctx).Key)]
	isNew := !known && a.view.machine.wouldChange(&r)
	a.view.mu.RUnlock()
	if !isNew {
		return false, idempotency.Date{}, nil
	}
	date, err := a.view.Clock.DateOfCall(ctx, clock.MaxLife)
	return err == nil, date, err
}

// newTenantID counts the tenant that a record creates.
func (m *Machine) newTenantID(pos logtypes.Position, r record) shard.TenantID {
	// After an accepted loss, the numbers that the lost records gave out may still own data.
	m.LastTenant = max(m.LastTenant, shard.TenantID(logtypes.StartOfHistory(pos.History()))) + 1
	if !r.isV4() {
		return m.LastTenant
	}
	return m.LastTenant.Randomized(uint32(xxh3.HashString(r.Request)))
}

var errAwaitsPurges = apierr.New(apierr.Unavailable,
	"the cluster is checking its tenants after an accepted loss: try again, and if this lasts, run 'shardlog recover --accept-loss' again")

// AwaitsPurges reports whether the log has lost records since the shards' purges were last read. The lost records may have
// dropped a tenant, so no tenant's token is accepted until FinishLostDrops has been called.
func (v *View) AwaitsPurges() bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	isNoted := max(v.machine.ClusterVersion, v.FoundedAt) >= version.V4 // An earlier log lacks PurgesRead until its upgrade is finalized.
	return isNoted && v.position.History() > v.machine.PurgesRead.History()
}

// FinishLostDrops drops the tenants that shards have purged, and ends AwaitsPurges. readPurges asks the shards.
func (a *Admin) FinishLostDrops(ctx context.Context, readPurges func(context.Context) (map[shard.TenantID]logtypes.Time, error)) error {
	if err := a.view.Sync(ctx); err != nil {
		return err
	}
	r := record{Op: opGiveUpTenants}
	if position := a.view.Position(); a.view.AwaitsPurges() {
		r.PurgesRead = position
	}
	purged, err := readPurges(ctx)
	if err != nil {
		return err
	}
	r.Purged = purged
	return a.giveUp(ctx, r)
}

// GiveUpTenants drops tenants by their ids. Each has the time at which a shard purged it, or
// zero if it is to go only if the control log does not know it.
func (a *Admin) GiveUpTenants(ctx context.Context, purged map[shard.TenantID]logtypes.Time) error {
	return a.giveUp(ctx, record{Op: opGiveUpTenants, Purged: purged})
}

func (a *Admin) giveUp(ctx context.Context, r record) error {
	if err := a.view.Sync(ctx); err != nil {
		return err
	}
	r.Purged = maps.Clone(r.Purged)
	maps.DeleteFunc(r.Purged, func(id shard.TenantID, _ logtypes.Time) bool { return a.view.Dropped(id) })
	if len(r.Purged) == 0 && r.PurgesRead == 0 {
		return nil
	}
	if err := a.submit(ctx, r); err != nil {
		return err
	}
	return a.view.Sync(ctx)
}

func (m *Machine) giveUpTenants(pos logtypes.Position, at logtypes.Time, purged map[shard.TenantID]logtypes.Time) {
	for _, id := range slices.Sorted(maps.Keys(purged)) {
		switch name, exists := m.tenantNames[id]; {
		case !exists:
			m.Dropped[id] = true
			if !id.IsRandom() {
				m.LastTenant = max(m.LastTenant, id)
			}
		case m.IsLostDrop(id, purged[id]):
			drop := record{Op: opDropTenant, Tenant: name, Audit: auditNote{dropTenantAction, "finished by a recovery"}}
			m.change(pos, at, drop)
			m.audit(pos, at, drop)
		}
	}
}

// LostDrops names the tenants that GiveUpTenants would drop, in order.
func (v *View) LostDrops(purged map[shard.TenantID]logtypes.Time) (names []string) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	for id, at := range purged {
		if v.machine.IsLostDrop(id, at) {
			names = append(names, v.machine.tenantNames[id])
		}
	}
	slices.Sort(names)
	return names
}

// HasLostDrop reports whether the view has a tenant that a shard purged at some time. A counted id that was given out since the
// log's last rollback is left to an operator, because only two logs' stamps tell its tenant from an earlier owner of the id.
func (v *View) HasLostDrop(id shard.TenantID, purged logtypes.Time) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return (id.IsRandom() || logtypes.Position(id).History() < v.position.History()) && v.machine.IsLostDrop(id, purged)
}

// IsLostDrop reports whether the state has a tenant that a shard purged at some time. A random id has only ever had one owner,
// so any purge proves the drop. A log on old disks may have given a counted id out again, so that purge must be later than the tenant.
func (m *Machine) IsLostDrop(id shard.TenantID, purged logtypes.Time) bool {
	name, exists := m.tenantNames[id]
	return exists && purged != 0 && (id.IsRandom() || purged > m.knownSince(name))
}

// knownSince returns the earliest time at which the audit log shows that a tenant had been created.
func (m *Machine) knownSince(tenant string) (since logtypes.Time) {
	for _, e := range slices.Backward(m.Audit) {
		if e.Subject == tenant && e.Action == dropTenantAction {
			break
		}
		if e.Subject == tenant && e.Action != setNodeAction {
			since = e.Time
		}
	}
	if since == 0 && len(m.Audit) > 0 {
		return m.Audit[0].Time
	}
	return since
}
