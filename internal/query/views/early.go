package views

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A few events are dated ahead, and compaction leaves them in hundreds of tiny blocks. Most windows have
// no end, so each query would open all of those. The flow therefore has them in one more segment, while they are few.

// addEarly gives that segment its rows of a new block, whose times are in a.times.
func (a *advance) addEarly(p scan.Part, b engine.Block) error {
	f := &a.new.flow
	within := f.early.times.Intersect(p.Within)
	if f.early.rowTable == nil || !overlap(within, scan.Times(p.Block)) {
		return nil
	}
	return a.extendEarly(additionsOf(p, a.sortRows(b, within, nil))[0])
}

func (a *advance) extendEarly(more addition) (err error) {
	f := &a.new.flow
	f.early.rowTable, err = f.early.with(more, f.fields, 0)
	if err != nil || f.early.len() > a.sizes.earlyRows || f.early.bytes > a.flowBytes {
		f.early = segment{}
	}
	return err
}

// pastSegments returns the times after the last.
func (f *flow) pastSegments() sql.Range {
	last := f.cutoff
	if n := len(f.segments); n > 0 {
		last = max(last, f.segments[n-1].times.Max)
	}
	return sql.Range{Min: last + 1, Max: math.MaxInt64}
}

// trimEarly leaves the times for which segments have been opened to those.
func (f *flow) trimEarly() { f.early.times = f.early.times.Intersect(f.pastSegments()) }

// readEarly ends an advance by making the segment, if that is due. After a failure queries go on reading the blocks.
func (a *advance) readEarly() error {
	const mostBlocks = 1 << 12
	f, times := &a.new.flow, a.new.pastSegments()
	if f.early.rowTable != nil && f.early.generation == f.generation || time.Now().Before(a.earlyDue) {
		return nil
	}
	a.earlyDue = time.Now().Add(a.sizes.backfillAfter / 4)
	if !slices.ContainsFunc(a.demands, func(d demand) bool { return d.window.Max == math.MaxInt64 }) {
		return nil
	}
	parts := partsOf(a.new.blocksOver(times), a.new.snapshots, times)
	if len(a.batchOf(parts)) < len(parts) || len(parts) > mostBlocks {
		return nil
	}
	f.early = segment{share{times: times}, a.newRowTable(fieldsHad{generation: f.generation})}
	done, err := a.ifQuick(func() error { return a.fillEarly(times, parts) })
	if !done || f.early.rowTable == nil {
		f.early, a.earlyDue = segment{}, time.Now().Add(a.sizes.backfillAfter)
	} else {
		f.early.flush()
	}
	return err
}

func (a *advance) fillEarly(times sql.Range, parts []scan.Part) error {
	if err := a.extendEarly(a.new.outliersIn(times)); err != nil {
		return err
	}
	return a.eachBlock(parts, a.new.fields, func(p scan.Part, b engine.Block) error {
		if err := a.readTimes(b); err != nil {
			return err
		}
		return a.addEarly(p, b)
	})
}
