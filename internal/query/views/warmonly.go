package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is for jobs that are WarmOnly.

// IsCold reports whether the shards have been queried here, and none has a built view for the plan or summaries in its place. Such a
// job can be refused before it reads the log. A panel that has no view goes on, so that it joins the builds under way though it is refused.
func (m *Manager) IsCold(id shard.DatasetID, shards []logtypes.Shard, plan *sql.Plan) (cold bool) {
	plans := viewedPlans(plan)
	for key := range m.groupsOf(id, shards) {
		m.mu.RLock()
		set := m.sets[key]
		m.mu.RUnlock()
		if set != nil && slices.ContainsFunc(plans, func(p *sql.Plan) bool { return !set.isColdFor(p) }) {
			return false
		}
		cold = cold || set != nil
	}
	return cold
}

func (set *viewSet) isColdFor(plan *sql.Plan) bool {
	set.mu.Lock()
	defer set.mu.Unlock()
	v := set.find(plan)
	if v != nil && (v.NeedsNone || v.Summarized || v.Active) {
		return !v.NeedsNone && !v.Summarized && v.Cold
	}
	return !set.capacity.MayTake(plan, time.Now())
}

// readWarm is read for a query that may wait for an advance, as any must after a delete, but for no build.
func (q *query) readWarm(ctx context.Context) (result scan.Result, served bool, err error) {
	if q.set == nil {
		return scan.Result{}, false, nil // These shards have no blocks.
	}
	o, maintained := q.look()
	if q.view == nil || !maintained || o.cold {
		return scan.Result{}, false, sched.ErrBusy
	}
	if r := q.bestReading(o); r != nil && q.isCostly(r) {
		return scan.Result{}, false, sched.ErrBusy
	}
	return q.read(ctx)
}
