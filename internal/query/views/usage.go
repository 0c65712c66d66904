package views

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// usage is the memory that views hold, by tenant. Its lock is taken last.
type usage struct {
	mu      sync.Mutex
	bytes   int64
	tenants map[shard.TenantID]*tenantUsage
	// rows is what the closed segments of so many flows hold besides. They get the room that is left.
	rows, flows int64
	// evicting is held by whoever is making room, so that two don't both drop a view for it.
	evicting sync.Mutex
}

type tenantUsage struct {
	views int
	bytes int64
	// largePlans is the excess of its views' plans, whether or not those are maintained.
	largePlans int64
}

// setPlan gives a view a plan or nil. If the tenant has no room for the plan, it ends the view's
// maintenance instead and reports false. It needs the set's lock.
func (set *viewSet) setPlan(v *view, plan *sql.Plan) bool {
	m := set.manager
	fits := m.usage.holdPlans(set.dataset.Tenant, policy.PlanExcess(plan)-policy.PlanExcess(v.plan), m.budget.LargePlans())
	if fits {
		if more := policy.PlanBytes(plan) - policy.PlanBytes(v.plan); more != 0 {
			m.charge(set.dataset.Tenant, more)
		}
		v.plan = engine.Counted(plan)
		return true
	}
	set.deactivate(v)
	v.standby = false
	set.setPlan(v, nil)
	return false
}

func (u *usage) holdPlans(id shard.TenantID, more, most int64) bool {
	if more == 0 {
		return true
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	t := u.tenants[id] // which is there while the tenant has a view
	if more > 0 && t.largePlans+more > most {
		return false
	}
	t.largePlans += more
	return true
}

// change needs u.mu.
func (u *usage) change(id shard.TenantID, views int, bytes int64) {
	t := u.tenants[id]
	if t == nil {
		t = &tenantUsage{}
		u.tenants[id] = t
	}
	t.views, t.bytes, u.bytes = t.views+views, t.bytes+bytes, u.bytes+bytes
	if *t == (tenantUsage{}) {
		delete(u.tenants, id)
	}
}

// admit counts another view of a tenant, unless it has too many.
func (u *usage) admit(id shard.TenantID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if t := u.tenants[id]; t != nil && t.views >= policy.MaxViews {
		return false
	}
	u.change(id, 1, policy.ViewBytes)
	return true
}

func (u *usage) dismiss(id shard.TenantID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.change(id, -1, -policy.ViewBytes)
}

// Bytes returns the memory that views hold.
func (m *Manager) Bytes() int64 {
	m.usage.mu.Lock()
	defer m.usage.mu.Unlock()
	return m.usage.bytes + m.usage.rows
}

// needed leaves out the kept rows, which give way.
func (u *usage) needed() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bytes
}

func (m *Manager) charge(id shard.TenantID, bytes int64) {
	m.usage.mu.Lock()
	defer m.usage.mu.Unlock()
	m.usage.change(id, 0, bytes)
	m.cfg.Lend(m.usage.bytes + m.usage.rows)
}

// keepRows notes what a flow's closed segments held, and what they hold now.
func (u *usage) keepRows(before, now int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.rows, u.flows = u.rows+now-before, u.flows+min(now, 1)-min(before, 1)
}

// room returns what a step of the set may use now.
func (mt *maintainer) room(rate float64, at policy.Moment) policy.Room {
	seen := policy.Usage{
		Budget: mt.budget, OwnRowBytes: mt.rowBytes.Load(), RowBudget: mt.cfg.RowBytes(), StepBytes: mt.cfg.StepBytes,
		Slots: mt.cfg.CPU.Slots(),
	}
	u := &mt.usage
	u.mu.Lock()
	seen.Bytes, seen.Tenants, seen.RowBytes, seen.Flows = u.bytes, len(u.tenants), u.rows, u.flows
	if t := u.tenants[mt.set.dataset.Tenant]; t != nil {
		seen.TenantBytes = t.bytes
	}
	u.mu.Unlock()
	return mt.limits.Room(seen, rate, at)
}

// greediest returns the tenants that hold an equal share or more, the largest first, if views hold more than they may.
func (m *Manager) greediest() (ids []shard.TenantID) {
	u, allowed := &m.usage, m.budget.EvictAbove(m.moment())
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes <= allowed {
		return nil
	}
	for id, t := range u.tenants {
		if t.bytes*int64(len(u.tenants)) >= u.bytes {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b shard.TenantID) int { return cmp.Compare(u.tenants[b].bytes, u.tenants[a].bytes) })
	return ids
}

// freeCapacity drops the largest views of the tenants that hold most, until the rest fit. All of their
// panels go before any ordinary alert. A tenant with less than an equal share loses nothing.
func (m *Manager) freeCapacity() {
	if !m.usage.evicting.TryLock() {
		return
	}
	defer m.usage.evicting.Unlock()
	for {
		ids := m.greediest()
		evictPanel := func(id shard.TenantID) bool { return m.evictLargest(id, true) }
		if len(ids) == 0 || !slices.ContainsFunc(ids, evictPanel) && !m.evictLargest(ids[0], false) {
			return
		}
	}
}

// evictLargest counts the plans that a set keeps for views which are not maintained as one more view.
func (m *Manager) evictLargest(id shard.TenantID, sparesAlerts bool) (evicted bool) {
	var in *viewSet
	var largest *view // nil for those plans
	var most int64
	for _, set := range m.allSets() {
		if set.dataset.Tenant != id {
			continue
		}
		var idlePlans int64
		set.mu.Lock()
		for v := range set.all {
			if !v.Active {
				idlePlans += policy.PlanBytes(v.plan)
			} else if bytes := v.bytes + policy.PlanBytes(v.plan); bytes > most && !(sparesAlerts && m.budget.Spares(&v.View, bytes)) {
				in, largest, most = set, v, bytes
			}
		}
		set.mu.Unlock()
		if idlePlans > most {
			in, largest, most = set, nil, idlePlans
		}
	}
	if in == nil {
		return false
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if largest == nil {
		in.dropIdlePlans()
		return true
	}
	in.ban(largest, tally.Evicted)
	if !largest.Active {
		largest.standby = false
		in.setPlan(largest, nil)
	}
	if in.maintainer != nil {
		in.maintainer.recharge()
	}
	return true
}

func (set *viewSet) dropIdlePlans() {
	for v := range set.all {
		if !v.Active {
			v.standby = false
			set.setPlan(v, nil)
		}
	}
}

// OnStandby returns how many queries would get views if their shards' queries came here.
func (m *Manager) OnStandby() (count int) {
	for _, set := range m.allSets() {
		set.mu.Lock()
		for v := range set.all {
			if v.standby {
				count++
			}
		}
		set.mu.Unlock()
	}
	return count
}

// unpublished is the bytes that steps under way have added to panes. Views are charged, and
// evicted, only when a step ends, and one step can build thousands of them.
type unpublished struct {
	mu      sync.Mutex
	bytes   int64
	tenants map[shard.TenantID]int64
}

// add returns the node's total, and whether the tenant has at least an equal share of it.
func (u *unpublished) add(id shard.TenantID, bytes int64) (total int64, greedy bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.bytes += bytes
	u.tenants[id] += bytes
	if u.tenants[id] == 0 {
		delete(u.tenants, id)
	}
	return u.bytes, u.tenants[id]*int64(len(u.tenants)) >= u.bytes
}
