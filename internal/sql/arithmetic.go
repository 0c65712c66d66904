package sql

import (
	"math"
	"math/big"
	"math/bits"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Arithmetic computes a op b. It gives NULL for unsuitable types and for a
// result out of range. Integers stay exact, as Bigs if need be.
func Arithmetic(op Op, a, b value.Value) value.Value {
	switch {
	case a.Kind() == value.KindInt && b.Kind() == value.KindInt:
		if v := IntArithmetic(op, a.Int(), b.Int()); !v.IsNull() {
			return v
		}
	case !a.IsNumber() || !b.IsNumber():
		return TemporalArithmetic(op, a, b)
	case a.Kind() == value.KindFloat || b.Kind() == value.KindFloat:
		return value.Float(FloatArithmetic(op, a.Float(), b.Float()))
	}
	return bigArithmetic(op, a.Big(), b.Big())
}

// IntArithmetic gives NULL where it takes more than 64 bits to be exact.
func IntArithmetic(op Op, a, b int64) value.Value {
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
		if high, low := bits.Mul64(Magnitude(a), Magnitude(b)); high == 0 && low <= math.MaxInt64 {
			return value.Int(a * b)
		}
	case OpDiv:
		if Magnitude(a) <= 1<<53 && Magnitude(b) <= 1<<53 {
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

func Magnitude(n int64) uint64 {
	if n < 0 {
		return -uint64(n)
	}
	return uint64(n)
}

func FloatArithmetic(op Op, a, b float64) float64 {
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
		return FromRat(new(big.Rat).SetFrac(a, b))
	}
	return FromBig(a)
}

// FromBig gives NULL for an integer that float64 could not approximate.
func FromBig(n *big.Int) value.Value {
	if n.BitLen() > 1023 {
		f, _ := n.Float64()
		return value.Float(f)
	}
	return value.Big(n)
}

// FromRat keeps a whole number exact and rounds any other once.
func FromRat(r *big.Rat) value.Value {
	if r.IsInt() {
		return FromBig(r.Num())
	}
	f, _ := r.Float64()
	return value.Float(f)
}

// TemporalResult gives the type of a op b where a time or an interval is
// involved, or TypeAny if there is no such operator.
func TemporalResult(op Op, a, b value.Type) value.Type {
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

func TemporalArithmetic(op Op, a, b value.Value) value.Value {
	result := TemporalResult(op, a.Type(), b.Type())
	if result == tAny {
		return value.Null
	}
	if op != OpSub && (a.IsNumber() || b.Type() == tTime) {
		a, b = b, a
	}
	if b.IsNumber() {
		return ScaleInterval(op, a, b)
	}
	if a.Type() == tTime && b.Type() == tTime {
		return MakeInterval(0, IntArithmetic(op, a.Nanos(), b.Nanos()))
	}
	months, days := int64(b.Months()), b.Days()
	if op == OpSub {
		months, days = -months, -days
	}
	if result == tInterval {
		return WithDays(MakeInterval(int64(a.Months())+months, IntArithmetic(op, a.Nanos(), b.Nanos())), a.Days()+days)
	}
	if months != 0 {
		a = addMonths(a, months)
		if a.IsNull() {
			return a
		}
	}
	nanos := IntArithmetic(op, a.Nanos(), b.Nanos())
	if nanos.IsNull() {
		return nanos
	}
	return value.Time(nanos.Int())
}

func MakeInterval(months int64, nanos value.Value) value.Value {
	if nanos.Kind() != value.KindInt || months != int64(int32(months)) {
		return value.Null
	}
	return value.Interval(int32(months), nanos.Int())
}

// WithDays is Value.WithDays for an interval that may be NULL.
func WithDays(span value.Value, days int64) value.Value {
	if span.IsNull() {
		return span
	}
	return span.WithDays(days)
}

// ScaleInterval multiplies or divides span by a number.
func ScaleInterval(op Op, span, by value.Value) value.Value {
	if op == OpMul && by.Kind() == value.KindInt && span.Months() == 0 {
		return WithDays(MakeInterval(0, IntArithmetic(OpMul, span.Nanos(), by.Int())), span.Days()*by.Int())
	}
	factor := Decimal(by)
	if op == OpDiv {
		if factor.Sign() == 0 {
			return value.Null
		}
		factor.Inv(factor)
	}
	return ScaleBy(span, factor)
}

func ScaleBy(span value.Value, factor *big.Rat) value.Value {
	scaled := func(n int64) *big.Rat { return new(big.Rat).Mul(big.NewRat(n, 1), factor) }
	months, days := scaled(int64(span.Months())), scaled(span.Days())
	// The fractions of the months and of the days make a further day if they add up to one.
	spill := new(big.Rat).Add(FractionOf(days), daysOf(FractionOf(months)))
	wholeDays := new(big.Int).Add(TruncRat(days), TruncRat(spill))
	return WithDays(intervalOf(months, scaled(span.Nanos())), wholeDays.Int64())
}

// FractionOf returns what is left of r without its whole part.
func FractionOf(r *big.Rat) *big.Rat { return new(big.Rat).Sub(r, new(big.Rat).SetInt(TruncRat(r))) }

// daysOf counts 30 days to the month.
func daysOf(months *big.Rat) *big.Rat { return new(big.Rat).Mul(months, big.NewRat(30, 1)) }

// intervalOf turns a fraction of a month into days.
func intervalOf(months, nanos *big.Rat) value.Value {
	whole := TruncRat(months)
	if !whole.IsInt64() {
		return value.Null
	}
	spill := daysOf(FractionOf(months))
	spill.Mul(spill, big.NewRat(value.Day, 1))
	return MakeInterval(whole.Int64(), FromBig(RoundRat(spill.Add(spill, nanos))))
}

// addMonths keeps the day of the month, or takes the last day of a shorter month.
func addMonths(t value.Value, months int64) value.Value {
	at := GoTime(t)
	year, month, day := at.Date()
	month += time.Month(months)
	day = min(day, DaysInMonth(year, month))
	return FromGoTime(time.Date(year, month, day, at.Hour(), at.Minute(), at.Second(), at.Nanosecond(), time.UTC))
}

func GoTime(t value.Value) time.Time { return time.Unix(0, t.Nanos()).UTC() }

var earliest, Latest = time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)

func FromGoTime(t time.Time) value.Value {
	if t.Before(earliest) || t.After(Latest) {
		return value.Null
	}
	return value.Time(t.UnixNano())
}

func DaysInMonth(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// DecimalNames name the calls that stand for operators on numerics.
var DecimalNames = [...]string{OpAdd: "decimal_add", OpSub: "decimal_subtract", OpMul: "decimal_multiply",
	OpDiv: "decimal_divide", OpMod: "decimal_modulo"}
