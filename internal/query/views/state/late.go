package state

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Two events in a hundred may be late, each for another pane. Scanning them at each query costs less than putting them in
// their panes, and an alert's panes are gone within minutes. So views take late rows in only when the table that has them is dropped.

// RetireRows drops kept rows. The order's indexes are those of DescribeFlow.
func (a *Advance) RetireRows(order meta.Retirement) error {
	f, closed := &a.flow, len(a.closed())
	noSuchSegment := func(i int) bool { return i < 0 || i >= closed }
	if slices.ContainsFunc(order.DropText, noSuchSegment) || slices.ContainsFunc(order.Drop, noSuchSegment) ||
		order.Strays < 0 || order.Strays > len(f.strays) || order.Late < 0 || order.Late > len(f.late) {
		a.refuse()
		return nil
	}
	if order.CatchUp {
		f.laggingRows = 0
		if err := a.catchUp(a.Views); err != nil {
			return err
		}
	}
	for _, i := range order.DropText {
		f.segments[i].rowTable = f.segments[i].withoutText()
	}
	for _, i := range order.Drop {
		f.segments[i].rowTable = nil
	}
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool { return s.rowTable == nil })
	f.dropStrays(order.Strays)
	return a.retireLate(order.Late)
}

func (f *flow) dropStrays(n int) {
	for _, t := range f.strays[:n] {
		f.forgetSources(t)
	}
	f.strays = f.strays[n:]
}

// retireLate drops the first n tables of late rows. The views that owe any of them catch up, and the segments that do are dropped.
func (a *Advance) retireLate(n int) error {
	if n == 0 {
		return nil
	}
	f := &a.flow
	owes := func(s share) bool { return slices.ContainsFunc(f.late[:n], s.mayOwe) }
	var behind []View
	some := false
	for i, v := range a.Views {
		must := slices.ContainsFunc(a.views[v.ID].panes, func(p *pane) bool { return owes(p.share) })
		some = some || must
		if must || a.CatchesUpEarly(i) {
			behind = append(behind, v)
		}
	}
	if some {
		if err := a.catchUp(behind); err != nil {
			return err
		}
	}
	before := len(f.segments)
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool { return owes(s.share) })
	if len(f.segments) < before {
		a.LostRowsOf = f.late[n-1].generation
	}
	for _, t := range f.late[:n] {
		f.forgetSources(t)
	}
	f.late = f.late[n:]
	return nil
}

// catchUp puts all late rows that they owe in some views' panes.
func (a *Advance) catchUp(views []View) error {
	var sorted []sortedLate
	var fields []string
	for _, v := range views {
		fields = meta.AppendStored(fields, v.Plan.Fields)
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)
	for _, t := range a.late {
		owed := block.Span{From: int(a.firstOwed(views, t) - t.first), To: t.len()}
		visible := slices.DeleteFunc(allRows(owed), func(row uint32) bool { return t.hidden.Has(int(row)) })
		var err error
		sorted, err = appendSorted(sorted, t, visible, fields)
		if err != nil {
			return err
		}
		if err := a.Yield(); err != nil {
			return err
		}
	}
	a.Counts.Add(tally.CaughtUp, len(views))
	return a.addLate(views, sorted, a.lateRows)
}

// firstOwed returns the number of the first row of a late table that any of the views may owe, or its end.
func (a *Advance) firstOwed(views []View, t *rowTable) uint64 {
	first := t.end()
	for _, v := range views {
		for _, p := range a.views[v.ID].panes {
			if p.mayOwe(t) {
				first = min(first, max(p.owesFrom, t.first))
			}
		}
	}
	return first
}

// sortedLate is some rows of a late table, by time.
type sortedLate struct {
	*block.Table
	from *rowTable
	// Row rows[i] of that is row places[i] here.
	rows, places []uint32
}

func appendSorted(dst []sortedLate, t *rowTable, rows []uint32, fields []string) ([]sortedLate, error) {
	table, places, err := block.Gather([]block.Selection{t.selection(rows)}, fields)
	if table == nil {
		return dst, err
	}
	return append(dst, sortedLate{table, t, rows, places}), nil
}

// before counts the rows whose numbers are below one.
func (l *sortedLate) before(number uint64) int {
	n, _ := slices.BinarySearch(l.rows, uint32(min(max(number, l.from.first), l.from.end())-l.from.first))
	return n
}

// addLate puts rows in each of the views' panes that owes them. The panes then owe none below a number.
func (a *Advance) addLate(views []View, sorted []sortedLate, owesFrom uint64) error {
	var rows int64
	for _, l := range sorted {
		rows += int64(l.Rows * len(views))
	}
	tasks := make([]Task, len(views))
	for i, v := range views {
		c := a.edit(v.ID)
		tasks[i] = Task{v.ID, func(ctx context.Context, sum *engine.Partial) (err error) {
			adder := lateAdder{State: a.State, sorted: sorted, sum: sum, masks: make([]lateMask, len(sorted))}
			for i := 0; i < len(c.panes) && err == nil; i++ {
				p := *c.panes[i]
				err = adder.addTo(ctx, &p)
				c.panes[i], p.owesFrom = &p, max(p.owesFrom, owesFrom)
			}
			return err
		}}
	}
	a.NoteKeptRows(rows)
	const rowsPerView = 1 << 18 // Writing a view's fragments again takes about as long as scanning these.
	return a.RunTasks(tasks, rows+int64(len(tasks))*rowsPerView)
}

// A lateAdder adds late rows to the panes of one view.
type lateAdder struct {
	*State
	sorted []sortedLate
	sum    *engine.Partial
	masks  []lateMask // by table
}

// A lateMask hides the first so many rows to have arrived.
type lateMask struct {
	rows   int
	hidden engine.RowSet
}

func (a *lateAdder) addTo(ctx context.Context, p *pane) error {
	span := p.span
	for i := range a.sorted {
		l, mask := &a.sorted[i], &a.masks[i]
		rows, had := l.RowsBetween(p.times.Min, p.times.Max), l.before(p.owesFrom)
		if rows.Len() == 0 || had == l.Rows {
			continue
		}
		if mask.rows != had {
			*mask = lateMask{had, engine.RowSet(nil).With(l.Rows, l.places[:had])}
		}
		b := BlockOf(l.Table)
		b.Hidden = mask.hidden
		if err := a.sum.Scan(ctx, b, p.times); err != nil {
			return err
		}
		p.added, span = grid.Later(p.added, int64(rows.Len())), grid.Hull(span, sql.Range{Min: l.Time(rows.From), Max: l.Time(rows.To - 1)})
	}
	if a.sum.Empty() {
		return nil
	}
	// A repair must find the fragments that came before its deletes apart from those after.
	frozen := 0
	for stale := a.stale(p); stale && frozen < len(p.fragments) && p.fragments[frozen].deletes < a.deletes; {
		frozen++
	}
	kept := len(p.fragments) - absorbable(p.fragments, frozen)
	last, err := seal(ctx, a.sum, p.fragments[kept:], a.deletes)
	if err == nil {
		p.setFragments(append(p.fragments[:kept:kept], last)...)
		p.span, p.addedAt, p.history = span, a.cutoff, p.history.With(tally.CaughtUp)
	}
	return err
}
