package state

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file turns kept rows into panes.

// CloseSegments moves the cutoff past the open segments that end by a time. The views that fold get a pane for each that has their fields.
func (a *Advance) CloseSegments(until int64) (err error) {
	f := &a.flow
	closing := f.segments[len(f.closed()):]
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
	for i, floor := 0, FloorOf(a.snapshots); i < len(a.Views) && len(closing) > 0; i++ {
		if !a.Folds(i, f.cutoff, floor) {
			continue
		}
		v, own := a.Views[i].ID, closing
		if lacks := func(s segment) bool { return !s.meet(a.views[v].needs) }; slices.ContainsFunc(own, lacks) {
			own, a.Spoiled = slices.DeleteFunc(slices.Clone(own), lacks), append(a.Spoiled, v)
		}
		folds = append(folds, fold{v, own})
	}
	return a.foldAll(folds)
}

// A fold is the closed segments, or parts of them, for each of which a view is to get a pane.
type fold struct {
	view     ViewID
	segments []segment
}

// A batch is some rows that are being folded, and the views that they go to.
type batch struct {
	rows  []Portion // one at most
	plans []*sql.Plan
	views []ViewID
	panes []*pane
	cube  *engine.Cube
	// shared is for the views that the cube does not answer.
	shared *engine.SharedScan
}

func (d *Draft) foldAll(folds []fold) error {
	var batches []*batch
	var rows int64
	floor, bySegment := FloorOf(d.snapshots), map[segment]*batch{}
	for _, f := range folds {
		c := d.edit(f.view)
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
			b.plans, b.views, b.panes = append(b.plans, c.plan), append(b.views, f.view), append(b.panes, p)
			c.panes, rows = append(c.panes, p), rows+RowsOf(b.rows)
			d.Counts.Add(tally.PaneFolded, 1)
		}
		c.sort()
	}
	batches = slices.DeleteFunc(batches, func(b *batch) bool { return len(b.rows) == 0 })
	if len(batches) == 0 {
		return nil
	}
	d.NoteKeptRows(rows)
	err := d.Together(len(batches), rows, func(ctx context.Context, i int) (err error) {
		b := batches[i]
		b.cube, err = engine.NewCube(ctx, b.plans, b.rows[0].Block, b.rows[0].Within, d.SmallCubes)
		var others []*engine.Shared
		for i, v := range b.views {
			if !b.cube.Answers(b.plans[i]) {
				others = append(others, d.Shared(v))
			}
		}
		if err == nil {
			b.shared, err = engine.ShareScan(ctx, others, b.rows[0].Block, b.rows[0].Within, RowsOf(b.rows), d.SmallCubes)
		}
		return err
	})
	if err != nil {
		return err
	}
	var tasks []Task
	for _, b := range batches { // One batch after another, so that its rows stay in the processor's cache.
		for i, v := range b.views {
			tasks = append(tasks, Task{v, func(ctx context.Context, sum *engine.Partial) error { return d.fold(ctx, b, i, sum) }})
		}
	}
	return d.RunTasks(tasks, rows)
}

func (d *Draft) fold(ctx context.Context, b *batch, i int, sum *engine.Partial) (err error) {
	rows, p := b.rows[0], b.panes[i]
	if b.shared.HasStatesFor(sum) {
		d.Counts.Add(tally.PaneShared, 1)
		p.history = p.history.With(tally.PaneShared)
	}
	if b.cube.Answers(b.plans[i]) {
		d.Counts.Add(tally.PaneFromCube, 1)
		p.history, err = p.history.With(tally.PaneFromCube), sum.ScanCube(ctx, b.cube)
	} else {
		p.history, err = p.history.With(tally.PaneFolded), sum.ScanShared(ctx, b.shared, rows.Block, rows.Within)
	}
	if err != nil {
		return err
	}
	return p.fill(ctx, sum, rows.Within, d.deletes)
}

// A Want is the times that a view should get panes for.
type Want struct {
	View  ViewID
	Holes []sql.Range // ascending
	// Start is where the view's window starts. A hole that starts there is widened to the start of its segment.
	Start int64
	// Accepts reports whether the view has use for another view's pane.
	Accepts func(meta.Pane) bool
}

// FoldKept gives views the wanted panes that the closed segments can make, up to about so many rows in all. It reports whether
// there were any. It finishes one view before the next, so that each query can go on as soon as possible.
// With together it finishes one segment before the next instead, so that the views share their work on it.
func (d *Draft) FoldKept(wants []Want, rows int64, together bool) (some bool, err error) {
	var folds []fold
	begun := map[sql.Range]bool{}
	for _, w := range wants {
		f := fold{view: w.View}
		for _, from := range d.foldable(w) {
			if rows <= 0 && !begun[from.times] {
				continue
			}
			cost := int64(from.len()) + meta.RowsPerBlock
			if together && !begun[from.times] {
				cost, begun[from.times] = cost*int64(len(wants)), true
			} else if together {
				cost = 0
			}
			f.segments, rows = append(f.segments, from), rows-cost
			c := d.edit(w.View)
			c.panes = slices.DeleteFunc(c.panes, func(old *pane) bool { return old.times == from.times })
		}
		if len(f.segments) > 0 {
			folds = append(folds, f)
		}
	}
	return len(folds) > 0, d.foldAll(folds)
}

// CanFold reports whether FoldKept would give a view any pane.
func (d *Draft) CanFold(w Want) bool { return len(d.foldable(w)) > 0 }

func (d *Draft) foldable(w Want) (segments []segment) {
	closed, valid := d.closed(), d.paneTimes()
	for _, hole := range w.Holes {
		if at, cut := slices.BinarySearchFunc(closed, hole.Min, segment.compare); cut && hole.Min == w.Start {
			hole.Min = closed[at].times.Min
		}
		kept, _ := d.coverKept(hole.Intersect(valid), d.views[w.View].needs, valid.Min)
		segments = append(segments, kept...)
	}
	return segments
}
