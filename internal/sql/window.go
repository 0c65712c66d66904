package sql

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// WindowStart returns the earliest time that the plan asks about, and false if it has no lower bound on time.
// Where WHERE has none, the bounds in an aggregate's FILTER or a CASE count, as in count(*) FILTER (WHERE time > x).
func (p *Plan) WindowStart() (start int64, bounded bool) {
	if p.Range.Empty() {
		return 0, false
	}
	if p.Range.Min > EventTimes.Min {
		return p.Range.Min, true
	}
	if len(p.InnerStarts) == 0 {
		return 0, false
	}
	return slices.Min(p.InnerStarts), true
}

// ConditionStarts returns the lower bounds that hold for only some events or groups: those on time under an OR in WHERE,
// and those on max(time) or min(time) in HAVING. They leave WindowStart as it is.
func (p *Plan) ConditionStarts() []int64 {
	isExtreme := func(e *Expr) bool {
		i := e.Slot - len(p.Keys)
		return e.Op == OpSlot && i >= 0 && i < len(p.Aggs) && (p.Aggs[i].Func == AggMax || p.Aggs[i].Func == AggMin) && p.Aggs[i].Arg.IsTime()
	}
	return appendStarts(appendStarts(nil, p.Filter, (*Expr).IsTime), p.Having, isExtreme)
}

func appendStarts(starts []int64, e *Expr, isTime func(*Expr) bool) []int64 {
	switch {
	case e == nil:
	case e.Op == OpAnd || e.Op == OpOr:
		for _, arg := range e.Args {
			starts = appendStarts(starts, arg, isTime)
		}
	case (e.Op == OpGt || e.Op == OpGe) && e.Args[1].IsConst() && e.Args[1].Value.Type() == value.TypeTime && isTime(e.Args[0]):
		if start := e.Args[1].Value.Nanos(); start > EventTimes.Min && start < EventTimes.Max {
			starts = append(starts, start)
		}
	}
	return starts
}
