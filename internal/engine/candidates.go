package engine

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file finds the groups that a plan with a ranking can return, without
// knowing all about the others: what lies in unopened pages (pages.go), and what
// other nodes left out. For those it has bounds. Scores are floats, and serve only
// to rule groups out, by a margin. The rest are then ordered exactly.

const (
	// A pruned top N has the groups that score more than its threshold, over this.
	candidateShare = 4
	// minPrunedGroups is how many groups are cheap enough to send as they are.
	minPrunedGroups      = 512
	hurryMinPrunedGroups = 16
)

// survey is the outcome of opening the pages that matter.
type survey struct {
	// threshold is that of the groups that were counted.
	threshold float64
	// held is as from heldBounds, and closed says whether any of it is left.
	held   []float64
	closed bool
}

// inClosedPage reports whether more of a group may lie in a page.
func (s *survey) inClosedPage(g *groups, group uint32) (number uint32, closed bool) {
	if len(s.held) == 0 {
		return 0, false
	}
	ref, isStub := dict.StubRef(g.table.Own.Key(group))
	number = (ref - dict.SharedRef) / topk.PageWidth
	return number, isStub && int(number) < len(s.held) && s.held[number] >= 0
}

// survey opens pages, the most promising first, until what any group in the others
// can score is enough below the threshold. Only the groups that count go towards that.
func (g *groups) survey(ctx context.Context, b topk.Threshold, counts func(group uint32) bool, enough func(upperBound, threshold float64) bool) (s survey) {
	s.held = g.heldBounds()
	upperBounds := make([]float64, len(s.held))
	offer := func(group uint32) {
		if score := g.score(group); b.Needed > 0 && score > b.Score && counts(group) {
			b.Offer(score)
		}
	}
	for group := range uint32(g.len()) {
		if number, closed := s.inClosedPage(g, group); closed {
			upperBounds[number] = max(upperBounds[number], topk.UpperBoundOf(g.score(group)))
		} else {
			offer(group)
		}
	}
	var order []uint32
	for number, held := range s.held {
		if held >= 0 {
			upperBounds[number] += held
			order = append(order, uint32(number))
		}
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(upperBounds[b], upperBounds[a]) })
	for _, number := range order {
		s.closed = enough(upperBounds[number], b.Resolve())
		if s.closed {
			g.env.Shortcuts |= agg.SkippedPages
			break
		}
		g.openPage(number)
		g.env.Fail(ctx.Err())
		if !g.env.Charge(0) {
			break
		}
		s.held[number] = -1
		stubs, first := g.table.Stubs, int(number)*topk.PageWidth
		for _, stub := range stubs[min(first, len(stubs)):min(first+topk.PageWidth, len(stubs))] {
			if stub != 0 {
				offer(stub - 1)
			}
		}
	}
	s.threshold = b.Resolve()
	return s
}

// candidates returns the groups to put in a pruned encoding, and the most that any
// other scores. If it would leave out few, it returns nil and -1, for all of them.
func (g *groups) candidates(share float64, whole map[uint32]bool) (ids []uint32, cut float64) {
	least := minPrunedGroups
	if g.env.Hurry {
		least = hurryMinPrunedGroups
	}
	var s survey
	if len(g.indexes) > 0 || g.len() >= least {
		finite := func(group uint32) bool { return !math.IsInf(topk.UpperBoundOf(g.score(group)), 0) }
		s = g.survey(context.Background(), topk.Threshold{Score: g.goal.Score * share, Needed: g.goal.Needed}, finite, func(upperBound, threshold float64) bool { return topk.Below(upperBound, threshold/candidateShare) })
	}
	cut, ids = s.threshold/candidateShare, []uint32{}
	for group := range uint32(g.len()) {
		_, closed := s.inClosedPage(g, group)
		if !closed && !topk.Below(topk.UpperBoundOf(g.score(group)), cut) || whole != nil && whole[group] {
			ids = append(ids, group)
		}
	}
	if !s.closed && len(ids) >= g.len()/2 {
		return nil, -1
	}
	g.env.Shortcuts |= agg.CandidatesOnly
	return ids, cut
}

// contenders returns groups among which the top N is. Each has all of its rows,
// unless g.env.unproven says otherwise.
func (g *groups) contenders(ctx context.Context, asked *Ask) []uint32 {
	o, named := &g.omissions, g.named(asked.Whole)
	isWhole := func(group uint32) bool {
		_, whole := o.Missing(group)
		return whole || named[group]
	}
	row, having := g.newRow(), g.partial.plan.Having
	isKept := func(group uint32) bool {
		row.moveTo(group)
		row.err = nil // It comes up again if the group is a contender.
		return isWhole(group) && (having == nil || row.eval(having, new(sql.Warnings)).Bool() && row.err == nil)
	}
	s := g.survey(ctx, g.goal, isKept, func(upperBound, threshold float64) bool { return topk.Below(upperBound+o.Bound, threshold) })
	ids, unsure := []uint32{}, []uint32{}
	for group := range uint32(g.len()) {
		score := g.score(group)
		if topk.Below(topk.UpperBoundOf(score)+o.Bound, s.threshold) {
			continue
		}
		if _, closed := s.inClosedPage(g, group); closed {
			continue
		}
		if most, _ := o.Missing(group); isWhole(group) {
			ids = append(ids, group)
		} else if !topk.Below(topk.UpperBoundOf(score)+most, s.threshold) {
			unsure = append(unsure, group)
		}
	}
	if len(unsure) > 0 || o.Parts > 0 && !topk.Below(o.Bound, s.threshold) {
		g.markUnproven(append(unsure, ids...))
	}
	return ids
}

// markUnproven names those of the groups that the next try is likely to need. A
// mistake here costs only another try.
func (g *groups) markUnproven(groups []uint32) {
	o, likely := &g.omissions, g.goal
	for _, group := range groups {
		if score := g.score(group); !math.IsInf(score, 0) {
			likely.Offer(score)
		}
	}
	for _, group := range groups {
		if most, _ := o.Missing(group); topk.UpperBoundOf(g.score(group))+most >= 0.9*likely.Resolve() {
			g.env.Unproven.Add(group)
		}
	}
	g.env.Unproven.Hopeless = g.env.Unproven.Hopeless || len(g.env.Unproven.Groups) == 0 || !topk.Below(o.Bound, likely.Resolve())
}

// rankBy sets score.
func (g *groups) rankBy(r topk.Ranking) {
	g.ranking, g.score = r, agg.ScoreOf(g.aggregates[r.Aggregate].Aggregator, r.NullsFirst)
}
