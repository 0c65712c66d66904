package exact

import (
	"cmp"
	"math"
)

// Number is an int64 or a finite float64.
type Number struct {
	IsFloat bool
	Int     int64
	Float   float64
}

func (a Number) compare(b Number) int {
	switch {
	case a.IsFloat == b.IsFloat:
		return cmp.Or(cmp.Compare(a.Int, b.Int), cmp.Compare(a.Float, b.Float))
	case a.IsFloat:
		return -b.compare(a)
	case b.Float >= 1<<63:
		return -1
	}
	// Rounding keeps order, so only a tie needs a closer look.
	if c := cmp.Compare(float64(a.Int), b.Float); c != 0 {
		return c
	}
	return cmp.Compare(a.Int, int64(b.Float))
}

// Scale says what number an int64 key stands for. Within one scale, a larger
// key is never a smaller number. Scales from 1 to 22 are decimal: the number is
// float64(key) / 10^scale.
type Scale uint8

const (
	// Integers are their own keys.
	Integers Scale = 0
	// Floats have the keys that FloatKey gives.
	Floats Scale = 23

	maxFloatKey = 0x7fef_ffff_ffff_ffff
)

// DecimalScale returns the scale whose numbers are float64(key) / divisor.
func DecimalScale(divisor float64) (Scale, bool) {
	for s := Scale(1); s < Floats; s++ {
		if math.Pow10(int(s)) == divisor {
			return s, true
		}
	}
	return 0, false
}

// FloatKey returns the key of a finite x in the scale Floats.
func FloatKey(x float64) int64 {
	magnitude := int64(math.Float64bits(math.Abs(x)))
	if x < 0 {
		return -magnitude
	}
	return magnitude
}

func (s Scale) number(key int64) Number {
	switch {
	case s == Integers:
		return Number{Int: key}
	case s != Floats:
		return Number{IsFloat: true, Float: float64(key) / math.Pow10(int(s))}
	case key < 0:
		return Number{IsFloat: true, Float: -math.Float64frombits(uint64(-max(key, -maxFloatKey)))}
	}
	return Number{IsFloat: true, Float: math.Float64frombits(uint64(min(key, maxFloatKey)))}
}

// lastKey returns the largest key whose number compares to n as at most limit:
// -1 for below n, 0 for up to n.
func (s Scale) lastKey(n Number, limit int) (key int64, ok bool) {
	lo, hi := int64(math.MinInt64), int64(math.MaxInt64)
	if s.number(lo).compare(n) > limit {
		return 0, false
	}
	for lo < hi {
		mid := hi - int64(uint64(hi-lo)/2)
		if s.number(mid).compare(n) <= limit {
			lo = mid
		} else {
			hi = mid - 1
		}
	}
	return lo, true
}
