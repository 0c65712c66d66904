package sql

import (
	"cmp"
	"math"
	"math/big"
	"strconv"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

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
	l, r := left.declared(), right.declared()
	if l.isDecimal() && r.isDecimal() && (isHugeLiteral(left) || isHugeLiteral(right)) {
		b.refuseLostDigits()
	}
	switch {
	case l.Kind == Real && r.Kind == Real:
		return b.call("to_real", toReal, b.arithmetic(op, left, right))
	case op == OpMod && l.Kind == Undeclared && mayBeNumber(left) && r.Kind == Numeric && r.Scale != 0 && !b.beforeDecimal:
		return b.call("field_modulo", fieldModulo, left, b.unlessZero(right))
	case !l.isDecimal() || !r.isDecimal() || l.Scale == 0 && r.Scale == 0:
	case op == OpDiv && left.isCall("extract_epoch"):
		// floor looks for this form, and computes it exactly.
	default:
		if op == OpDiv || op == OpMod {
			right = b.unlessZero(right)
		}
		return b.call(decimalNames[op], decimalOperators[op], left, right)
	}
	return b.arithmetic(op, left, right)
}

// unlessZero is nullif(e, 0). Dividing by zero gives NULL without a warning.
func (b *builder) unlessZero(e *Expr) *Expr {
	return b.choose([]*Expr{b.isZero(e)}, []*Expr{b.null(tAny), e})
}

func (b *builder) isZero(e *Expr) *Expr {
	defer func(before bool) { b.needsDigits = before }(b.needsDigits) // Rounding makes nothing zero that matters here.
	return b.compareAsWritten(OpEq, e, b.constant(value.Int(0)))
}

var (
	decimalNames = [...]string{OpAdd: "decimal_add", OpSub: "decimal_subtract", OpMul: "decimal_multiply",
		OpDiv: "decimal_divide", OpMod: "decimal_modulo"}
	decimalOperators = [...]*function{OpAdd: decimalOperator(OpAdd), OpSub: decimalOperator(OpSub), OpMul: decimalOperator(OpMul),
		OpDiv: decimalOperator(OpDiv), OpMod: decimalOperator(OpMod)}
)

func decimalOperator(op Op) *function {
	return &function{params: takes(tNumber, tNumber), result: tNumber,
		declares: func(args []*Expr) Declared { return declaredOfArithmetic(op, args[0].declared(), args[1].declared()) },
		check:    checkDecimalOperator(op),
		eval:     func(a, b, _ value.Value) value.Value { return decimalArithmetic(op, a, b) }}
}

// decimalArithmetic computes with numbers as they are written, and rounds the
// result once, so that 0.1 + 0.2 is 0.3 as it is for PostgreSQL's numeric. An
// operand that is no short decimal has been rounded already, and stays a float64.
func decimalArithmetic(op Op, a, b value.Value) value.Value {
	x, xUnit, xIsShort := asDecimal(a)
	y, yUnit, yIsShort := asDecimal(b)
	if !xIsShort || !yIsShort {
		return arithmetic(op, a, b)
	}
	unit := arithmetic(OpMul, xUnit, yUnit)
	if op != OpMul {
		x, y = arithmetic(OpMul, x, yUnit), arithmetic(OpMul, y, xUnit)
	}
	result := arithmetic(op, x, y)
	if op == OpDiv {
		return result
	}
	return arithmetic(OpDiv, result, unit)
}

// asDecimal writes v as digits / unit, where both are whole and unit is a power
// of ten. That works for 15 digits, and for seconds since 1970 to the microsecond.
func asDecimal(v value.Value) (digits, unit value.Value, ok bool) {
	if v.Kind() != value.KindFloat {
		return v, value.Int(1), true
	}
	f := v.Float()
	for power := 10.0; power <= 1e18; power *= 10 {
		scaled := math.Round(f * power)
		if math.Abs(scaled) >= 1<<53 || math.Abs(scaled) >= 1e15 && power > 1e6 {
			break
		}
		if scaled/power == f {
			return value.Float(scaled), value.Float(power), true
		}
	}
	return value.Null, value.Null, false
}

// toNumeric is a cast to numeric, which keeps 15 digits of a double precision and 6 of a real.
func toNumeric(digits int) *function {
	f := converting(tNumber, always(numeric(ScaleAsWritten)), func(v value.Value) value.Value {
		if v.Kind() != value.KindFloat {
			return toNumber(v)
		}
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v.Float(), 'e', digits-1, 64), 64)
		return value.Float(rounded)
	})
	f.check = checkReadDigits
	return f
}

var floatToNumeric, realToNumeric = toNumeric(15), toNumeric(6)

// asNumeric casts e to numeric.
func (b *builder) asNumeric(e *Expr) *Expr {
	switch d := e.declared(); {
	case d.isDecimal():
		return b.declare(e, numeric(int(d.Scale)))
	case d.Kind == Real:
		return b.call("real_to_numeric", realToNumeric, e)
	case d.Kind == NumericOrFloat || e.Type == tString && !b.inDelete:
		return b.declare(b.call("to_numeric", floatToNumeric, e), numeric(ScaleUnknown))
	}
	return b.call("to_numeric", floatToNumeric, e)
}

var roundToEven = toWhole(math.RoundToEven)

// roundToWhole is round(x). PostgreSQL takes a half to the even neighbour for
// double precision, and away from zero for numeric.
func (b *builder) roundToWhole(x *Expr) *Expr {
	x = b.coerce(x, tNumber, "round")
	b.needDigits(x)
	d := numericOrFloat(0)([]*Expr{x})
	switch kind := x.declared().Kind; {
	case kind == NumericOrFloat && b.earlier:
	case kind == NumericOrFloat:
		if isFloat := b.readsFractions(x); isFloat != nil {
			rounded := []*Expr{b.call("round_even", roundToEven, x), b.call("round", mathFunctions["round"], b.withCaveat(x, halfOfWholes))}
			return b.declare(b.choose([]*Expr{isFloat}, rounded), d)
		}
		x = b.withCaveat(x, ambiguousHalf)
	case kind != Numeric && !b.original:
		return b.call("round_even", roundToEven, x)
	}
	return b.declare(b.call("round", mathFunctions["round"], x), d)
}

// beforeTruncating refuses the answer if a product or a quotient that PostgreSQL might have
// computed in decimal only just misses a whole number, as 100 * 0.07 does.
func (b *builder) beforeTruncating(x *Expr) *Expr {
	b.needDigits(x)
	if mayMissDecimal(x) {
		return b.withCaveat(x, nearlyWhole)
	}
	return x
}

// beforeComparing does likewise if x only just misses what it is compared with.
func (b *builder) beforeComparing(x, other *Expr) *Expr {
	b.needDigits(x)
	isLong := func(e *Expr) bool { return e.isConst() && math.Abs(e.Value.Float()) >= largestExact }
	if other.Declared.Kind == Float && x.Declared.Kind != Float && mayBeNumber(x) && (isLong(x) || isLong(other)) && !b.earlier {
		return b.call("to_double", toDouble, b.only(x, tNumber, "a comparison")) // PostgreSQL rounds the integer too.
	}
	if mayMissDecimal(x) {
		return b.withCaveat(x, nearlyEqual, other)
	}
	if isHugeLiteral(x) && (other.aggregated || other.isConst()) {
		return b.withCaveat(x, nearestToHuge, other)
	}
	if x.totalsDecimals() {
		return b.withCaveat(x, nearlyEqualTotal, other)
	}
	if (x.Declared.isFloat() || other.Declared.isFloat()) && mayBeNumber(other) && !other.isShortConst() && !b.beforeDecimal {
		return b.widened(x)
	}
	return x
}

func mayMissDecimal(x *Expr) bool {
	return x.Declared.Kind == NumericOrFloat && hasDecimalFraction(x, 0)
}

// hasDecimalFraction reports whether arithmetic has a constant that float64 can't hold exactly.
func hasDecimalFraction(e *Expr, depth int) bool {
	const deepest = 4 // bounds the work for each call
	if e.isConst() {
		return e.Value.Kind() == value.KindFloat && decimal(e.Value).Cmp(new(big.Rat).SetFloat64(e.Value.Float())) != 0
	}
	return e.Op >= OpAdd && e.Op <= OpMod && depth < deepest &&
		(hasDecimalFraction(e.Args[0], depth+1) || hasDecimalFraction(e.Args[1], depth+1))
}
