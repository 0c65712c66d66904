package views

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// An ordinary build holds its rows in memory on this node and makes narrow panes, most of which
// are then rolled up. Weeks of history would take it many minutes. So the inside of a long window
// is built in bulk: each step makes one wide pane for each view, by a long scan that other nodes
// share. The ends of the window need narrow panes, and are left to the ordinary build. So is
// everything for a while if a bulk step fails, since the ordinary build knows which view to blame.

const (
	// A delete undoes a step, so its rows are doubled or halved to keep it near bulkStepTime.
	bulkStepTime = 500 * time.Millisecond
	// A step is given up after maxBulkStepTime, or after abandonedBulkStepTime if nobody wants one of its views any more.
	maxBulkStepTime, abandonedBulkStepTime = 10 * time.Second, 3 * bulkStepTime
	// bulkPause is how long builds are ordinary after a bulk step has failed.
	bulkPause = 10 * time.Second
	// maxBulkViews bounds the views of one step, whose results are in memory together.
	maxBulkViews = 8
)

// bulkPace is what a builder has learned of its bulk steps.
type bulkPace struct {
	rows        int64 // for the next step, or zero before the first
	pausedUntil time.Time
}

// A bulkScan is the making of one pane.
type bulkScan struct {
	*need
	pane    *pane
	results []*engine.Partial
}

// inside returns the times in which a view may have wide panes.
func (s *step) inside(n *need) sql.Range {
	last := min(n.window.Max, n.extent.Max) - n.stride
	narrowest := s.sizes.rollups[0]
	return sql.Range{Min: max(s.keepFineUntil(n.extent)+1, 0), Max: last - last%narrowest - 1}
}

// rowsIn guesses how many on-time rows a range has. It stops counting at limit.
func (e *epoch) rowsIn(r sql.Range, limit int64) (rows int64) {
	for b := range e.blocksIn(r) {
		rows += b.rowsIn(r)
		if rows >= limit {
			break
		}
	}
	return rows
}

// bulkCell returns the latest cell that a need should have built in bulk, or false if there is none.
func (s *step) bulkCell(n *need) (cell sql.Range, found bool) {
	inside, saved := s.inside(n), n.saved.worthReading(s.next.snapshots)
	for _, whole := range slices.Backward(n.holes) {
		// The ordinary build reads slices, and what lies before them becomes a hole of its own as it does.
		hole := saved.after(whole.Intersect(inside))
		if hole.Empty() || s.next.rowsIn(hole, s.sizes.bulkRows) < s.sizes.bulkRows {
			continue
		}
		for _, width := range widths[slices.Index(widths, s.sizes.rollups[0]):] {
			wider := cellOf(hole.Max, width)
			if !covers(inside, wider) || saved.overlaps(wider.Intersect(whole)) || found && s.next.rowsIn(wider.Intersect(hole), s.builder.bulk.rows) >= s.builder.bulk.rows {
				break
			}
			cell, found = wider, true
		}
		if found {
			return cell, true
		}
	}
	return sql.NoTime, false
}

// planBulk returns the panes for one bulk step, which are all in one cell.
func (s *step) planBulk(needs []*need) (scans []*bulkScan) {
	s.builder.bulk.rows = max(s.builder.bulk.rows, s.sizes.bulkRows)
	latest := sql.NoTime
	for _, n := range needs {
		if cell, found := s.bulkCell(n); found && (latest.Empty() || cell.Max > latest.Max) {
			latest = cell
		}
	}
	for _, n := range needs {
		if latest.Empty() || len(scans) == maxBulkViews || !covers(s.inside(n), latest) {
			continue
		}
		// Only the last range, since the cell may have been chosen for that alone, and be far larger.
		if ranges := n.panesIn(latest); len(ranges) > 0 {
			wide := &pane{share: share{ranges[len(ranges)-1], s.next.lateRows}, span: sql.NoTime, added: math.MaxInt64, history: 1 << PaneBuiltInBulk}
			scans = append(scans, &bulkScan{need: n, pane: wide})
		}
	}
	// Another view may lack much more of the cell than the one that it was chosen for. Its turn will come.
	fewest := int64(math.MaxInt64)
	for _, b := range scans {
		fewest = min(fewest, s.next.rowsIn(b.pane.times, math.MaxInt64))
	}
	return slices.DeleteFunc(scans, func(b *bulkScan) bool {
		return s.next.rowsIn(b.pane.times, math.MaxInt64) > max(fewest, s.builder.bulk.rows)
	})
}

// buildInBulk reports false, holding a processor as before, if the step should be an ordinary one.
func (s *step) buildInBulk(needs []*need) (built bool, err error) {
	if time.Now().Before(s.builder.bulk.pausedUntil) {
		return false, nil
	}
	scans := s.planBulk(needs)
	if len(scans) == 0 {
		return false, nil
	}
	memory := s.job.Memory.Part()
	defer memory.Close()
	job := *s.job
	job.Memory, job.ReadTimeout, job.ReadOnce = memory, contendedReadTimeout, true
	began := time.Now()
	s.slot.Release()
	err = s.scanInBulk(job, scans)
	if _, bug := errors.AsType[*guard.Panic](err); bug || err != nil && s.ctx.Err() != nil {
		return false, err
	}
	if err != nil {
		s.builder.bulk = bulkPace{pausedUntil: time.Now().Add(bulkPause)}
		return false, s.slot.Acquire(s.ctx)
	}
	rows := s.next.rowsIn(scans[0].pane.times, math.MaxInt64)
	if took := time.Since(began); took > 2*bulkStepTime {
		s.builder.bulk.rows = rows
	} else if took < bulkStepTime {
		// The next width may be six times this one.
		s.builder.bulk.rows = max(s.builder.bulk.rows, int64(float64(rows)*min(8, float64(2*bulkStepTime)/float64(took+1))))
	}
	return true, s.addBulkPanes(scans)
}

func (s *step) scanInBulk(job scan.Job, scans []*bulkScan) error {
	ctx, cancel := context.WithTimeout(s.ctx, maxBulkStepTime)
	defer cancel()
	watch := time.AfterFunc(abandonedBulkStepTime, func() {
		if slices.ContainsFunc(scans, func(b *bulkScan) bool { return b.interest.abandoned() }) {
			cancel()
		}
	})
	defer watch.Stop()
	all, scanning := errgroup.WithContext(ctx)
	for _, b := range scans {
		all.Go(func() error { return guard.Run(func() error { return s.scanPane(scanning, job, b) }) })
	}
	return all.Wait()
}

// scanPane evaluates a view's plan over the epoch's on-time rows in a pane's times.
func (s *step) scanPane(ctx context.Context, job scan.Job, b *bulkScan) error {
	// All of a merged block's rows are on time, so any node can scan it. A fresh block may have outliers.
	merged := make([][]*shard.Block, len(s.next.snapshots))
	var fresh []scan.Part
	for in := range s.next.blocksIn(b.pane.times) {
		part := scan.Part{Snapshot: &s.next.snapshots[in.snapshot], Block: in.block, Within: in.times.Intersect(b.pane.times)}
		s.noteEffort([]scan.Part{part}, 1)
		b.pane.span = hull(b.pane.span, part.Within)
		if in.block.Level == 0 {
			fresh = append(fresh, part)
		} else {
			merged[in.snapshot] = append(merged[in.snapshot], in.block)
		}
	}
	snapshots := slices.Clone(s.next.snapshots)
	for i := range snapshots {
		snapshots[i].Dataset = snapshots[i].Excerpt(merged[i])
	}
	plan := *b.plan
	plan.Range = b.pane.times
	job.Plan, job.Spreader = &plan, b.spreader
	keep := func(result scan.Result, err error) error {
		for id, failure := range result.Failures {
			err = errors.Join(err, &scan.BlockError{Shard: id, Failure: failure})
		}
		if result.Partial != nil {
			b.results = append(b.results, result.Partial)
		}
		return err
	}
	if err := keep(s.cfg.Scanner.Scan(ctx, &job, snapshots)); err != nil {
		return err
	}
	return keep(s.cfg.Scanner.ScanParts(ctx, &job, s.next.views[b.view].shared.For(&plan), fresh))
}

func (s *step) addBulkPanes(scans []*bulkScan) error {
	tasks, builders := make([]viewTask, len(scans)), make([]demand, len(scans))
	for i, b := range scans {
		builders[i] = b.demand
		tasks[i] = viewTask{b.view, func(ctx context.Context, sum *engine.Partial) error {
			for _, result := range b.results {
				end := sum.Under(ctx)
				err := sum.Merge(result)
				end()
				if err != nil {
					return err
				}
				result.Release()
			}
			span := b.pane.span
			for _, rows := range s.next.appendOutliers(nil, ranges{b.pane.times}, s.next.snapshots) {
				if err := sum.Scan(ctx, rows.Block, rows.within); err != nil {
					return err
				}
				span = b.pane.times
			}
			b.pane.span = sql.NoTime
			return b.pane.fill(ctx, sum, span, s.next.deletes)
		}}
	}
	if err := s.runAll(tasks, 0); err != nil {
		return err
	}
	for _, b := range scans {
		c := s.edit(b.view)
		c.panes = append(slices.DeleteFunc(c.panes, func(old *pane) bool { return old.times == b.pane.times }), b.pane)
		c.sort()
	}
	s.counts.add(PaneBuiltInBulk, len(scans))
	return s.rollUpAll(slices.DeleteFunc(builders, func(d demand) bool { return s.failed[d.view] }))
}
