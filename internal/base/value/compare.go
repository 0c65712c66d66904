package value

import (
	"cmp"
	"math"
	"math/big"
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
// or their types differ. Strings compare by their bytes. Numbers compare exactly, except
// that a Numeric is rounded beside a double precision, as in PostgreSQL.
func Compare(a, b Value) (c int, ok bool) {
	if a.Kind() != b.Kind() {
		if a.IsNumber() && b.IsNumber() {
			return compareNumbers(a, b), true
		}
		return 0, false
	}
	switch a.Kind() {
	case KindNull:
		return 0, false
	case KindString:
		return strings.Compare(a.s, b.s), true
	case KindFloat:
		return cmp.Compare(a.Float(), b.Float()), true
	case KindBig, KindNumeric:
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
			if a.Kind() == KindInterval {
				return cmp.Or(cmp.Compare(a.months, b.months), cmp.Compare(a.Days(), b.Days()))
			}
			if a.Kind() != b.Kind() {
				return a.Rank().Cmp(b.Rank())
			}
		}
		return c
	}
	// Subtracting one wraps NULL's type round to the end.
	return cmp.Compare(a.Type()-1, b.Type()-1)
}

// Rank returns where Order puts a number, newly allocated. Many numerics round to the same Float, so for
// the order to be total a fraction equals only one of them: the one that it is written as.
func (v Value) Rank() *big.Rat {
	if math.Abs(v.Float()) >= 0x1p63 {
		return v.Rat()
	}
	return v.Decimal().Rat()
}

// OrderForms is Order that also tells apart equal numbers, such as 1.0 and 1.00. Whatever
// picks one of several values goes by it, so that the order of rows makes no difference.
func OrderForms(a, b Value) int {
	if c := Order(a, b); c != 0 {
		return c
	}
	return cmp.Compare(a.tag, b.tag)
}

// compareNumbers handles every pair but two Ints and two Floats.
func compareNumbers(a, b Value) int {
	switch hasNumeric := a.Kind() == KindNumeric || b.Kind() == KindNumeric; {
	case hasNumeric && (a.IsDouble() || b.IsDouble()):
		return cmp.Compare(a.Float(), b.Float())
	case hasNumeric:
		return a.Decimal().Cmp(b.Decimal())
	case a.Kind() == KindBig || b.Kind() == KindBig:
		return a.Rat().Cmp(b.Rat())
	case a.Kind() == KindInt:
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
