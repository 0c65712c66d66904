package sql

import (
	"math"
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// PostgreSQL's numeric has as many digits as it needs, and a float64 has 15 to 17.
// A result that differs only in those last digits is the same number for most
// purposes. The checks here raise roundedDecimal where the loss could show. That is only
// a warning while the number is just returned, and refuses the answer if anything depends on its digits.

// largestExact is the size below which a float64 holds every whole number.
const largestExact = 1 << 53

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

// needDigits is told of an expression whose last digit can decide a result.
func (b *builder) needDigits(e *Expr) { b.needsDigits = b.needsDigits || e.rounds }

// refuseLostDigits is for constants that are sure to be rounded.
func (b *builder) refuseLostDigits() {
	if b.inDelete && !b.earlier {
		b.fail("%s", lostDigits)
	}
	b.lostDigits = true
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

// isHugeLiteral reports whether e is a numeric constant such as 1e20, which is held as a float64.
func isHugeLiteral(e *Expr) bool {
	return e.Declared.Kind == Numeric && e.Value.Kind() == value.KindFloat && math.Abs(e.Value.Float()) >= largestExact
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

// scaleOfText is for a field that is cast to numeric and then to text, beside that field.
var scaleOfText = &caveat{
	name: "maybe_scale",
	applies: func(v, from value.Value) bool {
		return from.Kind() == value.KindString && scaleOfLiteral(from.Str()) != scaleOfLiteral(numericText(v, 0))
	},
	sentence: unknownScale.sentence,
}

// nearestToHuge is for a literal such as 1e23, beside the exact integer that it is compared with.
var nearestToHuge = &caveat{
	name: "maybe_huge",
	applies: func(v, other value.Value) bool {
		return other.Kind() == value.KindBig && v.Float() == other.Float()
	},
	sentence: "%s is a float64, which can't be told from the integer that it is compared with. Write out all of its digits",
}

// RealWarning is for a result of type real, and for a sum of such.
const RealWarning = "a real is added up and returned with all the digits of a float64, where PostgreSQL keeps about 7: cast to float8 instead"

// HasReals reports whether d is real, or an array of those.
func (d Declared) HasReals() bool { return d.Kind == Real || d.ElementKind == Real }
