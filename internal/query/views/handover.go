package views

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is all that moving shards between nodes needs of views.

// Maintained reports whether a plan has a view of a shard here, and whether its query has come more than once.
func (m *Manager) Maintained(id shard.DatasetID, s logtypes.Shard, plan *sql.Plan) (maintained, repeated bool) {
	if !policy.CanHaveView(plan) {
		return false, false
	}
	plans := viewedPlans(plan)
	m.withMaintainer(id, s, func(mt *maintainer) {
		for _, plan := range plans {
			if v := mt.set.find(plan); v != nil && v.Active {
				maintained, repeated = true, repeated || v.Period != 0
			}
		}
	})
	return maintained, repeated
}

// StandBy notes a query that was served elsewhere at some time, or here before a restart. Unless
// it has come here since, it has no view until the shards' queries start coming here.
func (m *Manager) StandBy(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan, seen time.Time) {
	m.withViews(id, shards, plan, seen, func(set *viewSet, v *view) {
		if !v.Seen.After(seen) {
			set.standBy(v)
		}
	})
}

// Relieve is StandBy for a query that has been served here, and has gone back to its own node.
func (m *Manager) Relieve(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan, seen time.Time) {
	m.withViews(id, shards, plan, seen, (*viewSet).standBy)
}

func (set *viewSet) standBy(v *view) {
	set.deactivate(v)
	v.standby, set.onStandby = true, true
}

// Warm builds the views of a query that was served elsewhere at some time, and is about to come here.
// It reports whether there is nothing left to wait for. Calling it again keeps them alive. Paced builds take only spare time.
func (m *Manager) Warm(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan, seen time.Time, paced bool) (warm bool) {
	warm, now := true, time.Now()
	m.withViews(id, shards, plan, seen, func(set *viewSet, v *view) {
		v.Slide(now)
		set.activate(v, now)
		if paced {
			set.warmed = now
		}
		warm = warm && !(v.Active && v.Cold)
	})
	return warm
}

// isOnlyWarming reports whether no query waits for the set's builds. It needs set.mu.
func (set *viewSet) isOnlyWarming(now time.Time) bool {
	return now.Sub(set.warmed) < policy.WarmingLasts && now.Sub(set.asked) > policy.WarmingLasts
}

// withViews calls f with the plan's views in each group of the shards, if there is room for them.
func (m *Manager) withViews(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan, seen time.Time, f func(*viewSet, *view)) {
	for _, plan := range viewedPlans(plan) {
		m.withOwnViews(id, shards, plan, seen, f)
	}
}

func (m *Manager) withOwnViews(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan, seen time.Time, f func(*viewSet, *view)) {
	if !policy.CanHaveView(plan) {
		return
	}
	for key, group := range m.groupsOf(id, shards) {
		m.withSet(key, group, func(set *viewSet) {
			// The dataset may have grown since.
			if len(group) > len(set.shards) || set.maintainer == nil {
				set.follows(group, time.Now())
			}
			v := set.find(plan)
			if v == nil || v.Seen.Before(seen) {
				at := m.moment()
				at.Now = seen
				v, _ = set.remember(plan, at)
				if v == nil {
					return
				}
				v.Period, v.Stride = 0, 0 // This was no run, and says nothing of their pace.
			}
			if v.plan != nil || set.setPlan(v, plan) {
				f(set, v)
			}
		})
	}
}
