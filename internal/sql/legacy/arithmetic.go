package legacy

import (
	"math"
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// DecimalOperators are + - * / and % for the dialects that keep numerics in float64s. Their checks raise
// RoundedDecimal where digits were lost, which has DialectDecimal compute again.
var DecimalOperators = [...]*sql.Function{sql.OpAdd: decimalOperator(sql.OpAdd), sql.OpSub: decimalOperator(sql.OpSub), sql.OpMul: decimalOperator(sql.OpMul),
	sql.OpDiv: decimalOperator(sql.OpDiv), sql.OpMod: decimalOperator(sql.OpMod)}

func decimalOperator(op sql.Op) *sql.Function {
	return &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber,
		Declares: func(args []*sql.Expr) sql.Declared {
			return sql.DeclaredOfArithmetic(op, args[0].DeclaredType(), args[1].DeclaredType())
		},
		Check: checkDecimalOperator(op),
		Eval:  func(a, b, _ value.Value) value.Value { return decimalArithmetic(op, a, b) }}
}

// decimalArithmetic computes with numbers as they are written, and rounds the
// result once, so that 0.1 + 0.2 is 0.3 as it is for PostgreSQL's numeric. An
// operand that is no short decimal has been rounded already, and stays a float64.
func decimalArithmetic(op sql.Op, a, b value.Value) value.Value {
	x, xUnit, xIsShort := asDecimal(a)
	y, yUnit, yIsShort := asDecimal(b)
	if !xIsShort || !yIsShort {
		return sql.Arithmetic(op, a, b)
	}
	unit := sql.Arithmetic(sql.OpMul, xUnit, yUnit)
	if op != sql.OpMul {
		x, y = sql.Arithmetic(sql.OpMul, x, yUnit), sql.Arithmetic(sql.OpMul, y, xUnit)
	}
	result := sql.Arithmetic(op, x, y)
	if op == sql.OpDiv {
		return result
	}
	return sql.Arithmetic(sql.OpDiv, result, unit)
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
	return ok && written.Cmp(sql.Decimal(v)) != 0
}

// checkDecimalOperator is the check of decimalArithmetic.
func checkDecimalOperator(op sql.Op) sql.ResultCheck {
	return func(a, b, result value.Value) sql.Warnings {
		x, _, xIsShort := asDecimal(a)
		y, _, yIsShort := asDecimal(b)
		if !xIsShort || !yIsShort {
			// An operand was rounded, as 1 / 3.0 is. PostgreSQL rounded it elsewhere, and so would miss a round result.
			// A large one may be whole by chance, as a time to the nanosecond in milliseconds is.
			return sql.RoundedDecimal.When(isRound(result) && math.Abs(result.Float()) < 1e7)
		}
		const surelyFits = 1e15
		if math.Abs(x.Float()) < surelyFits && math.Abs(y.Float()) < surelyFits && math.Abs(result.Float()) < 1e9 || !isRound(result) {
			return 0
		}
		return sql.RoundedDecimal.When(op != sql.OpMod && exactly(op, sql.Decimal(a), sql.Decimal(b)).Cmp(sql.Decimal(result)) != 0)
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

func exactly(op sql.Op, a, b *big.Rat) *big.Rat {
	switch op {
	case sql.OpAdd:
		return a.Add(a, b)
	case sql.OpSub:
		return a.Sub(a, b)
	case sql.OpMul:
		return a.Mul(a, b)
	}
	return a.Quo(a, b)
}
