package views

import (
	"context"
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A dashboard that is opened sends all of its panels at once, over one window. Scanning for each, and
// building their views at the next refresh, costs several times as much as one build for all of them.
// So once dashboardPanels new queries have come together, all get their views at first sight.
const (
	dashboardPanels = 3
	// togetherWithin is too short for a person to ask one query after another.
	togetherWithin = 100 * time.Millisecond
)

// firstSights is the latest run of queries that were never seen before. It needs the set's lock.
type firstSights struct {
	since    time.Time
	together int
	// early has those that came too soon to tell.
	early []earlyPanel
}

type earlyPanel struct {
	*view
	plan *sql.Plan
}

// noteFirstSight takes in such a query, whose view may be nil.
func (set *viewSet) noteFirstSight(v *view, q *query, now time.Time) {
	f := &set.firstSights
	if now.Sub(f.since) > togetherWithin {
		*f = firstSights{since: now}
	}
	f.together++
	if !set.isOpeningDashboard() {
		if v != nil && q.job.Plan.Bytes <= ordinaryPlanBytes && slides(q.job.Plan, math.MaxInt64) {
			f.early = append(f.early, earlyPanel{v, q.job.Plan})
			q.early, q.earlyUntil = v, f.since.Add(togetherWithin)
		}
		return
	}
	// Their queries may scan. Without a view now, each would wait for a build of its own at the next refresh.
	for _, p := range f.early {
		if !p.active && !set.panelLimit.pacesBuilds(now) && isPanel(p.plan, q.snapshots) && scanEffort(q.snapshots, p.plan.Range) >= smallScan && set.setPlan(p.view, p.plan) {
			p.opened = now
			set.activate(p.view, now)
		}
	}
	f.early = nil
}

// awaitCompany is for a query without a view. Before a large scan on busy processors, it waits to see whether it was the first of a dashboard.
func (q *query) awaitCompany(ctx context.Context) {
	if q.early == nil || q.job.Held || q.set.manager.hasTimeToSpare() || scanEffort(q.snapshots, q.job.Plan.Range) < smallScan {
		return
	}
	beat.Sleep(ctx, time.Until(q.earlyUntil))
	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	if q.early.active {
		q.view = q.early
	}
}

// isOpeningDashboard reports whether a new query is most likely one of a dashboard's panels.
func (set *viewSet) isOpeningDashboard() bool { return set.firstSights.together >= dashboardPanels }

// isPanel reports whether one of a dashboard's queries should share the build of the others. A long window does if it has few more rows.
func isPanel(plan *sql.Plan, snapshots []scan.Snapshot) bool {
	const mostMore = 2
	recent := sql.Range{Min: plan.Now - panelWindow, Max: plan.Now}
	return slides(plan, panelWindow) || slides(plan, math.MaxInt64) && scanEffort(snapshots, plan.Range) <= mostMore*scanEffort(snapshots, recent)
}
