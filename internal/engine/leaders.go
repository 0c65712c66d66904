package engine

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// This file finds the groups that a plan with a ranking can return, without
// knowing all about the others: what lies in unopened pages (pages.go), and what
// other nodes left out. For those it has bounds. Scores are floats, and serve only
// to rule groups out, by a margin. The rest are then ordered exactly.

const (
	// An abridged top N has the groups that score more than its bar, over this.
	leaderShare = 4
	// minAbridgedGroups is how many groups are cheap enough to send as they are.
	minAbridgedGroups      = 512
	hurryMinAbridgedGroups = 16
)

// omissions is what abridged encodings have left out of the groups.
type omissions struct {
	// parts is how many of them left any out, and bound the most that this adds to a score.
	parts uint32
	bound float64
	// By group: how many of those parts are all there, and how much of bound it cannot get.
	whole   []uint32
	covered []float64
}

// missing returns the most that a group's score lacks, and whether it lacks nothing at all.
func (o *omissions) missing(group uint32) (most float64, whole bool) {
	if int(group) >= len(o.whole) {
		return o.bound, o.parts == 0
	}
	if o.whole[group] == o.parts {
		return 0, true
	}
	return max(o.bound-o.covered[group], 0) + o.bound*roundingMargin, false
}

// append writes them for some groups, the rest of which score at most cut, which
// is negative if there are no others.
func (o *omissions) append(dst []byte, groups iter.Seq[uint32], cut float64) []byte {
	if dst = wire.AppendBool(dst, o.parts > 0 || cut >= 0); o.parts == 0 && cut < 0 {
		return dst
	}
	dst = wire.AppendUint64(dst, math.Float64bits(o.bound+max(cut, 0)))
	for group := range groups {
		most, whole := o.missing(group)
		if dst = wire.AppendBool(dst, whole); !whole {
			dst = wire.AppendUint64(dst, math.Float64bits(most))
		}
	}
	return dst
}

func (o *omissions) merge(in *input, ids []uint32, groups int) {
	if !in.Bool() {
		return
	}
	readBound := func() float64 {
		x := math.Float64frombits(in.Uint64())
		if !(x >= 0 && x <= math.MaxFloat64) {
			in.Fail()
		}
		return x
	}
	bound := readBound()
	o.parts, o.bound = o.parts+1, o.bound+bound
	o.whole, o.covered = extend(o.whole, groups), extend(o.covered, groups)
	for _, group := range ids {
		if o.covered[group] += bound; in.Bool() {
			o.whole[group]++
		} else {
			o.covered[group] -= readBound()
		}
	}
}

// survey is the outcome of opening the pages that matter.
type survey struct {
	// bar is that of the groups that were counted.
	bar float64
	// held is as from heldCeilings, and closed says whether any of it is left.
	held   []float64
	closed bool
}

// inClosedPage reports whether more of a group may lie in a page.
func (s *survey) inClosedPage(g *groups, group uint32) (number uint32, closed bool) {
	if len(s.held) == 0 {
		return 0, false
	}
	ref, isStub := stubRef(g.table.own.key(group))
	number = (ref - sharedRef) / pageWidth
	return number, isStub && int(number) < len(s.held) && s.held[number] >= 0
}

// survey opens pages, the most promising first, until what any group in the others
// can score is enough below the bar. Only the groups that count go towards that.
func (g *groups) survey(ctx context.Context, b bar, counts func(group uint32) bool, enough func(ceiling, bar float64) bool) (s survey) {
	s.held = g.heldCeilings()
	ceilings := make([]float64, len(s.held))
	offer := func(group uint32) {
		if score := g.score(group); b.needed > 0 && score > b.score && counts(group) {
			b.offer(score)
		}
	}
	for group := range uint32(g.len()) {
		if number, closed := s.inClosedPage(g, group); closed {
			ceilings[number] = max(ceilings[number], ceilingOf(g.score(group)))
		} else {
			offer(group)
		}
	}
	var order []uint32
	for number, held := range s.held {
		if held >= 0 {
			ceilings[number] += held
			order = append(order, uint32(number))
		}
	}
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(ceilings[b], ceilings[a]) })
	for _, number := range order {
		if s.closed = enough(ceilings[number], b.settle()); s.closed {
			g.partial.shortcuts |= SkippedPages
			break
		}
		g.openPage(number)
		if g.partial.fail(ctx.Err()); !g.partial.charge(0) {
			break
		}
		s.held[number] = -1
		stubs, first := g.table.stubs, int(number)*pageWidth
		for _, stub := range stubs[min(first, len(stubs)):min(first+pageWidth, len(stubs))] {
			if stub != 0 {
				offer(stub - 1)
			}
		}
	}
	s.bar = b.settle()
	return s
}

// leaders returns the groups to put in an abridged encoding, and the most that any
// other scores. If it would leave out few, it returns nil and -1, for all of them.
func (g *groups) leaders(share float64, whole map[uint32]bool) (ids []uint32, cut float64) {
	least := minAbridgedGroups
	if g.partial.shared.hurry {
		least = hurryMinAbridgedGroups
	}
	var s survey
	if len(g.books) > 0 || g.len() >= least {
		finite := func(group uint32) bool { return !math.IsInf(ceilingOf(g.score(group)), 0) }
		s = g.survey(context.Background(), bar{score: g.goal.score * share, needed: g.goal.needed}, finite, func(ceiling, bar float64) bool { return below(ceiling, bar/leaderShare) })
	}
	cut, ids = s.bar/leaderShare, []uint32{}
	for group := range uint32(g.len()) {
		_, closed := s.inClosedPage(g, group)
		if !closed && !below(ceilingOf(g.score(group)), cut) || whole != nil && whole[group] {
			ids = append(ids, group)
		}
	}
	if !s.closed && len(ids) >= g.len()/2 {
		return nil, -1
	}
	g.partial.shortcuts |= LeadersOnly
	return ids, cut
}

// contenders returns groups among which the top N is. Each has all of its rows,
// unless g.doubts says otherwise.
func (g *groups) contenders(ctx context.Context, asked *Ask) []uint32 {
	o, named := &g.omissions, g.named(asked.Whole)
	isWhole := func(group uint32) bool {
		_, whole := o.missing(group)
		return whole || named[group]
	}
	row, having := g.newRow(), g.partial.plan.Having
	isKept := func(group uint32) bool {
		row.moveTo(group)
		row.err = nil // It comes up again if the group is a contender.
		return isWhole(group) && (having == nil || row.eval(having, new(sql.Warnings)).Bool() && row.err == nil)
	}
	s := g.survey(ctx, g.goal, isKept, func(ceiling, bar float64) bool { return below(ceiling+o.bound, bar) })
	ids, unsure := []uint32{}, []uint32{}
	for group := range uint32(g.len()) {
		score := g.score(group)
		if below(ceilingOf(score)+o.bound, s.bar) {
			continue
		}
		if _, closed := s.inClosedPage(g, group); closed {
			continue
		}
		if most, _ := o.missing(group); isWhole(group) {
			ids = append(ids, group)
		} else if !below(ceilingOf(score)+most, s.bar) {
			unsure = append(unsure, group)
		}
	}
	if len(unsure) > 0 || o.parts > 0 && !below(o.bound, s.bar) {
		g.doubtLeaders(append(unsure, ids...))
	}
	return ids
}

// doubtLeaders names those of the groups that the next try is likely to need. A
// mistake here costs only another try.
func (g *groups) doubtLeaders(groups []uint32) {
	o, likely := &g.omissions, g.goal
	for _, group := range groups {
		if score := g.score(group); !math.IsInf(score, 0) {
			likely.offer(score)
		}
	}
	for _, group := range groups {
		if most, _ := o.missing(group); ceilingOf(g.score(group))+most >= 0.9*likely.settle() {
			g.doubts.add(group)
		}
	}
	g.doubts.hopeless = g.doubts.hopeless || len(g.doubts.groups) == 0 || !below(o.bound, likely.settle())
}
