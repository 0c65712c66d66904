package sql

import "slices"

// AssertWellFormed panics unless a node is as the comments on its Op say. Evaluation and the
// engine's kernels take that on trust, and would give wrong answers. A panic fails only its query.
func (e *Expr) AssertWellFormed() {
	isBool := func(arg *Expr) bool { return arg.Type == tBool }
	varies := func(arg *Expr) bool { return !arg.IsConst() }
	var ok bool
	switch n := len(e.Args); e.Op {
	case OpConst, OpSlot:
		ok = n == 0
	case OpAnd, OpOr:
		ok = n >= 2 && !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !isBool(arg) })
	case OpCase:
		ok = n%2 == 1
	case OpCoalesce:
		ok = n > 0
	case OpIsNull:
		ok = n == 1
	case OpNot:
		ok = n == 1 && isBool(e.Args[0])
	case OpIn, OpByType:
		ok = n >= 2 && (e.InSet != nil || e.Readings != nil) && !slices.ContainsFunc(e.Args[1:], varies)
	case OpCall:
		ok = n <= 3 && e.Fn != nil
	case OpAggregate:
	default:
		ok = n == 2
	}
	if !ok {
		panic("sql: a malformed expression was planned: " + Abbreviate(e.String()))
	}
}

// AssertWellFormed is the same for what the comments on a Plan's fields say.
func (p *Plan) AssertWellFormed() {
	within := func(e *Expr, slots int) bool { return e == nil || len(e.Slots) == 0 || e.Slots[len(e.Slots)-1] < slots }
	fields, results := len(p.Fields), len(p.Keys)+len(p.Aggs)
	ok := !(p.Grouped && p.Star) && (p.Grouped || len(p.Aggs) == 0) && within(p.Filter, fields) && within(p.Having, results)
	for _, key := range p.Keys {
		ok = ok && within(key, fields)
	}
	for _, agg := range p.Aggs {
		ok = ok && within(agg.Arg, fields) && within(agg.Filter, fields) && (agg.Arg == nil) == (agg.Func == AggCountRows)
	}
	for _, c := range p.Columns {
		ok = ok && within(c.Expr, results) && (c.Expr != nil || p.Star)
	}
	for _, key := range p.OrderBy {
		ok = ok && within(key.Expr, results)
	}
	if !ok {
		panic("sql: a plan reads a slot that it lacks, or groups what it can't")
	}
}
