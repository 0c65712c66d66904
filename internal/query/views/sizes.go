package views

import (
	"cmp"
	"math"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// sizes are the settings that Hurry changes. None of them can change an answer.
type sizes struct {
	// paneLimit bounds a pane's rows times its seconds. A query scans half a pane at its
	// window's edge and merges the others, and this is where the two costs balance.
	paneLimit float64
	// segmentLimit is the same for a segment, and so for the panes that are folded from it. None is wider than widestSegment.
	segmentLimit  float64
	widestSegment int64
	// A segment is closed closeSegmentAfter its end, or later if producers lag.
	closeSegmentAfter int64
	// A field with manyValues in the node's dictionary has its numbers from that in the flow.
	manyValues int
	// backfillAfter is how old a flow is before it reads the rows from before its start.
	backfillAfter time.Duration
	// minRowsPerBlock keeps a range of time whole if its blocks have so few rows in it
	// that splitting would only have each of them opened more often.
	minRowsPerBlock int64
	// rollups are the widths that panes are merged into.
	rollups []int64
	// keepFine is how far ahead of a window's start the panes under a rollup are kept.
	// Further ahead they are dropped, and built again when the start comes near.
	keepFine int64
	// quietPane is how long a pane must have had no new rows before its fragments are merged.
	quietPane int64
	// waitRows is the most rows that a query scans itself rather than wait for a step.
	waitRows int64
	// A set advances every advanceEvery, or once advanceRows have come.
	advanceEvery time.Duration
	advanceRows  int64
	// stepRows is about how many rows one step reads, and holds in memory, at once.
	stepRows int64
	// stepBlocks is the most blocks that a build holds in memory at once.
	stepBlocks int
	// bulkRows is the fewest rows in a hole that are built in bulk.
	bulkRows int64
	// searchRows is how many rows the first step of a repair searches.
	searchRows int64
	// A flow may have lateRows late rows however few others come, and keeps them for lateLife even if no alert owes them.
	lateRows int
	lateLife time.Duration
	// A flow keeps the rows that are dated ahead while they are at most earlyRows.
	earlyRows int
	// A table's hidden rows are still in memory, so none is kept past maxTableAge, even while the log's time stands still.
	maxTableAge time.Duration
	// tidyEvery, forgetEvery and auditEvery are the periods of upkeep.
	tidyEvery, forgetEvery, auditEvery time.Duration
	// longestGap is the most time between two batches of new fields.
	longestGap time.Duration
	// stuckAfter is how long deletes may hold up a build before it holds up them.
	stuckAfter time.Duration
	// regroupAfter is how long queries must ask for other shards before a set follows them.
	regroupAfter time.Duration
	// takeOverAfter is how long queries must come to a standby before it builds panels that they did not ask for.
	takeOverAfter time.Duration

	// A view is saved in a shard if its window reaches minSavedReach back, and has minSavedRows there.
	minSavedReach, minSavedRows int64
	series                      []series // by reach
	// A block of stableRows is not merged again.
	stableRows uint32
	// A slice is made of minSliceRows to maxSliceRows that no other has, or of more if it is narrowestSlice wide.
	minSliceRows, maxSliceRows, narrowestSlice int64
	// closeAfter is how long events take to reach stable blocks, and resaveAfter how long a slice stays as it is despite deletes.
	closeAfter, resaveAfter int64
	// saveEvery is how often a shard is looked at for something to save.
	saveEvery time.Duration
}

var (
	normalSizes = sizes{
		paneLimit: 5e6, minRowsPerBlock: 256, manyValues: 1 << 11,
		segmentLimit: 6e6, widestSegment: 5 * value.Minute, closeSegmentAfter: value.Second, backfillAfter: assumedPeriod,
		rollups: []int64{value.Minute, 5 * value.Minute, value.Hour, value.Day}, keepFine: 65 * value.Minute, quietPane: 90 * value.Second,
		waitRows: 1 << 16, advanceEvery: 10 * time.Second, advanceRows: 1 << 18,
		stepRows: 1 << 21, stepBlocks: 1 << 16, bulkRows: 1 << 23, searchRows: 1 << 24, earlyRows: 1 << 17, lateRows: 1 << 19, lateLife: 2 * time.Minute, maxTableAge: 20 * time.Minute,
		tidyEvery: 10 * time.Second, forgetEvery: 10 * time.Second, auditEvery: 10 * time.Second,
		longestGap: 8 * time.Second, stuckAfter: time.Second, regroupAfter: 10 * time.Second, takeOverAfter: 2 * time.Second,
		minSavedReach: 12 * value.Minute, minSavedRows: 1 << 20, stableRows: 1 << 16,
		series: []series{
			{reach: 150 * value.Minute, resolution: value.Minute, widest: 15 * value.Minute},
			{reach: 60 * value.Hour, resolution: 15 * value.Minute, widest: value.Hour, mergeFrom: 15 * value.Minute},
			{reach: math.MaxInt64, resolution: value.Hour, widest: value.Day, mergeFrom: 15 * value.Minute},
		},
		minSliceRows: 1 << 18, maxSliceRows: 1 << 22, narrowestSlice: value.Minute,
		closeAfter: 40 * value.Second, resaveAfter: 6 * value.Hour, saveEvery: 15 * time.Second,
	}
	hurriedSizes = sizes{
		paneLimit: 2e3, minRowsPerBlock: 8, manyValues: 16,
		segmentLimit: 8e3, widestSegment: 5 * value.Second, closeSegmentAfter: value.Second / 4, backfillAfter: 50 * time.Millisecond,
		rollups: []int64{5 * value.Second, value.Minute, value.Hour}, keepFine: 20 * value.Second, quietPane: 3 * value.Second,
		waitRows: 1 << 8, advanceEvery: time.Second, advanceRows: 1 << 13,
		stepRows: 1 << 16, stepBlocks: 8, bulkRows: 1 << 12, searchRows: 1 << 16, earlyRows: 1 << 11, lateRows: 1 << 12, lateLife: time.Second / 2, maxTableAge: 40 * time.Second,
		tidyEvery: time.Second, forgetEvery: time.Second, auditEvery: 250 * time.Millisecond,
		longestGap: 200 * time.Millisecond, stuckAfter: 100 * time.Millisecond, regroupAfter: time.Second,
		minSavedReach: 25 * value.Second, minSavedRows: 1 << 11, stableRows: 1 << 8,
		series: []series{
			{reach: 100 * value.Second, resolution: 5 * value.Second, widest: 15 * value.Second},
			{reach: math.MaxInt64, resolution: 15 * value.Second, widest: 5 * value.Minute, mergeFrom: 30 * value.Second},
		},
		minSliceRows: 1 << 9, maxSliceRows: 1 << 16, narrowestSlice: 5 * value.Second,
		closeAfter: 2 * value.Second, resaveAfter: value.Minute, saveEvery: time.Second,
	}
)

// widths are those of the cells of time that panes lie in. Each divides the next, and
// the usual buckets of a chart are among them, so a bucket seldom has to unite two cells.
var widths = []int64{
	value.Second, 5 * value.Second, 15 * value.Second, 30 * value.Second, value.Minute, 5 * value.Minute, 15 * value.Minute,
	value.Hour, 6 * value.Hour, value.Day, 8 * value.Day, 64 * value.Day, 512 * value.Day, 4096 * value.Day,
}

// cellOf returns the cell of a width that holds t, which must not be negative.
func cellOf(t, width int64) sql.Range {
	start := t - t%width
	return sql.Range{Min: start, Max: later(start, width-1)}
}

// later adds a span that is not negative to a time, and stops at the end of time.
func later(t, span int64) int64 {
	if t > math.MaxInt64-span {
		return math.MaxInt64
	}
	return t + span
}

// secondsOf returns the length of a range that is not empty.
func secondsOf(r sql.Range) float64 { return (float64(uint64(r.Max-r.Min)) + 1) / value.Second }

// hull returns the least range that covers both. Either may be sql.NoTime.
func hull(a, b sql.Range) sql.Range { return sql.Range{Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)} }

// compareTimes orders ranges by their first times, and then the widest first.
func compareTimes(a, b sql.Range) int {
	return cmp.Or(cmp.Compare(a.Min, b.Min), cmp.Compare(b.Max, a.Max))
}

func overlap(a, b sql.Range) bool { return a.Overlaps(b.Min, b.Max) }

func covers(outer, inner sql.Range) bool { return outer.Covers(inner.Min, inner.Max) }

// ranges ascend, and don't overlap.
type ranges []sql.Range

func (all ranges) hull() sql.Range {
	if len(all) == 0 {
		return sql.NoTime
	}
	return hull(all[0], all[len(all)-1])
}

func (all ranges) overlapping(r sql.Range) ranges {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Max >= r.Min }):]
	n := 0
	for n < len(all) && all[n].Min <= r.Max {
		n++
	}
	return all[:n]
}

// widthFor returns the width of the segments to open for rows that come at a rate a second.
func (z *sizes) widthFor(rate float64) int64 {
	width := widths[0]
	for _, w := range widths {
		if seconds := float64(w) / value.Second; rate*seconds*seconds <= z.segmentLimit && w <= z.widestSegment {
			width = w
		}
	}
	return width
}
