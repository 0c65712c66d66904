package state

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A flow is the rows that a set has in memory, for all of its views and queries. Each is decoded
// and numbered once, when it arrives, and goes to one of three places by its time:
//
//   - to the open segment that covers it;
//   - to the late rows, if it is at or before the cutoff;
//   - past the last open segment, to the early rows, and to the strays too if it is an outlier. The segment that opens for it
//
// reads it again.
//
// Once no more rows are expected for a segment it is closed: the cutoff passes it, and every
// view folds it into one pane. It is then kept for as long as an alert's window reaches it.
//
// A late row is not put in the panes and the closed segment that cover it: they owe it, and whoever
// reads one of them scans what it owes. Late rows are numbered as they come, and each pane and
// segment has the number from which it owes them. Most panes are dropped before they have to catch up.
type flow struct {
	// fields are all that the views read, sorted. since has the generation in which each was added,
	// so a table has a field if it is of that generation or a later one.
	fields     []string
	since      map[string]int
	generation int

	// cutoff is the last time that any pane or closed segment covers.
	cutoff int64
	// segments are in the order of their times. The open ones follow the cutoff without a gap.
	segments []segment
	// early has no table, or is a segment from some time after all others until the end of time. See readrows.go.
	early segment
	// late has the tables of late rows that may still be owed, and lateRows counts all so far.
	late     []*rowTable
	lateRows uint64
	// laggingRows is as in meta.Flow.
	laggingRows int
	// strays are owed by nobody. They are kept only as outliers.
	strays []*rowTable

	// sources are the fresh blocks whose outliers are in late or strays. See outliers.go.
	sources map[blockKey]*source
	// No source's serial is below firstSource, and lastSource is the last that was given.
	firstSource, lastSource uint64
}

// A segment is the flow's rows in a range of time. Its table may have others, which mean nothing.
//
// Invariant: from the epoch's floor on, it and the late rows that it owes are exactly the epoch's rows in that range.
type segment struct {
	share
	*rowTable
}

// compare says whether the segment is before a time, covers it or is after it.
func (s segment) compare(t int64) int { return cmp.Compare(min(max(t, s.times.Min), s.times.Max), t) }

// A share is the rows in a range of times, but for the late ones from a number on.
type share struct {
	times    sql.Range
	owesFrom uint64
}

// mayOwe reports whether a table of late rows may have some that the share lacks.
func (s share) mayOwe(late *rowTable) bool {
	return s.owesFrom < late.end() && grid.Overlap(s.times, late.span())
}

// clone returns a flow that an advance may change.
func (f *flow) clone() flow {
	next := *f
	next.segments, next.late, next.strays, next.sources = slices.Clone(f.segments), slices.Clone(f.late), slices.Clone(f.strays),
		maps.Clone(f.sources)
	return next
}

// setFields begins a generation if any of them is new.
func (f *flow) setFields(fields []string) {
	slices.Sort(fields)
	old := f.since
	if _, has := f.needOf(fields); !has || old == nil {
		f.generation++
	}
	f.fields, f.since = slices.Compact(fields), map[string]int{}
	for _, name := range f.fields {
		if name != sql.TimeField {
			f.since[name] = cmp.Or(old[name], f.generation)
		}
	}
}

// needOf reports false if the flow lacks one of some stored fields.
func (f *flow) needOf(fields []string) (need fieldsNeeded, has bool) {
	need.fields = fields
	for _, name := range fields {
		since, has := f.since[name]
		if !has && name != sql.TimeField {
			return need, false
		}
		need.generation = max(need.generation, since)
	}
	return need, true
}

// closed returns the segments up to the cutoff.
func (f *flow) closed() []segment {
	n := sort.Search(len(f.segments), func(i int) bool { return f.segments[i].times.Min > f.cutoff })
	return f.segments[:n:n]
}

// tables returns where each is: those of late rows, of the segments, and of strays.
func (f *flow) tables() (all []**rowTable) {
	for i := range f.late {
		all = append(all, &f.late[i])
	}
	for i := range f.segments {
		all = append(all, &f.segments[i].rowTable)
	}
	for i := range f.strays {
		all = append(all, &f.strays[i])
	}
	if f.early.rowTable != nil {
		all = append(all, &f.early.rowTable)
	}
	return all
}

// coverKept splits a range between the segments that have some fields, cut down to it, and gaps.
// Segments serve only from floor on, since what retention hides depends on each row's block.
func (f *flow) coverKept(r sql.Range, need fieldsNeeded, floor int64) (kept []segment, gaps []sql.Range) {
	first := sort.Search(len(f.segments), func(i int) bool { return f.segments[i].times.Max >= max(r.Min, floor) })
	for i := first; i < len(f.segments) || i == len(f.segments) && f.early.rowTable != nil; i++ {
		s := f.early
		if i < len(f.segments) {
			s = f.segments[i]
		}
		s.times = s.times.Intersect(sql.Range{Min: max(r.Min, floor), Max: r.Max})
		if s.times.Empty() {
			break
		}
		if !s.meet(need) {
			continue
		}
		if s.times.Min > r.Min {
			gaps = append(gaps, sql.Range{Min: r.Min, Max: s.times.Min - 1})
		}
		kept = append(kept, s)
		if s.times.Max == r.Max {
			return kept, gaps
		}
		r.Min = s.times.Max + 1
	}
	return kept, append(gaps, r)
}

// appendOwed adds the late rows that some shares lack. It reorders the shares, which must not overlap.
func (f *flow) appendOwed(dst []Portion, shares []share) []Portion {
	if len(f.late) == 0 {
		return dst
	}
	slices.SortFunc(shares, func(a, b share) int { return grid.Compare(a.times, b.times) })
	shares = joined(shares)
	for _, t := range f.late {
		// The table is not sorted. So it is cut where the shares that owe it change, and each band of rows is scanned once for neighbours.
		owing := slices.DeleteFunc(slices.Clone(shares), func(s share) bool { return !s.mayOwe(t) })
		for end := t.end(); len(owing) > 0; {
			start := max(slices.MaxFunc(owing, func(a, b share) int { return cmp.Compare(a.owesFrom, b.owesFrom) }).owesFrom, t.first)
			band := make([]share, len(owing))
			for i, s := range owing {
				band[i].times = s.times
			}
			for _, s := range joined(band) {
				dst = t.appendRows(dst, s.times, block.Span{From: int(start - t.first), To: int(end - t.first)})
			}
			owing, end = slices.DeleteFunc(owing, func(s share) bool { return max(s.owesFrom, t.first) == start }), start
		}
	}
	return dst
}

// joined makes one, in place, of neighbours that owe the same.
func joined(shares []share) []share {
	out := shares[:0]
	for _, s := range shares {
		if last := len(out) - 1; last >= 0 && out[last].times.Max == s.times.Min-1 && out[last].owesFrom == s.owesFrom {
			out[last].times.Max = s.times.Max
		} else {
			out = append(out, s)
		}
	}
	return out
}

// RowsInFlow counts the rows of the segments.
func (f *flow) RowsInFlow() (rows int64) {
	for _, s := range f.segments {
		rows += int64(s.len())
	}
	return rows
}

// FlowBytes returns the memory that the flow can't do without, and that of its closed segments.
func (f *flow) FlowBytes() (needed, kept int64) {
	const sourceBytes = 96
	for _, s := range f.segments {
		if s.times.Max <= f.cutoff {
			kept += s.bytes
		} else {
			needed += s.bytes
		}
	}
	for _, t := range slices.Concat(f.late, f.strays) {
		needed += t.bytes
	}
	if f.early.rowTable != nil {
		needed += f.early.bytes
	}
	return needed + sourceBytes*int64(len(f.sources)), kept
}

// firstLate returns the number of the first late row that is still kept.
func (f *flow) firstLate() uint64 {
	if len(f.late) == 0 {
		return f.lateRows
	}
	return f.late[0].first
}

// pastSegments returns the times after the last segment.
func (f *flow) pastSegments() sql.Range {
	last := f.cutoff
	if n := len(f.segments); n > 0 {
		last = max(last, f.segments[n-1].times.Max)
	}
	return sql.Range{Min: last + 1, Max: math.MaxInt64}
}

// DescribeFlow returns the times and sizes of the rows in memory.
func (e *Epoch) DescribeFlow() meta.Flow {
	describe := func(t *rowTable, times sql.Range) meta.Table {
		return meta.Table{Times: times, Rows: t.len(), Bytes: t.bytes, TextBytes: t.textBytes, Began: t.began, Generation: t.generation}
	}
	all := make([]meta.Table, 0, len(e.segments)+len(e.late)+len(e.strays))
	for _, s := range e.segments {
		all = append(all, describe(s.rowTable, s.times))
	}
	for _, t := range e.late {
		all = append(all, describe(t, t.span()))
	}
	for _, t := range e.strays {
		all = append(all, describe(t, t.span()))
		all[len(all)-1].HasOutliers = slices.ContainsFunc(e.recentRuns(t), func(r run) bool { return e.isOutlying(&r) })
	}
	open, late, strays := len(e.closed()), len(e.segments), len(e.segments)+len(e.late)
	return meta.Flow{
		Cutoff: e.cutoff, Floor: FloorOf(e.snapshots), Generation: e.generation,
		Closed: all[:open], Open: all[open:late], Late: all[late:strays], Strays: all[strays:],
		HasText: e.typical().freeText() != nil, LaggingRows: e.laggingRows, RowsIn: e.RowsIn,
	}
}
