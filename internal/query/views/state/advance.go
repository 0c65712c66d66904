package state

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Director gives the orders that an advance needs while it is under way. Views are named by their index in Intake.Views.
type Director interface {
	// ExtraFields returns the stored fields that the flow should have besides those of the views.
	ExtraFields() []string
	// KeepPanes returns the times whose panes a view should keep.
	KeepPanes(view int, cutoff, floor int64) sql.Range
	// Folds reports whether a view should get a pane for each segment that closes.
	Folds(view int, cutoff, floor int64) bool
	// CatchesUpEarly reports whether a view should take in its late rows whenever any other view must.
	CatchesUpEarly(view int) bool
	// FirstCutoff is for the first epoch.
	FirstCutoff() int64
	Open(meta.Flow) meta.Opening
	// MustClose returns the time up to which segments are closed for lack of memory. It and Retire are asked between batches.
	MustClose(meta.Flow) int64
	Retire(meta.Flow) meta.Retirement
	// Batch returns how many of the first parts should be read together.
	Batch([]scan.Part) int
	// ExpectedRows is a hint for the size of a segment.
	ExpectedRows(sql.Range) int
	// Arrived is told of each new block's rows, and of the times of most of them.
	Arrived(rows int, dense sql.Range)
}

// A View is one that the next state should have.
type View struct {
	ID   ViewID
	Plan *sql.Plan
}

// An Intake is the order for an advance.
type Intake struct {
	Director
	meta.FlowLimits
	Views []View
	// Prune has the fields and panes dropped that are no longer wanted, even if the views are the same as before.
	Prune bool
	// Backfill may be nil.
	Backfill *Backfill
	// Now dates the new tables.
	Now     time.Time
	Compile func(shard.Predicate) (*sql.Condition, error)
	// Lexicon returns the numbering for a field's strings, or nil if each table should have its own.
	Lexicon func(field string) *block.Lexicon
}

// An Advance is a draft that has moved to a new epoch. It takes the orders that change the flow.
type Advance struct {
	*Draft
	Intake
	delta *Delta
	// Deleted is set if the advance has taken in deletes.
	Deleted bool
	// LostRowsOf is the generation of the last table of late rows that took closed segments with it, or zero.
	LostRowsOf int
	// Backfilled counts the segments that it has taken of the Backfill.
	Backfilled   int
	expectedRows func(sql.Range) int
	// times and others are scratch.
	times  []int64
	others []uint32
}

// Advance moves the draft to a new epoch. It hides the flow's rows that new deletes match (hide.go), leaves those in
// the panes to a repair (repair.go), and takes in the new blocks (intake.go).
func (d *Draft) Advance(delta *Delta, in Intake) (*Advance, error) {
	deleted, err := delta.compileDeletes(in.Compile)
	if err != nil {
		return nil, err
	}
	d.Epoch = &Epoch{snapshots: delta.snapshots, deletes: delta.old.deletes, flow: delta.old.clone()}
	a := &Advance{Draft: d, Intake: in, delta: delta, Deleted: deleted != nil, expectedRows: in.ExpectedRows}
	a.takeBackfill(in.Backfill)
	a.setViews()
	if deleted != nil {
		inFlow, err := a.hide(deleted)
		if err != nil {
			return nil, err
		}
		a.deletes++
		a.beginRepair(deleted, inFlow)
	}
	return a, a.takeIn()
}

// setViews gives the draft just the ordered views and their fields. It drops the panes that are unwanted, or reach below the floor.
func (a *Advance) setViews() {
	previous, floor := a.views, FloorOf(a.snapshots)
	same := len(previous) == len(a.Views) && !slices.ContainsFunc(a.Views, func(v View) bool { return previous[v.ID] == nil })
	if same && a.from != nil && !a.Prune && !a.Deleted && floor == FloorOf(a.delta.old.snapshots) {
		return
	}
	fields := slices.Clone(a.ExtraFields())
	for _, v := range a.Views {
		fields = meta.AppendStored(fields, v.Plan.Fields)
	}
	a.setFields(fields)
	a.views = make(map[ViewID]*contents, len(a.Views))
	for i, v := range a.Views {
		c := previous[v.ID]
		if c == nil {
			c = a.newContents(v.Plan, a.Share)
		}
		a.views[v.ID] = c
		keep := a.KeepPanes(i, a.cutoff, floor)
		unwanted := func(p *pane) bool { return p.times.Min < floor || p.times.Max < keep.Min || p.times.Min > keep.Max }
		if slices.ContainsFunc(c.panes, unwanted) {
			c = a.edit(v.ID)
			c.panes = slices.DeleteFunc(c.panes, unwanted)
		}
	}
}

func (a *Advance) newRowTable(fields fieldsHad) *rowTable {
	return &rowTable{fieldsHad: fields, appender: &block.Appender{LexiconOf: a.Lexicon}, began: a.Now}
}
