package views

import (
	"context"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file closes segments, folds them into panes, and lets them go.

// closeSegments moves the cutoff past those that are not expected to get more rows, and gives the live views a pane for each.
func (a *advance) closeSegments() (err error) {
	f, until := &a.new.flow, a.pace.watermark(&a.sizes)
	closing := f.segments[len(f.closed()):]
	for _, s := range closing {
		if s.bytes > a.maxSegmentBytes()*3/2 {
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
			folds = append(folds, fold{d.view, closing})
		}
	}
	return a.foldAll(folds)
}

// A fold is the closed segments, or parts of them, for each of which a view is to get a pane.
type fold struct {
	view     *view
	segments []segment
}

func (s *step) foldAll(folds []fold) error {
	var tasks []viewTask
	var rows int64
	floor := floorOf(s.next.snapshots)
	for _, f := range folds {
		c := s.edit(f.view)
		for _, from := range f.segments {
			p := &pane{share: from.share, span: sql.NoTime}
			p.times.Min = max(p.times.Min, floor)
			if p.times.Empty() {
				continue
			}
			c.panes, rows = append(c.panes, p), rows+int64(from.len())
			tasks = append(tasks, viewTask{f.view, func(ctx context.Context, sum *engine.Partial) error { return s.fold(ctx, p, from, sum) }})
		}
		c.sort()
	}
	if len(tasks) == 0 {
		return nil
	}
	s.counts.add(PaneFolded, len(tasks))
	s.effort.begun.Add(rows / keptRowsPerRow)
	return s.runAll(tasks, rows)
}

func (s *step) fold(ctx context.Context, p *pane, from segment, sum *engine.Partial) error {
	for _, rows := range from.appendPortion(nil, p.times, 0) {
		if err := sum.Scan(ctx, rows.Block, rows.within); err != nil {
			return err
		}
	}
	return p.fill(ctx, sum, p.times.Intersect(from.span()), s.next.deletes)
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

// dropSegments lets the closed ones go that no alert reaches, and the oldest for which there is no room.
func (a *advance) dropSegments() {
	f := &a.new.flow
	_, bytes := f.size()
	from, room := a.alertsFrom, a.roomForRows(a.rowBytes.Load())
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool {
		drop := s.times.Max <= f.cutoff && (s.times.Max < from || bytes > room)
		if drop {
			bytes -= s.bytes
			if s.times.Max >= from {
				a.putOffBackfill(backfillPause)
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
		f := fold{view: n.view}
		for _, hole := range n.holes {
			if at, cut := slices.BinarySearchFunc(closed, hole.Min, segment.compare); cut && hole.Min == n.extent.Min {
				hole.Min = closed[at].times.Min
			}
			kept, _ := s.next.coverKept(hole, s.next.views[n.view].generation, floorOf(s.next.snapshots))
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
