package state

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is the part of an advance that brings rows into the flow.

const (
	// maxSegments bounds the segments that one order makes.
	maxSegments = 1 << 10
	// maxSources bounds the fresh blocks that have outliers, when compaction is far behind.
	maxSources = 1 << 13
	// lastCutoff leaves room above the cutoff for any segment's end.
	lastCutoff = math.MaxInt64 / 2
)

// takeIn moves the flow from the old epoch's rows, less the deleted ones, to the new epoch's.
func (a *Advance) takeIn() error {
	f := &a.flow
	if err := a.dropTables(func(t *rowTable) bool { return a.Now.Sub(t.began) > a.TableAge }); err != nil {
		return err
	}
	if f.generation != a.delta.old.generation {
		return a.startOver()
	}
	if err := a.openSegments(&Epoch{snapshots: a.delta.after, flow: *f}); err != nil {
		return err
	}
	f.firstSource = f.lastSource + 1
	maps.DeleteFunc(f.sources, func(key blockKey, s *source) bool {
		gone := a.snapshots[a.IndexOf(key.shard)].Block(key.id) == nil
		if !gone {
			f.firstSource = min(f.firstSource, s.serial)
		}
		return gone
	})
	return a.eachFresh(a.delta.blocks, a.addBlock)
}

// startOver is takeIn for the first advance, and for one that has added fields. It reads the outliers again. The open
// segments stay without the new fields, and so serve only the views that were there before.
func (a *Advance) startOver() error {
	f := &a.flow
	if a.from == nil {
		f.cutoff = min(max(a.FirstCutoff(), 0), lastCutoff)
	} else if err := a.eachFresh(a.delta.blocks, a.addBlock); err != nil {
		return err
	}
	f.strays, f.sources, f.firstSource = nil, map[blockKey]*source{}, f.lastSource+1
	if err := a.eachFresh(a.freshBlocks(), a.addOutliers); err != nil {
		return err
	}
	return a.openSegments(a.Epoch)
}

// freshBlocks returns the latest fresh blocks of the new epoch, up to a bounded number of rows.
func (a *Advance) freshBlocks() (parts []scan.Part) {
	for i := range a.snapshots {
		s, capacity := &a.snapshots[i], a.OutlierRows
		for _, b := range slices.Backward(s.Blocks) {
			if b.Level == 0 && capacity >= 0 && len(parts) < maxSources {
				parts, capacity = append(parts, scan.Part{Snapshot: s, Block: b, Within: sql.AllTime}), capacity-int64(b.Rows)
			}
		}
	}
	return parts
}

func byArrival(p, q scan.Part) int { return cmp.Compare(p.Block.Added, q.Block.Added) }

// eachFresh is ReadBlocks for a use that adds rows to the new flow.
func (a *Advance) eachFresh(parts []scan.Part, use func(scan.Part, engine.Block) error) error {
	slices.SortStableFunc(parts, byArrival)
	for most := len(parts); len(parts) > 0; {
		batch := parts[:min(most, len(parts))]
		batch = batch[:min(max(a.Batch(batch), 1), len(batch))]
		left, err := a.eachUntilFull(batch, use)
		if err != nil {
			return err
		}
		parts, most = parts[len(batch):], max(most, 2*len(batch))
		if len(left) > 0 {
			a.Counts.Add(tally.IntakeCut, 1)
			parts, most = append(left, parts...), len(batch)-len(left)
		}
		for _, t := range a.tables() {
			(*t).flush()
		}
		if len(parts) == 0 {
			break
		}
		// A long backlog must not pile up in memory.
		if err := a.CloseSegments(a.MustClose(a.DescribeFlow())); err != nil {
			return err
		}
		if err := a.RetireRows(a.Retire(a.DescribeFlow())); err != nil {
			return err
		}
	}
	return nil
}

// eachUntilFull is ReadBlocks, but returns the parts that are left once enough text has been used. Its size is not known until it is read.
func (a *Advance) eachUntilFull(batch []scan.Part, use func(scan.Part, engine.Block) error) (left []scan.Part, _ error) {
	const leastBytes = 1 << 20
	room := max(a.SegmentBytes/2, leastBytes)
	err := a.ReadBlocks(batch, a.fields, func(p scan.Part, b engine.Block) error {
		if room < 0 {
			left = append(left, p)
			return nil
		}
		for _, field := range a.fields {
			for i, end := b.Header.Match(field); i < end; i++ {
				room -= int64(b.Header.Info(i).TextBytes)
			}
		}
		return use(p, b)
	})
	slices.SortStableFunc(left, byArrival)
	return left, err
}

// openSegments carries out the director's Opening. The new segments begin with the rows that an epoch has for them.
func (a *Advance) openSegments(from *Epoch) error {
	f, described := &a.flow, a.DescribeFlow()
	described.RowsIn = from.RowsIn
	order := a.Open(described)
	if at, covered := slices.BinarySearchFunc(f.segments, order.CutAt, segment.compare); covered && order.CutAt > f.cutoff {
		f.segments = f.segments[:at+1]
		f.segments[at].times.Max = order.CutAt
	}
	if order.SkipTo > f.cutoff {
		f.segments, f.cutoff = f.closed(), min(order.SkipTo, lastCutoff)
	}
	// The early rows must start after the last segment.
	defer func() { f.early.times = f.early.times.Intersect(f.pastSegments()) }()
	times := sql.Range{Min: f.pastSegments().Min, Max: order.Until}
	if times.Empty() {
		return nil
	}
	if !canSplit(times, order.Width) {
		a.refuse()
		return nil
	}
	times.Max = grid.Cell(times.Max, order.Width).Max
	opened, err := a.readSegments(from, times, order.Width, nil)
	f.segments = append(f.segments, opened...)
	return err
}

// canSplit reports whether a range may be made into segments of a width.
func canSplit(times sql.Range, width int64) bool {
	return 0 <= times.Min && times.Max <= lastCutoff && 0 < width && width <= lastCutoff/2 && (times.Max-times.Min)/width < maxSegments
}

// readSegments returns segments of a width that have an epoch's rows in a range of times.
func (a *Advance) readSegments(from *Epoch, times sql.Range, width int64, leftOut []string) (segments []segment, err error) {
	had := fieldsHad{a.generation, leftOut}
	for rest := times; !rest.Empty(); {
		cell := grid.Cell(rest.Min, width).Intersect(rest)
		segments, rest.Min = append(segments, segment{share{times: cell}, a.newRowTable(had)}), cell.Max+1
	}
	err = a.ReadBlocks(PartsOf(from.BlocksOver(times), from.snapshots, times), a.fieldsOf(had), func(p scan.Part, b engine.Block) error {
		if err := a.readTimes(b); err != nil {
			return err
		}
		return a.extend(segments, additionsOf(p, a.sortRows(b, p.Within, startsOf(times.Min, segments))[1:]))
	})
	more := make([]addition, len(segments))
	for i := range more {
		more[i] = from.outliersIn(segments[i].times)
	}
	if err == nil {
		err = a.extend(segments, more)
	}
	if err != nil {
		return nil, err
	}
	for _, read := range segments {
		read.flush()
	}
	return segments, nil
}

func additionsOf(p scan.Part, sorted []sortedRows) []addition {
	more := make([]addition, len(sorted))
	for i, rows := range sorted {
		more[i].add(rows.Selection, run{shard: p.Snapshot.Shard, times: rows.times})
	}
	return more
}

func (a *Advance) extend(segments []segment, more []addition) (err error) {
	for i := 0; i < len(segments) && err == nil; i++ {
		segments[i].rowTable, err = segments[i].with(more[i], a.fieldsOf(segments[i].fieldsHad), a.expectedRows(segments[i].times))
	}
	return err
}

// startsOf returns where each of some segments starts, the first at a time, and where the next would.
func startsOf(first int64, segments []segment) []int64 {
	starts := []int64{first}
	for _, s := range segments {
		starts = append(starts, s.times.Max+1)
	}
	return starts
}

// sortedRows is some rows of a block, and the least range that has their times.
type sortedRows struct {
	block.Selection
	times sql.Range
}

// readTimes sets a.times to those of a block's loaded rows.
func (a *Advance) readTimes(b engine.Block) error {
	c, err := b.Columns.Column(block.TimeColumn)
	if err == nil {
		a.times = c.AppendInts(a.times[:0])
	}
	return err
}

// sortRows divides a block's visible rows in a range by a.times: those before the first start, and those from each start on.
func (a *Advance) sortRows(b engine.Block, within sql.Range, starts []int64) []sortedRows {
	times := a.times
	sorted := make([]sortedRows, len(starts)+1)
	for i := range sorted {
		sorted[i] = sortedRows{block.Selection{Header: b.Header, Columns: b.Columns}, sql.NoTime}
	}
	// placeOf also returns the times that have the same place.
	placeOf := func(t int64) (at int, same sql.Range) {
		at, same = sort.Search(len(starts), func(i int) bool { return starts[i] > t }), within
		if at > 0 {
			same.Min = max(same.Min, starts[at-1])
		}
		if at < len(starts) {
			same.Max = min(same.Max, starts[at]-1)
		}
		return at, same
	}
	a.others = slices.Grow(a.others[:0], len(times))[:len(times)]
	others := a.others
	// Most of a fresh block's rows have one place, and the others come at random, so they are set apart without a branch.
	if usual := medianOf(times); within.Contains(usual) && b.Hidden == nil {
		at, same := placeOf(usual)
		rows := make([]uint32, len(times))
		n, span := partition(rows, others, times, same, usual)
		sorted[at].Rows, sorted[at].times, others = rows[:n], span, others[:len(times)-n]
	} else {
		for row := range others {
			others[row] = uint32(row)
		}
	}
	for i := 0; i < len(others); {
		if !within.Contains(times[others[i]]) {
			i++
			continue
		}
		at, same := placeOf(times[others[i]])
		rows, span := sorted[at].Rows, sorted[at].times
		for ; i < len(others) && same.Contains(times[others[i]]); i++ { // Neighbours mostly go together.
			if row := others[i]; !b.Hidden.Has(b.Rows.From + int(row)) {
				rows, span.Min, span.Max = append(rows, row), min(span.Min, times[row]), max(span.Max, times[row])
			}
		}
		sorted[at].Rows, sorted[at].times = rows, span
	}
	return sorted
}

// medianOf returns that of three of some times.
func medianOf(times []int64) int64 {
	a, b, c := times[len(times)/4], times[len(times)/2], times[len(times)*3/4]
	return max(min(a, b), min(max(a, b), c))
}

// partition lists the n rows whose times are in a range, and the others. span is the least range that has those times, of which usual must be one.
//
//go:noinline
func partition(inside, others []uint32, times []int64, r sql.Range, usual int64) (n int, span sql.Range) {
	least, greatest, width := usual, usual, uint64(r.Max-r.Min)
	for row, t := range times {
		inside[n], others[row-n] = uint32(row), uint32(row)
		_, outside := bits.Sub64(width, uint64(t-r.Min), 0)
		t ^= (t ^ usual) & -int64(outside)
		least, greatest, n = min(least, t), max(greatest, t), n+1-int(outside)
	}
	return n, sql.Range{Min: least, Max: greatest}
}

// addBlock gives the flow the rows of a new block.
func (a *Advance) addBlock(p scan.Part, b engine.Block) error {
	f := &a.flow
	open := f.segments[len(f.closed()):]
	sorted, dense, err := a.sortFresh(b, startsOf(f.cutoff+1, open))
	if err != nil {
		return err
	}
	a.Arrived(len(a.times), dense)
	var late, early addition
	before, after := a.newSource(p, sorted)
	late.add(sorted[0].Selection, before)
	late.add(sorted[1].Selection, run{shard: p.Snapshot.Shard, times: sorted[1].times})
	early.add(sorted[len(sorted)-1].Selection, after)
	f.late, err = a.appendTo(f.late, late, f.lateRows)
	if err != nil {
		return err
	}
	a.laggingRows += len(sorted[1].Rows)
	f.lateRows += uint64(len(sorted[0].Rows) + len(sorted[1].Rows))
	f.strays, err = a.appendTo(f.strays, early, 0)
	if err == nil {
		err = a.addEarly(p, b)
	}
	if err != nil {
		return err
	}
	return a.extend(open, additionsOf(p, sorted[2:]))
}

// addOutliers makes a source of a fresh block whose rows nobody owes.
func (a *Advance) addOutliers(p scan.Part, b engine.Block) error {
	sorted, _, err := a.sortFresh(b, nil)
	if err != nil {
		return err
	}
	var strays addition
	before, after := a.newSource(p, sorted)
	strays.add(sorted[0].Selection, before)
	strays.add(sorted[2].Selection, after)
	a.strays, err = a.appendTo(a.strays, strays, 0)
	return err
}

// sortFresh is sortRows with a start added at each end, so that its first and last rows are outliers. It also returns the
// times of most rows.
func (a *Advance) sortFresh(b engine.Block, starts []int64) (sorted []sortedRows, dense sql.Range, err error) {
	if err := a.readTimes(b); err != nil {
		return nil, dense, err
	}
	dense = denseRange(a.times)
	starts = slices.Concat([]int64{dense.Min}, starts, []int64{grid.Later(dense.Max, 1)})
	starts[0], starts[len(starts)-1] = slices.Min(starts), slices.Max(starts)
	return a.sortRows(b, sql.AllTime, starts), dense, nil
}

// newSource makes a source of a part's block, if that is fresh and live and there is room. It returns the runs for its outliers.
func (a *Advance) newSource(p scan.Part, sorted []sortedRows) (before, after run) {
	f, in, last := &a.flow, p.Snapshot.Shard, len(sorted)-1
	var s *source
	if p.Block.Level == 0 && len(f.sources) < maxSources && a.snapshots[a.IndexOf(in)].Block(p.Block.ID) != nil {
		f.lastSource++
		s = &source{in, p.Block, sql.NoTime, f.lastSource}
		for _, rows := range sorted[1:last] {
			s.core = grid.Hull(s.core, rows.times)
		}
		f.sources[s.key()] = s
	}
	return run{shard: in, times: sorted[0].times, source: s}, run{shard: in, times: sorted[last].times, source: s}
}

// appendTo adds rows to the last of some tables, or to a new one whose first row has a number.
func (a *Advance) appendTo(tables []*rowTable, more addition, first uint64) (_ []*rowTable, err error) {
	if len(more.runs) == 0 {
		return tables, nil
	}
	last := len(tables) - 1
	if last >= 0 {
		t := tables[last]
		if t.generation != a.generation || t.len() >= a.TableRows || t.bytes > a.SegmentBytes/2 || a.Now.Sub(t.began) > a.TableLife {
			tables[last], err = t.finished(a.fields)
			if err != nil {
				return nil, err
			}
		}
	}
	if last < 0 || tables[last].appender == nil {
		tables, last = append(tables, a.newRowTable(fieldsHad{generation: a.generation})), last+1
		tables[last].first = first
	}
	tables[last], err = tables[last].with(more, a.fields, 2*tables[last].len())
	return tables, err
}
