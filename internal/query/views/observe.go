package views

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file tells the policy of the queries that come, and carries out its choice of views. All of it needs the set's lock.

// observe takes in a query that this node is serving, and returns its view if that is maintained.
func (set *viewSet) observe(q *query, shards []logtypes.Shard, at policy.Moment) *view {
	if !set.follows(shards, at.Now) {
		return nil
	}
	v, repeated := set.remember(q.job.Plan, at)
	lacksAlerts := set.onStandby && !set.hasAlerts()
	q.repeated = repeated
	if v != nil {
		v.NoteCoverage(q.coverage)
		q.summarized, q.needsNoView = v.NeedsNone || v.Summarized && !v.Active, v.NeedsNone
		v.ForRule = v.ForRule || q.job.CPU.Priority() == admit.Alert
	}
	if !repeated {
		set.noteFirstSight(v, q, at)
	}
	switch {
	case q.summarized:
		set.deactivate(v)
		v.standby = false
	case v != nil && (v.Active || set.admits(v, q, set.firstSights.together, at)):
		q.scansCold = set.holdBack(v, q, at.Now)
		if !q.scansCold {
			set.maintain(v, q, at.Now)
			q.scansCold = v.AwaitsFill() && policy.IsInvestment(v.Scan)
		}
	}
	if policy.HasPaused(set.asked, at.Now) {
		set.askedSince = at.Now
	}
	set.asked = at.Now
	// The shards' queries now come here, and would otherwise each find this node cold in turn.
	if set.onStandby && policy.TakesOver(func() int64 { return q.scanWork(sql.AllTime) }, at) {
		set.takeOver(at.Now)
		if lacksAlerts && set.hasAlerts() && policy.IsInvestment(q.scanWork(policy.AlertWindow(q.job.Plan.Now))) {
			set.orderFill()
		}
	}
	if v == nil || !v.Active {
		return nil
	}
	return v
}

func (set *viewSet) admits(v *view, q *query, together int, at policy.Moment) bool {
	c := set.candidate(q.job.Plan, q)
	c.Together, c.Repeated, c.Standby, c.New = together, q.repeated, v.standby, q.job.CPU.Priority() == admit.New
	admission := set.manager.policy.Admit(&v.View, c, &set.capacity, at)
	q.crowdedOut = admission == policy.CrowdedOut
	return admission == policy.Admitted
}

// candidate describes a plan by the snapshots of a query.
func (set *viewSet) candidate(plan *sql.Plan, q *query) policy.Candidate {
	hasLender := func() bool {
		return set.maintainer != nil && slices.ContainsFunc(set.maintainer.active, func(v *view) bool {
			return !v.Cold && v.Matches(plan) && engine.Derivable(plan, v.plan)
		})
	}
	resumes := set.asked.Sub(set.askedSince) < policy.ResumeWithin && slices.ContainsFunc(q.snapshots, func(s scan.Snapshot) bool { return len(s.Slices) > 0 })
	return policy.Candidate{Plan: plan, Together: set.firstSights.together, Resumes: resumes, Scan: q.scanWork, HasLender: hasLender,
		Active: set.describeActive}
}

// describeActive returns what the policy knows of the active views, in the order of maintainer.active.
func (set *viewSet) describeActive() []*policy.View {
	if set.maintainer == nil {
		return nil
	}
	views := make([]*policy.View, len(set.maintainer.active))
	for i, v := range set.maintainer.active {
		v.Awaited, views[i] = v.interest.running.Load() > 0, &v.View
	}
	return views
}

// maintain keeps a view active for a run of its query.
func (set *viewSet) maintain(v *view, q *query, now time.Time) {
	if !set.setPlan(v, q.job.Plan) {
		return
	}
	set.activate(v, now)
	v.Upkeep = 0
	if v.Active && v.spreader == nil && q.job.Spreader != nil && v.Length() == policy.LongWindow {
		v.spreader, v.spreaderBytes = q.job.Spreader, q.job.Spreader.Bytes()
	}
	if v.Scan < policy.LargeScan {
		v.Scan = q.scanWork(q.job.Plan.Range)
	}
}

// scanWork estimates what a plain scan of a window costs.
func (q *query) scanWork(window sql.Range) (work int64) {
	for i := range q.snapshots {
		for b := range q.snapshots[i].BlocksBetween(window.Min, window.Max) {
			work += policy.RowsPerOpenedBlock + b.RowsBetween(window.Min, window.Max)
		}
	}
	return work
}

// firstSights is the latest run of queries that were never seen before.
type firstSights struct {
	since    time.Time
	together int
	// early has those that came too soon to tell whether they are a dashboard's.
	early []earlyPanel
}

type earlyPanel struct {
	*view
	plan *sql.Plan
}

// noteFirstSight takes in such a query, whose view may be nil.
func (set *viewSet) noteFirstSight(v *view, q *query, at policy.Moment) {
	f := &set.firstSights
	if at.Now.Sub(f.since) > policy.TogetherWithin {
		*f = firstSights{since: at.Now}
	}
	f.together++
	if !policy.IsDashboard(f.together) {
		if v != nil && !v.Summarized && !v.IsAlert() && policy.MayBePanel(q.job.Plan) {
			f.early = append(f.early, earlyPanel{v, q.job.Plan})
			q.early, q.earlyUntil = v, f.since.Add(policy.TogetherWithin)
		}
		return
	}
	// Without a view now, each would wait for a build of its own at the next refresh.
	for _, p := range f.early {
		c := set.candidate(p.plan, q)
		c.Early = true
		if !p.Active && set.manager.policy.Admit(&p.View, c, &set.capacity, at) == policy.Admitted && set.setPlan(p.view, p.plan) {
			set.activate(p.view, at.Now)
		}
	}
	f.early = nil
}

// takeOver activates the views that were on standby. Panels take long to build, and so wait
// until queries have kept coming: one may come just because another node failed to read a block.
func (set *viewSet) takeOver(now time.Time) {
	lasting := now.Sub(set.askedSince) >= set.manager.limits.TakeOverAfter
	set.onStandby = false
	for v := range set.all {
		switch {
		case !v.standby:
		case lasting || v.Length() == policy.ShortWindow:
			v.Slide(now)
			set.activate(v, now)
		default:
			set.onStandby = true
		}
	}
}

// review drops the views that the policy no longer wants. work is that of the step which has just ended.
func (mt *maintainer) review(occasion policy.Occasion, work int64) {
	r := policy.Review{Occasion: occasion, Active: mt.set.describeActive(), Work: work}
	r.Surge = occasion != policy.AfterStep && mt.cfg.CPU.Shedding()
	drops := mt.policy.Review(r, &mt.set.capacity, mt.moment())
	var dropped []*view
	for _, i := range drops.Excess {
		mt.active[i].shed.Store(true)
	}
	for _, i := range slices.Concat(drops.Unpaid, drops.Excess) {
		dropped = append(dropped, mt.active[i])
	}
	for _, v := range dropped {
		if v.Active {
			mt.counts.Add(tally.Shed, 1)
			mt.set.deactivate(v)
		}
	}
}
