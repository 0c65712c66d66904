package views

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxViews bounds the queries that are remembered for one tenant, with or without panes.
	maxViews = 8192
	// viewBytes is about what remembering one takes, and planBytes what its plan adds while it is maintained or on standby.
	viewBytes, planBytes = 256, 5 << 10
	// ordinaryPlanBytes is as sql.Plan counts them.
	ordinaryPlanBytes = 8 << 10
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

// excess is what a plan, which may be nil, takes beyond an ordinary one. A short text can stand for megabytes of constants.
func excess(plan *sql.Plan) int64 {
	if plan == nil {
		return 0
	}
	return int64(max(plan.Bytes-ordinaryPlanBytes, 0))
}

func planSize(plan *sql.Plan) int64 {
	if plan == nil {
		return 0
	}
	return planBytes + excess(plan)
}

// setPlan gives a view a plan or nil. If the tenant has no room for the plan, it ends the view's
// maintenance instead and reports false. It needs the set's lock.
func (set *viewSet) setPlan(v *view, plan *sql.Plan) bool {
	m := set.manager
	fits := m.usage.holdPlans(set.dataset.Tenant, excess(plan)-excess(v.plan), m.cfg.KeepBytes/8)
	if fits {
		if more := planSize(plan) - planSize(v.plan); more != 0 {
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
	if t := u.tenants[id]; t != nil && t.views >= maxViews {
		return false
	}
	u.change(id, 1, viewBytes)
	return true
}

func (u *usage) dismiss(id shard.TenantID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.change(id, -1, -viewBytes)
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

// capacityForRows returns what a flow that holds some closed segments may hold. If there is
// no room for all flows', those with more than an equal share give some up.
func (m *Manager) capacityForRows(held int64) int64 {
	u, allowed := &m.usage, m.cfg.RowBytes()
	u.mu.Lock()
	defer u.mu.Unlock()
	capacity := max(allowed-u.bytes, 0)
	return max(capacity-(u.rows-held), min(held, capacity/max(u.flows, 1)))
}

// allowed is what views may hold now. They cost far more to make again than the cache's columns, and
// so give up only half of the excess. But if that keeps rising they give up nearly all, since a
// process whose heap is full does little but collect garbage.
func (m *Manager) allowed() int64 { return max(m.cfg.KeepBytes-m.cfg.Excess()/2, m.cfg.KeepBytes/16) }

// pressed reports whether a tenant should keep less: memory is getting short, and it
// has more than an equal share.
func (m *Manager) pressed(id shard.TenantID) bool {
	u, allowed := &m.usage, m.allowed()
	u.mu.Lock()
	defer u.mu.Unlock()
	t := u.tenants[id]
	return t != nil && u.bytes > allowed/4*3 && t.bytes*int64(len(u.tenants)) >= u.bytes
}

// greediest returns the tenants that hold an equal share or more, the largest first, if views hold more than they may.
func (m *Manager) greediest() (ids []shard.TenantID) {
	// A view that is dropped makes scans, which take more memory than it did. So as much excess again is first left to the rest of the node.
	u, allowed := &m.usage, max(m.cfg.KeepBytes-max(m.cfg.Excess()-m.cfg.KeepBytes, 0)/2, m.cfg.KeepBytes/4)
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
		evictPanel := func(id shard.TenantID) bool { return m.evictLargest(id, m.cfg.KeepBytes/4) }
		if len(ids) == 0 || !slices.ContainsFunc(ids, evictPanel) && !m.evictLargest(ids[0], 0) {
			return
		}
	}
}

// evictLargest counts the plans that a set keeps for views which are not maintained as one more view.
// It spares alerts that are smaller than leastAlert.
func (m *Manager) evictLargest(id shard.TenantID, leastAlert int64) (evicted bool) {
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
			if !v.active {
				idlePlans += planSize(v.plan)
			} else if bytes := v.bytes + planSize(v.plan); bytes > most && (v.class() > 0 || bytes >= leastAlert) {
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
	in.ban(largest, Evicted)
	if !largest.active {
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
		if !v.active {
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
