package sql

import (
	"math"
	"math/big"
	"math/bits"
	"time"

	"github.com/lanternwatch/shardlog/internal/value"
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
	months := int64(b.Months())
	if op == OpSub {
		months = -months
	}
	if result == tInterval {
		return makeInterval(int64(a.Months())+months, intArithmetic(op, a.Nanos(), b.Nanos()))
	}
	if months != 0 {
		if a = addMonths(a, months); a.IsNull() {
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

// scaleInterval multiplies or divides span by a number.
func scaleInterval(op Op, span, by value.Value) value.Value {
	if op == OpMul && by.Kind() == value.KindInt && span.Months() == 0 {
		return makeInterval(0, intArithmetic(OpMul, span.Nanos(), by.Int()))
	}
	factor := decimal(by)
	if op == OpDiv {
		if factor.Sign() == 0 {
			return value.Null
		}
		factor.Inv(factor)
	}
	months, nanos := big.NewRat(int64(span.Months()), 1), big.NewRat(span.Nanos(), 1)
	return intervalOf(months.Mul(months, factor), nanos.Mul(nanos, factor))
}

// intervalOf turns a fraction of a month into days, at 30 to the month.
func intervalOf(months, nanos *big.Rat) value.Value {
	whole := new(big.Int).Quo(months.Num(), months.Denom())
	if !whole.IsInt64() {
		return value.Null
	}
	spill := new(big.Rat).Sub(months, new(big.Rat).SetInt(whole))
	spill.Mul(spill, big.NewRat(30*value.Day, 1))
	return makeInterval(whole.Int64(), fromBig(roundRat(spill.Add(spill, nanos))))
}

// addMonths keeps the day of the month, or takes the last day of a shorter month.
func addMonths(t value.Value, months int64) value.Value {
	at := goTime(t)
	year, month, day := at.Date()
	month += time.Month(months)
	day = min(day, time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day())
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
