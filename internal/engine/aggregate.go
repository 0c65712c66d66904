package engine

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/grow"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// accumulator is one aggregate's state in every group.
type accumulator interface {
	grow(groups int)
	reset()
	size() int
	append(dst []byte, how encoding) []byte
	// merge reads what append wrote. ids gives our number for each group there.
	merge(in *input, ids []uint32)
	result(g uint32, w *sql.Warnings) (value.Value, error)
	// takeFrom copies what append wrote, less what this one holds, or reports
	// that it cannot tell what is left.
	takeFrom(c *cut) bool
}

// aggregator is an accumulator that can be given rows.
type aggregator interface {
	accumulator
	// bind starts on a block.
	bind()
	// add takes at least one row. groupOf is nil if all are in group 0.
	add(s *scanner, rows selection, groupOf *perRow)
}

// collector is an accumulator that can be given values.
type collector interface {
	accumulator
	// addValue takes a value that is not NULL, or reports that its type is wrong.
	addValue(g uint32, v value.Value) bool
	// addColumn does the same as addValue for each value, or reports that it has
	// no quicker way for this kind of column. groups is as groupsOf returns it.
	addColumn(s *scanner, l located, groups []uint32) bool
}

func newAggregator(p *Partial, agg *sql.Agg) aggregator {
	var c collector
	switch agg.Func {
	case sql.AggCountRows:
		return new(rowCounter)
	case sql.AggCountDistinct:
		return newDistinct(p, agg)
	case sql.AggApproxCountDistinct:
		return newApproxDistinct(p, agg)
	case sql.AggCount:
		c = new(counter)
	case sql.AggSum, sql.AggAvg:
		c = &summer{mean: agg.Func == sql.AggAvg}
	case sql.AggMin:
		c = &extreme{side: -1}
	case sql.AggMax:
		c = &extreme{side: 1}
	case sql.AggPercentileDisc, sql.AggPercentileCont:
		c = newPercentile(p, agg)
	case sql.AggApproxPercentile:
		c = &approxPercentile{partial: p, agg: agg}
	default:
		panic("engine: unknown aggregate " + agg.Func.String())
	}
	return newFeeder(c, agg)
}

// extend lengthens s to n with zeros, at least doubling its room when it must move.
func extend[T any](s []T, n int) []T {
	if n <= len(s) {
		return s
	}
	if n > cap(s) {
		s = grow.By(s, max(n-len(s), len(s)))
	}
	clear(s[len(s):n])
	return s[:n]
}

// extendEmptied is extend for elements that were left empty but ready for reuse.
func extendEmptied[T any](s []T, n int) []T {
	return extend(s[:cap(s)], n)[:max(n, len(s))]
}

// own returns v with memory of its own.
func own(v value.Value) value.Value {
	if v.Kind() == value.KindString {
		return value.String(strings.Clone(v.Str()))
	}
	return v
}

// counter is count(x).
type counter struct{ counts []uint64 }

func (c *counter) grow(n int) { c.counts = extend(c.counts, n) }
func (c *counter) reset()     { c.counts = c.counts[:0] }
func (c *counter) size() int  { return 8 * len(c.counts) }

func (c *counter) addValue(g uint32, _ value.Value) bool {
	c.counts[g]++
	return true
}

func (c *counter) addColumn(s *scanner, l located, groups []uint32) bool {
	c.count(s, len(l.rows), groups)
	return true
}

func (c *counter) count(s *scanner, rows int, groups []uint32) {
	switch g, sole := s.soleGroup(groups); {
	case sole:
		c.counts[g] += uint64(rows)
	case len(c.counts) <= 64 && rows >= 256:
		countFew(c.counts, groups)
	default:
		counts := c.counts
		for _, g := range groups {
			counts[g]++
		}
	}
}

func (c *counter) append(dst []byte, how encoding) []byte {
	for g := range how.groups(len(c.counts)) {
		dst = wire.AppendUvarint(dst, c.counts[g])
	}
	return dst
}

func (c *counter) merge(in *input, ids []uint32) {
	var counts [64]uint64
	for ids := range slices.Chunk(ids, len(counts)) {
		in.Uvarints(counts[:len(ids)])
		for i, g := range ids {
			c.counts[g] += counts[i]
		}
	}
}

func (c *counter) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	return value.Int(int64(c.counts[g])), nil
}

// rowCounter is count(*).
type rowCounter struct{ counter }

func (c *rowCounter) bind() {}

func (c *rowCounter) add(s *scanner, rows selection, groupOf *perRow) {
	c.count(s, len(rows), s.groupsOf(groupOf, rows))
}

// summer is sum and avg.
type summer struct {
	sums   exact.Sums
	groups int
	mean   bool
}

func (a *summer) grow(n int) { a.groups = n; a.sums.Grow(n) }
func (a *summer) reset()     { a.sums.Reset() }
func (a *summer) size() int  { return a.sums.Size() }

func (a *summer) addValue(g uint32, v value.Value) bool {
	switch v.Kind() {
	case value.KindInt:
		a.sums.AddInt(g, v.Int())
	case value.KindFloat:
		a.sums.AddFloat(g, v.Float())
	default:
		return false
	}
	return true
}

func (a *summer) addColumn(s *scanner, l located, groups []uint32) bool {
	g, sole := s.soleGroup(groups)
	switch c := l.column; {
	case c.Kind == block.Int && sole:
		a.sums.AddIntsTo(g, s.intsOf(l))
	case c.Kind == block.Int:
		a.sums.AddInts(groups, s.intsOf(l))
	case c.Floats != nil:
		a.sums.AddFloats(groups, s.floatsOf(l))
	case c.Kind == block.Float && sole:
		a.sums.AddDecimalsTo(g, s.intsOf(l), c.Divisor)
	case c.Kind == block.Float:
		a.sums.AddDecimals(groups, s.intsOf(l), c.Divisor)
	default:
		return false
	}
	return true
}

func (a *summer) append(dst []byte, how encoding) []byte {
	for g := range how.groups(a.groups) {
		dst = a.sums.Append(dst, g)
	}
	return dst
}

func (a *summer) merge(in *input, ids []uint32) { a.sums.MergeAll(ids, &in.Reader) }

func (a *summer) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	switch {
	case a.sums.Count(g) == 0:
		return value.Null, nil
	case a.mean:
		return value.Float(a.sums.Mean(g)), nil
	case a.sums.Whole(g):
		small, large := a.sums.Int(g)
		if large != nil {
			return value.Big(large), nil
		}
		return value.Int(small), nil
	}
	sum := a.sums.Float(g)
	if math.IsInf(sum, 0) {
		return value.Null, fault.New(fault.NumericOverflow, "a sum is too large for a float64")
	}
	return value.Float(sum), nil
}

// extreme is min and max.
type extreme struct {
	side      int // 1 for max, -1 for min
	best      []value.Value
	textBytes int
	// bar is a float such that no number or time can be better than best unless
	// its own nearest float, times side, is above it.
	bar []float64
}

func (a *extreme) grow(n int) {
	a.best = extend(a.best, n)
	for len(a.bar) < n {
		a.bar = append(a.bar, math.Inf(-1))
	}
}

func (a *extreme) reset() {
	clear(a.best)
	a.best, a.bar, a.textBytes = a.best[:0], a.bar[:0], 0
}

func (a *extreme) size() int { return len(a.best)*(value.Null.Size()+8) + a.textBytes }

func (a *extreme) addValue(g uint32, v value.Value) bool {
	best := &a.best[g]
	if !best.IsNull() && value.Order(v, *best) != a.side {
		return true
	}
	a.textBytes += v.Size() - best.Size()
	*best = own(v)
	if v.IsNumber() || v.Kind() == value.KindTime {
		a.bar[g] = v.Float() * float64(a.side)
		if math.Abs(a.bar[g]) >= 1<<53 { // Different integers can have this float.
			a.bar[g] = math.Nextafter(a.bar[g], math.Inf(-1))
		}
	}
	return true
}

func (a *extreme) addColumn(s *scanner, l located, groups []uint32) bool {
	if l.column.Kind == block.String || l.column.Kind == block.Bool {
		return false
	}
	if g, sole := s.soleGroup(groups); sole && l.column.Floats == nil {
		return a.addValue(g, valueOfCode(l.column, bestCode(l, a.side)))
	}
	side := float64(a.side)
	for i, x := range s.floatsOf(l) {
		if g := groupAt(groups, i); x*side > a.bar[g] {
			a.addValue(g, valueAt(l.column, l.first+int(l.at[i])))
		}
	}
	return true
}

func (a *extreme) append(dst []byte, how encoding) []byte {
	for g := range how.groups(len(a.best)) {
		dst = value.AppendBinary(dst, a.best[g])
	}
	return dst
}

func (a *extreme) merge(in *input, ids []uint32) {
	for _, g := range ids {
		if v := in.value(); !v.IsNull() {
			a.addValue(g, v)
		}
	}
}

func (a *extreme) result(g uint32, _ *sql.Warnings) (value.Value, error) { return a.best[g], nil }
