package agg

import (
	"math"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// An exact percentile of more values than memory holds is found by selection. Each
// pass counts the values of a window into buckets. The bucket that holds the wanted
// rank, from its least value to its greatest, is the next pass's window.

// histogramBucket describes the numbers in one part of a window. Times are held as their nanoseconds.
type histogramBucket struct {
	count           uint64
	least, greatest value.Value
}

func (b *histogramBucket) add(other histogramBucket) {
	if b.count == 0 || value.OrderForms(other.least, b.least) < 0 {
		b.least = other.least
	}
	if b.count == 0 || value.OrderForms(other.greatest, b.greatest) > 0 {
		b.greatest = other.greatest
	}
	b.count += other.count
}

// groupHistogram is one group's buckets, in the order of their values.
type groupHistogram struct {
	ready  bool
	window sql.Window // the zero Window, if all values go into one bucket
	// low and high are the window's ends as floats, which rule most values out.
	low, high float64
	buckets   []histogramBucket
	others    uint64 // how many values were not numbers
}

// bucketOf never falls as v rises. The window's last value has a bucket to itself,
// so the next window is always narrower.
func (h *groupHistogram) bucketOf(v value.Value) int {
	last := len(h.buckets) - 1
	if last == 0 || v == h.window.High {
		return last
	}
	low, at, high := exact.FloatKey(h.low), exact.FloatKey(v.Float()), exact.FloatKey(h.high)
	// Past 2^53 many integers have one float, and many numerics do anywhere.
	if h.window.Low.Kind() == value.KindInt && h.window.High.Kind() == value.KindInt && (h.low > 1<<53 || h.high < -1<<53) {
		low, at, high = h.window.Low.Int(), v.Int(), h.window.High.Int()
		if v.Kind() == value.KindNumeric {
			at, _ = v.Decimal().Round(0, numeric.Down).Int64()
		}
	} else if low == high && value.Order(h.window.Low, h.window.High) < 0 {
		return h.bucketByDigits(v, last)
	}
	return int(uint64(at-low) / (uint64(high-low)/uint64(last) + 1))
}

// bucketByDigits is bucketOf for a window whose different ends have one float.
func (h *groupHistogram) bucketByDigits(v value.Value, buckets int) int {
	low, at, high := h.window.Low.Rank(), v.Rank(), h.window.High.Rank()
	share, _ := at.Quo(at.Sub(at, low), high.Sub(high, low)).Float64()
	return min(int(share*float64(buckets)), buckets-1)
}

// histogram stands in for an exact percentile in a pass. Its result is a string for PercentileSearch.
type histogram struct {
	env     *Env
	agg     *sql.Agg
	place   int // among the pass's aggregates
	groups  []groupHistogram
	buckets int
}

func (a *histogram) Grow(n int) { a.groups = Extend(a.groups, n) }
func (a *histogram) Reset()     { a.groups, a.buckets = nil, 0 }

func (a *histogram) Size() int {
	return len(a.groups)*int(unsafe.Sizeof(groupHistogram{})) + a.buckets*int(unsafe.Sizeof(histogramBucket{}))
}

func (a *histogram) SubtractFrom(*Cut) bool { return false }

func (a *histogram) of(g uint32) *groupHistogram {
	h := &a.groups[g]
	if h.ready {
		return h
	}
	h.ready, h.low, h.high = true, math.Inf(-1), math.Inf(1)
	pass := a.env.Plan.Pass
	if pass.Windows == nil {
		h.buckets = make([]histogramBucket, 1)
		a.buckets++
		return h
	}
	var key []byte
	if a.env.GroupKeys != nil {
		key = a.env.GroupKeys.Key(g)
	}
	if windows := pass.Windows[string(key)]; windows != nil && !windows[a.place].Low.IsNull() {
		h.window, h.buckets = windows[a.place], make([]histogramBucket, pass.Buckets)
		h.low, h.high = h.window.Low.Float(), h.window.High.Float()
		a.buckets += pass.Buckets
	}
	return h
}

func (a *histogram) addValue(g uint32, v value.Value) bool {
	h := a.of(g)
	if ranksTimes(a.agg) {
		v = value.Int(v.Nanos())
	}
	switch {
	case !v.IsNumber():
		h.others++
		return a.agg.Func == sql.AggPercentileDisc
	case h.buckets == nil:
	case len(h.buckets) == 1 || value.OrderForms(h.window.Low, v) <= 0 && value.OrderForms(v, h.window.High) <= 0:
		h.buckets[h.bucketOf(v)].add(histogramBucket{1, v, v})
	}
	return true
}

func (a *histogram) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	if l.Column.Kind != block.Int && l.Column.Kind != block.Float {
		return false
	}
	for i, x := range s.FloatsOf(l) {
		g := vector.GroupAt(groups, i)
		if h := a.of(g); h.buckets != nil && h.low <= x && x <= h.high {
			a.addValue(g, vector.ValueAt(l.Column, l.First+int(l.At[i])))
		}
	}
	return true
}

func (h *groupHistogram) append(dst []byte) []byte {
	dst = wire.AppendUvarint(dst, h.others)
	for i, b := range h.buckets {
		if b.count > 0 {
			dst = wire.AppendUvarint(wire.AppendUvarint(dst, b.count), i)
			dst = value.AppendBinary(value.AppendBinary(dst, b.least), b.greatest)
		}
	}
	return append(dst, 0) // No bucket has a count of zero.
}

// readHistogram reads what groupHistogram.append wrote, and visits the buckets that have values, in order.
func readHistogram(in *Input, visit func(i uint64, b histogramBucket)) (others uint64) {
	others = in.Uvarint()
	for count := in.Uvarint(); count > 0; count = in.Uvarint() {
		i := in.Uvarint()
		visit(i, histogramBucket{count, in.value(), in.value()})
	}
	return others
}

func (a *histogram) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(len(a.groups)) {
		dst = a.groups[g].append(dst)
	}
	return dst
}

func (a *histogram) Merge(in *Input, ids []uint32) {
	for _, g := range ids {
		h := a.of(g)
		h.others += readHistogram(in, func(i uint64, b histogramBucket) {
			if i >= uint64(len(h.buckets)) {
				in.Fail()
				return
			}
			h.buckets[i].add(b)
		})
	}
}

func (a *histogram) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	return value.String(string(a.groups[g].append(nil))), nil
}

// PercentileSearch finds one group's exact percentile from the histograms of successive passes.
type PercentileSearch struct {
	agg *sql.Agg
	// The percentile lies between the values at two ranks, which are equal or adjacent.
	ranks  percentileRanks
	found  map[uint64]value.Value // by rank
	window sql.Window
	// below counts the group's numbers below the window, and inside those in it.
	below, inside uint64
}

// NewPercentileSearch starts from the histogram of a pass without windows.
func NewPercentileSearch(agg *sql.Agg, histogram value.Value, w *sql.Warnings) (*PercentileSearch, error) {
	s := &PercentileSearch{agg: agg, found: map[uint64]value.Value{}}
	in := Input{Reader: *wire.NewReader([]byte(histogram.Str()))}
	others := readHistogram(&in, func(_ uint64, b histogramBucket) { s.inside += b.count })
	switch {
	case s.inside == 0 && others > 0 && agg.Func == sql.AggPercentileDisc:
		return nil, apierr.New(apierr.QueryTooLarge, "a percentile of values that are not numbers or times needs more memory than the query may have")
	case s.inside == 0:
		return s, nil
	case others > 0:
		*w |= agg.Warn
	}
	s.ranks = ranksOf(agg, s.inside)
	return s, s.Narrow(histogram)
}

// Window returns the values that the next pass must count. It is empty once the search is over.
func (s *PercentileSearch) Window() sql.Window { return s.window }

// Narrow takes the histogram of the latest Window.
func (s *PercentileSearch) Narrow(histogram value.Value) error {
	first, expected := s.below, s.below+s.inside
	s.window = sql.Window{}
	in := Input{Reader: *wire.NewReader([]byte(histogram.Str()))}
	readHistogram(&in, func(_ uint64, b histogramBucket) {
		last := first + b.count - 1
		for _, rank := range [...]uint64{s.ranks.from, s.ranks.to} {
			switch _, isFound := s.found[rank]; {
			case isFound || rank < first || rank > last:
			case rank == first || b.least == b.greatest:
				s.found[rank] = b.least
			case rank == last:
				s.found[rank] = b.greatest
			default:
				// The other rank is next to this one, and so in the same bucket.
				s.window, s.below, s.inside = sql.Window{Low: b.least, High: b.greatest}, first, b.count
			}
		}
		first += b.count
	})
	if in.Done() != nil || first != expected {
		return apierr.New(apierr.Internal, "two passes over the same events counted different numbers of values")
	}
	return nil
}

// Result returns the percentile, once the search is over.
func (s *PercentileSearch) Result() value.Value {
	from := s.found[s.ranks.from]
	if ranksTimes(s.agg) && !from.IsNull() {
		return value.Time(from.Int())
	}
	return s.ranks.interpolate(from, s.found[s.ranks.to])
}
