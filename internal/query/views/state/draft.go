package state

import (
	"context"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Runner does a draft's waiting for it: for processors, memory and blocks.
type Runner interface {
	// Together calls work for each number below n, side by side if that pays for so many rows. It stops at the first error.
	Together(n int, rows int64, work func(ctx context.Context, i int) error) error
	// RunTasks runs tasks likewise. It reports a task that fails by its own plan's fault only through Failed, and goes on.
	RunTasks(tasks []Task, rows int64) error
	// Failed reports whether one of a view's tasks has failed.
	Failed(ViewID) bool
	// ReadBlocks gives use some fields of one part at a time.
	ReadBlocks(parts []scan.Part, fields []string, use func(scan.Part, engine.Block) error) error
	// Scratch returns memory for a short while.
	Scratch() (_ engine.Budget, release func())
	// NoteKeptRows is told of rows in memory that are about to be scanned, once for each view.
	NoteKeptRows(rows int64)
	// Yield lets other work have the processor.
	Yield() error
}

// A Task is work on panes of one view that no other task touches.
type Task struct {
	View ViewID
	// Run is given an empty partial of the view.
	Run func(ctx context.Context, sum *engine.Partial) error
}

// Tools are what a draft works with.
type Tools struct {
	Runner
	Counts *tally.Counts
	// Share returns the node's current dictionaries for a plan.
	Share func(*sql.Plan) *engine.Shared
	// SmallCubes has cubes made of a few rows too, so that small tests reach them.
	SmallCubes bool
}

// A Draft is the next state while it is being made. It must be discarded after an error.
type Draft struct {
	*State
	Tools
	from *State // nil before the first advance
	// changed has the views whose contents are the draft's own.
	changed map[ViewID]bool
	// Spoiled lists the views that have lost panes from which deleted rows could not be subtracted, or have missed a fold.
	Spoiled []ViewID
}

// NewDraft starts from a state. If that is nil, the draft must begin with Advance.
func NewDraft(from *State, tools Tools) *Draft {
	d := &Draft{State: &State{views: map[ViewID]*contents{}}, Tools: tools, from: from, changed: map[ViewID]bool{}}
	if from != nil {
		d.State = &State{Epoch: from.Epoch, views: maps.Clone(from.views), repairs: from.repairs}
	}
	return d
}

// edit returns a view's contents, to be changed.
func (d *Draft) edit(v ViewID) *contents {
	if !d.changed[v] {
		d.views[v], d.changed[v] = d.views[v].clone(), true
	}
	return d.views[v]
}

// refuse counts an order that is not carried out.
func (d *Draft) refuse() { d.Counts.Add(tally.OrderRefused, 1) }

// paneTimes are all the times that a pane may cover.
func (e *Epoch) paneTimes() sql.Range {
	return sql.Range{Min: max(FloorOf(e.snapshots), 0), Max: e.cutoff}
}

// AddView adds a view without panes, unless it is there already or the flow lacks one of its fields.
func (d *Draft) AddView(v ViewID, plan *sql.Plan) {
	if d.views[v] != nil {
		return
	}
	if c := d.newContents(plan, d.Share); c != nil {
		d.views[v] = c
	}
}

// DropViews drops the views that unwanted picks.
func (d *Draft) DropViews(unwanted func(ViewID) bool) {
	maps.DeleteFunc(d.views, func(v ViewID, _ *contents) bool { return unwanted(v) })
}

// Finish drops the views whose tasks have failed, since they may be half changed. It returns the others that have changed.
func (d *Draft) Finish() (changed []ViewID) {
	for v := range d.changed {
		if d.Failed(v) {
			delete(d.views, v)
		} else if d.views[v] != nil {
			changed = append(changed, v)
		}
	}
	return changed
}

// A NewPane is a pane while it is being built. Its builder must give it exactly the epoch's rows in its times.
type NewPane struct {
	View    ViewID
	pane    *pane
	deletes uint64
}

// NewPane returns nil, and counts a refusal, unless the draft has the view and a pane may cover the times.
// rows is as in meta.Pane.
func (d *Draft) NewPane(v ViewID, times sql.Range, rows int64) *NewPane {
	if d.views[v] == nil || times.Empty() || !grid.Covers(d.paneTimes(), times) {
		d.refuse()
		return nil
	}
	return &NewPane{v, &pane{share: share{times, d.lateRows}, span: sql.NoTime, added: rows}, d.deletes}
}

// Times are the times that the pane covers.
func (p *NewPane) Times() sql.Range { return p.pane.times }

// Note adds an event to the pane's history.
func (p *NewPane) Note(e tally.Event) { p.pane.history = p.pane.history.With(e) }

// Fill moves what a partial holds into the pane. span covers the times of those rows.
func (p *NewPane) Fill(ctx context.Context, sum *engine.Partial, span sql.Range) error {
	return p.pane.fill(ctx, sum, span.Intersect(p.pane.times), p.deletes)
}

// FillWith gives an empty pane some results that Seal returned, and what a partial holds. The partial may be nil if there is one result.
func (p *NewPane) FillWith(ctx context.Context, sum *engine.Partial, results []engine.Encoded) error {
	var fragments []*fragment
	for _, result := range results {
		fragments = append(fragments, &fragment{result, p.deletes})
	}
	if sum != nil {
		whole, err := seal(ctx, sum, fragments, p.deletes)
		if err != nil {
			return err
		}
		fragments = []*fragment{whole}
	}
	p.pane.span = p.pane.times
	p.pane.setFragments(fragments...)
	return nil
}

// Seal encodes what a partial holds, and empties the partial.
func Seal(ctx context.Context, sum *engine.Partial) (engine.Encoded, error) {
	f, err := seal(ctx, sum, nil, 0)
	if err != nil {
		return engine.Encoded{}, err
	}
	return f.Encoded, nil
}

// Insert gives finished panes to their views, in the place of any with the same times.
func (d *Draft) Insert(panes []*NewPane) {
	touched := map[*contents]bool{}
	for _, p := range panes {
		c := d.edit(p.View)
		c.replace(p.pane)
		touched[c] = true
	}
	for c := range touched {
		c.sort()
	}
}

// A Build is the panes that a draft has added and dropped within one epoch. Builds take seconds and run
// beside the advances, so their panes land in whichever state is current by then.
type Build struct {
	base  *Epoch
	views []builtView
}

type builtView struct {
	id ViewID
	// own is the draft's contents. added are its new panes, and dropped has the times of the panes that go.
	own     *contents
	added   []*pane
	dropped map[sql.Range]bool
}

// Build returns what a finished draft has changed. The draft must not have advanced.
func (d *Draft) Build() *Build {
	b := &Build{base: d.Epoch}
	for id, own := range d.views {
		before := d.from.views[id]
		if own == before {
			continue
		}
		v, old := builtView{id: id, own: own, dropped: map[sql.Range]bool{}}, map[*pane]bool{}
		for i := 0; before != nil && i < len(before.panes); i++ {
			old[before.panes[i]] = true
		}
		for _, p := range own.panes {
			if !old[p] {
				v.added, v.dropped[p.times] = append(v.added, p), true
			}
			delete(old, p)
		}
		for p := range old {
			v.dropped[p.times] = true
		}
		b.views = append(b.views, v)
	}
	return b
}

// Land gives the wanted views a build's panes, if those are still right. They are not if a delete has come, if late rows that
// they lack have been dropped, or if the view has other dictionaries or fields by now.
func (d *Draft) Land(b *Build, wanted func(ViewID) bool) (landed, lost []ViewID) {
	floor, firstKept := FloorOf(d.snapshots), d.firstLate()
	for _, v := range b.views {
		if !wanted(v.id) {
			continue
		}
		c := d.views[v.id]
		if c == nil {
			c = d.newContents(v.own.plan, d.Share)
		}
		alike := c != nil && c.shared.Fingerprint() == v.own.shared.Fingerprint() && c.needs.generation == v.own.needs.generation
		owesLost := firstKept != b.base.firstLate() && slices.ContainsFunc(v.added, func(p *pane) bool { return p.owesFrom < firstKept })
		if !alike || owesLost || d.deletes != b.base.deletes {
			lost = append(lost, v.id)
			continue
		}
		c = c.clone()
		c.triedBorrowing = c.triedBorrowing || v.own.triedBorrowing
		c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool { return v.dropped[p.times] })
		c.panes = slices.DeleteFunc(append(c.panes, v.added...), func(p *pane) bool { return p.times.Min < floor })
		c.sort()
		d.views[v.id], landed = c, append(landed, v.id)
	}
	return landed, lost
}
