package legacy

import (
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A stored delete of DialectDecimal computes in float64, and bounds the error of each number that it
// compares or cuts. Only if that leaves the result in doubt does it compute again with all digits.
// The two ways don't always agree where there is no doubt, so the bounds are part of the dialect.

// roundingError is the most that one operation, or a decimal's conversion to float64, is off by, relative
// to its result. It is over twice the truth, which leaves room for the error of computing the bounds, and for
// PostgreSQL's own rounding of a quotient to 16 digits.
const roundingError = 0x1p-50

// maxCheckedSteps is the most operators that are computed again for one decision. With more, any doubt counts as a difference.
const maxCheckedSteps = 300

// estimate is a number and the most that it is off by. Both are NaN for NULL, and for what is not to be checked.
type estimate struct {
	x, slack float64
	whole    value.Value // the number itself, if it is known to be this int64
}

var noEstimate = estimate{x: math.NaN(), slack: math.NaN()}

func estimateOf(v value.Value) estimate {
	switch {
	case !v.IsNumber():
		return noEstimate
	case v.Kind() == value.KindInt:
		return estimate{x: v.Float(), whole: v}
	}
	return estimate{x: v.Float(), slack: math.Abs(v.Float()) * roundingError}
}

// offBy is slack, with the error of holding a long integer in x.
func (a estimate) offBy() float64 {
	if sql.IsLongInt64(a.whole) {
		return math.Abs(a.x) * roundingError
	}
	return a.slack
}

// mayBe reports whether rounding leaves open on which side of b the number is.
func (a estimate) mayBe(b estimate) bool {
	return a.slack+b.slack > 0 && math.Abs(a.x-b.x) <= 2*(a.offBy()+b.offBy())
}

// mayStep reports whether rounding leaves open between which multiples of step the number is.
func (a estimate) mayStep(step float64) bool {
	return a.slack > 0 && math.Abs(a.x-math.Round(a.x/step)*step) <= 2*a.slack
}

func (a estimate) combine(op sql.Op, b estimate) estimate {
	if !a.whole.IsNull() && !b.whole.IsNull() && (op != sql.OpDiv || b.x != 0 && a.whole.Int()%b.whole.Int() == 0) {
		if v := sql.IntArithmetic(op, a.whole.Int(), b.whole.Int()); !v.IsNull() {
			return estimateOf(v)
		}
	}
	x, ofA, ofB := sql.FloatArithmetic(op, a.x, b.x), a.offBy(), b.offBy()
	slack := ofA + ofB
	switch {
	case math.IsNaN(slack):
		return noEstimate
	case op >= sql.OpDiv && math.Abs(b.x) <= 2*ofB, op == sql.OpMod && a.combine(sql.OpDiv, b).mayStep(1):
		return estimate{slack: math.Inf(1)}
	case op == sql.OpMul:
		slack = ofA*(math.Abs(b.x)+ofB) + ofB*math.Abs(a.x)
	case op == sql.OpDiv:
		slack = (ofA + ofB*math.Abs(x)) / (math.Abs(b.x) - ofB)
	case op == sql.OpMod:
		slack = ofA + ofB*math.Abs(a.x/b.x)
	}
	if math.IsNaN(slack) || math.IsInf(x, 0) {
		return estimate{slack: math.Inf(1)}
	}
	return estimate{x: x, slack: slack + math.Abs(x)*roundingError}
}

// estimator bounds the errors of expressions over one row.
type estimator struct {
	row []value.Value
	m   *sql.Meter
}

// eval computes e again. With their warnings raised, the decisions within it are not checked again too.
func (s *estimator) eval(e *sql.Expr) value.Value {
	w := sql.RoundedDecimal | (1<<sql.MaxSites - 1)
	return s.m.Eval(e, s.row, &w)
}

// of follows the same operators as exactRun.value.
func (s *estimator) of(e *sql.Expr) estimate {
	switch {
	case e.Op == sql.OpConst:
		return estimateOf(e.Value)
	case e.Op == sql.OpSlot:
		return estimateOf(s.row[e.Slot])
	case widensRounded(e):
		of := s.of(e.Args[0])
		return estimate{x: of.x, slack: of.offBy()}
	case !sql.MayBeNumber(e) || e.Declared.IsFloat():
		return estimateOf(s.eval(e))
	case e.Op >= sql.OpAdd && e.Op <= sql.OpMod:
		return s.of(e.Args[0]).combine(arithmeticOp(e), s.of(e.Args[1]))
	case e.Op == sql.OpCase:
		args := e.Args
		for len(args) > 1 && !s.eval(args[0]).Bool() {
			args = args[2:]
		}
		return s.of(args[min(1, len(args)-1)])
	case e.Op == sql.OpCoalesce:
		for _, arg := range e.Args {
			if !s.eval(arg).IsNull() {
				return s.of(arg)
			}
		}
		return noEstimate
	case e.Op != sql.OpCall:
	case e.Fn.Caveat != nil, e.Name == "as_number":
		return s.of(e.Args[0])
	case arithmeticOp(e) != sql.OpCall:
		return s.of(e.Args[0]).combine(arithmeticOp(e), s.of(e.Args[1]))
	case e.Name == "extract_epoch":
		if s.eval(e.Args[0]).Nanos()%1000 != 0 {
			return noEstimate // PostgreSQL would have rounded the time itself, and by more.
		}
	case cutsDigits(e): // It has checked its own result.
	case passesOnExactly(e) || e.Name == "abs":
		result := estimateOf(s.eval(e))
		for _, arg := range e.Args {
			if of := s.of(arg); of.slack > 0 {
				result = estimate{x: result.x, slack: result.offBy() + of.slack}
			}
		}
		return result
	}
	return estimateOf(s.eval(e))
}

// cutsDigits reports whether e is a call whose result goes in steps.
func cutsDigits(e *sql.Expr) bool {
	switch e.Name {
	case "floor", "ceil", "round", "round_even", "trunc", "sign", "div", "to_integer":
		return e.Op == sql.OpCall
	}
	return false
}

// isInDoubt reports whether the errors of its arguments could change e's result.
func (s *estimator) isInDoubt(e *sql.Expr) bool {
	switch {
	case e.Op == sql.OpByType:
		return s.isNearAny(s.of(e.Args[0]), e.Readings[tNumber].Args[1:])
	case !cutsDigits(e):
		return s.isNearAny(s.of(e.Args[0]), e.Args[1:])
	case e.Name == "sign":
		return s.of(e.Args[0]).mayBe(estimate{})
	case e.Name == "div":
		return s.of(e.Args[0]).combine(sql.OpDiv, s.of(e.Args[1])).mayStep(1)
	}
	return s.scaled(e).mayStep(0.5)
}

// scaled returns the argument of a call that rounds, in units of the last place that is kept.
func (s *estimator) scaled(e *sql.Expr) estimate {
	a := s.of(e.Args[0])
	if len(e.Args) > 1 && e.Name != "to_integer" {
		a = a.combine(sql.OpMul, estimateOf(value.Float(math.Pow(10, s.eval(e.Args[1]).Float()))))
	}
	return a
}

func (s *estimator) isNearAny(a estimate, others []*sql.Expr) (isNear bool) {
	s.m.Spend(len(others))
	for _, other := range others {
		isNear = a.mayBe(s.of(other)) || isNear
	}
	return isNear
}

// widensRounded reports whether e converts arithmetic with fractions to meet a double precision. PostgreSQL
// does that only after it has computed with all digits. A delete has withAllDigits around such a conversion.
func widensRounded(e *sql.Expr) bool {
	return e.IsCall("as_double") && e.Args[0].Legacy.Rounds && e.Args[0].Legacy.Fractional
}

func checkDecision(e *sql.Expr, result value.Value, row []value.Value, w *sql.Warnings, m *sql.Meter) {
	const stepWork = 1024
	steps := int(e.Legacy.Steps)
	if *w&sql.RoundedDecimal != 0 || result.IsNull() || !m.Spend(sql.NodeWork*steps) || !(&estimator{row: row, m: m}).isInDoubt(e) {
		return
	}
	raised := sql.RoundedDecimal
	exact := exactRun{row: row, w: &raised, m: m}
	switch {
	case steps > maxCheckedSteps || !m.Spend(stepWork*(steps+len(e.Args))*(1+steps/8)):
		*w |= sql.RoundedDecimal
	case cutsDigits(e) && e.Name != "to_integer":
		*w |= sql.RoundedDecimal.When(exact.value(e).rounded() != result)
	default:
		*w |= sql.RoundedDecimal.When(exact.consume(e) != result)
	}
}
