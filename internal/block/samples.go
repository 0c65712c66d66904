package block

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A sample of a metric is an event with a time in whole milliseconds, a value, and a string field for each label.
// A block of samples has its rows by series, and its columns in forms that suit that. Readers of events see no difference.

// The fields that a sample has besides its labels and its time.
const (
	// ValueField is absent if the value is not finite.
	ValueField = "value"
	// SpecialField names a value that an event can't have: NaN, +Inf, -Inf, stale or -0.
	SpecialField = "special"
	// NameLabel is the label that has a metric's name.
	NameLabel = "__name__"
)

const (
	// StaleBits is the NaN with which Prometheus marks the end of a series.
	StaleBits = 0x7ff0000000000002
	// MaxMillis is the last time that a sample may have, at the end of 2261.
	MaxMillis = 9_214_646_400_000 - 1
	// MaxLabelBytes is the longest value that Prometheus's engine can hold in a label.
	MaxLabelBytes = 1<<24 - 1
	// millisScale is the scale of a time column in milliseconds.
	millisScale = 6
)

// special numbers the values that SpecialField names. The numbers are stored.
type special uint8

const (
	stale special = iota
	notANumber
	minusInfinity
	plusInfinity
	minusZero
	ordinary
)

var (
	specialNames  = [ordinary]string{"stale", "NaN", "-Inf", "+Inf", "-0"}
	specialValues = [ordinary]float64{math.Float64frombits(StaleBits), math.NaN(), math.Inf(-1), math.Inf(1), math.Copysign(0, -1)}
)

// SpecialValue returns the value that a sample's SpecialField stands for.
func SpecialValue(name string) (v float64, isSpecial bool) {
	i := slices.Index(specialNames[:], name)
	return specialValues[max(i, 0)], i >= 0
}

func isSpecial(v float64) bool {
	const exponent, sign = 0x7ff << 52, 1 << 63
	bits := math.Float64bits(v)
	return bits&exponent == exponent || bits == sign
}

func specialOf(v float64) special {
	switch {
	case !isSpecial(v):
		return ordinary
	case math.Float64bits(v) == StaleBits:
		return stale
	case math.IsNaN(v):
		return notANumber
	case v == 0:
		return minusZero
	case v < 0:
		return minusInfinity
	}
	return plusInfinity
}

// CompareValues orders the values that one series may have at one time. The greatest of them counts.
// The order is stale, NaN, and then the numbers, with -0 below 0.
func CompareValues(a, b float64) int {
	return cmp.Or(cmp.Compare(a, b), cmp.Compare(specialOf(a), specialOf(b)))
}

// isReserved reports whether a name is that of one of a sample's own fields, after any underscores.
func isReserved(name string) bool {
	name = strings.TrimLeft(name, "_")
	return name == TimeField || name == ValueField || name == SpecialField
}

// FieldOfLabel returns the field that holds a label. No two labels share one.
func FieldOfLabel(label string) string {
	if isReserved(label) {
		return "_" + label
	}
	return label
}

// LabelOfField undoes FieldOfLabel. It returns false for a sample's own fields.
func LabelOfField(field string) (label string, ok bool) {
	if isReserved(field) {
		return strings.CutPrefix(field, "_")
	}
	return field, true
}

// Samples are times in milliseconds since 1970, and their values.
type Samples struct {
	Times  []int64
	Values []float64
}

// Len is the number of samples.
func (s *Samples) Len() int { return len(s.Times) }

// Append adds a sample.
func (s *Samples) Append(time int64, value float64) {
	s.Times, s.Values = append(s.Times, time), append(s.Values, value)
}

// Truncate keeps the first n.
func (s *Samples) Truncate(n int) { s.Times, s.Values = s.Times[:n], s.Values[:n] }

// Slice returns the samples [from, to), in the same memory.
func (s *Samples) Slice(from, to int) Samples { return Samples{s.Times[from:to], s.Values[from:to]} }

// Trim keeps, of the ascending samples from first on, those with times from least to greatest.
func (s *Samples) Trim(first int, least, greatest int64) {
	times := s.Times[first:]
	if len(times) == 0 || least <= times[0] && times[len(times)-1] <= greatest {
		return
	}
	from, _ := slices.BinarySearch(times, least)
	to, _ := slices.BinarySearch(times, min(greatest, MaxMillis)+1)
	to = max(from, to)
	copy(times, times[from:to])
	copy(s.Values[first:], s.Values[first+from:first+to])
	s.Truncate(first + to - from)
}

// Join makes one series of the samples [first, middle) and those after them. Times must rise within each part.
// Of two samples at one time it keeps the greater.
func (s *Samples) Join(first, middle int) {
	end := s.Len()
	if middle == first || middle == end || s.Times[middle-1] < s.Times[middle] {
		return
	}
	skip, _ := slices.BinarySearch(s.Times[first:middle], s.Times[middle])
	first += skip
	// The earlier part moves to the end, which leaves room for the result where it was.
	s.Times, s.Values = append(s.Times, s.Times[first:middle]...), append(s.Values, s.Values[first:middle]...)
	times, values := s.Times, s.Values
	at, a, b := first, end, middle
	for ; a < len(times) || b < end; at++ {
		switch {
		case b == end || a < len(times) && times[a] < times[b]:
			times[at], values[at] = times[a], values[a]
			a++
		case a == len(times) || times[b] < times[a]:
			times[at], values[at] = times[b], values[b]
			b++
		default:
			winner := a
			if CompareValues(values[b], values[a]) > 0 {
				winner = b
			}
			times[at], values[at] = times[winner], values[winner]
			a, b = a+1, b+1
		}
	}
	s.Truncate(at)
}

// sortFrom makes one series of the samples from first on, which may be in any order.
func (s *Samples) sortFrom(first int) {
	if rises(s.Times[first:]) {
		return
	}
	type sample struct {
		time  int64
		value float64
	}
	all := make([]sample, s.Len()-first)
	for i := range all {
		all[i] = sample{s.Times[first+i], s.Values[first+i]}
	}
	slices.SortFunc(all, func(a, b sample) int { return cmp.Or(cmp.Compare(a.time, b.time), CompareValues(b.value, a.value)) })
	s.Truncate(first)
	for _, kept := range slices.CompactFunc(all, func(a, b sample) bool { return a.time == b.time }) {
		s.Append(kept.time, kept.value)
	}
}

// MillisBetween returns the first and last times of samples that lie in an inclusive range of nanoseconds.
func MillisBetween(least, greatest int64) (first, last int64) {
	const nanosPerMilli = 1e6
	if greatest < 0 {
		return 1, 0
	}
	if least > 0 {
		first = (least-1)/nanosPerMilli + 1
	}
	return first, min(greatest/nanosPerMilli, MaxMillis)
}
