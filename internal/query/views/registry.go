package views

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A view is one plan over one window as it slides. Its fields need its set's lock.
type view struct {
	policy.View
	id state.ViewID
	// plan is that of the latest run. It is nil until there is reason to maintain the view.
	plan *sql.Plan
	// standby is set while another node serves the view.
	standby bool
	// A build is due while buildsDone is below buildsWanted.
	buildsWanted, buildsDone uint64
	// passedOver is set if the latest step of its builder left it for later.
	passedOver bool
	// spreader, which is that of one of its runs, has other nodes help to build a long view. It may be nil.
	spreader      scan.Spreader
	spreaderBytes int64
	// bytes is what its panes hold.
	bytes       int64
	bans        int
	bannedUntil time.Time

	// These need no lock. shed has the steps under way give up on a view that has been crowded out.
	interest interest
	shed     atomic.Bool
}

func (v *view) awaitsBuild() bool { return v.buildsDone < v.buildsWanted }

// interest is what has become of a view's queries.
type interest struct {
	running atomic.Int32
	// gaveUp is set if the last one to end was cancelled or timed out.
	gaveUp atomic.Bool
}

func (i *interest) begin() { i.running.Add(1) }

func (i *interest) end(gaveUp bool) {
	i.gaveUp.Store(gaveUp)
	i.running.Add(-1)
}

func (i *interest) abandoned() bool { return i.running.Load() == 0 && i.gaveUp.Load() }

// A viewSet is the views of one group of a dataset's shards.
type viewSet struct {
	setKey
	manager *Manager

	// mu is taken under a follower's lock, so nothing that holds it may call the replay reader.
	mu sync.Mutex
	// shards are those that queries ask for, sorted. othersSince is when they began to ask for others.
	shards      []logtypes.Shard
	othersSince time.Time
	views       map[sql.Fingerprint][]*view
	lastID      state.ViewID
	// maintainer is nil unless some view is active.
	maintainer *maintainer
	onStandby  bool // whether any view may be
	// askedSince and asked are when the latest run of queries began, and when the last came.
	askedSince, asked time.Time
	// warmed is when a handover last asked for its views.
	warmed      time.Time
	firstSights firstSights
	capacity    policy.Capacity
	// heldBack has its first alerts, until they are built together.
	heldBack []*view
	rent     policy.Rent
	// coldScans has room for each alert that may scan for want of its view. It needs no lock.
	coldScans chan struct{}
	// resets counts the times that steps have failed for good since a query was last served.
	resets int
}

// withSet calls f under the lock of some shards' set, which it makes if need be, unless
// the groups have changed since the key was worked out.
func (m *Manager) withSet(key setKey, shards []logtypes.Shard, f func(*viewSet)) {
	m.mu.RLock()
	for m.sets[key] == nil {
		m.mu.RUnlock()
		m.mu.Lock()
		if m.sets[key] == nil {
			m.sets[key] = &viewSet{setKey: key, manager: m, views: map[sql.Fingerprint][]*view{}, coldScans: make(chan struct{}, policy.ColdScans)}
		}
		m.mu.Unlock()
		m.mu.RLock()
	}
	defer m.mu.RUnlock()
	if slices.ContainsFunc(shards, func(s logtypes.Shard) bool { return m.Anchor(key.dataset, s) != key.anchor }) {
		return
	}
	set := m.sets[key]
	set.mu.Lock()
	defer set.mu.Unlock()
	f(set)
}

// all yields the set's views.
func (set *viewSet) all(yield func(*view) bool) {
	for _, views := range set.views {
		for _, v := range views {
			if !yield(v) {
				return
			}
		}
	}
}

// find returns a plan's view, or nil.
func (set *viewSet) find(plan *sql.Plan) *view {
	for _, v := range set.views[plan.Fingerprint] {
		if v.Matches(plan) {
			return v
		}
	}
	return nil
}

// remember takes in a run. It returns the view, or nil if there is no room for one, and whether there was a run before.
func (set *viewSet) remember(plan *sql.Plan, at policy.Moment) (v *view, repeated bool) {
	v = set.find(plan)
	if v == nil {
		if !set.manager.usage.admit(set.dataset.Tenant) {
			return nil, false
		}
		set.lastID++
		v = &view{View: policy.NewView(plan), id: set.lastID}
		set.views[plan.Fingerprint] = append(set.views[plan.Fingerprint], v)
	}
	repeated = plan.Now != v.Now || v.Period != 0 || v.standby // Another try of one query has the same now().
	v.Note(plan, at)
	return v, repeated
}

// follows reports whether the set is for the shards. It takes in more of them at
// once, as when a dataset grows. It starts afresh with fewer only if that lasts, since
// a coordinator may have an old idea of the dataset, or be leaving out a shard that failed.
func (set *viewSet) follows(shards []logtypes.Shard, now time.Time) bool {
	grown := !slices.ContainsFunc(set.shards, func(s logtypes.Shard) bool { return !slices.Contains(shards, s) })
	if !grown && set.maintainer != nil {
		if set.othersSince.IsZero() {
			set.othersSince = now
		}
		if now.Sub(set.othersSince) < set.manager.limits.RegroupAfter {
			return false
		}
		set.dropAll()
	}
	set.shards, set.othersSince = shards, time.Time{}
	return true
}

// activate has a view maintained. It needs the manager's lock too.
func (set *viewSet) activate(v *view, now time.Time) {
	v.standby = false
	if v.Active || now.Before(v.bannedUntil) {
		return
	}
	if set.maintainer == nil {
		mt := newMaintainer(set)
		if !set.manager.spawn(mt.run) {
			return
		}
		set.maintainer = mt
	}
	v.Active, v.Cold = true, true
	v.shed.Store(false)
	v.buildsWanted++
	set.manager.maintained.Add(1)
	set.maintainer.active = append(set.maintainer.active, v)
	set.maintainer.byID[v.id] = v
	set.maintainer.wakeBuilders()
}

// deactivate ends a view's maintenance. Its panes go with the next step.
func (set *viewSet) deactivate(v *view) {
	if !v.Active {
		return
	}
	v.Active, v.bytes, v.Scan, v.Upkeep = false, 0, 0, 0
	v.spreader, v.spreaderBytes = nil, 0
	set.manager.maintained.Add(-1)
	mt := set.maintainer
	mt.active = slices.DeleteFunc(mt.active, func(other *view) bool { return other == v })
	delete(mt.byID, v.id)
	mt.wake()
	mt.announce()
}

// ban drops a view for a while.
func (set *viewSet) ban(v *view, why tally.Event) {
	if v.Active {
		set.manager.counts.Add(why, 1)
		v.bannedUntil, v.bans = time.Now().Add(policy.Ban(v.bans)), v.bans+1
		set.deactivate(v)
		set.maintainer.hasten()
	}
}

// dropAll drops every view's panes. The next query has them all built again.
func (set *viewSet) dropAll() {
	mt := set.maintainer
	for _, v := range slices.Clone(mt.active) {
		set.deactivate(v)
		v.standby, set.onStandby = true, true
	}
	mt.end()
}

// forget drops the views whose queries have stopped, and reports whether none is left.
func (set *viewSet) forget(now time.Time) (empty bool) {
	if now.Sub(set.firstSights.since) > policy.TogetherWithin {
		set.firstSights.early = nil
	}
	set.heldBack = slices.DeleteFunc(set.heldBack, func(held *view) bool {
		lapsed, _, _ := held.Lapse(now)
		return lapsed
	})
	for key, views := range set.views {
		views = slices.DeleteFunc(views, func(v *view) bool {
			maintenance, standby, gone := v.Lapse(now)
			if maintenance {
				set.deactivate(v)
			}
			v.standby = v.standby && !standby
			if gone || !v.Active && !v.standby && !slices.Contains(set.heldBack, v) {
				set.setPlan(v, nil)
			}
			if gone {
				set.manager.usage.dismiss(set.dataset.Tenant)
			}
			return gone
		})
		set.views[key] = views
		if len(views) == 0 {
			delete(set.views, key)
		}
	}
	return len(set.views) == 0 && set.maintainer == nil
}
