package bind

import (
	"math"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// withoutNot returns e, or its negation, with NOT moved in past AND, OR and
// comparisons. That holds under NULL logic too.
func (b *builder) withoutNot(e *sql.Expr, negate bool) *sql.Expr {
	switch {
	case e.Op == sql.OpNot:
		return b.withoutNot(e.Args[0], !negate)
	case e.Op == sql.OpAnd || e.Op == sql.OpOr:
		args := sql.Map(e.Args, func(arg *sql.Expr) *sql.Expr { return b.withoutNot(arg, negate) })
		if (e.Op == sql.OpAnd) != negate {
			return b.logic(sql.OpAnd, args...)
		}
		return b.logic(sql.OpOr, args...)
	case negate && e.Op >= sql.OpEq && e.Op <= sql.OpGe:
		return b.operator(sql.Expr{Op: negated[e.Op], Type: tBool, Args: e.Args, Lenient: e.Lenient})
	}
	return b.notIf(negate, e)
}

// conjuncts appends the terms that must all be true for e to be.
func conjuncts(terms []*sql.Expr, e *sql.Expr) []*sql.Expr {
	if e.Op != sql.OpAnd {
		return append(terms, e)
	}
	for _, arg := range e.Args {
		terms = conjuncts(terms, arg)
	}
	return terms
}

// timesOf returns a range outside of which the condition e is never true. If
// exact, it is also true everywhere inside.
func (b *builder) timesOf(e *sql.Expr) (r sql.Range, exact bool) {
	switch e.Op {
	case sql.OpConst:
		if e.Value.Bool() {
			return sql.AllTime, true
		}
		return sql.NoTime, true
	case sql.OpAnd:
		r, exact = sql.AllTime, true
		for _, arg := range e.Args {
			part, partExact := b.timesOf(arg)
			r, exact = r.Intersect(part), exact && partExact
		}
		return r, exact
	case sql.OpOr:
		r = sql.NoTime
		for _, arg := range e.Args {
			if part, _ := b.timesOf(arg); !part.Empty() {
				r = sql.Range{Min: min(r.Min, part.Min), Max: max(r.Max, part.Max)}
			}
		}
		return r, false
	case sql.OpEq, sql.OpLt, sql.OpLe, sql.OpGt, sql.OpGe:
		if e.Args[1].IsConst() && e.Args[0].Type == e.Args[1].Type {
			return b.timesOfComparison(e.Op, e.Args[0], e.Args[1].Value)
		}
	}
	return sql.AllTime, false
}

// timesOfComparison solves f op limit for the time. Where f only rises or only
// falls, bisection finds the ends with the very evaluator that would have
// filtered the events, so no function needs an inverse.
func (b *builder) timesOfComparison(op sql.Op, f *sql.Expr, limit value.Value) (sql.Range, bool) {
	var reaches, passes int64 // the first times at which f is at the limit or past it, and past it
	switch direction := functions.Slope(f); {
	case f.IsTime():
		if limit.Nanos() == math.MaxInt64 || limit.Nanos() == math.MinInt64 {
			if op.Holds(value.Order(value.Time(0), limit)) {
				return sql.AllTime, true
			}
			return sql.NoTime, true
		}
		reaches, passes = limit.Nanos(), limit.Nanos()+1
	case direction == 0:
		return b.timesOfLocalComparison(op, f, limit), false
	case at(f, sql.EventTimes.Min).IsNull() || at(f, sql.EventTimes.Max).IsNull():
		return sql.AllTime, false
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
	return TimesWhere(op, reaches, passes), true
}

// TimesWhere solves "f op limit", given the first time at which a rising f is at the limit or past it, and the first past it.
func TimesWhere(op sql.Op, reaches, passes int64) sql.Range {
	switch op {
	case sql.OpEq:
		return sql.Range{Min: reaches, Max: passes - 1}
	case sql.OpLt:
		return sql.Range{Min: math.MinInt64, Max: reaches - 1}
	case sql.OpLe:
		return sql.Range{Min: math.MinInt64, Max: passes - 1}
	case sql.OpGt:
		return sql.Range{Min: passes, Max: math.MaxInt64}
	}
	return sql.Range{Min: reaches, Max: math.MaxInt64}
}

// at evaluates a function of the time alone. Fields have no slots yet, so the time's is 0.
func at(f *sql.Expr, t int64) value.Value {
	var w sql.Warnings
	row := [...]value.Value{value.Time(t)}
	return f.Eval(row[:], &w)
}

// firstTime returns the first event time from which on holds is true, or one past the last.
func firstTime(holds func(int64) bool) int64 {
	low, high := sql.EventTimes.Min, sql.EventTimes.Max+1
	for low < high {
		if middle := low + (high-low)/2; holds(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// Where translates a condition, and splits it into a time range and the rest.
func (t *Binder) Where(node *pg.Node) (sql.Range, *sql.Expr) {
	if node == nil {
		return sql.AllTime, nil
	}
	t.NoAggregates = "WHERE"
	condition := t.Only(t.Bind(node), tBool, "WHERE")
	t.NoAggregates = ""

	times := sql.AllTime
	var rest []*sql.Expr
	for _, term := range conjuncts(nil, t.withoutNot(t.Shown(condition), false)) {
		r, exact := t.timesOf(term)
		times = times.Intersect(r)
		if !exact {
			rest = append(rest, term)
		}
	}
	if filter := t.logic(sql.OpAnd, rest...); filter.Value != value.Bool(true) {
		return times, filter
	}
	return times, nil
}

// InnerStarts returns the lower bounds on time in the conditions within some aggregates.
func (b *builder) InnerStarts(aggs []*sql.Agg) (starts []int64) {
	seen := map[*sql.Expr]bool{}
	var visit func(e *sql.Expr)
	visit = func(e *sql.Expr) {
		if e == nil || seen[e] {
			return
		}
		seen[e] = true
		if e.Op >= sql.OpEq && e.Op <= sql.OpGe {
			if r, _ := b.timesOf(e); !r.Empty() && r.Min > sql.EventTimes.Min {
				starts = append(starts, r.Min)
			}
		}
		for _, arg := range e.Args {
			visit(arg)
		}
	}
	for _, agg := range aggs {
		visit(agg.Filter)
		visit(agg.Arg)
	}
	return starts
}
