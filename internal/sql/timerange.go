package sql

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// eventTimes are the times that an event can have: the years 1970 to 2261.
var eventTimes = Range{0, 106651*value.Day - 1}

// withoutNot returns e, or its negation, with NOT moved in past AND, OR and
// comparisons. That holds under NULL logic too.
func (b *builder) withoutNot(e *Expr, negate bool) *Expr {
	switch {
	case e.Op == OpNot:
		return b.withoutNot(e.Args[0], !negate)
	case e.Op == OpAnd || e.Op == OpOr:
		args := make([]*Expr, len(e.Args))
		for i, arg := range e.Args {
			args[i] = b.withoutNot(arg, negate)
		}
		if (e.Op == OpAnd) != negate {
			return b.logic(OpAnd, args...)
		}
		return b.logic(OpOr, args...)
	case negate && e.Op >= OpEq && e.Op <= OpGe:
		return b.operator(Expr{Op: negated[e.Op], Type: tBool, Args: e.Args})
	}
	return b.notIf(negate, e)
}

// conjuncts appends the terms that must all be true for e to be.
func conjuncts(terms []*Expr, e *Expr) []*Expr {
	if e.Op != OpAnd {
		return append(terms, e)
	}
	for _, arg := range e.Args {
		terms = conjuncts(terms, arg)
	}
	return terms
}

// timesOf returns a range outside of which the condition e is never true. If
// exact, it is also true everywhere inside.
func (b *builder) timesOf(e *Expr) (r Range, exact bool) {
	switch e.Op {
	case OpConst:
		if e.Value.Bool() {
			return AllTime, true
		}
		return NoTime, true
	case OpAnd:
		r, exact = AllTime, true
		for _, arg := range e.Args {
			part, partExact := b.timesOf(arg)
			r, exact = r.Intersect(part), exact && partExact
		}
		return r, exact
	case OpOr:
		r = NoTime
		for _, arg := range e.Args {
			if part, _ := b.timesOf(arg); !part.Empty() {
				r = Range{min(r.Min, part.Min), max(r.Max, part.Max)}
			}
		}
		return r, false
	case OpEq, OpLt, OpLe, OpGt, OpGe:
		if e.Args[1].isConst() && e.Args[0].Type == e.Args[1].Type {
			return b.timesOfComparison(e.Op, e.Args[0], e.Args[1].Value)
		}
	}
	return AllTime, false
}

// timesOfComparison solves f op limit for the time. Where f only rises or only
// falls, bisection finds the ends with the very evaluator that would have
// filtered the events, so no function needs an inverse.
func (b *builder) timesOfComparison(op Op, f *Expr, limit value.Value) (Range, bool) {
	var reaches, passes int64 // the first times at which f is at the limit or past it, and past it
	switch direction := slope(f); {
	case f.IsTime():
		if limit.Nanos() == math.MaxInt64 || limit.Nanos() == math.MinInt64 {
			if op.holds(value.Order(value.Time(0), limit)) {
				return AllTime, true
			}
			return NoTime, true
		}
		reaches, passes = limit.Nanos(), limit.Nanos()+1
	case direction == 0:
		return b.timesOfLocalComparison(op, f, limit), false
	case at(f, eventTimes.Min).IsNull() || at(f, eventTimes.Max).IsNull():
		return AllTime, false
	default:
		if direction < 0 {
			op = mirrored[op]
		}
		order := func(t int64) int {
			if c, ok := value.Compare(at(f, t), limit); ok && !b.earlier {
				return direction * c
			}
			return direction * value.Order(at(f, t), limit) // It breaks the tie between '1 month' and '30 days'.
		}
		reaches = firstTime(func(t int64) bool { return order(t) >= 0 })
		passes = firstTime(func(t int64) bool { return order(t) > 0 })
	}
	return timesWhere(op, reaches, passes), true
}

// timesWhere solves "f op limit", given the first time at which a rising f is at the limit or past it, and the first past it.
func timesWhere(op Op, reaches, passes int64) Range {
	switch op {
	case OpEq:
		return Range{reaches, passes - 1}
	case OpLt:
		return Range{math.MinInt64, reaches - 1}
	case OpLe:
		return Range{math.MinInt64, passes - 1}
	case OpGt:
		return Range{passes, math.MaxInt64}
	}
	return Range{reaches, math.MaxInt64}
}

// at evaluates a function of the time alone. Fields have no slots yet, so the time's is 0.
func at(f *Expr, t int64) value.Value {
	var w Warnings
	row := [...]value.Value{value.Time(t)}
	return f.Eval(row[:], &w)
}

// firstTime returns the first event time from which on holds is true, or one past the last.
func firstTime(holds func(int64) bool) int64 {
	low, high := eventTimes.Min, eventTimes.Max+1
	for low < high {
		if middle := low + (high-low)/2; holds(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// slope returns 1 if e is a function of the event's time that never falls, -1
// if it is one that never rises, and 0 if that is not known.
func slope(e *Expr) int {
	switch {
	case e.IsTime():
		return 1
	case e.Op == OpCall && e.fn.rising:
		return slope(e.Args[0])
	case (e.Op == OpAdd || e.Op == OpSub) && e.temporal:
		// Adding months is not monotonic: late on January 30 lands after early on the 31st.
		switch left, right := e.Args[0], e.Args[1]; {
		case right.isConst() && right.Value.Months() == 0:
			return slope(left)
		case left.isConst() && left.Value.Months() == 0 && e.Op == OpAdd:
			return slope(right)
		case left.isConst() && left.Value.Months() == 0:
			return -slope(right)
		}
	}
	return 0
}

// where translates a condition, and splits it into a time range and the rest.
func (t *translator) where(node *pg.Node) (Range, *Expr) {
	if node == nil {
		return AllTime, nil
	}
	t.noAggregates = "WHERE"
	condition := t.only(t.expr(node), tBool, "WHERE")
	t.noAggregates = ""

	times := AllTime
	var rest []*Expr
	for _, term := range conjuncts(nil, t.withoutNot(condition, false)) {
		r, exact := t.timesOf(term)
		times = times.Intersect(r)
		if !exact {
			rest = append(rest, term)
		}
	}
	if filter := t.logic(OpAnd, rest...); filter.Value != value.Bool(true) {
		return times, filter
	}
	return times, nil
}
