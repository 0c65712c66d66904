package views

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// Scan evaluates the job's plan over exactly the visible rows of the snapshots, from
// views where it can. Unless the job is Held, it may move on to later snapshots, which
// the result then has.
func (m *Manager) Scan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) (scan.Result, error) {
	if job.NoResultCache || !policy.CanHaveView(job.Plan) || scan.HasSamples(snapshots) {
		return m.cfg.Scanner.Scan(ctx, job, snapshots)
	}
	if bands := job.Plan.Bands(); bands != nil {
		return m.scanBands(ctx, job, bands, snapshots)
	}
	var result scan.Result
	var queries []query
	summaries := m.newCoverer(ctx, job, snapshots)
	err := guard.Run(func() (err error) {
		// All groups are observed before any is read, so that their builds run side by side.
		queries = m.observe(job, snapshots, summaries)
		result, err = m.scanGroups(ctx, job, snapshots, queries, summaries)
		return err
	})
	if _, panicked := errors.AsType[*guard.Panic](err); panicked {
		for _, q := range queries {
			m.banLater(q.set, q.view)
		}
	}
	return result, err
}

// banLater drops a view that a query had to do with when it panicked. The fault may lie in its panes, and would then end every query that reads them.
func (m *Manager) banLater(set *viewSet, v *view) {
	if v == nil {
		return
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	m.spawn(func(context.Context) {
		set.mu.Lock()
		defer set.mu.Unlock()
		set.ban(v, tally.Failed)
	})
}

func (m *Manager) scanGroups(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot, queries []query, summaries *coverer) (scan.Result, error) {
	var total scan.Result
	var unserved []scan.Snapshot
	if !job.Hedge {
		m.wish(job, snapshots, slices.ContainsFunc(queries, func(q query) bool { return q.repeated }))
	}
	keepsResults := false
	for i := range queries {
		q := &queries[i]
		if q.summarized && !q.needsNoView && !job.Hedge {
			defer m.admitLater(*q)
		}
		q.summarized = q.summarized || q.skipsBuild(summaries)
		keepsResults = keepsResults || q.needsNoView && q.repeated
		if q.view == nil && !job.WarmOnly && !q.summarized {
			q.awaitCompany(ctx)
		}
		if q.view != nil {
			q.view.interest.begin()
			defer func() { q.view.interest.end(ctx.Err() != nil) }()
		}
	}
	if at := slices.IndexFunc(queries, func(q query) bool { return q.scansCold }); at >= 0 && !job.WarmOnly {
		defer queries[at].set.queueToScan(ctx)()
	}
	var scanning, waited bool
	for _, q := range queries {
		if q.summarized {
			job.CPU.MarkBounded()
			if q.needsNoView {
				job.CPU.NoteRepeating()
			}
			unserved = append(unserved, q.snapshots...)
			defer m.maybeAudit(&q)
			continue
		}
		q.scanning, q.waited = scanning, waited
		read := q.read
		if job.WarmOnly {
			read = q.readWarm
		}
		result, served, err := read(ctx)
		if q.scanning && !scanning {
			scanning = true
			defer m.waiting.leavePlace(job, time.Now())
		}
		if q.waited && !waited {
			waited = true
			defer m.waiting.count.Add(-1)
		}
		if !served && err == nil {
			unserved = append(unserved, q.snapshots...)
			continue
		}
		err = cmp.Or(err, total.Absorb(ctx, job, result))
		if err != nil || len(total.Failures) > 0 {
			return total, err
		}
	}
	if len(unserved) == 0 {
		return total, nil
	}
	if len(unserved) < len(snapshots) {
		summaries = m.newCoverer(ctx, job, unserved)
	}
	summaries.cover().KeepsResults = keepsResults
	result, err := summaries.cover().Scan(ctx)
	if err != nil {
		return scan.Result{}, err
	}
	result.Snapshots = unserved
	err = total.Absorb(ctx, job, result)
	return total, err
}

// A query is a job's part in one group of shards.
type query struct {
	job       *scan.Job
	snapshots []scan.Snapshot // by shard number
	set       *viewSet
	view      *view // nil if there is none
	// coverage is that of the whole job, unless its window is short.
	coverage policy.Coverage
	// repeated says that the query has come before, and summarized that summaries answer this run.
	// needsNoView says that summaries leave so little to scan that no view is worth keeping.
	repeated, summarized, needsNoView bool
	// scanning is set if it has one of waiting.places, and waited if it is in waiting.count.
	scanning, waited bool
	// scansCold is set for a large alert whose view is yet to be built.
	scansCold bool
	// crowdedOut is set if it would have a view, but for its set's capacity.
	crowdedOut bool
	// early is the view that it gets if enough other new queries come by earlyUntil, or nil.
	early      *view
	earlyUntil time.Time
}

func (m *Manager) observe(job *scan.Job, snapshots []scan.Snapshot, summaries *coverer) (queries []query) {
	var coverage policy.Coverage
	if m.limits.IsLong(job.Plan) {
		coverage = summaries.coverage() // It reads blobs, which must not be done under a set's lock.
	}
	byShard := make(map[logtypes.Shard]*scan.Snapshot, len(snapshots))
	for i := range snapshots {
		byShard[snapshots[i].Shard] = &snapshots[i]
	}
	at := m.moment()
	for key, shards := range m.groupsOf(job.Dataset, slices.Collect(maps.Keys(byShard))) {
		q, blocks := query{job: job, coverage: coverage}, 0
		for _, s := range shards {
			q.snapshots, blocks = append(q.snapshots, *byShard[s]), blocks+len(byShard[s].Blocks)
		}
		if blocks > 0 {
			m.withSet(key, shards, func(set *viewSet) {
				// A hedge says that another node is slow just now, and not that its queries will come here.
				q.set = set
				if job.Hedge {
					q.view = set.find(job.Plan)
				} else {
					q.view = set.observe(&q, shards, at)
				}
			})
		}
		queries = append(queries, q)
	}
	return queries
}

// awaitCompany is for a query without a view. It may wait to see whether it was the first of a dashboard.
func (q *query) awaitCompany(ctx context.Context) {
	if q.early == nil || q.job.Held || !policy.AwaitsCompany(func() int64 { return q.scanWork(q.job.Plan.Range) }, q.set.manager.moment()) {
		return
	}
	beat.Sleep(ctx, time.Until(q.earlyUntil))
	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	if q.early.Active {
		q.view = q.early
	}
}

// bestReading prefers the latest state from which the query is not costly. It returns nil if no state will do.
func (q *query) bestReading(o outlook) (best *state.Reading) {
	request := state.Request{Plan: q.job.Plan, Snapshots: q.snapshots, Changes: o.changes, Held: q.job.Held, Share: q.set.share}
	if q.view != nil {
		request.View = q.view.id
	}
	for _, s := range slices.Backward(o.states) {
		r := s.Read(request)
		if r != nil && !q.isCostly(r) {
			return r
		}
		best = cmp.Or(best, r)
	}
	return best
}

func (q *query) isCostly(r *state.Reading) bool { return q.set.manager.limits.IsCostly(&r.ReadingCost) }

// readFlow serves the query without a view, if the flow has enough of its rows.
func (q query) readFlow(ctx context.Context) (result scan.Result, served bool, err error) {
	if q.set == nil {
		return scan.Result{}, false, nil
	}
	q.view = nil
	o, _ := q.look()
	if o.latest() == nil {
		return scan.Result{}, false, nil
	}
	work := q.scanWork(q.job.Plan.Range)
	if !policy.IsWorthFlow(o.latest().RowsInFlow(), 0, work) {
		return scan.Result{}, false, nil
	}
	r := q.bestReading(o)
	if r == nil || !policy.IsWorthFlow(r.SegmentRows(), r.Backlog, work) {
		return scan.Result{}, false, nil
	}
	return q.serve(ctx, r, o.maintainer)
}

func (q *query) serve(ctx context.Context, r *state.Reading, mt *maintainer) (result scan.Result, served bool, err error) {
	m := q.set.manager
	if q.view != nil && !q.isCostly(r) {
		q.job.CPU.NoteRepeating()
	}
	result, err = m.evaluate(ctx, q.job, r)
	if err != nil {
		return scan.Result{}, false, err
	}
	for s, failure := range result.Failures {
		// The query's own snapshot may do without a block that the epoch needs.
		at := slices.IndexFunc(q.snapshots, func(in scan.Snapshot) bool { return in.Shard == s })
		if q.snapshots[at].Block(failure.Block) == nil || errors.Is(failure.Err, blob.ErrNotFound) {
			q.set.mu.Lock()
			mt.hasten()
			q.set.mu.Unlock()
			return scan.Result{}, false, nil
		}
	}
	q.set.mu.Lock()
	q.set.resets = 0
	mt.backlog.Scanned += r.Backlog
	mt.wakeIfDue()
	q.set.mu.Unlock()
	if q.view == nil {
		result.Stats.BlocksCached = 0 // Clients tell by that whether a query has a view.
		m.counts.Add(tally.ServedFromFlow, 1)
	} else {
		m.counts.Add(tally.Served, 1)
	}
	if r.Uses(tally.SliceRead) {
		m.counts.Add(tally.SliceServed, 1)
	}
	m.maybeAudit(q)
	return result, true, nil
}

// evaluate adds up a reading.
func (m *Manager) evaluate(ctx context.Context, job *scan.Job, r *state.Reading) (scan.Result, error) {
	slot := job.CPU.Slot()
	defer slot.Release()
	if r.HasStalePanes() {
		if err := slot.Acquire(ctx); err != nil {
			return scan.Result{}, err
		}
		if err := r.Repair(slot.Polite(ctx), job.Memory); err != nil {
			return scan.Result{}, err
		}
		slot.Release()
	}
	shared := r.Shared()
	result, err := m.cfg.Scanner.ScanParts(ctx, job, shared, r.Parts)
	if err != nil || len(result.Failures) > 0 {
		return result, err
	}
	result.Snapshots = r.Snapshots
	if result.Partial == nil {
		result.Partial = shared.NewPartial(job.Memory)
	}
	if err := job.CPU.Admit(ctx, r.SegmentRows()/meta.KeptRowsPerRow); err != nil {
		return scan.Result{}, err
	}
	if err := slot.Acquire(ctx); err != nil {
		return scan.Result{}, err
	}
	portions := r.Portions()
	if err := m.scanPortions(ctx, job, slot, shared, result.Partial, portions); err != nil {
		return scan.Result{}, err
	}
	result.Stats.RowsScanned += state.RowsOf(portions)
	fragments, err := r.AddPanes(slot.Polite(ctx), result.Partial)
	if err != nil {
		return scan.Result{}, err
	}
	result.Stats.BlocksCached += int64(len(portions)) + fragments
	return result, nil
}

// scanPortions adds them to sum, which is a partial of shared. The caller holds slot.
func (m *Manager) scanPortions(ctx context.Context, job *scan.Job, slot *sched.Slot, shared *engine.Shared,
	sum *engine.Partial, portions []state.Portion) error {
	helpers := policy.Helpers(state.RowsOf(portions), m.cfg.CPU.Slots())
	sums := make([]*engine.Partial, 1+helpers)
	sums[0] = sum
	err := together(ctx, job.CPU, slot, len(portions), helpers, func(ctx context.Context, worker, i int) error {
		if sums[worker] == nil {
			sums[worker] = shared.NewPartial(job.Memory)
		}
		return sums[worker].Scan(ctx, portions[i].Block, portions[i].Within)
	})
	for _, other := range sums[1:] {
		if other == nil {
			continue
		}
		if err == nil {
			err = cmp.Or(slot.Yield(ctx), sum.Merge(other))
		}
		other.Release()
	}
	return err
}
