package bind

import (
	"github.com/lanternwatch/shardlog/internal/sql"
)

// These are the aggregates that a scan computes below a join.

func init() {
	composedAggregates[sql.PartialSumFunction] = func(t *Binder, c aggregateCall) *sql.Expr {
		t.expectArguments(c, 1)
		return t.Aggregated(sql.AggMoments, t.Coerce(c.args[0], tNumber, "sum"), c.filter)
	}
}

// StateOf returns the sql.AggState from which the call of an aggregate can be finished, or nil unless one will do.
func StateOf(call *sql.Expr) *sql.Agg {
	states := map[sql.Agg]bool{}
	var visit func(*sql.Expr)
	visit = func(e *sql.Expr) {
		if a := e.Agg; a != nil {
			states[sql.Agg{Func: sql.AggState, Of: a.Func, Arg: a.Arg, Filter: a.Filter, Weight: a.Weight}] = true
			return
		}
		for _, arg := range e.Args {
			visit(arg)
		}
	}
	visit(call)
	for s := range states {
		if len(states) == 1 && (s.Of == sql.AggCountDistinct || s.Of >= sql.AggPercentileDisc && s.Of < sql.AggCollect) {
			return &s
		}
	}
	return nil
}
