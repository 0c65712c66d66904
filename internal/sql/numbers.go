package sql

import (
	"cmp"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A number is an integer, a numeric or a double precision, and its value says which. A field's is an integer
// if it is whole, and otherwise a double precision. An operator computes as PostgreSQL does for those types.

// typedArithmetic makes left op right as it is written in a statement, where the
// operands' declared types may pick another operator than the plain one.
func (b *builder) typedArithmetic(op Op, left, right *Expr) *Expr {
	if b.original {
		return b.arithmetic(op, left, right)
	}
	if op == OpSub && !b.earlier {
		left, right = b.literalLikeTimestamp(left, right), b.literalLikeTimestamp(right, left)
	}
	temporal := cmp.Or(b.dateArithmetic(op, left, right), b.intervalArithmetic(op, left, right))
	if temporal != nil {
		return temporal
	}
	if left.Declared.Kind == Real && right.Declared.Kind == Real {
		return b.call("to_real", toReal, b.arithmetic(op, left, right))
	}
	if b.floating {
		if e := b.floatingArithmetic(op, left, right); e != nil {
			return e
		}
	}
	return b.arithmetic(op, left, right)
}

// compute is e, an operator of arithmetic, for two numbers. A divisor must not be zero.
func (e *Expr) compute(a, b value.Value, w *Warnings, m *Meter) (v value.Value) {
	switch {
	case e.Name == inDoubles || a.IsDouble() && !e.Args[0].holdsUint64(a) || b.IsDouble() && !e.Args[1].holdsUint64(b):
		v = value.Double(floatArithmetic(e.Op, a.Float(), b.Float()))
		*w |= e.Warn.when(v.IsNull())
		return v
	case e.Op == OpDiv || a.IsNumeric() || b.IsNumeric():
		v = value.Numeric(e.Numeric(asExact(a), asExact(b)))
	case a.Kind() == value.KindInt && b.Kind() == value.KindInt:
		return arithmetic(e.Op, a, b)
	default:
		v = integerOf(e.Numeric(asExact(a), asExact(b)))
	}
	*w |= overflow.when(v.IsNull())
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
	if e.Args[0].Declared.MayBeNumeric() || e.Args[1].Declared.MayBeNumeric() {
		return a.Quo(b)
	}
	return a.Quo(b).Trim() // PostgreSQL would truncate, so no scale need be matched, and 7 / 2 is just 3.5.
}

// integerOf returns d, whose scale is 0, as an integer, or NULL if it is out of range.
func integerOf(d numeric.Decimal) value.Value {
	if v := value.Numeric(d); v.Kind() != value.KindNumeric {
		return v
	}
	return value.Big(d.Coefficient())
}

// holdsUint64 reports whether v is a field's integer just past int64, which an event keeps as a float64 if that is exact.
func (e *Expr) holdsUint64(v value.Value) bool {
	return e.Op == OpSlot && e.Type == tAny && isUint64(v)
}

func isUint64(v value.Value) bool {
	return v.Kind() == value.KindFloat && v.Float() >= 0x1p63 && v.Float() <= 0x1p64
}

// asExact is Value.Decimal, but with all the digits of a float64 that isUint64.
func asExact(v value.Value) numeric.Decimal {
	if v.Kind() == value.KindFloat && isUint64(v) {
		return numeric.FromRat(v.Rat(), 0)
	}
	return v.Decimal()
}

// unlessZero is nullif(e, 0). Dividing by zero gives NULL without a warning.
func (b *builder) unlessZero(e *Expr) *Expr {
	return b.choose([]*Expr{b.compareAsWritten(OpEq, e, b.constant(value.Int(0)))}, []*Expr{b.null(tAny), e})
}

// toNumeric is a cast to numeric, which keeps 15 digits of a double precision and 6 of a real.
// ofFloats says that whole numbers are such too.
func toNumeric(digits int, ofFloats bool) *function {
	return converting(tNumber, alwaysNumeric, func(v value.Value) value.Value {
		switch {
		case v.Kind() == value.KindString:
			return parseExactly(v.Str())
		case v.IsNumber() && ofFloats || v.IsDouble() && !isUint64(v):
			return value.Numeric(numeric.FromFloat(v.Float(), digits))
		case v.IsDouble():
			return v.Canonical()
		}
		return toNumber(v)
	})
}

var anyToNumeric, doubleToNumeric, realToNumeric = toNumeric(15, false), toNumeric(15, true), toNumeric(6, true)

// asNumeric casts e to numeric.
func (b *builder) asNumeric(e *Expr) *Expr {
	switch d := e.declared(); {
	case d.isDecimal():
		return b.declare(e, numericType(int(d.Scale)))
	case d.Kind == Real:
		return b.call("real_to_numeric", realToNumeric, e)
	case d.Kind == Float && !b.floating:
		return b.call("double_to_numeric", doubleToNumeric, e)
	case d.Kind == NumericOrFloat:
		return b.declare(b.call("to_numeric", anyToNumeric, e), numericType(ScaleUnknown))
	}
	return b.call("to_numeric", anyToNumeric, e)
}

// declaredOfWhole is the type of floor(x) and its like.
func (b *builder) declaredOfWhole(x *Expr) Declared {
	d := numericOrFloat(0)([]*Expr{x})
	if d.Kind == NumericOrFloat && b.floating {
		return Declared{}
	}
	return d
}

// PostgreSQL takes a half to the even neighbour for double precision, and away from zero for numeric.
var nearestWhole, truncatedWhole = toWhole(math.RoundToEven, numeric.Nearest), toWhole(math.Trunc, numeric.TowardZero)

// roundToWhole is round(x).
func (b *builder) roundToWhole(x *Expr) *Expr {
	x = b.coerce(x, tNumber, "round")
	if b.floating {
		return b.floatingRound(x)
	}
	return b.call("round", nearestWhole, b.warnOfWholes(x, halfOfWholes))
}

// truncateToWhole is trunc(x).
func (b *builder) truncateToWhole(x *Expr) *Expr {
	return b.declare(b.call("trunc", truncatedWhole, x), b.declaredOfWhole(x))
}

// warnOfWholes gives x a caveat if it is a numeric only where its fields' values are whole.
func (b *builder) warnOfWholes(x *Expr, c *caveat, other ...*Expr) *Expr {
	if x.Declared.Kind != NumericOrFloat {
		return x
	}
	return b.withCaveat(x, c, other...)
}

// These only warn: 3 and 3.0 are one number, so a whole value is taken for an integer column's.
var (
	halfOfWholes = &caveat{
		name: "half_of_wholes", onlyWarns: true,
		applies: func(v, _ value.Value) bool {
			return v.Kind() == value.KindNumeric && math.Round(v.Float()) != math.RoundToEven(v.Float())
		},
		sentence: "a half in %s was rounded away from zero, as PostgreSQL does for integer columns. To round to even, cast to float8",
	}
	lastDigitOfWholes = &caveat{
		name: "whole_last_digit", onlyWarns: true, sentence: halfOfWholes.sentence,
		applies: func(v, places value.Value) bool {
			return !v.IsDouble() && floatToPlaces(value.Float(v.Float()), int(places.Int())) != decimalToPlaces(v, int(places.Int()))
		},
	}
	placesOfWholes = &caveat{
		name: "places_of_wholes", onlyWarns: true,
		applies:  func(v, _ value.Value) bool { return !v.IsNumber() || textOf(v) != floatText(v.Float(), 64) },
		sentence: "%s was written with the places that PostgreSQL gives it for integer columns. To choose, use round(x::numeric, 2), or cast to float8",
	}
)

// beforeComparing rounds x if it is compared with a double precision, as PostgreSQL does.
func (b *builder) beforeComparing(x, other *Expr) *Expr {
	isLong := func(e *Expr) bool { return e.isConst() && math.Abs(e.Value.Float()) >= largestExact }
	if other.Declared.Kind == Float && x.Declared.Kind != Float && mayBeNumber(x) && (isLong(x) || isLong(other)) && !b.earlier {
		return b.call("to_double", toDouble, b.only(x, tNumber, "a comparison"))
	}
	mayMatter := !other.isShortConst() || x.declared().MayBeNumeric() && !b.floating
	if (x.Declared.isFloat() || other.Declared.isFloat()) && mayBeNumber(other) && mayMatter && !b.beforeDecimal {
		return b.widened(x)
	}
	if x.Value.IsNumeric() && other.isField() {
		// The same comparison, with a value that an event could have. A scan has its shortcuts only for those.
		if f := x.Value.Float(); math.Abs(f) > 0x1p63 {
			return b.constant(value.Float(f))
		}
		return b.constant(x.Value.Canonical())
	}
	return x
}
