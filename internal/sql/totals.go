package sql

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// A total keeps the rounding errors of its terms, however much of the terms themselves cancels: the float64s of
// 0.1, 0.2 and -0.3 add up to 2.8e-17. A variance is such a total too. So wherever an aggregate of rounded terms
// is computed, the size of those terms is computed beside it, and the aggregate is mended before anything sees it.
// If it lies within its error of a short decimal, it becomes that decimal. If it keeps too few digits, the query is refused.

// magnifiedError is the most that an aggregate whose terms cancel may be off by, relative to its size or to 1.
const magnifiedError = 0x1p-30

func magnifiedSlack(x float64) float64 { return max(math.Abs(x), 1) * magnifiedError }

// settledTotal is settled for an aggregate that is only passed on. Unless its terms cancel it stays what the contract says, the sum of their float64s.
var settledTotal = &function{params: takes(tAny), caveat: &caveat{
	sentence: "in %s, quotients or decimals cancel, which leaves a float64 too few of the digits that PostgreSQL's numeric keeps. " +
		"Aggregate the integers and divide last, as in sum(n) / 10.0 or stddev(ns) / 1e6, or cast the argument to float8"}}

// These measure a term of a total, whose type the total checks. The second gives 1 unless the term is a short decimal.
var (
	sizeOfTerm       = measure(math.Abs)
	recurrenceOfTerm = measure(func(x float64) float64 {
		if x == 0 || math.IsNaN(x) {
			return x
		}
		const shortDigits = 13
		if near := toDecimalPlaces(x, shortDigits-1-int(math.Floor(math.Log10(math.Abs(x))))); math.Abs(near-x) <= math.Abs(x)*RoundingError/2 {
			return 0
		}
		return 1
	})
)

func measure(of func(float64) float64) *function {
	return &function{params: takes(tAny), result: tNumber, onNull: justNull, measure: of, eval: func(v, _, _ value.Value) value.Value {
		if !v.IsNumber() {
			return value.Null
		}
		return value.Float(of(v.Float()))
	}}
}

// Measure returns what e does to the float64 of its one argument, if it measures a term. That keeps a NaN. Otherwise it returns nil.
func (e *Expr) Measure() func(float64) float64 {
	if e.fn == nil {
		return nil
	}
	return e.fn.measure
}

// measured returns an aggregate of a measure of a's terms.
func (a *Agg) measured(f AggFunc, name string, fn *function) *Agg {
	return &Agg{Func: f, Filter: a.Filter,
		Arg: &Expr{Op: OpCall, Name: name, Type: tNumber, Declared: Declared{Kind: Float}, Args: []*Expr{a.Arg}, fn: fn, fractional: a.Arg.fractional}}
}

// packedTotal describes a function that adds up the numbers in a packed aggregate.
type packedTotal struct {
	// terms gives those numbers, over events.
	terms *Expr
	// size returns what the result's error is relative to.
	size func(packed value.Value, result float64) float64
}

func (e *Expr) isPackedTotal() bool { return e.fn != nil && e.fn.total != nil }

// summed returns the aggregate that fills e, if that is a sum or a mean.
func (e *Expr) summed() *Agg {
	if a, _ := e.source.(*Agg); a != nil && (a.Func == AggSum || a.Func == AggAvg) {
		return a
	}
	return nil
}

// mayCancel reports whether a total of rounded terms, which is computed here and not by a subquery, reaches e's value.
func (e *Expr) mayCancel() bool {
	if e.isApproximate() {
		return e.Drifts() && (e.summed() != nil || e.isPackedTotal())
	}
	return e.passesOnDigits() && slices.ContainsFunc(e.Args, (*Expr).mayCancel)
}

// mendTotal returns r for a place that only passes it on.
func (s *settler) mendTotal(r rounding) rounding {
	if r.times > 1 || !r.isTotal || r.expr.fn == settledTotal || !r.expr.mayCancel() {
		return s.settle(r)
	}
	r.expr = s.wrap(r, "settled", settledTotal)
	s.done[r.expr] = r
	return r
}

// totalSizes gives each sum or mean of rounded terms in e another, of the sizes of those terms. add returns the slot of that one.
func totalSizes(e *Expr, add func(*Agg) int) {
	eachChecked(e, false, func(slot *Expr) {
		if total := slot.summed(); total != nil && slot.Drifts() && slot.sizes == 0 {
			slot.sizes = add(total.measured(total.Func, "size_of", sizeOfTerm))
		}
	})
}

// markRecurrence gives each sum or mean of quotients that e decides on an aggregate that tells whether any of them recurs.
// PostgreSQL has cut such terms short, so that three thirds are not 1, and the total can't be taken for the decimal that it is near.
func markRecurrence(e *Expr, add func(*Agg) int) {
	if e.approximate && e.decides {
		eachChecked(e, false, func(slot *Expr) {
			if total := slot.summed(); total != nil && slot.Drifts() && slot.recurs == 0 && total.Arg.mayRecur() {
				slot.recurs = add(total.measured(AggMax, "recurrence_of", recurrenceOfTerm))
			}
		})
		return
	}
	for _, arg := range e.Args {
		markRecurrence(arg, add)
	}
}

// mayRecur reports whether a quotient that PostgreSQL may have cut short reaches e's value.
func (e *Expr) mayRecur() bool {
	switch {
	case e.Op == OpSlot:
		return e.Declared.mayHaveFraction() && e.recurring
	case !e.passesOnDigits() || e.cutsDigits():
		return false
	}
	return e.dividesEndlessly() || slices.ContainsFunc(e.Args, (*Expr).mayRecur)
}

// dividesEndlessly reports whether e is a quotient that may recur. One by a divisor of a small power of ten, such as 4 or 1e9, has few more digits than its dividend.
func (e *Expr) dividesEndlessly() bool {
	if e.arithmeticOp() != OpDiv {
		return false
	}
	by := e.Args[1].Value.Float()
	return by == 0 || math.Mod(1e12, by) != 0
}

// doubtZeros is for a number that something above its scan decides on, where no mark of recurrence reaches.
// A total in it is refused if its quotients cancel to nothing, since in PostgreSQL a third and a third are less than two thirds.
func doubtZeros(e *Expr) {
	switch {
	case e.summed() != nil:
		e.zeroIsDoubtful = e.summed().Arg.mayRecur()
	case e.isCall("sum_of_distinct") || e.isCall("avg_of_distinct"):
		e.zeroIsDoubtful = e.fn.total.terms.mayRecur()
	case e.passesOnDigits():
		for _, arg := range e.Args {
			doubtZeros(arg)
		}
	}
}

func (e *Expr) hasRecurringTerms(row []value.Value) bool {
	return e.recurs > 0 && row[e.recurs].Float() > 0
}

// cancelledTotal is shortDecimal for a total that is much less than its terms, whose errors it still has. For any other, slack is 0.
func (e *Expr) cancelledTotal(v value.Value, row []value.Value, m *Meter) (short value.Value, slack float64, isKnown bool) {
	x, size := v.Float(), 0.0
	if e.sizes > 0 {
		size = row[e.sizes].Float()
	} else if e.isPackedTotal() && e.Drifts() {
		size = e.fn.total.size(e.Args[0].eval(row, new(Warnings), m), x)
	}
	if size <= 2*math.Abs(x) || math.IsInf(size, 0) {
		return v, 0, false
	}
	slack = size * approximateError
	places := 10 - int(math.Floor(math.Log10(size)))
	if near := toDecimalPlaces(x, places); slack <= negligibleError && math.Abs(near-x) <= slack {
		return value.Float(near), slack, true
	}
	return v, slack, false
}

// sizeOfDeviation is packedTotal.size for a standard deviation, which is off by no more than the root mean square of its terms' errors.
func sizeOfDeviation(packed value.Value, _ float64) float64 {
	m := unpackMoments(packed)
	if m.freedom().Sign() <= 0 {
		return 0
	}
	meanSquare, _ := quotient(m.xx, m.freedom()).Float64()
	return math.Sqrt(meanSquare)
}

// sizeOfVariance follows from (d + e)² = d² + e(2d + e).
func sizeOfVariance(packed value.Value, variance float64) float64 {
	size := sizeOfDeviation(packed, 0)
	return size * (2*math.Sqrt(variance) + size*approximateError)
}

// sizeOfDistinct returns packedTotal.size for the sum or the mean of a collection's different values.
func sizeOfDistinct(mean bool) func(value.Value, float64) float64 {
	return func(collection value.Value, _ float64) (size float64) {
		n := 0.0
		for v := range collected(collection, true) {
			size, n = size+math.Abs(v.Float()), n+1
		}
		if mean {
			return size / n
		}
		return size
	}
}
