package sql

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// These are the operators and functions of the dialects that keep numerics in float64s. Their checks
// raise roundedDecimal where digits were lost, which has DialectDecimal compute again.

func (e *Expr) calculateFloating(a, b value.Value, w *Warnings, m *Meter) value.Value {
	if ka, kb := a.Kind(), b.Kind(); e.Name == inDoubles && a.IsNumber() && b.IsNumber() {
		if v := value.Float(floatArithmetic(e.Op, a.Float(), b.Float())); !v.IsNull() {
			return v
		}
	} else if ka == value.KindInt && kb == value.KindInt {
		if v := intArithmetic(e.Op, a.Int(), b.Int()); !v.IsNull() {
			return v
		}
	} else if (ka == value.KindFloat || ka == value.KindInt) && (kb == value.KindFloat || kb == value.KindInt) {
		if v := value.Float(floatArithmetic(e.Op, a.Float(), b.Float())); !v.IsNull() {
			*w |= roundedDecimal.when(v.Kind() == value.KindInt && (isLongInteger(a) || isLongInteger(b)))
			return v
		}
	}
	return e.apply(a, b, value.Null, w, m)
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

// floatingToNumeric is a cast to numeric, which keeps 15 digits of a double precision and 6 of a real.
func floatingToNumeric(digits int) *function {
	f := converting(tNumber, always(numericType(ScaleAsWritten)), func(v value.Value) value.Value {
		if v.Kind() != value.KindFloat {
			return toNumber(v)
		}
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(v.Float(), 'e', digits-1, 64), 64)
		return value.Float(rounded)
	})
	f.check = checkReadDigits
	return f
}

// fieldModulo is a field modulo a numeric. PostgreSQL has % only for integers and numerics, so a whole value is divided exactly.
var fieldModulo = &function{params: takes(tNumber, tNumber), result: tNumber, declares: always(Declared{Kind: NumericOrFloat}),
	eval: func(a, b, _ value.Value) value.Value {
		if a.Kind() == value.KindFloat {
			return arithmetic(OpMod, a, b)
		}
		return decimalArithmetic(OpMod, a, b)
	}}

// floatingToPlaces rounds the number as it is written, as PostgreSQL's numeric does:
// round(1.005, 2) is 1.01, though the float64 lies just below 1.005.
func floatingToPlaces(whole func(float64) float64, exact func(*big.Rat) *big.Int) *function {
	eval := func(a, b, _ value.Value) value.Value {
		if b.Kind() != value.KindInt {
			return value.Null
		}
		places := max(-400, min(b.Int(), 400))
		if a.Kind() != value.KindFloat && places >= 0 {
			return a
		}
		if places == 0 {
			return value.Float(whole(a.Float()))
		}
		if places > 0 && places <= 15 {
			// Away from a whole or a half, rounding errors can't change the outcome.
			scale := math.Pow10(int(places))
			scaled := float64(a.Float() * scale)
			if math.Abs(scaled) < 1e9 && math.Abs(math.Remainder(scaled, 0.5)) > 1e-5 {
				return value.Float(whole(scaled) / scale)
			}
		}
		scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(magnitude(places))), nil))
		if places < 0 {
			scale.Inv(scale)
		}
		r := decimal(a)
		r.SetInt(exact(r.Mul(r, scale))).Quo(r, scale)
		if a.Kind() == value.KindFloat {
			f, _ := r.Float64()
			return value.Float(f)
		}
		return fromRat(r)
	}
	declares := func(args []*Expr) Declared {
		places := args[1].Value
		if places.Kind() != value.KindInt {
			return numericType(ScaleUnknown)
		}
		return numericType(int(max(0, min(places.Int(), maxScale+1))))
	}
	return &function{params: takes(tNumber, tNumber), optional: []value.Value{value.Int(0)}, result: tNumber, declares: declares, eval: eval}
}

// losesDigits reports whether v, which was read from text, is not the number that text spells.
func losesDigits(text string, v value.Value) bool {
	const alwaysKept = 15 // digits
	text = strings.TrimSpace(text)
	if len(text) <= alwaysKept && !strings.ContainsAny(text, "eE") || !v.IsNumber() {
		return false
	}
	if v == value.Int(0) { // The exponent may be far too large to work with.
		mantissa, _, _ := strings.Cut(strings.ToLower(text), "e")
		return strings.ContainsAny(mantissa, "123456789")
	}
	written, ok := new(big.Rat).SetString(text)
	return ok && written.Cmp(decimal(v)) != 0
}

// checkReadDigits is the check of a cast to numeric.
func checkReadDigits(from, _, result value.Value) Warnings {
	return roundedDecimal.when(from.Kind() == value.KindString && losesDigits(from.Str(), result))
}

// checkWrittenDigits is the check of a function that writes a numeric with so many places.
func checkWrittenDigits(places int) resultCheck {
	return func(v, _, _ value.Value) Warnings {
		isExactInteger := places == 0 && v.Kind() != value.KindFloat
		return roundedDecimal.when(!isExactInteger && math.Abs(v.Float())*math.Pow10(places) >= largestExact)
	}
}

// checkDecimalOperator is the check of decimalArithmetic.
func checkDecimalOperator(op Op) resultCheck {
	return func(a, b, result value.Value) Warnings {
		x, _, xIsShort := asDecimal(a)
		y, _, yIsShort := asDecimal(b)
		if !xIsShort || !yIsShort {
			// An operand was rounded, as 1 / 3.0 is. PostgreSQL rounded it elsewhere, and so would miss a round result.
			// A large one may be whole by chance, as a time to the nanosecond in milliseconds is.
			return roundedDecimal.when(isRound(result) && math.Abs(result.Float()) < 1e7)
		}
		const surelyFits = 1e15
		if math.Abs(x.Float()) < surelyFits && math.Abs(y.Float()) < surelyFits && math.Abs(result.Float()) < 1e9 || !isRound(result) {
			return 0
		}
		return roundedDecimal.when(op != OpMod && exactly(op, decimal(a), decimal(b)).Cmp(decimal(result)) != 0)
	}
}

// isRound reports whether a number other than zero is whole, or has few digits.
func isRound(v value.Value) bool {
	const fewDigits = 1e7
	if !v.IsNumber() || v == value.Int(0) {
		return false
	}
	digits, _, isShort := asDecimal(v)
	return v.Float() == math.Trunc(v.Float()) || isShort && math.Abs(digits.Float()) < fewDigits
}

func exactly(op Op, a, b *big.Rat) *big.Rat {
	switch op {
	case OpAdd:
		return a.Add(a, b)
	case OpSub:
		return a.Sub(a, b)
	case OpMul:
		return a.Mul(a, b)
	}
	return a.Quo(a, b)
}

// isLongInteger reports whether v is an int64 that may be rounded when it meets a fraction.
func isLongInteger(v value.Value) bool {
	return v.Kind() == value.KindInt && magnitude(v.Int()) > largestExact
}

// roundedToWhole reports whether the quotient of two integers came out whole only because it was rounded.
func roundedToWhole(a, b, quotient value.Value) bool {
	if a.Kind() == value.KindFloat || b.Kind() == value.KindFloat || !a.IsNumber() || !b.IsNumber() || math.Abs(a.Float()) < largestExact {
		return false
	}
	return quotient.Float() == math.Trunc(quotient.Float()) && arithmetic(OpMod, a, b) != value.Int(0)
}

// outgrewInteger reports whether e, a numeric, had to round the sum, difference or product v of two integers.
func (e *Expr) outgrewInteger(a, b, v value.Value) bool {
	return v.Kind() == value.KindFloat && a.Kind() == value.KindInt && b.Kind() == value.KindInt && e.Op < OpDiv &&
		(e.Declared.Kind == Numeric || e.Declared.Kind == NumericOrFloat)
}
