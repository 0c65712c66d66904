package sql

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// This file has the parts of the frozen dialects that the evaluator itself calls. The rest is in package legacy, which
// imports this one. Nothing here may change a result, because it decides which events stored deletes match.

// calculateFloating is calculate for the dialects that keep numerics in float64s. It raises RoundedDecimal where digits were lost.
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
			*w |= RoundedDecimal.When(v.Kind() == value.KindInt && (IsLongInt64(a) || IsLongInt64(b)))
			return v
		}
	}
	return e.apply(a, b, value.Null, w, m)
}

// IsLongInt64 reports whether v is an int64 that may be rounded when it meets a fraction.
func IsLongInt64(v value.Value) bool {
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

// legacyNotes is what an expression of such a dialect needs beyond any other.
type legacyNotes struct {
	Floating bool // It is of such a dialect.
	// OnlyUint64 says that it is of a dialect before DialectTyped, and takes longer integers for floats.
	OnlyUint64 bool
	// Rounds says that it may raise RoundedDecimal, where PostgreSQL would not compute in double precision.
	Rounds bool
	// Fractional says that an operator here or below is one that PostgreSQL may compute in numeric.
	Fractional bool
	// CheckDecision, if set, raises RoundedDecimal where all digits would have given another result.
	CheckDecision func(e *Expr, result value.Value, row []value.Value, w *Warnings, m *Meter)
	// Steps counts its operators, up to a limit.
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

// checked returns the result that e gave. It raises RoundedDecimal if e would decide otherwise with all digits.
func (e *Expr) checked(result value.Value, row []value.Value, w *Warnings, m *Meter) value.Value {
	if e.Legacy.CheckDecision != nil {
		e.Legacy.CheckDecision(e, result, row, w, m)
	}
	return result
}
