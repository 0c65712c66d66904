package engine

import (
	"maps"
	"math"
	"math/big"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sketch"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/value"
	"github.com/lanternwatch/shardlog/internal/wire"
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
	partial *Partial
	agg     *sql.Agg
	// numbers also holds times, if the argument is one.
	numbers exact.Bags
	place   int // of numbers in the partial's bags
	groups  int
	// others counts the values of other types, by group.
	others     map[uint32]map[value.Value]uint64
	otherBytes int
	// windows has, for a group that came clamped, where its numbers are still true.
	windows map[uint32]exact.Window
}

func newPercentile(p *Partial, agg *sql.Agg) *percentile {
	a := &percentile{partial: p, agg: agg, place: len(p.bags)}
	p.bags = append(p.bags, &a.numbers)
	return a
}

func (a *percentile) grow(n int) { a.groups = n; a.numbers.Grow(n) }
func (a *percentile) reset()     { a.numbers.Reset(); a.others, a.otherBytes, a.windows = nil, 0, nil }
func (a *percentile) size() int  { return a.numbers.Size() + a.otherBytes + 64*len(a.windows) }

func (a *percentile) ofTimes() bool {
	return a.agg.Arg.Type == value.TypeTime && a.agg.Func == sql.AggPercentileDisc
}

func (a *percentile) addValue(g uint32, v value.Value) bool {
	switch {
	case v.Kind() == value.KindInt || a.ofTimes():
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
	counts[own(v)] = before + n // Assigning replaces the key too.
}

func (a *percentile) addColumn(s *scanner, l located, groups []uint32) bool {
	c := l.column
	if c.Kind == block.Int || c.Kind == block.Time && a.ofTimes() {
		a.numbers.AddAll(groups, exact.Integers, s.intsOf(l))
		return true
	}
	if c.Kind != block.Float {
		return false
	}
	if scale, ok := exact.DecimalScale(c.Divisor); ok && c.Floats == nil {
		a.numbers.AddAll(groups, scale, s.intsOf(l))
		return true
	}
	floats := s.floatsOf(l)
	for i, x := range floats {
		s.ints[i] = exact.FloatKey(x)
	}
	a.numbers.AddAll(groups, exact.Floats, s.ints[:len(floats)])
	return true
}

func (a *percentile) append(dst []byte, how encoding) []byte {
	const runCost = 64 // as many bytes of other states take as long to merge
	windows := maps.Clone(a.windows)
	for g := uint32(0); int(g) < a.groups && !how.withoutBags; g++ {
		before := len(dst)
		if w, ok := a.likelyWindow(g, &how); ok {
			dst, windows = a.numbers.AppendClamped(dst, g, w), narrowed(windows, g, w)
			a.partial.shortcuts |= Windows
		} else {
			dst = a.numbers.Append(dst, g)
		}
		a.partial.inPlace += max(len(dst)-before-runCost, 0)
	}
	dst = wire.AppendUvarint(dst, len(a.others))
	for g, counts := range a.others {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, g), len(counts))
		for v, n := range counts {
			dst = wire.AppendUvarint(value.AppendBinary(dst, v), n)
		}
	}
	if how.abridged {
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
func (a *percentile) likelyWindow(g uint32, how *encoding) (w exact.Window, ok bool) {
	if !how.ask.Abridged || how.whole[g] {
		return w, false
	}
	n, p := float64(a.numbers.Count(g)), a.agg.Fraction
	deviation := math.Sqrt(n * p * (1 - p))
	margin := 6*deviation + n*min(p, 1-p)/8 + 16
	if a.partial.shared.hurry {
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

func (a *percentile) merge(in *input, ids []uint32) {
	for i, g := range ids {
		if in.from != nil {
			a.numbers.Join(g, in.from.bags[a.place], uint32(i))
		} else {
			a.numbers.Merge(g, &in.Reader, in.trusted)
		}
	}
	for range in.Count(2) {
		g := in.Uvarint()
		for i := range in.Count(3) {
			v, n := in.value(), in.Uvarint()
			if g >= uint64(len(ids)) || v.IsNull() || n == 0 || i%4096 == 0 && !a.partial.charge(0) {
				in.Fail()
				return
			}
			a.addOther(ids[g], v, n)
		}
	}
	if !in.abridged {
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

func (a *percentile) result(g uint32, w *sql.Warnings) (value.Value, error) {
	n := a.numbers.Count(g)
	switch {
	case n == 0:
		return a.rankOthers(a.others[g]), nil
	case a.agg.Func == sql.AggPercentileCont:
		return a.interpolate(g, n), nil
	case a.others[g] != nil:
		*w |= a.agg.Warn
	}
	return a.at(g, discreteIndex(a.agg, n)), nil
}

func (a *percentile) at(g uint32, index uint64) value.Value {
	n := a.numbers.At(g, index)
	if w, clamped := a.windows[g]; clamped && !w.Contains(n) {
		a.partial.state.(*groups).doubts.add(g)
	}
	switch {
	case n.IsFloat:
		return value.Float(n.Float)
	case a.ofTimes():
		return value.Time(n.Int)
	default:
		return value.Int(n.Int)
	}
}

// interpolate finds the place between two values as PostgreSQL does, and then
// works exactly and rounds once, so that nothing overflows or cancels.
func (a *percentile) interpolate(g uint32, n uint64) value.Value {
	place := float64(a.agg.Fraction * float64(n-1))
	first, beyond := min(uint64(place), n-1), place-math.Floor(place)
	second := min(first+1, n-1)
	if a.agg.Desc {
		first, second = n-1-first, n-1-second
	}
	from := a.at(g, first)
	if beyond == 0 {
		return from
	}
	to := a.at(g, second)
	if to == from {
		return from
	}
	step := to.Rat()
	step.Mul(step.Sub(step, from.Rat()), new(big.Rat).SetFloat64(beyond))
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
	for _, v := range slices.SortedFunc(maps.Keys(counts), value.Order) {
		if index < counts[v] {
			return v
		}
		index -= counts[v]
	}
	return value.Null
}

// approxPercentile is approx_percentile.
type approxPercentile struct {
	partial    *Partial
	agg        *sql.Agg
	histograms sketch.Histograms
	groups     int
}

func (a *approxPercentile) grow(n int) { a.groups = n; a.histograms.Grow(n) }
func (a *approxPercentile) reset()     { a.histograms.Reset() }
func (a *approxPercentile) size() int  { return a.histograms.Size() }

func (a *approxPercentile) addValue(g uint32, v value.Value) bool {
	if v.IsNumber() {
		a.histograms.Add(g, v.Float())
	}
	return v.IsNumber()
}

func (a *approxPercentile) addColumn(s *scanner, l located, groups []uint32) bool {
	if typeOfColumn[l.column.Kind] != value.TypeNumber {
		return false
	}
	a.histograms.AddAll(groups, s.floatsOf(l))
	return true
}

func (a *approxPercentile) append(dst []byte, _ encoding) []byte {
	for g := range uint32(a.groups) {
		dst = a.histograms.Append(dst, g)
	}
	return dst
}

func (a *approxPercentile) merge(in *input, ids []uint32) {
	for i, g := range ids {
		if a.histograms.Merge(g, &in.Reader); i%batchKeys == batchKeys-1 && !a.partial.charge(0) {
			return
		}
	}
}

func (a *approxPercentile) result(g uint32, _ *sql.Warnings) (value.Value, error) {
	if n := a.histograms.Count(g); n > 0 {
		return value.Float(a.histograms.At(g, discreteIndex(a.agg, n))), nil
	}
	return value.Null, nil
}
