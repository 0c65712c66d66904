package sql

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// 2 / 3.0 and 5 / 3.0 are 1 apart as fractions. In PostgreSQL they are not, since it keeps 20 places of the first and 16 of the
// second. Two quotients that it cuts after the same place keep their distance, and that place can mostly be told from the quotient.

// EdgeCheck returns a check for a key of a frame of RANGE, where limit is the key from, moved by the offset.
// It reports whether rounding decides on which side of limit the key other lies.
func (e *Expr) EdgeCheck() func(from, limit, other value.Value) bool {
	places := cuts{}.placesOf(e)
	return func(from, limit, other value.Value) bool {
		if places == nil || !other.IsNumber() || !limit.IsNumber() || limit == from || e.Key(limit) != e.Key(other) {
			return e.missesByRounding(from, limit, other)
		}
		_, isKnown := e.shortDecimal(from)
		return !isKnown && places(from.Float()) != places(other.Float())
	}
}

// cuts remembers the results of mayBeCut.
type cuts map[*Expr]bool

// mayBeCut is mayRecur for a RowCompiler's expression, and counts means too.
func (c cuts) mayBeCut(e *Expr) bool {
	if e == nil || !e.Declared.mayHaveFraction() {
		return false
	}
	isCut, isKnown := c[e]
	switch {
	case isKnown:
	case e.Op == opAggregate:
		isCut = e.agg.Func == AggAvg || c.mayBeCut(e.agg.Arg)
	case e.Op == OpSlot:
		isCut = slices.ContainsFunc(e.filledFrom, c.mayBeCut)
	case e.passesOnDigits() && !e.cutsDigits():
		isCut = e.dividesEndlessly() || slices.ContainsFunc(e.Args, c.mayBeCut)
	}
	c[e] = isCut
	return isCut
}

// placesOf returns what tells, from one of e's values, the place at which PostgreSQL has cut the quotient in it.
// That gives NaN if it can't be told. It is nil if there is no such quotient.
func (c cuts) placesOf(e *Expr) func(float64) float64 {
	e = withoutChecks(e)
	if !c.mayBeCut(e) {
		return nil
	}
	switch op := e.arithmeticOp(); {
	case e.Op == OpSlot && len(e.filledFrom) == 1:
		return c.placesOf(e.filledFrom[0])
	case e.Op == opAggregate && (e.agg.Func == AggMin || e.agg.Func == AggMax):
		return c.placesOf(e.agg.Arg)
	case e.Op == opAggregate && e.agg.Func == AggAvg && !c.mayBeCut(e.agg.Arg):
		return func(x float64) float64 { return placesOfQuotient(x, 0) }
	case op == OpDiv && !slices.ContainsFunc(e.Args, c.mayBeCut):
		return func(x float64) float64 { return placesOfQuotient(x, e.Args[1].Value.Float()) }
	case op >= OpAdd && op <= OpMul && e.Args[1].Value.IsNumber():
		by, places := e.Args[1].Value.Float(), c.placesOf(e.Args[0])
		if undo := map[Op]Op{OpAdd: OpSub, OpSub: OpAdd, OpMul: OpDiv}[op]; places != nil && (op != OpMul || math.Mod(1e12, by) == 0) {
			return func(x float64) float64 { return places(floatArithmetic(undo, x, by)) }
		}
	}
	return func(float64) float64 { return math.NaN() }
}

// placesOfQuotient is scaleOfQuotient from the quotient and its divisor, which is 0 if it is unknown. The result is NaN if it then can't be told.
func placesOfQuotient(quotient, divisor float64) float64 {
	weight := math.Floor(math.Log10(math.Abs(quotient)) / 4)
	if math.Abs(quotient) >= 2*math.Pow(10000, weight) { // So the operands don't begin with the same digit, in base 10000.
		return 16 - 4*weight
	}
	dividend := floatToNumeric.eval(value.Float(quotient*divisor), value.Null, value.Null)
	if divisor == 0 || !dividend.IsNumber() {
		return math.NaN()
	}
	return float64(scaleOfQuotient(decimal(dividend), decimal(value.Float(divisor))))
}
