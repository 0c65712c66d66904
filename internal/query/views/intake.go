package views

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file is the part of an advance that brings rows into the flow.

const (
	// maxNewSegments bounds those that one advance opens. After a longer pause the flow skips ahead, and builds fill the hole.
	maxNewSegments = 64
	// keptRowBytes is a guess at what a row takes in the flow.
	keptRowBytes = 32
	// maxSources bounds the fresh blocks that have outliers, when compaction is far behind.
	maxSources = 1 << 13
	// A table of late rows or strays takes them for tableLife, or until it has tableRows.
	tableLife, tableRows = time.Minute, 1 << 19
)

// takeIn moves the flow from the old epoch's rows, less the deleted ones, to the new epoch's.
func (a *advance) takeIn() error {
	f := &a.new.flow
	a.dropLexicons()
	if err := a.dropTables(func(t *rowTable) bool { return time.Since(t.began) > a.sizes.maxTableAge }); err != nil {
		return err
	}
	if f.generation != a.old.generation {
		return a.startOver()
	}
	a.shortenSegments()
	if err := a.openSegments(&epoch{snapshots: a.after, flow: *f}); err != nil {
		return err
	}
	f.firstSource = f.lastSource + 1
	maps.DeleteFunc(f.sources, func(key blockKey, s *source) bool {
		gone := a.new.snapshots[a.new.indexOf(key.shard)].Block(key.id) == nil
		if !gone {
			f.firstSource = min(f.firstSource, s.serial)
		}
		return gone
	})
	return a.eachFresh(a.blocks, a.addBlock)
}

// startOver is takeIn for the first advance, and for one that has added fields. The open segments and the outliers are read again with those.
func (a *advance) startOver() error {
	f := &a.new.flow
	f.segments = f.closed()
	if a.from == nil {
		a.putOffBackfill(1)
		f.cutoff = a.pace.watermark(&a.sizes)
	} else if err := a.eachFresh(a.blocks, a.addBlock); err != nil {
		return err
	}
	f.strays, f.sources, f.firstSource = nil, map[blockKey]*source{}, f.lastSource+1
	if err := a.eachFresh(a.freshBlocks(), a.addOutliers); err != nil {
		return err
	}
	if a.from == nil {
		const seconds = 30
		a.pace.rate = float64(a.new.rowsIn(sql.Range{Min: f.cutoff - seconds*value.Second, Max: f.cutoff}, math.MaxInt64)) / seconds
	}
	return a.openSegments(a.new)
}

// freshBlocks returns the latest of the new epoch's, up to a bounded number of rows.
func (a *advance) freshBlocks() (parts []scan.Part) {
	for i := range a.new.snapshots {
		s, capacity := &a.new.snapshots[i], min(1<<24, a.job.Memory.Limit()/32)
		for _, b := range slices.Backward(s.Blocks) {
			if b.Level == 0 && capacity >= 0 && len(parts) < maxSources {
				parts, capacity = append(parts, scan.Part{Snapshot: s, Block: b, Within: sql.AllTime}), capacity-int64(b.Rows)
			}
		}
	}
	return parts
}

// eachBlock gives use some fields of one part at a time. The step holds no processor of its own meanwhile.
func (s *step) eachBlock(parts []scan.Part, fields []string, use func(scan.Part, engine.Block) error) error {
	if len(parts) == 0 {
		return nil
	}
	s.noteEffort(parts, len(fields))
	s.slot.Release()
	job := *s.job
	job.ReadOnce = parts[0].Within == sql.AllTime // From the next epoch on, queries take these blocks' rows from the flow.
	err := s.cfg.Scanner.Each(s.ctx, &job, parts, fields, func(_ context.Context, i int, b engine.Block) error { return use(parts[i], b) })
	if job.ReadOnce {
		s.cfg.Scanner.DropColumns(s.set.dataset, parts)
	}
	return cmp.Or(err, s.slot.Acquire(s.ctx))
}

func byArrival(p, q scan.Part) int { return cmp.Compare(p.Block.Added, q.Block.Added) }

// eachFresh is eachBlock for a use that adds rows to the new flow.
func (a *advance) eachFresh(parts []scan.Part, use func(scan.Part, engine.Block) error) error {
	slices.SortStableFunc(parts, byArrival)
	for most := len(parts); len(parts) > 0; {
		batch := a.batchOf(parts[:min(most, len(parts))])
		left, err := a.eachUntilFull(batch, use)
		if err != nil {
			return err
		}
		parts, most = parts[len(batch):], max(most, 2*len(batch))
		if len(left) > 0 {
			a.counts.add(IntakeCut, 1)
			parts, most = append(left, parts...), len(batch)-len(left)
		}
		for _, t := range a.new.tables() {
			(*t).flush()
		}
		if len(parts) == 0 {
			break
		}
		// A long backlog must not pile up in memory.
		if err := a.closeSegments(math.MinInt64); err != nil {
			return err
		}
		if err := a.retireRows(); err != nil {
			return err
		}
	}
	return nil
}

// eachUntilFull is eachBlock, but returns the parts that are left once enough text has been used. Its size is not known until it is read.
func (a *advance) eachUntilFull(batch []scan.Part, use func(scan.Part, engine.Block) error) (left []scan.Part, _ error) {
	const leastBytes = 1 << 20
	room := max(a.maxSegmentBytes()/2, leastBytes)
	err := a.eachBlock(batch, a.new.fields, func(p scan.Part, b engine.Block) error {
		if room < 0 {
			left = append(left, p)
			return nil
		}
		for _, field := range a.new.fields {
			for i, end := b.Header.Match(field); i < end; i++ {
				room -= int64(b.Header.Info(i).TextBytes)
			}
		}
		return use(p, b)
	})
	slices.SortStableFunc(left, byArrival)
	return left, err
}

// capacityForFlow returns a step's flowBytes. However short of memory the node is, that holds some seconds of rows. With less, segments
// would close before their rows had come, or be skipped, and the scans and builds that followed would take far more than was saved.
func (s *step) capacityForFlow() int64 {
	const leastSeconds = 12
	bytes := s.allowed() / 8
	if s.pressed(s.set.dataset.Tenant) {
		bytes /= 4
	}
	return max(bytes, min(int64(s.pace.rate*leastSeconds*keptRowBytes), s.cfg.KeepBytes/8))
}

// maxSegmentBytes is where a segment is closed, whatever the time.
func (s *step) maxSegmentBytes() int64 { return min(s.flowBytes, block.MaxTextBytes/2) }

// shortenSegments ends an open segment early if it has had far more rows than were expected.
func (a *advance) shortenSegments() {
	f, head := &a.new.flow, a.pace.head()
	for i := len(f.closed()); i < len(f.segments); i++ {
		s := &f.segments[i]
		sofar := sql.Range{Min: s.times.Min, Max: cellOf(max(head, s.times.Min), widths[0]).Max}
		large := float64(s.len())*secondsOf(sofar) > 2*a.sizes.segmentLimit || s.bytes > a.maxSegmentBytes()
		if sofar.Max < s.times.Max && large {
			s.times, f.segments = sofar, f.segments[:i+1]
		}
	}
}

// openSegments has the open ones reach a little past the head. They begin with the rows that an epoch has for them.
func (a *advance) openSegments(from *epoch) error {
	const textWeight = 8 // A pattern over free text takes many times as long as any other filter.
	f, width := &a.new.flow, a.sizes.widthFor(a.pace.rate)
	if f.typical().freeText() != nil {
		width = a.sizes.widthFor(textWeight * a.pace.rate)
	}
	times := sql.Range{Min: f.cutoff + 1, Max: a.pace.head() + value.Second}
	if n := len(f.segments); n > 0 {
		times.Min = max(times.Min, f.segments[n-1].times.Max+1)
	}
	if times.Empty() {
		return nil
	}
	over, mostRows := sql.Range{Min: times.Min, Max: a.pace.watermark(&a.sizes)}, a.maxSegmentBytes()/keptRowBytes
	if (times.Max-times.Min)/width > maxNewSegments || from.rowsIn(over, mostRows) >= mostRows {
		f.segments, f.cutoff = f.closed(), max(over.Max, times.Min)
		times.Min = f.cutoff + 1
	}
	times.Max = cellOf(times.Max, width).Max
	opened, err := a.readSegments(from, times, width, nil)
	f.segments = append(f.segments, opened...)
	f.trimEarly()
	return err
}

// readSegments returns segments of a width that have an epoch's rows in a range of times.
func (s *step) readSegments(from *epoch, times sql.Range, width int64, leftOut []string) (segments []segment, err error) {
	had := fieldsHad{s.next.generation, leftOut}
	for rest := times; !rest.Empty(); {
		cell := cellOf(rest.Min, width).Intersect(rest)
		segments, rest.Min = append(segments, segment{share{times: cell}, s.newRowTable(had)}), cell.Max+1
	}
	err = s.eachBlock(partsOf(from.blocksOver(times), from.snapshots, times), s.next.fieldsOf(had), func(p scan.Part, b engine.Block) error {
		if err := s.readTimes(b); err != nil {
			return err
		}
		return s.extend(segments, additionsOf(p, s.sortRows(b, p.Within, startsOf(times.Min, segments))[1:]))
	})
	more := make([]addition, len(segments))
	for i := range more {
		more[i] = from.outliersIn(segments[i].times)
	}
	if err == nil {
		err = s.extend(segments, more)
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

func (s *step) extend(segments []segment, more []addition) (err error) {
	for i := 0; i < len(segments) && err == nil; i++ {
		expected := min(int64(s.pace.rate*secondsOf(segments[i].times)), s.maxSegmentBytes()/keptRowBytes)
		segments[i].rowTable, err = segments[i].with(more[i], s.next.fieldsOf(segments[i].fieldsHad), int(expected))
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

// sortedRows is some of a block's, and the least range that has their times.
type sortedRows struct {
	block.Selection
	times sql.Range
}

// readTimes sets s.times to those of a block's loaded rows.
func (s *step) readTimes(b engine.Block) error {
	c, err := b.Columns.Column(block.TimeColumn)
	if err == nil {
		s.times = c.AppendInts(s.times[:0])
	}
	return err
}

// sortRows parts a block's visible rows in a range by s.times: those before the first start, and those from each start on.
func (s *step) sortRows(b engine.Block, within sql.Range, starts []int64) []sortedRows {
	times := s.times
	sorted := make([]sortedRows, len(starts)+1)
	for i := range sorted {
		sorted[i] = sortedRows{block.Selection{Header: b.Header, Columns: b.Columns}, sql.NoTime}
	}
	for row := 0; row < len(times); {
		if !within.Contains(times[row]) {
			row++
			continue
		}
		at, same := sort.Search(len(starts), func(i int) bool { return starts[i] > times[row] }), within
		if at > 0 {
			same.Min = max(same.Min, starts[at-1])
		}
		if at < len(starts) {
			same.Max = min(same.Max, starts[at]-1)
		}
		rows, span := sorted[at].Rows, sorted[at].times
		if rows == nil && same.Contains(times[len(times)/2]) {
			rows = make([]uint32, 0, len(times)-row)
		}
		for ; row < len(times) && same.Contains(times[row]); row++ { // Neighbours mostly go together.
			if !b.Hidden.Has(b.Rows.From + row) {
				rows, span.Min, span.Max = append(rows, uint32(row)), min(span.Min, times[row]), max(span.Max, times[row])
			}
		}
		sorted[at].Rows, sorted[at].times = rows, span
	}
	return sorted
}

// addBlock gives the flow the rows of a new one.
func (a *advance) addBlock(p scan.Part, b engine.Block) error {
	f := &a.new.flow
	open := f.segments[len(f.closed()):]
	sorted, dense, err := a.sortFresh(b, startsOf(f.cutoff+1, open))
	if err != nil {
		return err
	}
	a.pace.note(len(a.times), dense)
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
func (a *advance) addOutliers(p scan.Part, b engine.Block) error {
	sorted, _, err := a.sortFresh(b, nil)
	if err != nil {
		return err
	}
	var strays addition
	before, after := a.newSource(p, sorted)
	strays.add(sorted[0].Selection, before)
	strays.add(sorted[2].Selection, after)
	a.new.strays, err = a.appendTo(a.new.strays, strays, 0)
	return err
}

// sortFresh is sortRows with a start added at each end, so that its first and last rows are outliers. It also returns the times of most rows.
func (s *step) sortFresh(b engine.Block, starts []int64) (sorted []sortedRows, dense sql.Range, err error) {
	if err := s.readTimes(b); err != nil {
		return nil, dense, err
	}
	dense = denseRange(s.times)
	starts = slices.Concat([]int64{dense.Min}, starts, []int64{later(dense.Max, 1)})
	starts[0], starts[len(starts)-1] = slices.Min(starts), slices.Max(starts)
	return s.sortRows(b, sql.AllTime, starts), dense, nil
}

// newSource makes one of a part's block, if that is fresh and live and there is room. It returns the runs for its outliers.
func (a *advance) newSource(p scan.Part, sorted []sortedRows) (before, after run) {
	f, in, last := &a.new.flow, p.Snapshot.Shard, len(sorted)-1
	var s *source
	if p.Block.Level == 0 && len(f.sources) < maxSources && a.new.snapshots[a.new.indexOf(in)].Block(p.Block.ID) != nil {
		f.lastSource++
		s = &source{in, p.Block, sql.NoTime, f.lastSource}
		for _, rows := range sorted[1:last] {
			s.core = hull(s.core, rows.times)
		}
		f.sources[s.key()] = s
	}
	return run{shard: in, times: sorted[0].times, source: s}, run{shard: in, times: sorted[last].times, source: s}
}

// appendTo adds rows to the last of some tables, or to a new one whose first row has a number.
func (a *advance) appendTo(tables []*rowTable, more addition, first uint64) (_ []*rowTable, err error) {
	if len(more.runs) == 0 {
		return tables, nil
	}
	last := len(tables) - 1
	if last >= 0 {
		t := tables[last]
		if t.generation != a.new.generation || t.len() >= tableRows || t.bytes > a.maxSegmentBytes()/2 || time.Since(t.began) > tableLife {
			tables[last], err = t.finished(a.new.fields)
			if err != nil {
				return nil, err
			}
		}
	}
	if last < 0 || tables[last].appender == nil {
		tables, last = append(tables, a.newRowTable(fieldsHad{generation: a.new.generation})), last+1
		tables[last].first = first
	}
	tables[last], err = tables[last].with(more, a.new.fields, 2*tables[last].len())
	return tables, err
}
