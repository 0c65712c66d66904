package sql

import (
	"math"
	"math/big"
	"math/bits"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// arithmetic computes a op b. It gives NULL for unsuitable types and for a
// result out of range. Integers stay exact, as Bigs if need be.
func arithmetic(op Op, a, b value.Value) value.Value {
	switch {
	case a.Kind() == value.KindInt && b.Kind() == value.KindInt:
		if v := intArithmetic(op, a.Int(), b.Int()); !v.IsNull() {
			return v
		}
	case !a.IsNumber() || !b.IsNumber():
		return temporalArithmetic(op, a, b)
	case a.Kind() == value.KindFloat || b.Kind() == value.KindFloat:
		return value.Float(floatArithmetic(op, a.Float(), b.Float()))
	}
	return bigArithmetic(op, a.Big(), b.Big())
}

// intArithmetic gives NULL where it takes more than 64 bits to be exact.
func intArithmetic(op Op, a, b int64) value.Value {
	switch op {
	case OpAdd:
		if sum := a + b; (sum > a) == (b > 0) {
			return value.Int(sum)
		}
	case OpSub:
		if difference := a - b; (difference < a) == (b > 0) {
			return value.Int(difference)
		}
	case OpMul:
		if high, low := bits.Mul64(magnitude(a), magnitude(b)); high == 0 && low <= math.MaxInt64 {
			return value.Int(a * b)
		}
	case OpDiv:
		if magnitude(a) <= 1<<53 && magnitude(b) <= 1<<53 {
			return value.Float(float64(a) / float64(b))
		}
		if b > 0 && a%b == 0 {
			return value.Int(a / b)
		}
	case OpMod:
		if b != 0 {
			return value.Int(a % b)
		}
	}
	return value.Null
}

func magnitude(n int64) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

func floatArithmetic(op Op, a, b float64) float64 {
	switch op {
	case OpAdd:
		return a + b
	case OpSub:
		return a - b
	case OpMul:
		return a * b
	case OpDiv:
		return a / b
	}
	return math.Mod(a, b)
}

func bigArithmetic(op Op, a, b *big.Int) value.Value {
	switch {
	case op == OpAdd:
		a.Add(a, b)
	case op == OpSub:
		a.Sub(a, b)
	case op == OpMul:
		a.Mul(a, b)
	case b.Sign() == 0:
		return value.Null
	case op == OpMod:
		a.Rem(a, b)
	default:
		return fromRat(new(big.Rat).SetFrac(a, b))
	}
	return fromBig(a)
}

// fromBig gives NULL for an integer that float64 could not approximate.
func fromBig(n *big.Int) value.Value {
	if n.BitLen() > 1023 {
		f, _ := n.Float64()
		return value.Float(f)
	}
	return value.Big(n)
}

// fromRat keeps a whole number exact and rounds any other once.
func fromRat(r *big.Rat) value.Value {
	if r.IsInt() {
		return fromBig(r.Num())
	}
	f, _ := r.Float64()
	return value.Float(f)
}

// temporalResult gives the type of a op b where a time or an interval is
// involved, or TypeAny if there is no such operator.
func temporalResult(op Op, a, b value.Type) value.Type {
	additive := op == OpAdd || op == OpSub
	switch {
	case additive && a == tTime && b == tInterval, op == OpAdd && a == tInterval && b == tTime:
		return tTime
	case additive && a == tInterval && b == tInterval, op == OpSub && a == tTime && b == tTime,
		(op == OpMul || op == OpDiv) && a == tInterval && b == tNumber, op == OpMul && a == tNumber && b == tInterval:
		return tInterval
	}
	return tAny
}

func temporalArithmetic(op Op, a, b value.Value) value.Value {
	result := temporalResult(op, a.Type(), b.Type())
	if result == tAny {
		return value.Null
	}
	if op != OpSub && (a.IsNumber() || b.Type() == tTime) {
		a, b = b, a
	}
	if b.IsNumber() {
		return scaleInterval(op, a, b)
	}
	if a.Type() == tTime && b.Type() == tTime {
		return makeInterval(0, intArithmetic(op, a.Nanos(), b.Nanos()))
	}
	months, days := int64(b.Months()), b.Days()
	if op == OpSub {
		months, days = -months, -days
	}
	if result == tInterval {
		return withDays(makeInterval(int64(a.Months())+months, intArithmetic(op, a.Nanos(), b.Nanos())), a.Days()+days)
	}
	if months != 0 {
		a = addMonths(a, months)
		if a.IsNull() {
			return a
		}
	}
	nanos := intArithmetic(op, a.Nanos(), b.Nanos())
	if nanos.IsNull() {
		return nanos
	}
	return value.Time(nanos.Int())
}

func makeInterval(months int64, nanos value.Value) value.Value {
	if nanos.Kind() != value.KindInt || months != int64(int32(months)) {
		return value.Null
	}
	return value.Interval(int32(months), nanos.Int())
}

// withDays is Value.WithDays for an interval that may be NULL.
func withDays(span value.Value, days int64) value.Value {
	if span.IsNull() {
		return span
	}
	return span.WithDays(days)
}

// scaleInterval multiplies or divides span by a number.
func scaleInterval(op Op, span, by value.Value) value.Value {
	if op == OpMul && by.Kind() == value.KindInt && span.Months() == 0 {
		return withDays(makeInterval(0, intArithmetic(OpMul, span.Nanos(), by.Int())), span.Days()*by.Int())
	}
	factor := decimal(by)
	if op == OpDiv {
		if factor.Sign() == 0 {
			return value.Null
		}
		factor.Inv(factor)
	}
	return scaleBy(span, factor)
}

func scaleBy(span value.Value, factor *big.Rat) value.Value {
	scaled := func(n int64) *big.Rat { return new(big.Rat).Mul(big.NewRat(n, 1), factor) }
	months, days := scaled(int64(span.Months())), scaled(span.Days())
	// The fractions of the months and of the days make a further day if they add up to one.
	spill := new(big.Rat).Add(fractionOf(days), daysOf(fractionOf(months)))
	wholeDays := new(big.Int).Add(truncRat(days), truncRat(spill))
	return withDays(intervalOf(months, scaled(span.Nanos())), wholeDays.Int64())
}

// fractionOf returns what is left of r without its whole part.
func fractionOf(r *big.Rat) *big.Rat { return new(big.Rat).Sub(r, new(big.Rat).SetInt(truncRat(r))) }

// daysOf counts 30 days to the month.
func daysOf(months *big.Rat) *big.Rat { return new(big.Rat).Mul(months, big.NewRat(30, 1)) }

// intervalOf turns a fraction of a month into days.
func intervalOf(months, nanos *big.Rat) value.Value {
	whole := truncRat(months)
	if !whole.IsInt64() {
		return value.Null
	}
	spill := daysOf(fractionOf(months))
	spill.Mul(spill, big.NewRat(value.Day, 1))
	return makeInterval(whole.Int64(), fromBig(roundRat(spill.Add(spill, nanos))))
}

// addMonths keeps the day of the month, or takes the last day of a shorter month.
func addMonths(t value.Value, months int64) value.Value {
	at := goTime(t)
	year, month, day := at.Date()
	month += time.Month(months)
	day = min(day, daysInMonth(year, month))
	return fromGoTime(time.Date(year, month, day, at.Hour(), at.Minute(), at.Second(), at.Nanosecond(), time.UTC))
}

func goTime(t value.Value) time.Time { return time.Unix(0, t.Nanos()).UTC() }

var earliest, latest = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

func fromGoTime(t time.Time) value.Value {
	if t.Before(earliest) || t.After(latest) {
		return value.Null
	}
	return value.Time(t.UnixNano())
}
