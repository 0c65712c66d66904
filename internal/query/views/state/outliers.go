package state

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A few late events stretch every fresh block over days, so whoever read a range of time from blocks would have
// to open all of them. But the flow has those rows in memory anyway. So while a fresh block is live it stands only
// for the core of its times, and its other rows, the outliers, are read from the flow's late rows and strays.

// A source is a live fresh block whose rows outside core are all in runs that name it.
type source struct {
	shard  logtypes.Shard
	block  *shard.Block
	core   sql.Range
	serial uint64
}

func (s *source) key() blockKey { return blockKey{s.shard, s.block.ID} }

func (f *flow) isOutlying(r *run) bool {
	return r.source != nil && f.sources[r.source.key()] == r.source
}

// recentRuns returns a table's runs from the first that may be of outliers.
func (f *flow) recentRuns(t *rowTable) []run {
	for i, r := range slices.Backward(t.runs) {
		if r.source != nil && r.source.serial < f.firstSource {
			return t.runs[i+1:]
		}
	}
	return t.runs
}

// appendOutliers adds the outliers in some ranges that retention has left in the snapshots, which are of the epoch's shards.
func (e *Epoch) appendOutliers(dst []Portion, wanted grid.Ranges, snapshots []scan.Snapshot) []Portion {
	within, floor := wanted.Hull(), FloorOf(snapshots)
	for _, t := range slices.Concat(e.late, e.strays) {
		if !grid.Overlap(within, t.span()) {
			continue
		}
		from, masked, own := t.len(), *t, false
		for _, r := range e.recentRuns(t) {
			if !grid.Overlap(r.times, within) {
				continue
			}
			visible := sql.NoTime
			if e.isOutlying(&r) {
				visible, from = sql.AllTime, min(from, r.rows.From)
				if within.Min < floor {
					visible = snapshots[e.IndexOf(r.shard)].Visible(r.source.block, sql.AllTime)
				}
			}
			if r.rows.From < from || len(wanted) == 1 && grid.Covers(visible, r.times.Intersect(within)) {
				continue
			}
			if !own {
				masked.hidden, own = t.hidden.Clone(t.len()), true
			}
			for row := r.rows.From; row < r.rows.To; row++ {
				if at := t.table.Time(row); !visible.Contains(at) || len(wanted.Overlapping(sql.Range{Min: at, Max: at})) == 0 {
					masked.hidden[row/64] |= 1 << (row % 64)
				}
			}
		}
		if from < t.len() {
			dst = masked.appendRows(dst, within, block.Span{From: from, To: t.len()})
		}
	}
	return dst
}

// Outliers returns the rows in a range that BlocksIn leaves out.
func (e *Epoch) Outliers(r sql.Range) []Portion {
	return e.appendOutliers(nil, grid.Ranges{r}, e.snapshots)
}

// SortedOutliers is Outliers as one table that is sorted by time, or nil if there are none. The range must be past the floor.
func (e *Epoch) SortedOutliers(r sql.Range, fields []string) (*block.Table, error) {
	table, _, err := block.Gather(e.outliersIn(r).selections, fields)
	return table, err
}

// outliersIn returns the outliers in a range of times, whatever has expired.
func (f *flow) outliersIn(within sql.Range) (found addition) {
	for _, t := range slices.Concat(f.late, f.strays) {
		if !grid.Overlap(within, t.span()) {
			continue
		}
		byShard := map[logtypes.Shard][]uint32{}
		for _, r := range f.recentRuns(t) {
			if !grid.Overlap(r.times, within) || !f.isOutlying(&r) {
				continue
			}
			rows := byShard[r.shard]
			for row := r.rows.From; row < r.rows.To; row++ {
				if within.Contains(t.table.Time(row)) && !t.hidden.Has(row) {
					rows = append(rows, uint32(row))
				}
			}
			byShard[r.shard] = rows
		}
		for s, rows := range byShard {
			found.add(t.selection(rows), run{shard: s, times: within})
		}
	}
	return found
}

// forgetSources is for a table that is about to be dropped. Its outliers are read from their blocks from now on.
func (f *flow) forgetSources(t *rowTable) {
	for _, r := range f.recentRuns(t) {
		if f.isOutlying(&r) {
			delete(f.sources, r.source.key())
		}
	}
}

// denseRange returns the times of most of a block's rows. It leaves out those beyond
// Tukey's far fences around the quartiles of a sample, with a margin for ordinary disorder.
func denseRange(times []int64) sql.Range {
	const margin, widest = 2 * value.Second, 365 * value.Day
	var sample [31]int64
	for i := range sample {
		sample[i] = times[(2*i+1)*len(times)/(2*len(sample))]
	}
	slices.Sort(sample[:])
	lower, upper := sample[len(sample)/4], sample[len(sample)*3/4]
	reach := 3*int64(min(uint64(upper-lower), widest)) + margin
	fences := sql.Range{Min: max(lower, math.MinInt64+reach) - reach, Max: grid.Later(upper, reach)}
	dense := sql.Range{Min: lower, Max: upper}
	for _, t := range times {
		if uint64(t-fences.Min) > uint64(fences.Max-fences.Min) { // This form compiles without a branch.
			t = lower
		}
		dense.Min, dense.Max = min(dense.Min, t), max(dense.Max, t)
	}
	return dense
}
