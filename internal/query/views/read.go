package views

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A query waits for a step rather than scan gaps that are larger than maxGapPanes panes.
	maxGapPanes = 8
	// rowsPerBlock take as long to scan as the fixed cost of opening a block.
	rowsPerBlock = 4096
	// keptRowsPerRow in the flow take as long to scan as one that must be fetched and decoded.
	keptRowsPerRow = 16
)

// Scan evaluates the job's plan over exactly the visible rows of the snapshots, from
// views where it can. Unless the job is Held, it may move on to later snapshots, which
// the result then has.
func (m *Manager) Scan(ctx context.Context, job *scan.Job, snapshots []scan.Snapshot) (scan.Result, error) {
	if job.NoResultCache || !canHaveView(job.Plan) {
		return m.cfg.Scanner.Scan(ctx, job, snapshots)
	}
	// All groups are observed before any is read, so that their builds run side by side.
	var total scan.Result
	var unserved []scan.Snapshot
	queries := m.observe(job, snapshots)
	for i := range queries {
		q := &queries[i]
		if q.view == nil && !job.WarmOnly {
			q.awaitCompany(ctx)
		}
		if q.view != nil {
			q.view.interest.begin()
			defer func() { q.view.interest.end(ctx.Err() != nil) }()
		}
	}
	var scanning, waited bool
	for _, q := range queries {
		q.scanning, q.waited = scanning, waited
		read := q.read
		if job.WarmOnly {
			read = q.readWarm
		}
		result, served, err := read(ctx)
		if q.scanning && !scanning {
			scanning = true
			defer m.leavePlace(job, time.Now())
		}
		if q.waited && !waited {
			waited = true
			defer m.waiters.Add(-1)
		}
		if !served && err == nil {
			unserved = append(unserved, q.snapshots...)
			continue
		}
		err = absorb(ctx, job, &total, result, err)
		if err != nil || len(total.Failures) > 0 {
			return total, err
		}
	}
	if len(unserved) == 0 {
		return total, nil
	}
	result, err := m.cfg.Scanner.Scan(ctx, job, unserved)
	result.Snapshots = unserved
	return total, absorb(ctx, job, &total, result, err)
}

// absorb adds the outcome for some shards to that for others.
func absorb(ctx context.Context, job *scan.Job, total *scan.Result, more scan.Result, err error) error {
	if err != nil || len(more.Failures) > 0 {
		if total.Partial != nil {
			total.Partial.Release()
		}
		*total = scan.Result{Failures: more.Failures}
		return err
	}
	total.Stats.Add(more.Stats)
	total.Snapshots = append(total.Snapshots, more.Snapshots...)
	if total.Partial == nil || more.Partial == nil {
		total.Partial = cmp.Or(total.Partial, more.Partial)
		return nil
	}
	defer more.Partial.Release()
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return err
	}
	return total.Partial.Merge(more.Partial)
}

// A query is a job's part in one group of shards.
type query struct {
	job       *scan.Job
	snapshots []scan.Snapshot // by shard number
	set       *viewSet
	view      *view // nil if there is none
	// scanning is set if it has a place in Manager.scanning, and waited if it counts among Manager.waiters.
	scanning, waited bool
	// crowdedOut is set if it would have a view, but for its set's panelLimit.
	crowdedOut bool
	// early is the view that it gets if enough other new queries come by earlyUntil, or nil.
	early      *view
	earlyUntil time.Time
}

func (m *Manager) observe(job *scan.Job, snapshots []scan.Snapshot) (queries []query) {
	byShard := make(map[logtypes.Shard]*scan.Snapshot, len(snapshots))
	for i := range snapshots {
		byShard[snapshots[i].Shard] = &snapshots[i]
	}
	now := time.Now()
	m.rush.note(now, m.cfg.CPU.Slots())
	for key, shards := range m.groupsOf(job.Dataset, slices.Collect(maps.Keys(byShard))) {
		q, blocks := query{job: job}, 0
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
					q.view = set.observe(&q, shards, now)
				}
			})
		}
		queries = append(queries, q)
	}
	return queries
}

// A reading is a plan for getting a query's result from a state. Each row that its snapshots
// show in the window is in exactly one of: the panes, the portions, the parts, the outliers in unkept, and the late rows that the panes and kept owe.
type reading struct {
	state     *state
	contents  *contents
	snapshots []scan.Snapshot
	panes     []*pane
	// portions are the rows of the segments that stand in for panes, and kept has their shares.
	portions []portion
	kept     []share
	// unkept has the times that neither covers.
	unkept []ranges
	// parts are the on-time rows in those, and the blocks that came after the epoch.
	parts []scan.Part
	// backlog is what those blocks cost to scan, in small blocks.
	backlog int64
	// gapRows is about what the rows cost that panes could cover, in rows of blocks.
	gapRows int64
	// costly says that the parts are too many rows, and stale that a repair would lessen them.
	costly, stale bool
}

// bestReading returns nil if no state will do.
func (q *query) bestReading(n news) (best *reading) {
	for _, s := range slices.Backward(n.states) {
		r := q.readingOf(s, n.changes)
		if r != nil && (best == nil || !r.costly) {
			best = r
		}
		if r != nil && !r.costly {
			break
		}
	}
	return best
}

// readingOf returns nil if the query cannot be served from a state.
func (q *query) readingOf(s *state, changes [][]change) *reading {
	c, window := s.views[q.view], q.job.Plan.Range
	if q.view == nil {
		c = q.set.newContents(s.epoch, q.job.Plan)
	}
	if c == nil || len(s.snapshots) != len(q.snapshots) {
		return nil
	}
	r := &reading{state: s, contents: c, snapshots: slices.Clone(q.snapshots)}
	for i := range r.snapshots {
		base, at := &s.snapshots[i], &r.snapshots[i]
		// In another generation, records may have been replayed that the changes lack.
		if base.Shard != at.Shard || base.Generation != at.Generation || base.Position > at.Position && q.job.Held {
			return nil
		}
		if base.Position > at.Position {
			*at = *base
		}
		if droppedBetween(base, at) {
			return nil
		}
		for _, change := range between(changes[i], base.Position, at.Position) {
			if change.block == nil {
				return nil // The panes have rows that this delete hides.
			}
			if within := at.Visible(change.block, window); !within.Empty() {
				r.parts = append(r.parts, scan.Part{Snapshot: base, Block: change.block, Within: within})
				r.backlog += 1 + int64(change.block.Rows)/rowsPerBlock
			}
		}
	}
	floor := floorOf(r.snapshots)
	var gaps []sql.Range
	r.panes, gaps = cover(c.panes, window, func(p *pane) bool {
		stale := !s.repairable(c, p)
		r.stale = r.stale || stale
		return p.times.Min >= floor && !stale
	})
	r.addGaps(gaps, &q.set.manager.sizes)
	return r
}

// addGaps has the rows of some ranges read from the flow where it has them, and otherwise from blocks.
func (r *reading) addGaps(gaps ranges, z *sizes) {
	rows, times := make([]int64, len(gaps)), slices.Repeat(ranges{sql.NoTime}, len(gaps))
	count := func(some int64, within sql.Range) {
		gap := sort.Search(len(gaps), func(i int) bool { return gaps[i].Max >= within.Min })
		rows[gap], times[gap] = rows[gap]+some, hull(times[gap], within)
	}
	var unkept ranges
	for _, gap := range gaps {
		kept, rest := r.state.coverKept(gap, r.contents.needs, floorOf(r.snapshots))
		unkept = append(unkept, rest...)
		for _, s := range kept {
			before := len(r.portions)
			r.kept, r.portions = append(r.kept, s.share), s.appendPortion(r.portions, s.times)
			if s.times.Max <= r.state.cutoff {
				count(rowsOfPortions(r.portions[before:])/keptRowsPerRow, s.times)
			}
		}
	}
	// A window's two ends are looked for apart, since weeks of blocks may lie between them.
	past := unkept.overlapping(sql.Range{Min: math.MinInt64, Max: r.state.cutoff})
	r.addBlocks(past, count)
	r.addBlocks(unkept[len(past):], count)
	var weight float64
	for i := range gaps {
		if rows[i] > 0 {
			r.gapRows, weight = r.gapRows+rows[i], weight+float64(rows[i])*max(secondsOf(times[i]), 1)
		}
	}
	r.costly = r.gapRows > z.waitRows && weight > maxGapPanes*z.paneLimit
}

// addBlocks tells count of the rows that it adds up to the cutoff.
func (r *reading) addBlocks(gaps ranges, count func(rows int64, within sql.Range)) {
	if len(gaps) == 0 {
		return
	}
	r.unkept = append(r.unkept, gaps)
	for b := range r.state.blocksIn(gaps.hull()) {
		for _, gap := range gaps.overlapping(b.times) {
			within := r.snapshots[b.snapshot].Visible(b.block, gap.Intersect(b.times))
			if !within.Empty() {
				r.parts = append(r.parts, scan.Part{Snapshot: &r.state.snapshots[b.snapshot], Block: b.block, Within: within})
			}
			within.Max = min(within.Max, r.state.cutoff)
			if !within.Empty() {
				count(b.rowsIn(within), within)
			}
		}
	}
}

// allPortions adds those that are only worked out for the reading that is chosen: the outliers, and the late rows.
func (r *reading) allPortions(window sql.Range) []portion {
	all := r.portions
	for _, unkept := range r.unkept {
		all = r.state.appendOutliers(all, unkept, r.snapshots)
	}
	return r.state.appendOwed(all, append(sharesOf(r.panes, window), r.kept...))
}

func (q *query) serve(ctx context.Context, r *reading, mt *maintainer) (result scan.Result, served bool, err error) {
	m := q.set.manager
	if q.view != nil && !r.costly {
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
	mt.backlog.blocksScanned += r.backlog
	if mt.backlogDue() {
		mt.wake()
	}
	q.set.mu.Unlock()
	if q.view == nil {
		result.Stats.BlocksCached = 0 // Clients tell by that whether a query has a view.
		m.counts.add(ServedFromFlow, 1)
	} else {
		m.counts.add(Served, 1)
	}
	if slices.ContainsFunc(r.panes, func(p *pane) bool { return p.history.has(SliceRead) }) {
		m.counts.add(SliceServed, 1)
	}
	m.maybeAudit(q)
	return result, true, nil
}

// evaluate adds up a reading.
func (m *Manager) evaluate(ctx context.Context, job *scan.Job, r *reading) (scan.Result, error) {
	if err := r.repairPanes(ctx, job, &m.sizes); err != nil {
		return scan.Result{}, err
	}
	shared := r.contents.shared.For(job.Plan)
	result, err := m.cfg.Scanner.ScanParts(ctx, job, shared, r.parts)
	if err != nil || len(result.Failures) > 0 {
		return result, err
	}
	result.Snapshots = r.snapshots
	if result.Partial == nil {
		result.Partial = shared.NewPartial(job.Memory)
	}
	if err := job.CPU.Admit(ctx, rowsOfPortions(r.portions)/keptRowsPerRow); err != nil {
		return scan.Result{}, err
	}
	slot := job.CPU.Slot()
	defer slot.Release()
	if err := slot.Acquire(ctx); err != nil {
		return scan.Result{}, err
	}
	portions := r.allPortions(job.Plan.Range)
	if err := m.scanPortions(ctx, job, slot, shared, result.Partial, portions); err != nil {
		return scan.Result{}, err
	}
	result.Stats.RowsScanned += rowsOfPortions(portions)
	result.Stats.BlocksCached += int64(len(portions))
	for _, p := range r.panes {
		if err := cmp.Or(slot.Yield(ctx), mergeInto(ctx, result.Partial, p.fragments)); err != nil {
			return scan.Result{}, err
		}
		result.Stats.BlocksCached += int64(len(p.fragments))
	}
	return result, nil
}

// scanPortions adds them to sum, which is a partial of shared. The caller holds slot.
func (m *Manager) scanPortions(ctx context.Context, job *scan.Job, slot *sched.Slot, shared *engine.Shared, sum *engine.Partial, portions []portion) error {
	helpers := m.helpersFor(rowsOfPortions(portions))
	sums := make([]*engine.Partial, 1+helpers)
	sums[0] = sum
	err := together(ctx, job.CPU, slot, len(portions), helpers, func(ctx context.Context, worker, i int) error {
		if sums[worker] == nil {
			sums[worker] = shared.NewPartial(job.Memory)
		}
		return sums[worker].Scan(ctx, portions[i].Block, portions[i].within)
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
