package views

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file closes segments, folds them into panes, and lets them go.

// closeSegments moves the cutoff past those that end by a time, and any more that there is no room to keep open.
// It gives the live views a pane for each.
func (a *advance) closeSegments(until int64) (err error) {
	f, bytes := &a.new.flow, int64(0)
	closing := f.segments[len(f.closed()):]
	for _, s := range slices.Backward(closing) {
		bytes += s.bytes
		if bytes > a.maxSegmentBytes()*3/2 {
			until = max(until, s.times.Max)
		}
	}
	for i := range closing {
		if closing[i].times.Max > until {
			closing = closing[:i]
			break
		}
		closing[i].rowTable, err = closing[i].finished(f.fields)
		if err != nil {
			return err
		}
		f.cutoff = closing[i].times.Max
	}
	var folds []fold
	for i := 0; i < len(a.demands) && len(closing) > 0; i++ {
		if d := &a.demands[i]; d.extentIn(a.new).live {
			folds = append(folds, fold{d, closing})
		}
	}
	return a.foldAll(folds)
}

// A fold is the closed segments, or parts of them, for each of which a view is to get a pane.
type fold struct {
	*demand
	segments []segment
}

// A batch is some rows that are being folded, and the views that they go to.
type batch struct {
	rows  []portion // one at most
	plans []*sql.Plan
	views []*view
	panes []*pane
	cube  *engine.Cube
}

func (s *step) foldAll(folds []fold) error {
	var batches []*batch
	var rows int64
	floor, bySegment := floorOf(s.next.snapshots), map[segment]*batch{}
	for _, f := range folds {
		c := s.edit(f.view)
		for _, from := range f.segments {
			from.times.Min = max(from.times.Min, floor)
			if from.times.Empty() {
				continue
			}
			b := bySegment[from]
			if b == nil {
				b = &batch{rows: from.appendPortion(nil, from.times.Intersect(from.span()))}
				bySegment[from], batches = b, append(batches, b)
			}
			p := &pane{share: from.share, span: sql.NoTime}
			b.plans, b.views, b.panes = append(b.plans, f.plan), append(b.views, f.view), append(b.panes, p)
			c.panes, rows = append(c.panes, p), rows+rowsOfPortions(b.rows)
			s.counts.add(PaneFolded, 1)
		}
		c.sort()
	}
	batches = slices.DeleteFunc(batches, func(b *batch) bool { return len(b.rows) == 0 })
	if len(batches) == 0 {
		return nil
	}
	s.effort.begun.Add(rows / keptRowsPerRow)
	s.rowsRead.Add(rows / keptRowsPerRow)
	err := together(s.ctx, s.job.CPU, s.slot, len(batches), s.helpersFor(rows), func(ctx context.Context, _, i int) (err error) {
		b := batches[i]
		b.cube, err = engine.NewCube(ctx, b.plans, b.rows[0].Block, b.rows[0].within, s.cfg.Hurry)
		return err
	})
	if err != nil {
		return err
	}
	var tasks []viewTask
	for _, b := range batches { // One batch after another, so that its rows stay in the processor's cache.
		for i, v := range b.views {
			tasks = append(tasks, viewTask{v, func(ctx context.Context, sum *engine.Partial) error { return s.fold(ctx, b, i, sum) }})
		}
	}
	return s.runAll(tasks, rows)
}

func (s *step) fold(ctx context.Context, b *batch, i int, sum *engine.Partial) (err error) {
	rows, p := b.rows[0], b.panes[i]
	if b.cube.Answers(b.plans[i]) {
		s.counts.add(PaneFromCube, 1)
		p.history, err = p.history.with(PaneFromCube), sum.ScanCube(ctx, b.cube)
	} else {
		p.history, err = p.history.with(PaneFolded), sum.Scan(ctx, rows.Block, rows.within)
	}
	if err != nil {
		return err
	}
	return p.fill(ctx, sum, rows.within, s.next.deletes)
}

// keepFrom returns the time from which rows are worth keeping: where the alerts' windows now start, or a little before.
func (a *advance) keepFrom() int64 {
	const margin = 10 * value.Second
	from := int64(math.MaxInt64)
	for i := range a.demands {
		if d := &a.demands[i]; d.alert {
			from = min(from, a.pace.clock-d.reach-margin)
		}
	}
	return max(from, floorOf(a.new.snapshots), 0)
}

// dropSegments lets the closed ones go that no alert reaches and no panel starts in, and the oldest for which there is no room.
func (a *advance) dropSegments() {
	f := &a.new.flow
	_, bytes := f.size()
	from, capacity := a.alertsFrom, a.capacityForRows(a.rowBytes.Load())
	for i, s := range f.closed() {
		if bytes > capacity/4*3 { // The rest is for a backfill.
			f.segments[i].rowTable = s.withoutText()
			bytes -= s.bytes - f.segments[i].bytes
		}
	}
	if time.Now().Before(a.crowdedUntil) {
		capacity /= 2 // Its alerts read their edges from blocks, and need the cache for that.
	}
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool {
		drop := s.times.Max <= f.cutoff && (s.times.Max < from && !a.isEdge(s.times) || bytes > capacity)
		if drop {
			bytes -= s.bytes
			if s.times.Max >= from && time.Now().After(a.crowdedUntil) {
				a.putOffBackfill(backfillPause)
				a.crowdedUntil = a.backfillDue
			}
		}
		return drop
	})
}

// foldKept gives views the panes that they lack and that the kept rows can make, and reports whether there were any.
// It finishes one view before the next, so that each query can go on as soon as possible.
func (s *step) foldKept(needs []*need) (some bool, err error) {
	var folds []fold
	left, closed := s.sizes.stepRows*keptRowsPerRow*int64(s.cfg.CPU.Slots()), s.next.closed()
	for _, n := range needs {
		f := fold{demand: &n.demand}
		for _, hole := range n.holes {
			if at, cut := slices.BinarySearchFunc(closed, hole.Min, segment.compare); cut && hole.Min == n.extent.Min {
				hole.Min = closed[at].times.Min
			}
			kept, _ := s.next.coverKept(hole, s.next.views[n.view].needs, floorOf(s.next.snapshots))
			for i := 0; i < len(kept) && left > 0; i++ {
				f.segments, left = append(f.segments, kept[i]), left-int64(kept[i].len())-rowsPerBlock
				c := s.edit(n.view)
				c.panes = slices.DeleteFunc(c.panes, func(old *pane) bool { return old.times == kept[i].times })
			}
		}
		if len(f.segments) > 0 {
			folds = append(folds, f)
		}
	}
	return len(folds) > 0, s.foldAll(folds)
}
