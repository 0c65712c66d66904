package state

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A table view is the view of a plan with a Table. Its fragments are tables of classes, so its panes answer any plan that such a table does.
// The late rows that they owe, and the rows of their gaps, are scanned with that plan.

// A table's pane is built again once one in removedShare of its events has been deleted, and at least fewRemoved. Each reader subtracts those.
const removedShare, fewRemoved = 64, 1 << 12

func (p *pane) hasMeasures(measures []int) bool {
	return !slices.ContainsFunc(p.fragments, func(f *fragment) bool { return !f.Tabulated().Has(measures) })
}

// tableRows counts the events of a table's pane, and those of them that are removed.
func (p *pane) tableRows() (events, removed int64) {
	for _, f := range p.fragments {
		events, removed = events+f.Tabulated().Events(), removed+f.Tabulated().RemovedRows()
	}
	return events, removed
}

// removeFromTable is subtractFrom for a table's pane. The first fragment gets all of the rows, since a pane is only ever read whole.
func (r *removal) removeFromTable(ctx context.Context, plan *sql.Plan, p *pane) (*pane, error) {
	first := p.fragments[0]
	rest, err := first.Without(ctx, plan, BlockOf(r.removed), p.times)
	if err != nil || rest.Tabulated() == first.Tabulated() {
		return p, err
	}
	next := *p
	next.history = p.history.With(tally.PaneRepaired)
	next.setFragments(append([]*fragment{{rest, first.deletes}}, p.fragments[1:]...)...)
	if events, removed := next.tableRows(); removed > max(events/removedShare, fewRemoved) {
		return nil, nil
	}
	return &next, nil
}

// TableCover counts the events of a request's window that its table view has, and returns the stored rows that are left. It
// disregards the request's snapshots and the repairs under way, which change only how long an answer waits.
func (s *State) TableCover(q Request) (events int64, left []scan.Part) {
	q.Snapshots, q.Changes = s.snapshots, make([][]Change, len(s.snapshots))
	r := (&State{Epoch: s.Epoch, views: s.views}).Read(q)
	if r == nil {
		return 0, nil
	}
	for _, p := range r.panes {
		some, _ := p.tableRows()
		events += some
	}
	return events, r.Parts
}

// IsOfTable reports whether the reading's panes are a table view's. AddTables then adds them, and AddPanes does not.
func (r *Reading) IsOfTable() bool { return r.source != r.contents }

// A tablePane is an engine.Difference.
type tablePane struct {
	*pane
	measures []int
	keeps    bool
}

func (p tablePane) AddClasses(ctx context.Context, to *engine.Partial) (err error) {
	add := (*engine.Tabulated).AddClasses
	if p.keeps {
		add = (*engine.Tabulated).AddKept
	}
	for _, f := range p.fragments {
		err = cmp.Or(err, sql.Pause(ctx), add(f.Tabulated(), ctx, to, p.measures))
	}
	return err
}

func (p tablePane) AddRemoved(ctx context.Context, to *engine.Partial) (err error) {
	for _, f := range p.fragments {
		err = cmp.Or(err, f.Tabulated().AddRemoved(ctx, to))
	}
	return err
}

// AddTables adds the panes to a partial, and returns how many those were. If there is no telling what a pane's removed rows
// leave, its rows must be scanned instead: the stored ones are returned, and the others are among the Portions from now on.
func (r *Reading) AddTables(ctx context.Context, sum *engine.Partial) (panes int64, instead []scan.Part, err error) {
	unknown, err := engine.AddDifferences(ctx, sum, sql.Map(r.panes, func(p *pane) tablePane {
		return tablePane{p, r.measures, r.keepsFrom > 0 && p.times.Max-p.times.Min+1 >= r.keepsFrom}
	}))
	r.panes = slices.DeleteFunc(r.panes, func(p *pane) bool { return slices.ContainsFunc(unknown, func(u tablePane) bool { return u.pane == p }) })
	before := len(r.Parts)
	r.addGaps(sql.Map(unknown, func(p tablePane) sql.Range { return p.times.Intersect(r.plan.Range) }))
	return int64(len(r.panes)), r.Parts[before:], err
}
