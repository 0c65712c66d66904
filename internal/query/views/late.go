package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Two events in a hundred may be late, each for another pane. Scanning them at each query costs less than putting
// them there, and an alert's panes are gone within minutes. So a table of late rows is kept until no alert
// owes any of them. Only the views with longer windows then catch up, with all late rows at once.

// lateSeconds of a dataset's rows may be late rows, or strays, before the oldest must go.
const lateSeconds = 12

// retireRows lets the tables go that have had their time.
func (a *advance) retireRows() error {
	// When whole batches are late, their rows are too many for each query to scan, and fall into few panes.
	if a.laggingRows > a.sizes.lateRows {
		a.laggingRows = 0
		if err := a.catchUp(a.demands); err != nil {
			return err
		}
	}
	a.dropSegments()
	f, most := &a.new.flow, max(a.sizes.lateRows, int(lateSeconds*a.pace.rate))
	// due returns how many of the first tables are not wanted, or don't fit.
	due := func(tables []*rowTable, wanted func(*rowTable) bool) (n int) {
		rows, bytes := 0, int64(0)
		for n = len(tables); n > 0; n-- {
			rows, bytes = rows+tables[n-1].len(), bytes+tables[n-1].bytes
			if rows > most || bytes > a.flowBytes {
				break
			}
		}
		for n < len(tables) && !wanted(tables[n]) {
			n++
		}
		return n
	}
	f.dropStrays(due(f.strays, func(t *rowTable) bool {
		return slices.ContainsFunc(f.recentRuns(t), func(r run) bool { return f.isOutlying(&r) })
	}))
	owedFrom := a.alertsFrom - 3*value.Minute/2 // An alert's panes stay until its next run.
	return a.retireLate(due(f.late, func(t *rowTable) bool {
		// Those from before the flow's fields were known are many and small, and a delete could not search them.
		return t.generation >= a.backfillGeneration && (time.Since(t.began) < a.sizes.lateLife || t.span().Max >= owedFrom)
	}))
}

func (f *flow) dropStrays(n int) {
	for _, t := range f.strays[:n] {
		f.forgetSources(t)
	}
	f.strays = f.strays[n:]
}

// retireLate drops the first n tables of late rows. The views that owe any of them catch up, and the segments that do are dropped.
func (a *advance) retireLate(n int) error {
	if n == 0 {
		return nil
	}
	f := &a.new.flow
	owes := func(s share) bool { return slices.ContainsFunc(f.late[:n], s.mayOwe) }
	var behind []demand
	some := false
	for _, d := range a.demands {
		must := slices.ContainsFunc(a.next.views[d.view].panes, func(p *pane) bool { return owes(p.share) })
		some = some || must
		if must || d.class > 0 { // The others would each have the rows sorted again soon.
			behind = append(behind, d)
		}
	}
	if some {
		if err := a.catchUp(behind); err != nil {
			return err
		}
	}
	before := len(f.segments)
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool { return owes(s.share) })
	if len(f.segments) < before && f.late[n-1].generation >= a.backfillGeneration {
		a.putOffBackfill(backfillPause)
	}
	for _, t := range f.late[:n] {
		f.forgetSources(t)
	}
	f.late = f.late[n:]
	return nil
}

// catchUp puts all late rows that they owe in some views' panes.
func (s *step) catchUp(demands []demand) error {
	var sorted []sortedLate
	for _, t := range s.next.late {
		owed := block.Span{From: int(s.firstOwed(demands, t) - t.first), To: t.len()}
		visible := slices.DeleteFunc(rowsOf(owed), func(row uint32) bool { return t.hidden.Has(int(row)) })
		var err error
		sorted, err = appendSorted(sorted, t, visible, fieldsOf(demands))
		if err != nil {
			return err
		}
		if err := s.slot.Yield(s.ctx); err != nil {
			return err
		}
	}
	s.counts.add(CaughtUp, len(demands))
	return s.addLate(demands, sorted, s.next.lateRows)
}

// firstOwed returns the number of the first row of a late table that any of the views may owe, or its end.
func (s *step) firstOwed(demands []demand, t *rowTable) uint64 {
	first := t.end()
	for _, d := range demands {
		for _, p := range s.next.views[d.view].panes {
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
func (s *step) addLate(demands []demand, sorted []sortedLate, owesFrom uint64) error {
	var rows int64
	for _, l := range sorted {
		rows += int64(l.Rows * len(demands))
	}
	tasks := make([]viewTask, len(demands))
	for i, d := range demands {
		c := s.edit(d.view)
		tasks[i] = viewTask{d.view, func(ctx context.Context, sum *engine.Partial) (err error) {
			adder := lateAdder{state: s.next, sorted: sorted, sum: sum, masks: make([]lateMask, len(sorted))}
			for i := 0; i < len(c.panes) && err == nil; i++ {
				p := *c.panes[i]
				err = adder.addTo(ctx, &p)
				c.panes[i], p.owesFrom = &p, max(p.owesFrom, owesFrom)
			}
			return err
		}}
	}
	s.effort.begun.Add(rows / keptRowsPerRow)
	return s.runAll(tasks, rows+int64(len(tasks))<<18)
}

// A lateAdder adds late rows to the panes of one view.
type lateAdder struct {
	*state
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
		b := blockOf(l.Table)
		b.Hidden = mask.hidden
		if err := a.sum.Scan(ctx, b, p.times); err != nil {
			return err
		}
		p.added, span = later(p.added, int64(rows.Len())), hull(span, sql.Range{Min: l.Time(rows.From), Max: l.Time(rows.To - 1)})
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
		p.span, p.addedAt, p.history = span, a.cutoff, p.history.with(CaughtUp)
	}
	return err
}
