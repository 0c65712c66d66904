package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxLeaders is the most rows that a top N may need and still count as one.
	maxLeaders = 4096
	// roundingMargin is far more than adding up any number of bounds can lose.
	roundingMargin = 1e-9
)

// ranking is the count or sum in which a group must score high to be in the answer.
type ranking struct {
	aggregate  int
	nullsFirst bool
}

// rankingOf finds one in a plan's ORDER BY and LIMIT, or else in its HAVING. It also
// returns the bar that the plan sets. Every aggregate must be able to encode only some groups.
func rankingOf(plan *sql.Plan) (r ranking, b bar, ok bool) {
	if len(plan.Keys) == 0 || plan.Distinct || slices.ContainsFunc(plan.Aggs, func(agg *sql.Agg) bool {
		return !addsUp(agg) && agg.Func != sql.AggAvg && agg.Func != sql.AggMin && agg.Func != sql.AggMax
	}) {
		return r, b, false
	}
	ranks := func(e *sql.Expr) bool {
		return e.Op == sql.OpSlot && e.Slot >= len(plan.Keys) && addsUp(plan.Aggs[e.Slot-len(plan.Keys)])
	}
	if needed := rowsNeeded(plan); needed > 0 && needed <= maxLeaders && len(plan.OrderBy) > 0 {
		if first := plan.OrderBy[0]; first.Desc && ranks(first.Expr) {
			r, b.needed, ok = ranking{first.Expr.Slot - len(plan.Keys), first.NullsFirst}, needed, true
		}
	}
	conditions := []*sql.Expr{plan.Having}
	if plan.Having != nil && plan.Having.Op == sql.OpAnd {
		conditions = plan.Having.Args
	}
	for _, c := range conditions {
		if c == nil || c.Op != sql.OpGt && c.Op != sql.OpGe || !ranks(c.Args[0]) || c.Args[1].Op != sql.OpConst || !c.Args[1].Value.IsNumber() {
			continue
		}
		floor, aggregate := c.Args[1].Value.Float(), c.Args[0].Slot-len(plan.Keys)
		if floor > b.score && floor < 1e290 && (!ok || aggregate == r.aggregate) {
			r.aggregate, b.score, ok = aggregate, floor, true
		}
	}
	return r, b, ok
}

func addsUp(agg *sql.Agg) bool {
	return agg.Func == sql.AggCountRows || agg.Func == sql.AggCount || agg.Func == sql.AggSum
}

// rankBy sets score. A group with a lower one comes later, if the higher is above zero.
func (g *groups) rankBy(r ranking) {
	var a accumulator = g.aggregates[r.aggregate].aggregator
	if f, ok := a.(*feeder); ok {
		a = f.collector
	}
	switch g.ranking = r; a := a.(type) {
	case *rowCounter:
		g.score = func(id uint32) float64 { return float64(a.counts[id]) }
	case *counter:
		g.score = func(id uint32) float64 { return float64(a.counts[id]) }
	case *summer:
		g.score = func(id uint32) float64 {
			if r.nullsFirst && a.sums.Count(id) == 0 {
				return math.Inf(1)
			}
			return a.sums.Float(id)
		}
	}
}

// ceilingOf returns the most that a part with some score, or no part at all, adds
// to a group's. A sum that might overflow is always looked at, as it is an error.
func ceilingOf(score float64) float64 {
	if math.Abs(score) > 1e290 {
		return math.Inf(1)
	}
	return max(score, 0)
}

// below reports whether a sum of ceilings is surely below a score.
func below(ceilings, score float64) bool { return ceilings*(1+roundingMargin) < score }

// bar is a score below which no group is in the answer: what HAVING asks for, or
// that of a top N's last row, as far as it is known. At zero it rules out nothing.
type bar struct {
	score  float64
	needed int // zero without a top N
	scores []float64
	raised bool // since settle
}

// offer takes the score of a group that HAVING keeps.
func (b *bar) offer(score float64) {
	if b.needed > 0 && score > b.score {
		if b.scores, b.raised = append(b.scores, score), true; len(b.scores) >= 2*b.needed+32 {
			b.settle()
		}
	}
}

func (b *bar) settle() float64 {
	if b.raised && len(b.scores) >= b.needed {
		slices.SortFunc(b.scores, func(x, y float64) int { return cmp.Compare(y, x) })
		b.scores, b.score, b.raised = b.scores[:b.needed], b.scores[b.needed-1], false
	}
	return b.score
}
