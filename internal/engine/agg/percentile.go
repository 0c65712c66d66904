package agg

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// discreteIndex returns the index, in ascending order, of the value at rank
// ceil(fraction * n), worked out in float64 as PostgreSQL does.
func discreteIndex(agg *sql.Agg, n uint64) uint64 {
	rank := min(max(uint64(math.Ceil(agg.Fraction*float64(n))), 1), n)
	if agg.Desc {
		return n - rank
	}
	return rank - 1
}

// percentile is percentile_disc and percentile_cont.
//
// percentile_disc can rank values of any type. But in a group that has numbers
// the others are of the wrong type, as they are to approx_percentile: the p99 of
// a latency must not become "n/a".
type percentile struct {
	env *Env
	agg *sql.Agg
	// numbers also holds times, if the argument is one.
	numbers exact.Bags
	place   int // of numbers in the partial's bags
	groups  int
	// others counts, by group, the values of other types, and the computed numbers whose forms a bag would lose.
	others     map[uint32]map[value.Value]uint64
	otherBytes int
	// windows has, for a group that came clamped, where its numbers are still true.
	windows map[uint32]exact.Window
}

func newPercentile(env *Env, agg *sql.Agg) *percentile {
	a := &percentile{env: env, agg: agg, place: len(env.bags)}
	env.bags = append(env.bags, &a.numbers)
	return a
}

func (a *percentile) Grow(n int) { a.groups = n; a.numbers.Grow(n) }
func (a *percentile) Reset()     { a.numbers.Reset(); a.others, a.otherBytes, a.windows = nil, 0, nil }
func (a *percentile) Size() int  { return a.numbers.Size() + a.otherBytes + 64*len(a.windows) }

func (a *percentile) ofTimes() bool { return ranksTimes(a.agg) }

func ranksTimes(agg *sql.Agg) bool {
	return agg.Arg.Type == value.TypeTime && agg.Func == sql.AggPercentileDisc
}

func (a *percentile) addValue(g uint32, v value.Value) bool {
	switch {
	case v == value.Int(v.Int()) || a.ofTimes():
		a.numbers.Add(g, exact.Integers, v.Int())
	case v.Kind() == value.KindFloat:
		a.numbers.Add(g, exact.Floats, exact.FloatKey(v.Float()))
	case a.agg.Func == sql.AggPercentileDisc:
		a.addOther(g, v, 1)
	default:
		return false
	}
	return true
}

func (a *percentile) addOther(g uint32, v value.Value, n uint64) {
	if a.others == nil {
		a.others = map[uint32]map[value.Value]uint64{}
	}
	counts := a.others[g]
	if counts == nil {
		counts = map[value.Value]uint64{}
		a.others[g] = counts
		a.otherBytes += 512
	}
	before, ok := counts[v]
	if !ok {
		a.otherBytes += 2 * v.Size()
	}
	counts[Detach(v)] = before + n // Assigning replaces the key too.
}

func (a *percentile) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	c := l.Column
	if c.Kind == block.Int || c.Kind == block.Time && a.ofTimes() {
		a.addAll(s, groups, exact.Integers, s.IntsOf(l))
		return true
	}
	if c.Kind != block.Float {
		return false
	}
	if scale, ok := exact.DecimalScale(c.Divisor); ok && c.Floats == nil {
		a.addAll(s, groups, scale, s.IntsOf(l))
		return true
	}
	floats := s.FloatsOf(l)
	for i, x := range floats {
		s.Ints[i] = exact.FloatKey(x)
	}
	a.addAll(s, groups, exact.Floats, s.Ints[:len(floats)])
	return true
}

func (a *percentile) addAll(s *vector.Scanner, groups []uint32, scale exact.Scale, keys []int64) {
	if g, sole := s.SoleGroup(groups); sole {
		a.numbers.AddTo(g, scale, keys)
	} else {
		a.numbers.AddAll(groups, scale, keys)
	}
}

func (a *percentile) Append(dst []byte, how Encoding) []byte {
	windows := maps.Clone(a.windows)
	for g := range how.Groups(a.groups) {
		if how.WithoutBags {
			break
		}
		if w, ok := a.likelyWindow(g, &how); ok {
			dst, windows = a.numbers.AppendClamped(dst, g, w), narrowed(windows, g, w)
			a.env.Shortcuts |= Windows
		} else if how.RunsAsTheyAre {
			dst = a.numbers.AppendRuns(dst, g)
		} else if how.RunsApart {
			dst = a.numbers.AppendApart(dst, g)
		} else {
			dst = a.numbers.Append(dst, g)
		}
	}
	others := a.others
	if how.Only != nil {
		others = map[uint32]map[value.Value]uint64{}
		for i, g := range how.Only {
			if a.others[g] != nil {
				others[uint32(i)] = a.others[g]
			}
		}
	}
	dst = wire.AppendUvarint(dst, len(others))
	for g, counts := range others {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, g), len(counts))
		for v, n := range counts {
			dst = wire.AppendUvarint(value.AppendBinary(dst, v), n)
		}
	}
	if how.Pruned {
		dst = wire.AppendUvarint(dst, len(windows))
		for g, w := range windows {
			dst = w.Append(wire.AppendUvarint(dst, g))
		}
	}
	return dst
}

// likelyWindow guesses where the percentile of a whole group lies, from this part
// of it. Batches go to shards at random, so the parts are much alike. The margin is
// six standard deviations, and some more since the events of a batch are not independent.
func (a *percentile) likelyWindow(g uint32, how *Encoding) (w exact.Window, ok bool) {
	if !how.Ask.Pruned || how.Whole[g] || a.agg.Func == sql.AggPercentileDisc && a.agg.Arg.Declared.MayBeNumeric() {
		return w, false
	}
	n, p := float64(a.numbers.Count(g)), a.agg.Fraction
	deviation := math.Sqrt(n * p * (1 - p))
	margin := 6*deviation + n*min(p, 1-p)/8 + 16
	if a.env.Hurry {
		margin = 3*deviation + 2
	}
	if n < 4*margin {
		return w, false
	}
	return a.numbers.Around(g, discreteIndex(a.agg, uint64(n)), uint64(margin)), true
}

func narrowed(windows map[uint32]exact.Window, g uint32, w exact.Window) map[uint32]exact.Window {
	if windows == nil {
		windows = map[uint32]exact.Window{}
	}
	if before, ok := windows[g]; ok {
		w = w.Intersect(before)
	}
	windows[g] = w
	return windows
}

func (a *percentile) Merge(in *Input, ids []uint32) {
	for i, g := range ids {
		if in.From != nil {
			a.numbers.Join(g, in.From.bags[a.place], uint32(i))
		} else {
			a.numbers.Merge(g, &in.Reader, in.Trusted)
		}
	}
	for range in.Count(2) {
		g := in.Uvarint()
		for i := range in.Count(3) {
			v, n := in.value(), in.Uvarint()
			if g >= uint64(len(ids)) || v.IsNull() || n == 0 || i%4096 == 0 && !a.env.Charge(0) {
				in.Fail()
				return
			}
			a.addOther(ids[g], v, n)
		}
	}
	if !in.Pruned {
		return
	}
	for range in.Count(5) {
		g, w := in.Uvarint(), exact.ReadWindow(&in.Reader)
		if g >= uint64(len(ids)) {
			in.Fail()
			return
		}
		a.windows = narrowed(a.windows, ids[g], w)
	}
}

func (a *percentile) Result(g uint32, w *sql.Warnings) (value.Value, error) {
	n, computed := a.numbers.Count(g), a.computedNumbers(g)
	switch {
	case computed != nil:
		return a.rank(a.allNumbers(g, computed, w)), a.env.Err
	case n == 0:
		ranked := a.rankOthers(a.others[g])
		for v := range a.others[g] {
			if v.Type() != ranked.Type() {
				*w |= a.agg.Warn
			}
		}
		return ranked, nil
	case a.agg.Func == sql.AggPercentileCont:
		ranks := ranksOf(a.agg, n)
		return ranks.interpolate(a.at(g, ranks.from), a.at(g, ranks.to)), nil
	case a.others[g] != nil:
		*w |= a.agg.Warn
	}
	return a.at(g, discreteIndex(a.agg, n)), nil
}

// computedNumbers returns the numbers among a group's others, in order.
func (a *percentile) computedNumbers(g uint32) (numbers []value.Value) {
	for v := range a.others[g] {
		if v.IsNumber() {
			numbers = append(numbers, v)
		}
	}
	Sort(a.env, numbers, value.OrderForms)
	return numbers
}

// allNumbers returns those and the group's bag together, and warns if the group has other values too.
func (a *percentile) allNumbers(g uint32, computed []value.Value, w *sql.Warnings) ascending {
	if _, clamped := a.windows[g]; clamped {
		a.env.Unproven.Add(g)
	}
	if len(computed) < len(a.others[g]) {
		*w |= a.agg.Warn
	}
	before := make([]uint64, len(computed)+1)
	for i := 0; i < len(computed) && a.env.Err == nil; i++ {
		before[i+1] = before[i] + a.others[g][computed[i]]
	}
	inBag := ascending{a.numbers.Count(g), func(index uint64) value.Value { return a.at(g, index) }}
	return inBag.with(ascending{before[len(computed)], func(index uint64) value.Value {
		return computed[sort.Search(len(computed), func(i int) bool { return before[i+1] > index })]
	}})
}

func (a *percentile) rank(numbers ascending) value.Value {
	if a.env.Err != nil {
		return value.Null
	}
	ranks := ranksOf(a.agg, numbers.count)
	return ranks.interpolate(numbers.at(ranks.from), numbers.at(ranks.to))
}

func (a *percentile) at(g uint32, index uint64) value.Value {
	n := a.numbers.At(g, index)
	if w, clamped := a.windows[g]; clamped && !w.Contains(n) {
		a.env.Unproven.Add(g)
	}
	return a.valueOf(n)
}

func (a *percentile) valueOf(n exact.Number) value.Value {
	switch {
	case n.IsFloat:
		return value.Float(n.Float)
	case a.ofTimes():
		return value.Time(n.Int)
	default:
		return value.Int(n.Int)
	}
}

// percentileRanks says that a percentile lies between the values at two indexes, in
// ascending order, and how far beyond the first.
type percentileRanks struct {
	from, to uint64
	beyond   float64
}

// ranksOf finds the place of a percentile among n values as PostgreSQL does.
func ranksOf(agg *sql.Agg, n uint64) percentileRanks {
	if agg.Func == sql.AggPercentileDisc {
		index := discreteIndex(agg, n)
		return percentileRanks{from: index, to: index}
	}
	place := float64(agg.Fraction * float64(n-1))
	r := percentileRanks{from: min(uint64(place), n-1), beyond: place - math.Floor(place)}
	r.to = min(r.from+uint64(vector.OneIf(r.beyond > 0)), n-1)
	if agg.Desc {
		r.from, r.to = n-1-r.from, n-1-r.to
	}
	return r
}

// interpolate works exactly and rounds once, so that nothing overflows or cancels.
func (r percentileRanks) interpolate(from, to value.Value) value.Value {
	if to == from {
		return from
	}
	step := to.Rat()
	step.Mul(step.Sub(step, from.Rat()), new(big.Rat).SetFloat64(r.beyond))
	f, _ := step.Add(step, from.Rat()).Float64()
	return value.Float(f)
}

func (a *percentile) rankOthers(counts map[value.Value]uint64) value.Value {
	if counts == nil {
		return value.Null
	}
	var total uint64
	for _, n := range counts {
		total += n
	}
	index := discreteIndex(a.agg, total)
	values := slices.Collect(maps.Keys(counts))
	Sort(a.env, values, a.agg.Arg.Collation().OrderForms)
	for _, v := range values {
		if index < counts[v] {
			return v
		}
		index -= counts[v]
	}
	return value.Null
}

// approxPercentile is approx_percentile.
type approxPercentile struct {
	env        *Env
	agg        *sql.Agg
	histograms sketch.Histograms
	groups     int
}

func (a *approxPercentile) Grow(n int) { a.groups = n; a.histograms.Grow(n) }
func (a *approxPercentile) Reset()     { a.histograms.Reset() }
func (a *approxPercentile) Size() int  { return a.histograms.Size() }

func (a *approxPercentile) addValue(g uint32, v value.Value) bool {
	if v.IsNumber() {
		a.histograms.Add(g, v.Float())
	}
	return v.IsNumber()
}

func (a *approxPercentile) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	if vector.TypeOfColumn[l.Column.Kind] != value.TypeNumber {
		return false
	}
	a.histograms.AddAll(groups, s.FloatsOf(l))
	return true
}

func (a *approxPercentile) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(a.groups) {
		dst = a.histograms.Append(dst, g)
	}
	return dst
}

func (a *approxPercentile) Merge(in *Input, ids []uint32) {
	for i, g := range ids {
		a.histograms.Merge(g, &in.Reader)
		if i%vector.BatchKeys == vector.BatchKeys-1 && !a.env.Charge(0) {
			return
		}
	}
}

func (a *approxPercentile) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	if n := a.histograms.Count(g); n > 0 {
		return value.Float(a.histograms.At(g, discreteIndex(a.agg, n))), nil
	}
	return value.Null, nil
}
