package control

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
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

// GiveUpTenants drops tenants by their ids, after an accepted loss. Each has the time at which a shard purged it, or
// zero if it is to go only if the control log does not know it.
func (a *Admin) GiveUpTenants(ctx context.Context, purged map[shard.TenantID]logtypes.Time) error {
	if err := a.view.Sync(ctx); err != nil {
		return err
	}
	purged = maps.Clone(purged)
	maps.DeleteFunc(purged, func(id shard.TenantID, _ logtypes.Time) bool { return a.view.Dropped(id) })
	if len(purged) == 0 {
		return nil
	}
	if err := a.submit(ctx, record{Op: opGiveUpTenants, Purged: purged}); err != nil {
		return err
	}
	return a.view.Sync(ctx)
}

func (m *Machine) giveUpTenants(pos logtypes.Position, at logtypes.Time, purged map[shard.TenantID]logtypes.Time) {
	for _, id := range slices.Sorted(maps.Keys(purged)) {
		switch name, exists := m.tenantNames[id]; {
		case !exists:
			m.Dropped[id], m.LastTenant = true, max(m.LastTenant, id)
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

// HasLostDrop reports whether the log's last rollback has brought back a tenant that a shard purged at some time.
// One that was created since is left to an operator, since only two logs' stamps tell it from an earlier owner of its id.
func (v *View) HasLostDrop(id shard.TenantID, purged logtypes.Time) bool {
	return logtypes.Position(id).History() < v.Position().History() &&
		len(v.LostDrops(map[shard.TenantID]logtypes.Time{id: purged})) > 0
}

// IsLostDrop reports whether the state has a tenant that a shard purged at some time. The purge
// must be later than the tenant, since a log that came back on old disks may have given the id out again.
func (m *Machine) IsLostDrop(id shard.TenantID, purged logtypes.Time) bool {
	name, exists := m.tenantNames[id]
	return exists && purged > m.knownSince(name)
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
