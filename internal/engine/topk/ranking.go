// Package topk has the bounds that let a top N leave most groups unmerged, in the manner of
// Fagin's threshold algorithm: a Threshold that a group must reach, a PageIndex with an upper
// bound for each page of a kept result, and the Omissions of other nodes' pruned replies.
package topk

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// maxTopN is the most rows that a top N may need and still count as one.
	maxTopN = 4096
	// roundingMargin is far more than adding up any number of bounds can lose.
	roundingMargin = 1e-9
)

// Ranking is the count or sum in which a group must score high to be in the answer.
type Ranking struct {
	Aggregate  int
	NullsFirst bool
}

// RankingOf finds one in a plan's ORDER BY and LIMIT, or else in its HAVING. It also
// returns the threshold that the plan sets. Every aggregate must be able to encode only some groups.
func RankingOf(plan *sql.Plan) (r Ranking, b Threshold, ok bool) {
	if len(plan.Keys) == 0 || plan.Distinct || slices.ContainsFunc(plan.Aggs, func(agg *sql.Agg) bool {
		return !addsUp(agg) && agg.Func != sql.AggAvg && agg.Func != sql.AggMin && agg.Func != sql.AggMax
	}) {
		return r, b, false
	}
	ranks := func(e *sql.Expr) bool {
		return e.Op == sql.OpSlot && e.Slot >= len(plan.Keys) && addsUp(plan.Aggs[e.Slot-len(plan.Keys)])
	}
	if needed := RowsNeeded(plan); needed > 0 && needed <= maxTopN && len(plan.OrderBy) > 0 {
		if first := plan.OrderBy[0]; first.Desc && ranks(first.Expr) {
			r, b.Needed, ok = Ranking{first.Expr.Slot - len(plan.Keys), first.NullsFirst}, needed, true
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
		if floor > b.Score && floor < 1e290 && (!ok || aggregate == r.Aggregate) {
			r.Aggregate, b.Score, ok = aggregate, floor, true
		}
	}
	return r, b, ok
}

func addsUp(agg *sql.Agg) bool {
	return agg.Func == sql.AggCountRows || agg.Func == sql.AggCount || agg.Func == sql.AggSum && agg.Weight == nil
}

// UpperBoundOf returns the most that a part with some score, or no part at all, adds
// to a group's. A sum that might overflow is always looked at, as it is an error.
func UpperBoundOf(score float64) float64 {
	if math.Abs(score) > 1e290 {
		return math.Inf(1)
	}
	return max(score, 0)
}

// Below reports whether a sum of upper bounds is surely below a score.
func Below(upperBounds, score float64) bool { return upperBounds*(1+roundingMargin) < score }

// Threshold is a score below which no group is in the answer: what HAVING asks for, or
// that of a top N's last row, as far as it is known. At zero it rules out nothing.
type Threshold struct {
	Score  float64
	Needed int // zero without a top N
	scores []float64
	raised bool // since Resolve
}

// Offer takes the score of a group that HAVING keeps.
func (b *Threshold) Offer(score float64) {
	if b.Needed > 0 && score > b.Score {
		b.scores, b.raised = append(b.scores, score), true
		if len(b.scores) >= 2*b.Needed+32 {
			b.Resolve()
		}
	}
}

// Resolve raises Score as far as the offers so far allow, and returns it.
func (b *Threshold) Resolve() float64 {
	if b.raised && len(b.scores) >= b.Needed {
		slices.SortFunc(b.scores, func(x, y float64) int { return cmp.Compare(y, x) })
		b.scores, b.Score, b.raised = b.scores[:b.Needed], b.scores[b.Needed-1], false
	}
	return b.Score
}

// RowsNeeded returns how many of the first rows OFFSET and LIMIT can reach.
func RowsNeeded(plan *sql.Plan) int {
	const all = math.MaxInt / 4
	if plan.Limit == sql.NoLimit {
		return all
	}
	return int(min(min(plan.Offset, all)+min(plan.Limit, all), all))
}
