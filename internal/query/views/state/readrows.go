package state

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file has the orders that read rows into the flow which no new block brings. They only save queries work.

// A Backfill is closed segments that have been read in one epoch, for the Intake of a later one.
type Backfill struct {
	base     *Epoch
	segments []segment
}

// Backfill reads a range of times into closed segments of a width, without free text, and leaves the draft as it is. It returns
// nil if it refuses. now and lexicon are as in an Intake.
func (d *Draft) Backfill(times sql.Range, width int64, now time.Time, lexicon func(field string) *block.Lexicon) (*Backfill, error) {
	a := &Advance{Draft: d, Intake: Intake{Now: now, Lexicon: lexicon}}
	a.expectedRows = func(times sql.Range) int { return int(d.RowsIn(times, block.MaxRows)) }
	read, err := a.readClosed(times, width, a.typical().freeText())
	if read == nil {
		return nil, err
	}
	return &Backfill{d.Epoch, read}, nil
}

// takeBackfill must come before the advance's own deletes. The segments are of no use if others have come since they were read, or
// if late rows that they lack have been dropped.
func (a *Advance) takeBackfill(b *Backfill) {
	if b != nil && b.base.deletes == a.deletes && b.base.lateRows >= a.firstLate() {
		a.keep(b.segments)
		a.Backfilled = len(b.segments)
	}
}

// ReadEdge reads a range of times into a closed segment, with just the fields of some views.
func (a *Advance) ReadEdge(times sql.Range, views []ViewID) (segments int, err error) {
	others := slices.DeleteFunc(slices.Clone(a.fields), func(name string) bool {
		reads := func(field string) bool { return isOrHas(field, name) }
		return name == sql.TimeField || slices.ContainsFunc(views, func(v ViewID) bool {
			return slices.ContainsFunc(a.views[v].needs.fields, reads)
		})
	})
	read, err := a.readClosed(times, grid.Widths[len(grid.Widths)-1], others)
	if read != nil {
		a.keep(read)
	}
	return len(read), err
}

// readClosed returns nil if it fails or refuses.
func (a *Advance) readClosed(times sql.Range, width int64, leftOut []string) ([]segment, error) {
	f := &a.flow
	if times.Empty() || times.Max > f.cutoff || !canSplit(times, width) {
		a.refuse()
		return nil, nil
	}
	read, err := a.readSegments(a.Epoch, times, width, leftOut)
	for i := 0; i < len(read) && err == nil; i++ {
		read[i].owesFrom = f.lateRows
		read[i].rowTable, err = read[i].finished(f.fields)
	}
	if err != nil {
		return nil, err
	}
	return read, nil
}

// keep has some neighbouring segments take the place of any that they overlap.
func (f *flow) keep(read []segment) {
	times := grid.Hull(read[0].times, read[len(read)-1].times)
	f.segments = append(slices.DeleteFunc(f.segments, func(s segment) bool { return grid.Overlap(s.times, times) }), read...)
	slices.SortFunc(f.segments, func(a, b segment) int { return grid.Compare(a.times, b.times) })
}

// A few events are dated ahead, and compaction leaves them in hundreds of tiny blocks. Most windows have no end,
// so each query would open all of those blocks. The flow therefore keeps these early rows in one more segment, while they are few.

// HasEarlyRows reports whether the flow has that segment, with all of its fields.
func (e *Epoch) HasEarlyRows() bool {
	return e.early.rowTable != nil && e.early.generation == e.generation
}

// EarlyParts returns the blocks that ReadEarly would read.
func (e *Epoch) EarlyParts() []scan.Part {
	return PartsOf(e.BlocksOver(e.pastSegments()), e.snapshots, e.pastSegments())
}

// ReadEarly makes the segment. The flow has none afterwards if that fails, or if the rows are too many.
func (a *Advance) ReadEarly() error {
	times := a.pastSegments()
	a.early = segment{share{times: times}, a.newRowTable(fieldsHad{generation: a.generation})}
	err := a.extendEarly(a.outliersIn(times))
	if err == nil {
		err = a.ReadBlocks(a.EarlyParts(), a.fields, func(p scan.Part, b engine.Block) error {
			if err := a.readTimes(b); err != nil {
				return err
			}
			return a.addEarly(p, b)
		})
	}
	if err != nil || a.early.rowTable == nil {
		a.early = segment{}
	} else {
		a.early.flush()
	}
	return err
}

// addEarly gives the early segment its rows of a new block, whose times are in a.times.
func (a *Advance) addEarly(p scan.Part, b engine.Block) error {
	f := &a.flow
	within := f.early.times.Intersect(p.Within)
	if f.early.rowTable == nil || !grid.Overlap(within, scan.Times(p.Block)) {
		return nil
	}
	return a.extendEarly(additionsOf(p, a.sortRows(b, within, nil))[0])
}

func (a *Advance) extendEarly(more addition) (err error) {
	f := &a.flow
	f.early.rowTable, err = f.early.with(more, f.fields, 0)
	if err != nil || f.early.len() > a.EarlyRows || f.early.bytes > a.TableBytes {
		f.early = segment{}
	}
	return err
}
