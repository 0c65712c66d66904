package state

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file applies an advance's deletes to the flow. That finds the deleted rows of the alerts' windows
// without reading a block, so alerts wait for no search.

// A deletion is the deletes that one advance takes in. They came after all of the flow's rows.
type deletion struct {
	// shards has those in which each condition hides rows.
	shards map[*sql.Condition][]logtypes.Shard
	// fields are those that they read, unless one searches whole events.
	fields   []string
	readsAll bool
	// times covers all that they can match.
	times sql.Range
	// everywhere has the conditions that were applied in every shard.
	everywhere []*sql.Condition
}

// hideIn returns the table with the rows hidden that the deletes match, and those of them that were not hidden before, ascending.
func (d *deletion) hideIn(ctx context.Context, t *rowTable) (_ *rowTable, newly []uint32, err error) {
	if !grid.Overlap(d.times, t.span()) {
		return t, nil, nil
	}
	for c, shards := range d.shards {
		matched, err := engine.Hide(ctx, BlockOf(t.table), c)
		if err != nil {
			return nil, nil, err
		}
		runEnd, applies := 0, false
		for w, word := range matched {
			for ; word != 0; word &= word - 1 {
				row := 64*w + bits.TrailingZeros64(word)
				if row >= runEnd {
					in := t.runs[t.runOf(row)]
					runEnd, applies = in.rows.To, slices.Contains(shards, in.shard)
				}
				if applies && !t.hidden.Has(row) {
					newly = append(newly, uint32(row))
				}
			}
		}
	}
	slices.Sort(newly)
	next := *t
	next.hidden = t.hidden.With(t.len(), newly)
	return &next, slices.Compact(newly), nil
}

// dropUnsearchable rids the flow of the tables that lack a field which the deletes read.
func (a *Advance) dropUnsearchable(d *deletion) error {
	need, has := a.delta.old.needOf(d.fields)
	return a.dropTables(func(t *rowTable) bool {
		return grid.Overlap(d.times, t.span()) && (!has || d.readsAll || !t.meet(need))
	})
}

// dropTables must come before the advance takes rows in, which then reads the open segments again if need be.
func (a *Advance) dropTables(unwanted func(*rowTable) bool) error {
	f := &a.flow
	upToLast := func(tables []*rowTable) (n int) {
		for n = len(tables); n > 0 && !unwanted(tables[n-1]); {
			n--
		}
		return n
	}
	if slices.ContainsFunc(f.segments[len(f.closed()):], func(s segment) bool { return unwanted(s.rowTable) }) {
		f.segments = f.closed()
	}
	f.segments = slices.DeleteFunc(f.segments, func(s segment) bool { return unwanted(s.rowTable) })
	if f.early.rowTable != nil && unwanted(f.early.rowTable) {
		f.early = segment{}
	}
	f.dropStrays(upToLast(f.strays))
	return a.retireLate(upToLast(f.late))
}

// hide returns what the closed segments have lost, or nil if that is too much to hold.
func (a *Advance) hide(d *deletion) (*removal, error) {
	if err := a.dropUnsearchable(d); err != nil {
		return nil, err
	}
	f := &a.flow
	tables := f.tables()
	newly, most := make([][]uint32, len(tables)), a.DeletedRows
	var count atomic.Int64
	err := a.Together(len(tables), f.RowsInFlow(), func(ctx context.Context, i int) (err error) {
		*tables[i], newly[i], err = d.hideIn(ctx, *tables[i])
		if count.Add(int64(len(newly[i]))) > most && i >= len(f.late) {
			newly[i] = nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// A repair subtracts all of the hidden rows in a pane's times, so the pane is first given those that it owes.
	var sorted []sortedLate
	for i := 0; i < len(f.late) && err == nil; i++ {
		sorted, err = appendSorted(sorted, f.late[i], newly[i], f.fields)
	}
	if len(sorted) > 0 && err == nil {
		err = a.addLate(a.Views, sorted, 0)
	}
	if err != nil || count.Load() > most {
		return nil, err
	}
	return a.removalOf(d, newly[:len(f.late)], newly[len(f.late):])
}

// removalOf is given the rows that have just been hidden in each table of late rows, and in each segment.
func (a *Advance) removalOf(d *deletion, late, own [][]uint32) (r *removal, err error) {
	f, closed := &a.flow, a.closed()
	r = &removal{from: math.MaxInt64, everywhere: d.everywhere}
	var selections []block.Selection
	take := func(t *rowTable, rows []uint32, wanted func(row uint32) bool) {
		rows = slices.DeleteFunc(rows, func(row uint32) bool { return !wanted(row) })
		if len(rows) > 0 {
			selections = append(selections, t.selection(rows))
		}
	}
	for i, s := range closed {
		take(s.rowTable, own[i], func(row uint32) bool { return s.times.Contains(s.table.Time(int(row))) })
		r.kept = append(r.kept, keptRange{s.times, s.fieldsHad})
	}
	for i, t := range f.late {
		take(t, late[i], func(row uint32) bool {
			at := t.table.Time(int(row))
			in, found := slices.BinarySearchFunc(closed, at, segment.compare)
			return found && closed[in].owesFrom <= t.first+uint64(row)
		})
	}
	r.removed, _, err = block.Gather(selections, f.fields)
	return r, err
}
