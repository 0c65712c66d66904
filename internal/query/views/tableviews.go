package views

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
)

// A table view keeps one of a busy dataset's summary tables current, over all of a set's shards. No query has its plan. This file
// gives a set those views, and finds the one that answers a query. Package state explains how it is read.

// keepTables has the set maintain its table views for a while longer, if a query shows that it is busy and in use. It needs the set's lock.
func (set *viewSet) keepTables(q *query, at policy.Moment) {
	if !q.repeated && set.maintainer == nil || at.Now.Sub(set.tablesChecked) < policy.TableCheckEvery {
		return
	}
	set.tablesChecked = at.Now
	set.tables = slices.DeleteFunc(set.tables, func(v *view) bool { return !v.Active })
	if !set.manager.limits.WantsTables(set.tableDemand, len(set.tables) > 0, at) {
		return
	}
	for _, plan := range set.manager.tablePlans(q.snapshots) {
		v, _ := set.remember(plan, at)
		if v == nil || !set.setPlan(v, plan) {
			continue
		}
		set.activate(v, at.Now)
		v.MarkTable()
		if v.Active && !slices.Contains(set.tables, v) {
			set.tables = append(set.tables, v)
		}
	}
}

// tablePlans returns those of the table views that a group of shards should have now.
func (m *Manager) tablePlans(snapshots []scan.Snapshot) (plans []*sql.Plan) {
	// Each shard has sets of its own, but they are learned from like rows and the same wishes.
	from, now := slices.IndexFunc(snapshots, func(s scan.Snapshot) bool { return len(s.SummarySets) > 0 }), m.cfg.Now().UnixNano()
	if from < 0 || !m.limits.KeepsTables(recentRows(now, snapshots), len(snapshots), int(m.cfg.Layout.Span(snapshots[from].Route.To))) {
		return nil
	}
	for _, spec := range m.cfg.Scanner.TablesOf(&snapshots[from]).Distinct() {
		if plan, err := spec.Plan(m.limits.TableCell()); err == nil && len(plans) < policy.MaxTableViews {
			plan.Now, plan.Range = now, policy.TableWindow(now)
			plans = append(plans, plan)
		}
	}
	return plans
}

// A tableUse is a table view that answers a plan.
type tableUse struct {
	view  *view
	match summary.Match
}

// A tableCover has a table view for each group of a job's shards.
type tableCover struct {
	policy.Coverage
	uses map[*viewSet]tableUse
}

// tableFor returns the cheapest built table view that answers a need, and the current state. That is nil if there is no such view.
func (set *viewSet) tableFor(need func() (*summary.Need, error)) (best tableUse, current *state.State) {
	set.mu.Lock()
	defer set.mu.Unlock()
	least := int64(math.MaxInt64)
	for _, v := range set.tables {
		if !v.Active || v.Cold {
			continue
		}
		n, err := need()
		if err != nil {
			break
		}
		if match, cost := n.MatchPlan(v.plan); match != nil && cost < least {
			best, least, current = tableUse{v, match}, cost, set.maintainer.current()
		}
	}
	return best, current
}

// buildsTableFor reports whether a table view that answers a plan is being built, and may soon make the plan's own view needless. It needs the set's lock.
func (set *viewSet) buildsTableFor(plan *sql.Plan) bool {
	need, err := summary.NeedOf(plan)
	return err == nil && slices.ContainsFunc(set.tables, func(v *view) bool {
		if !v.Active || !v.Cold {
			return false
		}
		match, _ := need.MatchPlan(v.plan)
		return match != nil
	})
}

// KeepsTableFor reports whether the nodes that serve some shards keep a table view for a need, while new panels keep coming.
func (m *Manager) KeepsTableFor(id shard.DatasetID, snapshots []scan.Snapshot, need *summary.Need) bool {
	groups := map[logtypes.Shard][]scan.Snapshot{}
	for _, s := range snapshots {
		groups[m.Anchor(id, s.Shard)] = append(groups[m.Anchor(id, s.Shard)], s)
	}
	for _, group := range groups {
		if !slices.ContainsFunc(m.tablePlans(group), func(plan *sql.Plan) bool { match, _ := need.MatchPlan(plan); return match != nil }) {
			return false
		}
	}
	return len(groups) > 0
}

// coverByTables returns nil unless table views serve the job in all of its groups that have any block. It fills uses as it goes.
func (m *Manager) coverByTables(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot, need func() (*summary.Need, error),
	uses map[*viewSet]tableUse) *tableCover {
	c := &tableCover{uses: uses}
	var left []scan.Part
	var anchors []logtypes.Shard
	for i := range snapshots {
		anchor := m.Anchor(job.Dataset, snapshots[i].Shard)
		if len(snapshots[i].Blocks) == 0 || slices.Contains(anchors, anchor) {
			continue
		}
		m.mu.RLock()
		set := m.sets[setKey{job.Dataset, anchor}]
		m.mu.RUnlock()
		if set == nil {
			return nil
		}
		use, current := set.tableFor(need)
		if current == nil {
			return nil
		}
		uses[set] = use
		events, parts := current.TableCover(state.Request{View: use.view.id, Plan: job.Plan, Measures: use.match, Share: set.share})
		c.Summarized, left, anchors = c.Summarized+events, append(left, parts...), append(anchors, anchor)
	}
	if c.Summarized == 0 {
		return nil
	}
	c.Left, c.Recent = scan.RowsOf(left), recentRows(job.Plan.Now, snapshots)
	if m.limits.IsWorthCovering(c.Left) {
		summarized := m.cfg.Scanner.SummarizedRows(ctx, job, left)
		c.Summarized, c.Left = c.Summarized+summarized, max(c.Left-summarized, 0)
	}
	if !c.Serves() {
		return nil
	}
	return c
}

// useTable has a query that needs no build read from a table view, if it can. It reports whether it is.
func (q *query) useTable(c *tableCover) bool {
	if c == nil || c.uses[q.set].view == nil {
		return false
	}
	q.view, q.measures, q.summarized = c.uses[q.set].view, c.uses[q.set].match, false
	return true
}

// scanParts scans some of a reading's. What a table view leaves of a long window may be most of it, and is read from summaries.
func (m *Manager) scanParts(ctx context.Context, job *scan.Job, r *state.Reading, parts []scan.Part) (scan.Result, error) {
	if r.IsOfTable() && m.limits.IsWorthCovering(scan.RowsOf(parts)) {
		return m.cfg.Scanner.ScanCovered(ctx, job, r.Shared(), parts)
	}
	return m.cfg.Scanner.ScanParts(ctx, job, r.Shared(), parts)
}

// addTables adds the panes of a table view to a result that has the reading's Parts. The caller holds slot, and still does unless that fails.
func (m *Manager) addTables(ctx context.Context, job *scan.Job, slot *sched.Slot, r *state.Reading, to *scan.Result) error {
	panes, instead, err := r.AddTables(slot.Polite(ctx), to.Partial)
	to.Stats.BlocksCached += panes
	if err != nil || len(instead) == 0 {
		return err
	}
	slot.Release()
	more, err := m.scanParts(ctx, job, r, instead)
	if err != nil {
		return err
	}
	return cmp.Or(to.Absorb(ctx, job, more), slot.Acquire(ctx))
}

// pickTableSample is pickSample for a query that a table view has served, and which keeps its plan. It takes any of the
// panes in its window, or the times after them.
func pickTableSample(q *query, s *state.State) {
	var times sample
	times.offer(q.view.id, sql.Range{Min: s.Cutoff(), Max: math.MaxInt64})
	for p := range s.Samples {
		if p.View == q.view.id && grid.Overlap(p.Times, q.job.Plan.Range) && (!p.Empty || rand.IntN(policy.AuditEmptyPanes) == 0) {
			times.offer(p.View, p.Times)
		}
	}
	q.job.Plan.Range = withMargins(times.times)
}
