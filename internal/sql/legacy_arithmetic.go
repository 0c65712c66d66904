package sql

import (
	"math"
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// These are the operators and functions of the dialects that keep numerics in float64s. Their checks
// raise RoundedDecimal where digits were lost, which has DialectDecimal compute again.

func (e *Expr) calculateFloating(a, b value.Value, w *Warnings, m *Meter) value.Value {
	if ka, kb := a.Kind(), b.Kind(); e.Name == InDoubles && a.IsNumber() && b.IsNumber() {
		if v := value.Float(FloatArithmetic(e.Op, a.Float(), b.Float())); !v.IsNull() {
			return v
		}
	} else if ka == value.KindInt && kb == value.KindInt {
		if v := IntArithmetic(e.Op, a.Int(), b.Int()); !v.IsNull() {
			return v
		}
	} else if (ka == value.KindFloat || ka == value.KindInt) && (kb == value.KindFloat || kb == value.KindInt) {
		if v := value.Float(FloatArithmetic(e.Op, a.Float(), b.Float())); !v.IsNull() {
			*w |= RoundedDecimal.When(v.Kind() == value.KindInt && (isLongInteger(a) || isLongInteger(b)))
			return v
		}
	}
	return e.apply(a, b, value.Null, w, m)
}

var (
	DecimalNames = [...]string{OpAdd: "decimal_add", OpSub: "decimal_subtract", OpMul: "decimal_multiply",
		OpDiv: "decimal_divide", OpMod: "decimal_modulo"}
	DecimalOperators = [...]*Function{OpAdd: decimalOperator(OpAdd), OpSub: decimalOperator(OpSub), OpMul: decimalOperator(OpMul),
		OpDiv: decimalOperator(OpDiv), OpMod: decimalOperator(OpMod)}
)

func decimalOperator(op Op) *Function {
	return &Function{Params: takes(tNumber, tNumber), Result: tNumber,
		Declares: func(args []*Expr) Declared {
			return DeclaredOfArithmetic(op, args[0].DeclaredType(), args[1].DeclaredType())
		},
		Check: checkDecimalOperator(op),
		Eval:  func(a, b, _ value.Value) value.Value { return DecimalArithmetic(op, a, b) }}
}

// DecimalArithmetic computes with numbers as they are written, and rounds the
// result once, so that 0.1 + 0.2 is 0.3 as it is for PostgreSQL's numeric. An
// operand that is no short decimal has been rounded already, and stays a float64.
func DecimalArithmetic(op Op, a, b value.Value) value.Value {
	x, xUnit, xIsShort := asDecimal(a)
	y, yUnit, yIsShort := asDecimal(b)
	if !xIsShort || !yIsShort {
		return Arithmetic(op, a, b)
	}
	unit := Arithmetic(OpMul, xUnit, yUnit)
	if op != OpMul {
		x, y = Arithmetic(OpMul, x, yUnit), Arithmetic(OpMul, y, xUnit)
	}
	result := Arithmetic(op, x, y)
	if op == OpDiv {
		return result
	}
	return Arithmetic(OpDiv, result, unit)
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

// LosesDigits reports whether v, which was read from text, is not the number that text spells.
func LosesDigits(text string, v value.Value) bool {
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
	return ok && written.Cmp(Decimal(v)) != 0
}

// checkDecimalOperator is the check of DecimalArithmetic.
func checkDecimalOperator(op Op) ResultCheck {
	return func(a, b, result value.Value) Warnings {
		x, _, xIsShort := asDecimal(a)
		y, _, yIsShort := asDecimal(b)
		if !xIsShort || !yIsShort {
			// An operand was rounded, as 1 / 3.0 is. PostgreSQL rounded it elsewhere, and so would miss a round result.
			// A large one may be whole by chance, as a time to the nanosecond in milliseconds is.
			return RoundedDecimal.When(isRound(result) && math.Abs(result.Float()) < 1e7)
		}
		const surelyFits = 1e15
		if math.Abs(x.Float()) < surelyFits && math.Abs(y.Float()) < surelyFits && math.Abs(result.Float()) < 1e9 || !isRound(result) {
			return 0
		}
		return RoundedDecimal.When(op != OpMod && exactly(op, Decimal(a), Decimal(b)).Cmp(Decimal(result)) != 0)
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
	return v.Kind() == value.KindInt && Magnitude(v.Int()) > LargestExact
}

// roundedToWhole reports whether the quotient of two integers came out whole only because it was rounded.
func roundedToWhole(a, b, quotient value.Value) bool {
	if a.Kind() == value.KindFloat || b.Kind() == value.KindFloat || !a.IsNumber() || !b.IsNumber() || math.Abs(a.Float()) < LargestExact {
		return false
	}
	return quotient.Float() == math.Trunc(quotient.Float()) && Arithmetic(OpMod, a, b) != value.Int(0)
}

// outgrewInteger reports whether e, a numeric, had to round the sum, difference or product v of two integers.
func (e *Expr) outgrewInteger(a, b, v value.Value) bool {
	return v.Kind() == value.KindFloat && a.Kind() == value.KindInt && b.Kind() == value.KindInt && e.Op < OpDiv &&
		(e.Declared.Kind == Numeric || e.Declared.Kind == NumericOrFloat)
}

// The files named legacy hold what only stored deletes need. Before DialectNumeric a numeric was a
// float64, and this file builds expressions as they were built then. Nothing here may change a result:
// it decides which events those deletes match. What their dialects refused is in no log, and is not checked for.

// legacyNotes is what an expression of such a dialect needs beyond any other.
type legacyNotes struct {
	Floating bool // It is of such a dialect.
	// OnlyUint64 says that it is of a dialect before DialectTyped, and takes longer integers for floats.
	OnlyUint64 bool
	// Rounds says that it may raise RoundedDecimal, where PostgreSQL would not compute in double precision.
	Rounds bool
	// Fractional says that mayRound holds here or below. decides has Expr.checked look at its result.
	Fractional, Decides bool
	// Steps counts its operators, until they are more than MaxCheckedSteps.
	Steps uint16
}

// fit turns a result into a number that e's dialect has. Only a constant could be a Big.
func (e *Expr) fit(v value.Value) value.Value {
	if e.Legacy.Floating {
		return e.fitFloating(v)
	}
	return v
}

func (e *Expr) fitFloating(v value.Value) value.Value {
	if v.Kind() == value.KindBig && !e.Aggregated {
		return value.Float(v.Float())
	}
	return v.AsStored()
}
