package relational

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// accumulator is a primitive aggregate over rows in the registers. It gives what
// the engine would over the same values. The engine's own take columns of blocks,
// which hold no intervals or large integers, and cannot follow a sliding frame.
type accumulator interface {
	// add takes the current row so many times. If the aggregate slides, a count
	// of -1 takes away the oldest row that is left, which must be the current one.
	add(count int64)
	result() value.Value
}

// slides reports whether rows can be taken out of an aggregate again.
func slides(agg *sql.Agg) bool { return agg.Func <= sql.AggCollect }

// accumulatorBytes is about the size of an empty accumulator.
const accumulatorBytes = 128

func newAccumulator(x *execution, agg *sql.Agg, memory *reservation) accumulator {
	memory.grow(accumulatorBytes)
	in := argument{x, agg, memory}
	switch agg.Func {
	case sql.AggCountRows, sql.AggCount:
		return &counter{argument: in}
	case sql.AggSum, sql.AggAvg:
		return &summer{argument: in}
	case sql.AggMin, sql.AggMax:
		return &extreme{argument: in}
	case sql.AggCountDistinct, sql.AggApproxCountDistinct, sql.AggPercentileDisc, sql.AggPercentileCont, sql.AggApproxPercentile,
		sql.AggMode, sql.AggCollect:
		return &bag{argument: in, counts: map[value.Value]int64{}}
	case sql.AggMoments, sql.AggPairMoments:
		return newMoments(in)
	}
	refuse("the aggregate %s is not supported over joins, subqueries or windows", agg.Func)
	return nil
}

// argument is what all accumulators have.
type argument struct {
	x      *execution
	agg    *sql.Agg
	memory *reservation
}

func (a argument) value() value.Value {
	v := a.agg.Input(a.x.eval(a.agg.Arg))
	a.x.work(rowWork + len(v.Str())/4) // for comparing or hashing it
	a.x.warnings |= a.agg.RankWarning(v)
	return v
}

// skip warns that a value of the wrong type was left out.
func (a argument) skip(v value.Value) { a.x.warnings |= a.agg.WrongType(v) }

type counter struct {
	argument
	count int64
}

func (c *counter) add(count int64) {
	if c.agg.Arg == nil || !c.value().IsNull() {
		c.count = plus(c.count, count)
	}
}

func (c *counter) result() value.Value { return value.Int(c.count) }

// scales counts numbers by their sql.ScaleOf, so that the greatest is still known once some have left a frame.
type scales map[int]int64

func (s *scales) add(scale int, count int64, memory *reservation) {
	if scale == 0 {
		return
	}
	if *s == nil {
		*s = scales{}
	}
	if _, isKnown := (*s)[scale]; !isKnown {
		memory.grow(3 * mapEntryBytes)
	}
	(*s)[scale] += count
}

func (s scales) greatest() (greatest int) {
	for scale, count := range s {
		if count > 0 {
			greatest = max(greatest, scale)
		}
	}
	return greatest
}

// addTimes adds term to a total so many times.
func addTimes(total *numeric.Decimal, term numeric.Decimal, count int64, memory *reservation) {
	before := total.HeapBytes()
	*total = total.Add(term.Mul(numeric.New(count, 0)))
	if grown := total.HeapBytes() - before; grown != 0 {
		memory.grow(grown)
	}
}

// summer is sum and avg. It adds exactly.
type summer struct {
	argument
	count    int64
	scales   scales
	decimals numeric.Decimal // the sum of the integers and numerics
	doubles  exact.ProductSum
	// partials is the sum of the partial results that have doubles in them.
	partials big.Rat
}

func (s *summer) add(count int64) {
	v := s.value()
	if !v.IsNumber() {
		if !v.IsNull() {
			s.skip(v)
		}
		return
	}
	s.count = plus(s.count, count)
	s.scales.add(sql.ScaleOf(v), count, s.memory)
	if sql.ScaleOf(v) == sql.DoubleScale {
		s.memory.grow(s.doubles.AddTimes(exact.FloatFactor(v.Float()), exact.IntFactor(1), count))
	} else {
		addTimes(&s.decimals, sql.AsExact(v), count, s.memory)
	}
}

// addPartial takes a result of sql.PartialSumFunction so many times.
func (s *summer) addPartial(packed value.Value, count int64) {
	numbers, sum, scale := sql.UnpackSum(packed)
	s.count = plus(s.count, times(numbers, count))
	s.scales.add(scale, count, s.memory)
	if scale == sql.DoubleScale {
		s.x.work(8 * rowWork)
		before := bytesOf(&s.partials)
		s.partials.Add(&s.partials, sum.Mul(sum, big.NewRat(count, 1)))
		s.memory.grow(bytesOf(&s.partials) - before)
	} else {
		addTimes(&s.decimals, numeric.FromRat(sum, scale), count, s.memory)
	}
}

func bytesOf(r *big.Rat) int { return (r.Num().BitLen() + r.Denom().BitLen()) / 8 }

func (s *summer) result() value.Value {
	total := sql.Total{Count: s.count, Decimal: s.decimals}
	if scale := s.scales.greatest(); scale == sql.DoubleScale {
		total.Doubles = s.doubles.Rat()
		total.Doubles.Add(total.Doubles, &s.partials)
	} else {
		total.Decimal = s.decimals.Round(scale, numeric.Nearest) // It drops only zeros.
	}
	return must(s.agg.ResultOf(total))
}

// extreme is min and max. In a sliding frame it keeps the values that may yet
// be the best once older ones have gone, best first: a monotonic queue.
type extreme struct {
	argument
	sliding bool
	queue   []value.Value
}

func (e *extreme) add(count int64) {
	v, better := e.value(), 1
	if e.agg.Func == sql.AggMin {
		better = -1
	}
	switch {
	case v.IsNull():
	case count < 0:
		if value.OrderForms(e.queue[0], v) == 0 {
			e.drop(0)
			e.queue = e.queue[1:]
		}
	default:
		if len(e.queue) > 0 && e.queue[0].Type() != v.Type() {
			e.x.warnings |= e.agg.Warn
		}
		for len(e.queue) > 0 && e.agg.Arg.Collation().OrderForms(v, e.queue[len(e.queue)-1]) == better {
			e.drop(len(e.queue) - 1)
			e.queue = e.queue[:len(e.queue)-1]
		}
		if e.sliding || len(e.queue) == 0 {
			e.memory.grow(v.Size())
			e.queue = append(e.queue, v)
		}
	}
}

func (e *extreme) drop(i int) { e.memory.grow(-e.queue[i].Size()) }

func (e *extreme) result() value.Value {
	if len(e.queue) == 0 {
		return value.Null
	}
	return e.queue[0]
}

// bag counts each distinct value, for the aggregates that need them all.
type bag struct {
	argument
	counts map[value.Value]int64
}

func (b *bag) add(count int64) {
	v := b.value()
	switch {
	case v.IsNull():
		return
	case !v.IsNumber() && (b.agg.Func == sql.AggPercentileCont || b.agg.Func == sql.AggApproxPercentile):
		b.skip(v)
		return
	}
	before := b.counts[v]
	b.counts[v] = plus(before, count)
	switch {
	case before == 0:
		b.memory.grow(v.Size() + mapEntryBytes)
	case before+count == 0:
		b.memory.grow(-v.Size() - mapEntryBytes)
		delete(b.counts, v)
	}
}

func (b *bag) result() value.Value {
	switch b.agg.Func {
	case sql.AggCountDistinct:
		return value.Int(int64(len(b.counts)))
	case sql.AggMode, sql.AggCollect:
		for range b.counts {
			b.x.countRow()
		}
		if b.agg.Func == sql.AggMode {
			return sql.MostFrequent(b.counts, b.agg.Arg.Collation(), b.agg.Desc)
		}
		return sql.PackCollection(b.counts)
	case sql.AggApproxCountDistinct:
		var distinct sketch.Distinct
		for v := range b.counts {
			b.x.countRow()
			distinct.Add(sketch.TokenOf(xxh3.Hash(value.AppendBinary(nil, v))))
		}
		return value.Int(distinct.Estimate())
	}
	return b.percentile()
}

func (b *bag) percentile() value.Value {
	values := slices.SortedFunc(maps.Keys(b.counts), func(v, w value.Value) int {
		b.x.countRow()
		return b.agg.Arg.Collation().OrderForms(v, w)
	})
	if len(values) == 0 {
		return value.Null
	}
	if values[0].Type() != values[len(values)-1].Type() {
		b.x.warnings |= b.agg.Warn
	}
	if slices.ContainsFunc(values, value.Value.IsNumber) {
		values = slices.DeleteFunc(values, func(v value.Value) bool { return !v.IsNumber() })
	}
	if b.agg.Desc {
		slices.Reverse(values)
	}
	var n int64
	for _, v := range values {
		n = plus(n, b.counts[v])
	}
	at := func(index int64) value.Value {
		for _, v := range values {
			index -= b.counts[v]
			if index < 0 {
				return v
			}
		}
		return values[len(values)-1]
	}
	if b.agg.Func == sql.AggPercentileCont {
		place := float64(b.agg.Fraction * float64(n-1))
		return interpolate(at(int64(place)), at(int64(place)+1), place-math.Floor(place))
	}
	v := at(max(int64(math.Ceil(b.agg.Fraction*float64(n))), 1) - 1)
	if b.agg.Func == sql.AggApproxPercentile { // The estimate is the middle of the value's bucket.
		var histogram sketch.Histograms
		histogram.Grow(1)
		histogram.Add(0, v.Float())
		return value.Float(histogram.At(0, 0))
	}
	return v
}

// interpolate works exactly and rounds once.
func interpolate(from, to value.Value, beyond float64) value.Value {
	if beyond == 0 || from == to {
		return from
	}
	step := to.Rat()
	step.Mul(step.Sub(step, from.Rat()), new(big.Rat).SetFloat64(beyond))
	f, _ := step.Add(step, from.Rat()).Float64()
	return value.Float(f)
}
