package sql

import (
	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// compute is e, an operator of arithmetic, for two numbers. A divisor must not be zero.
func (e *Expr) compute(a, b value.Value, w *Warnings, m *Meter) (v value.Value) {
	switch {
	case e.Name == InDoubles || a.IsDouble() && !e.takesAsInteger(0, a) || b.IsDouble() && !e.takesAsInteger(1, b):
		v = value.Double(FloatArithmetic(e.Op, a.Float(), b.Float()))
		*w |= e.Warn.When(v.IsNull())
		return v
	case e.Op == OpDiv || a.IsNumeric() || b.IsNumeric():
		v = value.Numeric(e.Numeric(AsExact(a), AsExact(b)))
	case a.Kind() == value.KindInt && b.Kind() == value.KindInt:
		return Arithmetic(e.Op, a, b)
	default:
		v = integerOf(e.Numeric(AsExact(a), AsExact(b)))
	}
	*w |= overflow.When(v.IsNull())
	if long := len(a.Str()) + len(b.Str()) + len(v.Str()); long > 0 && !m.Spend(longNumberWork*long) {
		*w |= TooLarge
	}
	return v
}

// longNumberWork is that of each byte of a number that needs math/big.
const longNumberWork = 32

// Numeric is e, an operator of arithmetic, for two numbers that are not double precision. A divisor must not be zero.
func (e *Expr) Numeric(a, b numeric.Decimal) numeric.Decimal {
	switch e.Op {
	case OpAdd:
		return a.Add(b)
	case OpSub:
		return a.Sub(b)
	case OpMul:
		return a.Mul(b)
	case OpMod:
		return a.Rem(b)
	}
	if e.TrimsQuotient() {
		return a.Quo(b).Trim()
	}
	return a.Quo(b)
}

// TrimsQuotient reports whether a division is of integers. PostgreSQL would truncate, so no scale need be matched, and 7 / 2 is just 3.5.
func (e *Expr) TrimsQuotient() bool {
	return !e.Args[0].Declared.MayBeNumeric() && !e.Args[1].Declared.MayBeNumeric()
}

// integerOf returns d, whose scale is 0, as an integer, or NULL if it is out of range.
func integerOf(d numeric.Decimal) value.Value {
	if v := value.Numeric(d); v.Kind() != value.KindNumeric {
		return v
	}
	return value.Big(d.Coefficient())
}

// takesAsInteger reports whether an argument's value is a field's integer past int64.
func (e *Expr) takesAsInteger(arg int, v value.Value) bool {
	return e.Args[arg].Op == OpSlot && e.Args[arg].Type == tAny && v.IsLongInteger() && (!e.Legacy.OnlyUint64 || IsUint64(v))
}

// IsUint64 reports whether v is one of the long integers that DialectNumeric knew.
func IsUint64(v value.Value) bool {
	return v.Kind() == value.KindFloat && v.Float() >= 0x1p63 && v.Float() <= 0x1p64
}

// AsExact is Value.Decimal, but with all the digits of a float64 that IsLongInteger.
func AsExact(v value.Value) numeric.Decimal { return ExactIf(value.Value.IsLongInteger, v) }

// ExactIf is AsExact for a dialect's own long integers.
func ExactIf(isInteger func(value.Value) bool, v value.Value) numeric.Decimal {
	if isInteger(v) {
		return numeric.FromRat(v.Rat(), 0)
	}
	return v.Decimal()
}
