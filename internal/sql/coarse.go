package sql

import (
	"math"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A coarse number, such as ns / 1e9, shares its float64 with its neighbours. As a key it is refused where it is
// computed (ties.go). But that float64 is nearly right, so a comparison or a cut need only refuse it near a tie.
// Other numbers must be answered at a tie, and the float64 doesn't tell which kind it is. A decision learns that in one of two ways.
//
//  1. In a plan over one dataset, an aggregate that is decided on has another beside it, which tells whether a term was coarse.
//  2. A statement with subqueries is first run with the checks for keys. If one fails, it is run again with its columns taken to be coarse.

const coarseSentence = "has more than the 15 to 17 digits of a float64, so that different numbers could count as equal"

// IsOfCoarseNumber reports whether err is the refusal of DistinctFunction. It goes by the text, since another node may have sent that.
func IsOfCoarseNumber(err error) bool {
	return err != nil && strings.Contains(err.Error(), coarseSentence)
}

// AssumeCoarse has decisions on slots refuse every near tie, so that what fills those needs no check. It must come before any call of Slot.
func (c *RowCompiler) AssumeCoarse() { c.settler.assumesCoarse = true }

// coarseness gives 1 where its argument, a call of DistinctFunction, would refuse, and otherwise 0. That passes on any formula that a vector can compute.
var coarseness = measure(func(x float64) float64 { return x * 0 })

func (e *Expr) evalCoarseness(row []value.Value, m *Meter) value.Value {
	check := e.Args[0]
	v := check.Args[0].eval(row, new(Warnings), m)
	if !v.IsNumber() || !m.Spend(nodeWork*int(check.steps)) {
		return value.Null
	}
	if _, rest := check.withRest(v, row, m); rest != 0 {
		return value.Int(1)
	}
	return value.Int(0)
}

// eachDigitSource calls f for the slots whose digits reach e's value.
func eachDigitSource(e *Expr, f func(slot *Expr)) {
	switch {
	case !e.Declared.mayHaveFraction():
	case e.Op == OpSlot || e.Op == opAggregate:
		f(e)
	case e.passesOnDigits():
		for _, arg := range e.Args {
			eachDigitSource(arg, f)
		}
	}
}

// needDistinctUnlessWatched is needDistinct for a decision's argument. It leaves out the slots whose near ties the decision will refuse.
// A subquery's difference or total is never among those, since it may be off by much more than its last digits.
func (s *settler) needDistinctUnlessWatched(e *Expr, assumed bool) {
	eachDigitSource(e, func(slot *Expr) {
		_, isAggregate := slot.source.(*Agg)
		if !(isAggregate && s.marksCoarse || assumed && slot.provenance.has(coarse) && !slot.provenance.has(magnified)) {
			s.needDistinct(slot)
		}
	})
}

var coarseTie = &function{caveat: &caveat{
	sentence: "%s is at or very near a tie, which digits past the 15 to 17 of a float64 may decide. Compare the integers themselves, or cast to float8"}}

// markCoarseness gives each decision in e the marks of its aggregates. marks has the slots of those that add has returned.
func (s *settler) markCoarseness(e *Expr, marks map[int]int, add func(*Agg) int) {
	for _, arg := range e.Args {
		s.markCoarseness(arg, marks, add)
		if !e.isDecision() {
			continue
		}
		eachDigitSource(arg, func(slot *Expr) {
			a, _ := slot.source.(*Agg)
			if a == nil || a.Arg == nil || s.distinctSlots[slot.Slot] {
				return
			}
			if _, isKnown := marks[slot.Slot]; !isKnown {
				marks[slot.Slot] = 0
				if checked := s.distinct(s.visit(a.Arg)).expr; checked.fn == distinctNumber && checked != a.Arg {
					marks[slot.Slot] = add((&Agg{Arg: checked, Filter: a.Filter}).measured(AggMax, "coarseness_of", coarseness))
				}
			}
			if mark := marks[slot.Slot]; mark > 0 && !slices.Contains(e.coarseMarks, mark) {
				e.coarseMarks = append(e.coarseMarks, mark)
			}
		})
	}
}

func (e *Expr) isDecision() bool { return e.compares() || e.cutsDigits() && !e.Declared.isFloat() }

// turnsOnCoarseDigits reports whether e, a decision, may have a coarse argument and is near a tie.
func (e *Expr) turnsOnCoarseDigits(row []value.Value, m *Meter) bool {
	if !e.assumesCoarse && !slices.ContainsFunc(e.coarseMarks, func(mark int) bool { return row[mark].Float() > 0 }) {
		return false
	}
	s := estimator{row: row, m: m, approximate: true, decides: true, compares: e.compares(), coarse: true}
	return s.isInDoubt(e) && (e.compares() || s.turnsOnUnknownDigits(e))
}

// ofCoarse is ofApproximate for a number that may not be the short decimal that it seems.
func (s *estimator) ofCoarse(e *Expr) estimate {
	a := s.ofApproximate(e)
	if math.IsNaN(a.x) || e.isDoubleIn(s.row) {
		return a
	}
	_, slack, _ := e.cancelledTotal(s.eval(e), s.row, s.m)
	relative := RoundingError / 2
	if e.Drifts() {
		relative = approximateError
	}
	return estimate{x: a.x, slack: max(a.slack, slack, math.Abs(a.x)*relative)}
}
