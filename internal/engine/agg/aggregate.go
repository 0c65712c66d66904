// Package agg has the state of each aggregate function, for all groups at once: how to add
// rows to it, merge, subtract and encode it. Packages exact and sketch do the arithmetic.
//
// Groups are known here only by their numbers, which an Interner gives out. The states of
// one partial result share an Env, and know nothing else of it.
package agg

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/prefetch"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// accumulator is one aggregate's state in every group.
type accumulator interface {
	Grow(groups int)
	Reset()
	Size() int
	Append(dst []byte, how Encoding) []byte
	// Merge reads what append wrote. ids gives our number for each group there.
	Merge(in *Input, ids []uint32)
	Result(g uint32, w *sql.Warnings) (value.Value, error)
	// SubtractFrom copies what append wrote, less what this one holds, or reports
	// that it cannot tell what is left.
	SubtractFrom(c *Cut) bool
}

// Aggregator is an accumulator that can be given rows.
type Aggregator interface {
	accumulator
	// Bind starts on a block.
	Bind()
	// Add takes at least one row. GroupOf is nil if all are in group 0.
	Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow)
}

// collector is an accumulator that can be given values.
type collector interface {
	accumulator
	// addValue takes a value that is not NULL, or reports that its type is wrong.
	addValue(g uint32, v value.Value) bool
	// addColumn does the same as addValue for each value, or reports that it has
	// no quicker way for this kind of column. groups is as GroupsOf returns it.
	addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool
}

func newAggregator(env *Env, agg *sql.Agg) Aggregator {
	if agg.Func == sql.AggState {
		return newPartialState(env, agg)
	}
	if agg.Weight != nil {
		return &weighted{env: env, agg: agg, memo: vector.NewMemo(agg.Weight)}
	}
	return newUnweighted(env, agg)
}

func newUnweighted(env *Env, agg *sql.Agg) Aggregator {
	var c collector
	switch agg.Func {
	case sql.AggCountRows:
		return new(RowCounter)
	case sql.AggCountDistinct:
		return newDistinct(env, agg)
	case sql.AggApproxCountDistinct:
		return newApproxDistinct(env, agg)
	case sql.AggCount:
		c = new(counter)
	case sql.AggSum, sql.AggAvg:
		c = &summer{agg: agg, mean: agg.Func == sql.AggAvg}
	case sql.AggMin:
		c = newExtreme(env, agg, -1)
		time, sign := agg.FirstByTime()
		if time != nil {
			return &firstByTime{feeder: newFeeder(c, agg), timeSlot: time.Slots, sign: sign}
		}
	case sql.AggMax:
		c = newExtreme(env, agg, 1)
	case sql.AggPercentileDisc, sql.AggPercentileCont:
		c = newPercentile(env, agg)
		if isScaled(agg.Arg) && agg.Weight == nil && agg.Of == 0 {
			c = &scaledPercentile{c.(*percentile), newPercentile(env, agg)}
		}
	case sql.AggApproxPercentile:
		c = &approxPercentile{env: env, agg: agg}
	case sql.AggMoments, sql.AggPairMoments:
		c = newMoments(agg)
	case sql.AggMode, sql.AggCollect:
		c = &multiset{env: env, agg: agg}
	default:
		panic("engine: unknown aggregate " + agg.Func.String())
	}
	return newFeeder(c, agg)
}

// Extend lengthens s to n with zeros, at least doubling its room when it must move.
func Extend[T any](s []T, n int) []T {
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
	return Extend(s[:cap(s)], n)[:max(n, len(s))]
}

// Detach returns v with memory of its own.
func Detach(v value.Value) value.Value {
	if v.Kind() == value.KindString {
		return value.String(strings.Clone(v.Str()))
	}
	return v
}

// counter is count(x).
type counter struct{ Counts []uint64 }

func (c *counter) Grow(n int) { c.Counts = Extend(c.Counts, n) }
func (c *counter) Reset()     { c.Counts = c.Counts[:0] }
func (c *counter) Size() int  { return 8 * len(c.Counts) }

func (c *counter) addValue(g uint32, _ value.Value) bool {
	c.Counts[g]++
	return true
}

func (c *counter) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	c.count(s, len(l.Rows), groups)
	return true
}

func (c *counter) count(s *vector.Scanner, rows int, groups []uint32) {
	switch g, sole := s.SoleGroup(groups); {
	case sole:
		c.Counts[g] += uint64(rows)
	case len(c.Counts) <= 64 && rows >= 256:
		vector.CountFew(c.Counts, groups)
	default:
		counts := c.Counts
		prefetch.Each(counts, groups)
		for _, g := range groups {
			counts[g]++
		}
	}
}

func (c *counter) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(len(c.Counts)) {
		dst = wire.AppendUvarint(dst, c.Counts[g])
	}
	return dst
}

func (c *counter) Merge(in *Input, ids []uint32) {
	var counts [64]uint64
	for ids := range slices.Chunk(ids, len(counts)) {
		in.Uvarints(counts[:len(ids)])
		for i, g := range ids {
			c.Counts[g] += counts[i]
		}
	}
}

func (c *counter) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	return value.Int(int64(c.Counts[g])), nil
}

// RowCounter is count(*).
type RowCounter struct{ counter }

func (c *RowCounter) Bind() {}

func (c *RowCounter) Add(s *vector.Scanner, rows vector.Selection, groupOf *vector.PerRow) {
	c.count(s, len(rows), s.GroupsOf(groupOf, rows))
}

// summer is sum and avg.
type summer struct {
	agg  *sql.Agg
	sums exact.Sums
	// decimals is part of the encoding only if isComputed.
	decimals decimalSums
	groups   int
	mean     bool
}

func (a *summer) Grow(n int) { a.groups = n; a.sums.Grow(n) }
func (a *summer) Reset()     { a.sums.Reset(); a.decimals.reset() }
func (a *summer) Size() int  { return a.sums.Size() + a.decimals.size() }

func (a *summer) isComputed() bool { return a.agg.Arg.Op != sql.OpSlot }

func (a *summer) addValue(g uint32, v value.Value) bool {
	switch {
	case v == value.Int(v.Int()):
		a.sums.AddInt(g, v.Int())
	case v.IsLongInteger():
		a.sums.AddFloat(g, v.Float())
	case v.IsDouble():
		a.sums.AddDouble(g, v.Float())
	case v.IsNumber():
		a.decimals.add(g, v.Decimal(), 1)
	default:
		return false
	}
	return true
}

func (a *summer) addRepeated(g uint32, v value.Value, rows uint64) bool {
	isInt := v == value.Int(v.Int())
	if isInt {
		a.sums.AddIntTimes(g, v.Int(), rows)
	}
	return isInt
}

func (a *summer) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	g, sole := s.SoleGroup(groups)
	c := l.Column
	switch small := c.Base >= 0 && c.MaxCode <= exact.MaxSmall && c.Base <= exact.MaxSmall-int64(c.MaxCode); {
	case c.Kind == block.Int && sole:
		a.sums.AddIntsTo(g, s.IntsOf(l))
	case c.Kind == block.Int && small:
		a.sums.AddSmallInts(groups, s.IntsOf(l))
	case c.Kind == block.Int:
		a.sums.AddInts(groups, s.IntsOf(l))
	case c.Floats != nil:
		a.sums.AddFloats(groups, s.FloatsOf(l))
	case c.Kind == block.Float && small && sole:
		a.sums.AddSmallDecimals(nil, g, s.IntsOf(l), c.Divisor)
	case c.Kind == block.Float && small:
		a.sums.AddSmallDecimals(groups, 0, s.IntsOf(l), c.Divisor)
	case c.Kind == block.Float && sole:
		a.sums.AddDecimalsTo(g, s.IntsOf(l), c.Divisor)
	case c.Kind == block.Float:
		a.sums.AddDecimals(groups, s.IntsOf(l), c.Divisor)
	default:
		return false
	}
	return true
}

func (a *summer) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(a.groups) {
		dst = a.sums.Append(dst, g)
	}
	if a.isComputed() {
		return a.decimals.append(dst, how)
	}
	return dst
}

func (a *summer) Merge(in *Input, ids []uint32) {
	a.sums.MergeAll(ids, &in.Reader)
	if a.isComputed() {
		a.decimals.merge(in, ids)
	}
}

func (a *summer) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	decimals := a.decimals.of(g)
	total := sql.Total{Count: int64(a.sums.Count(g) + decimals.count), Decimal: decimals.total}
	// Which part has a whole numeric depends on how its row was stored, so the result must not.
	isPlain := decimals.count == 0 && !a.agg.Arg.Declared.MayBeNumeric()
	switch whole := a.sums.Whole(g); {
	case total.Count == 0:
		return value.Null, nil
	case isPlain && a.mean && (!whole || a.agg.OfFloats()):
		return value.Double(a.sums.Mean(g)), nil
	case isPlain && !whole:
		if sum := value.Double(a.sums.Float(g)); !sum.IsNull() {
			return sum, nil
		}
		return value.Null, sql.ErrSumOverflows
	case !whole:
		total.Doubles = a.sums.Rat(g)
		return a.agg.ResultOf(total)
	}
	switch small, large := a.sums.Int(g); {
	case large != nil:
		total.Decimal = total.Decimal.Add(numeric.FromBig(large, 0))
	case isPlain && !a.mean:
		return value.Int(small), nil
	default:
		total.Decimal = total.Decimal.Add(numeric.New(small, 0))
	}
	return a.agg.ResultOf(total)
}

// extreme is min and max.
type extreme struct {
	side      int // 1 for max, -1 for min
	collation sql.Collation
	best      []value.Value
	textBytes int
	// threshold is a float such that no number or time can be better than best unless
	// its own nearest float, times side, is above it. That holds only for a value of best's type.
	threshold []float64
	// mixed is set for a group that has had values of several types. Its result raises warn.
	mixed []bool
	// hadTimes is set once any group may have a time for its best, and hadOthers once any has had what is no number of a column.
	hadTimes, hadOthers bool
	warn                sql.Warnings

	// ties is at most how many rows have each group's best, if counted is set. It is exact while it is below
	// enoughTies, unless merged is set. Until then the threshold lets such rows pass.
	ties            []uint64
	counted, merged bool
}

const enoughTies = 1 << 10

func newExtreme(env *Env, agg *sql.Agg, side int) *extreme {
	return &extreme{side: side, collation: agg.Arg.Collation(), warn: agg.Warn, counted: env.Plan.Counted}
}

func (a *extreme) Grow(n int) {
	a.best, a.mixed = Extend(a.best, n), Extend(a.mixed, n)
	if a.counted {
		a.ties = Extend(a.ties, n)
	}
	for len(a.threshold) < n {
		a.threshold = append(a.threshold, math.Inf(-1))
	}
}

func (a *extreme) Reset() {
	clear(a.best)
	a.best, a.threshold, a.mixed, a.textBytes = a.best[:0], a.threshold[:0], a.mixed[:0], 0
	a.ties, a.merged = a.ties[:0], false
}

func (a *extreme) Size() int { return len(a.best)*(value.Null.Size()+9) + 8*len(a.ties) + a.textBytes }

func (a *extreme) addValue(g uint32, v value.Value) bool {
	a.addRows(g, v, 1)
	return true
}

func (a *extreme) addRepeated(g uint32, v value.Value, rows uint64) bool {
	a.addRows(g, v, rows)
	return true
}

func (a *extreme) wantsTies(g uint32) bool { return a.counted && a.ties[g] < enoughTies }

// tiesOf is for a group that has a best.
func (a *extreme) tiesOf(g uint32) uint64 {
	if a.counted {
		return a.ties[g]
	}
	return 1
}

// addRows takes a value that so many have.
func (a *extreme) addRows(g uint32, v value.Value, rows uint64) {
	best, order := &a.best[g], a.side
	a.hadOthers = a.hadOthers || !v.IsNumber()
	if !best.IsNull() && v.Type() != best.Type() {
		a.mixed[g] = true
	}
	if !best.IsNull() {
		order = a.collation.OrderForms(v, *best)
	}
	switch {
	case order == a.side:
		a.textBytes += v.Size() - best.Size()
		*best, a.hadTimes = Detach(v), a.hadTimes || v.Kind() == value.KindTime
	case order == 0 && a.counted:
		rows += a.ties[g]
	default:
		return
	}
	if a.counted {
		a.ties[g] = rows
	}
	if v.IsNumber() || v.Kind() == value.KindTime {
		a.threshold[g] = v.Float() * float64(a.side)
		// Different integers can have a large float, and a column's number may be a better form of a computed one.
		computed := v.IsNumber() && math.Abs(v.Float()) < 1<<53 && v != value.Float(v.Float())
		a.hadOthers = a.hadOthers || computed
		if math.Abs(a.threshold[g]) >= 1<<53 || computed || a.wantsTies(g) {
			a.threshold[g] = math.Nextafter(a.threshold[g], math.Inf(-1))
		}
	}
}

func (a *extreme) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	if l.Column.Kind == block.String || l.Column.Kind == block.Bool {
		return false
	}
	l, groups = a.withoutLosers(s, l, groups)
	if len(l.At) == 0 {
		return true
	}
	if g, sole := s.SoleGroup(groups); sole && l.Column.Floats == nil {
		code, rows := vector.BestCode(l, a.side), 1
		if a.counted {
			rows = len(placesOfCodes(s, l, vector.OneCode(code)))
		}
		a.addRows(g, vector.ValueOfCode(l.Column, code), uint64(rows))
		return true
	}
	side, ofTimes := float64(a.side), l.Column.Kind == block.Time
	if c := l.Column; groups != nil && !ofTimes && !a.hadTimes && c.Floats == nil {
		a.addDigits(s.IntsOf(l), groups, l)
		return true
	}
	floats, places := s.FloatsOf(l), vector.AllRows[:len(l.At)]
	if groups != nil && !ofTimes && !a.hadTimes {
		places = beyond(s.Buffer(), a.threshold, groups, floats, side)
	}
	for _, place := range places {
		i, x := int(place), floats[place]
		if g := vector.GroupAt(groups, i); x*side > a.threshold[g] || (a.best[g].Kind() == value.KindTime) != ofTimes {
			a.addValue(g, vector.ValueAt(l.Column, l.First+int(l.At[i])))
		}
	}
	return true
}

// placesOfCodes returns those in l.At whose codes are in a range.
func placesOfCodes(s *vector.Scanner, l vector.Located, codes vector.CodeRange) vector.Selection {
	l.Rows = vector.AllRows[:len(l.At)]
	return s.KeepCodes(l, codes)
}

// withoutLosers drops the numbers that would be no group's best. Among few groups that is soon nearly all, and takes one test of their codes.
func (a *extreme) withoutLosers(s *vector.Scanner, l vector.Located, groups []uint32) (vector.Located, []uint32) {
	const leastRows = 256
	c, thresholds := l.Column, a.threshold
	if g, sole := s.SoleGroup(groups); sole {
		thresholds = thresholds[g : g+1]
	}
	if len(l.At) < max(leastRows, 4*len(thresholds)) || c.Floats != nil || c.Kind == block.Time || a.hadOthers {
		return l, groups
	}
	weakest := slices.Min(thresholds)
	if math.IsInf(weakest, 0) {
		return l, groups
	}
	places := placesOfCodes(s, l, vector.CodesBeyond(c, weakest*float64(a.side), a.side))
	if len(places) > len(l.At)/4 {
		return l, groups
	}
	rows, at, kept := s.Buffer()[:len(places)], s.Buffer()[:len(places)], s.Present[:len(places)]
	for i, place := range places {
		rows[i], at[i], kept[i] = l.Rows[place], l.At[place], vector.GroupAt(groups, int(place))
	}
	l.Rows, l.At = rows, at
	if groups == nil {
		return l, nil
	}
	return l, kept
}

// addDigits takes the integers of a column, or its decimals' digits. It divides only those that may be their group's best.
func (a *extreme) addDigits(digits []int64, groups []uint32, l vector.Located) {
	const roundings = 0x1p-50
	scale, slack := float64(a.side), 0.0
	if c := l.Column; c.Kind == block.Float {
		scale /= c.Divisor
		slack = (math.Abs(float64(c.Base)) + float64(c.MaxCode)) / c.Divisor * roundings
	}
	for i := 0; ; i++ {
		i = nextBeyond(a.threshold, groups, digits, scale, slack, i)
		if i == len(digits) {
			return
		}
		g, v := groups[i], vector.ValueOfCode(l.Column, uint64(digits[i]-l.Column.Base))
		x := v.Float() * float64(a.side)
		below := x // The new threshold lets ties pass if they are counted.
		if a.counted {
			below = math.Nextafter(x, math.Inf(-1))
		}
		switch {
		case x <= a.threshold[g]:
		case a.hadOthers || below <= a.threshold[g] || math.Abs(x) >= 1<<52:
			a.addValue(g, v)
		default: // A number whose float is better is better.
			a.textBytes += v.Size() - a.best[g].Size()
			a.best[g], a.threshold[g] = v, below
			if a.counted {
				a.ties[g] = 1
			}
		}
	}
}

//go:noinline
func nextBeyond(thresholds []float64, groups []uint32, digits []int64, scale, slack float64, i int) int {
	groups = groups[:len(digits)]
	for uint(i) < uint(len(digits)) && float64(digits[i])*scale+slack <= thresholds[groups[i]] {
		i++
	}
	return i
}

// beyond returns the places of the floats that, times side, are above their groups' thresholds.
//
//go:noinline
func beyond(places *[vector.ChunkRows]uint16, thresholds []float64, groups []uint32, floats []float64, side float64) vector.Selection {
	var n uint
	for i, g := range groups[:len(floats)] {
		places[n%vector.ChunkRows] = uint16(i)
		n += uint(vector.OneIf(floats[i]*side > thresholds[g]))
	}
	return places[:n]
}

// contenders returns the rows for which a formula's float64 leaves open that its numeric is their group's best.
func (a *extreme) contenders(s *vector.Scanner, formula *sql.Expr, rows vector.Selection, groupOf *vector.PerRow) vector.Selection {
	l, slack, ok := s.Estimate(formula, rows)
	if !ok {
		return rows
	}
	kept, groups := s.Buffer()[:0], s.GroupsOf(groupOf, l.Rows)
	for i, x := range l.Column.Floats {
		g := vector.GroupAt(groups, i)
		if loses := x*float64(a.side)+slack < a.threshold[g]; !loses || !a.best[g].IsNumber() {
			kept = append(kept, l.Rows[i])
		}
	}
	return kept
}

func (a *extreme) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(len(a.best)) {
		dst = wire.AppendBool(value.AppendBinary(dst, a.best[g]), a.mixed[g])
		if how.Counted {
			dst = wire.AppendUvarint(dst, a.ties[g])
		}
	}
	return dst
}

func (a *extreme) Merge(in *Input, ids []uint32) {
	for _, g := range ids {
		best, mixed, ties := readExtreme(in)
		if !best.IsNull() {
			a.addRows(g, best, ties)
		}
		a.mixed[g] = a.mixed[g] || mixed
	}
	a.merged = true
}

func readExtreme(in *Input) (best value.Value, mixed bool, ties uint64) {
	best, mixed, ties = in.value(), in.Bool(), 1
	if in.Counted {
		ties = in.Uvarint()
	}
	return best, mixed, ties
}

func (a *extreme) Result(g uint32, w *sql.Warnings) (value.Value, error) {
	if a.mixed[g] {
		*w |= a.warn
	}
	return a.best[g], nil
}

// ScoreOf returns the scores of a count's or a sum's groups, for a top N. A group with a
// lower score comes later, if the higher is above zero. It returns nil for other aggregates.
func ScoreOf(a accumulator, nullsFirst bool) func(group uint32) float64 {
	switch a := a.(type) {
	case *feeder:
		return ScoreOf(a.collector, nullsFirst)
	case *RowCounter:
		return ScoreOf(&a.counter, nullsFirst)
	case *counter:
		return func(g uint32) float64 { return float64(a.Counts[g]) }
	case *summer:
		return func(g uint32) float64 {
			if a.decimals.of(g).count > 0 {
				sum, err := a.Result(g, nil)
				if err != nil {
					return math.Inf(1)
				}
				return sum.Float()
			}
			if nullsFirst && a.sums.Count(g) == 0 {
				return math.Inf(1)
			}
			return a.sums.Float(g)
		}
	}
	return nil
}
