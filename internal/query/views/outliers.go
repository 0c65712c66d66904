package views

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A few late events stretch every fresh block over days. If they were settled, each
// advance would touch every pane, and each window's edge would lie in every fresh block.
// So a fresh block's rows outside its dense core of times are kept in memory, as
// outliers, for as long as the block is live. Every query scans them. They are settled,
// many at once, when compaction has taken their block and sorted them into their own.

// A source is a live fresh block whose rows outside core are outliers.
type source struct {
	shard logtypes.Shard
	block *shard.Block
	core  sql.Range
}

func (s *source) key() blockKey { return blockKey{s.shard, s.block.ID} }

// outliers is a table of them. It is immutable, and has no row that a delete hides.
type outliers struct {
	*block.Table
	sources []*source
	origins []origin // by row
}

// origin says which row of which source a row is.
type origin struct{ source, row uint32 }

func (o *outliers) size() int64 { return int64(o.Size() + 8*len(o.origins) + 64*len(o.sources)) }

func blockOf(t *block.Table) engine.Block { return engine.Block{Header: t.Header, Columns: t} }

func (o *outliers) sourceOf(row int) *source { return o.sources[o.origins[row].source] }

// expired returns the rows in a window that retention hides in the snapshots.
func (o *outliers) expired(window sql.Range, snapshots []scan.Snapshot) engine.RowSet {
	floor := floorOf(snapshots)
	if floor <= window.Min {
		return nil
	}
	var rows []uint32
	below := o.RowsBetween(window.Min, floor-1)
	for row := below.From; row < below.To; row++ {
		s := o.sourceOf(row)
		for i := range snapshots {
			if snapshots[i].Shard == s.shard && !snapshots[i].Visible(s.block, sql.AllTime).Contains(o.Time(row)) {
				rows = append(rows, uint32(row))
			}
		}
	}
	return engine.RowSet(nil).With(o.Rows, rows)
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
	fences := sql.Range{Min: max(lower, math.MinInt64+reach) - reach, Max: later(upper, reach)}
	dense := sql.Range{Min: lower, Max: upper}
	for _, t := range times {
		if fences.Contains(t) {
			dense.Min, dense.Max = min(dense.Min, t), max(dense.Max, t)
		}
	}
	return dense
}

// outlierList collects rows for a new table of outliers.
type outlierList struct {
	selections []block.Selection
	origins    []origin // in the order of the selections
	sources    []*source
	numbers    map[*source]uint32
}

func (l *outlierList) number(s *source) uint32 {
	n, known := l.numbers[s]
	if !known {
		if l.numbers == nil {
			l.numbers = map[*source]uint32{}
		}
		n = uint32(len(l.sources))
		l.numbers[s], l.sources = n, append(l.sources, s)
	}
	return n
}

// addBlock takes rows of a source's whole block.
func (l *outlierList) addBlock(s *source, rows block.Selection) {
	if len(rows.Rows) == 0 {
		return
	}
	l.selections = append(l.selections, rows)
	n := l.number(s)
	for _, row := range rows.Rows {
		l.origins = append(l.origins, origin{n, row})
	}
}

// addTable takes rows that are outliers already.
func (l *outlierList) addTable(o *outliers, rows []uint32) {
	l.selections = append(l.selections, block.Selection{Header: o.Header, Columns: o.Table, Rows: rows})
	numbers := make([]uint32, len(o.sources)) // one more than the new, or zero
	for _, row := range rows {
		from := o.origins[row]
		if numbers[from.source] == 0 {
			numbers[from.source] = l.number(o.sources[from.source]) + 1
		}
		l.origins = append(l.origins, origin{numbers[from.source] - 1, from.row})
	}
}

// gather returns nil if the list is empty.
func (l *outlierList) gather(fields []string) (*outliers, error) {
	table, places, err := block.Gather(l.selections, fields)
	if table == nil {
		return nil, err
	}
	o := &outliers{Table: table, sources: l.sources, origins: make([]origin, len(places))}
	for i, place := range places {
		o.origins[place] = l.origins[i]
	}
	return o, nil
}

// withFields returns the outliers with any of the fields that they lack, read from their sources.
func (s *step) withFields(o *outliers, fields []string) (*outliers, error) {
	lacked := o.Lacks(fields)
	if len(lacked) == 0 {
		return o, nil
	}
	parts := make([]scan.Part, len(o.sources))
	for i, from := range o.sources {
		// The rows are known by their numbers, so no delete needs applying.
		bare := &scan.Snapshot{Shard: from.shard, Position: from.block.Stamp}
		parts[i] = scan.Part{Snapshot: bare, Block: from.block, Within: sql.AllTime}
	}
	loaded, release, err := s.load(parts, lacked)
	if err != nil {
		return nil, err
	}
	defer release()
	defer s.cfg.Scanner.DropColumns(s.job.Dataset, parts)

	places := make([]uint32, o.Rows)
	for row := range places {
		places[row] = uint32(row)
	}
	slices.SortFunc(places, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(o.origins[a].source, o.origins[b].source), cmp.Compare(o.origins[a].row, o.origins[b].row))
	})
	selections := make([]block.Selection, len(loaded))
	for i := range loaded {
		selections[i] = block.Selection{Header: loaded[i].Header, Columns: loaded[i].Columns}
	}
	for _, place := range places {
		from := o.origins[place]
		selections[from.source].Rows = append(selections[from.source].Rows, from.row)
	}
	table, err := o.WithFields(selections, places, lacked)
	return &outliers{table, o.sources, o.origins}, err
}
