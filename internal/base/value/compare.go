package value

import (
	"cmp"
	"math"
	"strings"
)

// Lengths of time in nanoseconds.
const (
	Second = 1_000_000_000
	Minute = 60 * Second
	Hour   = 60 * Minute
	Day    = 24 * Hour
)

// Compare compares as SQL's operators do. ok is false if either value is NULL
// or their types differ. Numbers compare exactly, strings by their bytes.
func Compare(a, b Value) (c int, ok bool) {
	if a.kind != b.kind {
		if a.IsNumber() && b.IsNumber() {
			return compareNumbers(a, b), true
		}
		return 0, false
	}
	switch a.kind {
	case KindNull:
		return 0, false
	case KindString:
		return strings.Compare(a.s, b.s), true
	case KindFloat:
		return cmp.Compare(a.Float(), b.Float()), true
	case KindBig:
		return compareNumbers(a, b), true
	case KindInterval:
		return compareIntervals(a, b), true
	}
	return cmp.Compare(a.n, b.n), true
}

// Order is the total order of min, max and ORDER BY: booleans, numbers,
// strings, times, intervals, and NULL last.
func Order(a, b Value) int {
	if c, ok := Compare(a, b); ok {
		if c == 0 {
			// '1 month' equals '30 days', but which of them min returns
			// must not depend on the order of rows.
			if a.kind == KindInterval {
				return cmp.Or(cmp.Compare(a.months, b.months), cmp.Compare(a.Days(), b.Days()))
			}
		}
		return c
	}
	// Subtracting one wraps NULL's type round to the end.
	return cmp.Compare(a.Type()-1, b.Type()-1)
}

// compareNumbers handles every pair but two Ints and two Floats.
func compareNumbers(a, b Value) int {
	switch {
	case a.kind == KindBig || b.kind == KindBig:
		return a.Rat().Cmp(b.Rat())
	case a.kind == KindInt:
		return CompareIntFloat(a.n, b.Float())
	}
	return -CompareIntFloat(b.n, a.Float())
}

// CompareIntFloat compares n with the finite f exactly, which converting n to
// float64 would not.
func CompareIntFloat(n int64, f float64) int {
	if f >= 0x1p63 {
		return -1
	}
	if f < -0x1p63 {
		return 1
	}
	whole := math.Trunc(f)
	if c := cmp.Compare(n, int64(whole)); c != 0 {
		return c
	}
	return cmp.Compare(whole, f)
}

// compareIntervals counts a month as 30 days, as PostgreSQL does.
func compareIntervals(a, b Value) int {
	split := func(v Value) (days, nanos int64) {
		days, nanos = int64(v.months)*30+v.n/Day, v.n%Day
		if nanos < 0 {
			return days - 1, nanos + Day
		}
		return days, nanos
	}
	aDays, aNanos := split(a)
	bDays, bNanos := split(b)
	return cmp.Or(cmp.Compare(aDays, bDays), cmp.Compare(aNanos, bNanos))
}
