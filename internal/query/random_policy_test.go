package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// randomPolicy gives orders that follow from nothing. Many are wasteful, and some make no sense. It embeds no other
// policy, so a new kind of order does not compile until it is random too. Its odds only keep views alive for long enough to be tested.
type randomPolicy struct {
	mu  sync.Mutex
	rng *rand.Rand
	// now is the stage's clock. Orders are about the minutes before it, where the rows are.
	now func() int64
}

// below returns a number from 0 up to but not including n, or 0 if there is none.
func (p *randomPolicy) below(n int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rng.IntN(max(n, 1))
}

func (p *randomPolicy) oneIn(n int) bool { return p.below(n) == 0 }

// some picks each index below n with odds of one in so many.
func (p *randomPolicy) some(n, oneIn int) (picked []int) {
	for i := range n {
		if p.oneIn(oneIn) {
			picked = append(picked, i)
		}
	}
	return picked
}

// between returns a time from so many seconds after t to so many. It is a whole second, a whole millisecond as events' times
// are, or neither.
func (p *randomPolicy) between(t int64, from, to int) int64 {
	t += int64(from)*second + int64(p.below((to-from)*int(second)))
	return t - t%[]int64{second, int64(time.Millisecond), 1}[p.below(3)]
}

func (p *randomPolicy) width() int64 {
	return []int64{second, second, 5 * second, 5 * second, 15 * second, 60 * second, 7*second + 1, second / 4}[p.below(8)]
}

// times returns a cell or any other range, mostly before t.
func (p *randomPolicy) times(t int64) sql.Range {
	start := p.between(t, -[]int{20, 60, 300}[p.below(3)], 1)
	if p.oneIn(2) {
		return grid.Cell(start, p.width())
	}
	return sql.Range{Min: start, Max: p.between(start, -1, 30) - int64(p.below(2))}
}

func (p *randomPolicy) Admit(*policy.View, policy.Candidate, *policy.Capacity, policy.Moment) policy.Admission {
	return []policy.Admission{policy.Admitted, policy.Admitted, policy.Admitted, policy.Unworthy, policy.CrowdedOut}[p.below(5)]
}

func (p *randomPolicy) Review(r policy.Review, _ *policy.Capacity, _ policy.Moment) policy.Drops {
	return policy.Drops{Unpaid: p.some(len(r.Active), 1000), Excess: p.some(len(r.Active), 1000)}
}

func (p *randomPolicy) Read(_ *policy.Query, w *policy.Wait, _ policy.Moment) policy.ReadOrder {
	switch n := p.below(40); {
	case n == 0:
		return policy.ReadOrder{Action: policy.Refuse}
	case n == 1:
		return policy.ReadOrder{Action: policy.Scan}
	case n < 20:
		return policy.ReadOrder{Action: policy.Serve}
	}
	w.For, w.GaveUp = policy.Awaited(p.below(int(policy.Recovery)+1)), false
	return policy.ReadOrder{Action: policy.Await, AskAdvance: p.oneIn(2), AskBuild: p.oneIn(2), WakeBuilders: p.oneIn(2)}
}

func (p *randomPolicy) Patience(_ *policy.Query, w *policy.Wait, _ policy.Progress, at policy.Moment) policy.WaitOrder {
	w.GaveUp = p.oneIn(3)
	return policy.WaitOrder{Refuse: p.oneIn(100), TakePlace: p.oneIn(10),
		Until: at.Now.Add(time.Duration(p.below(int(20 * time.Millisecond))))}
}

func (p *randomPolicy) NextStep(policy.Status, *policy.Pace, policy.Moment) policy.Step {
	kind := []policy.StepKind{policy.Rest, policy.Rest, policy.Advance, policy.Advance, policy.Repair, policy.Repair, policy.Repair,
		policy.Tidy}[p.below(8)]
	return policy.Step{Kind: kind, AdvanceHeld: p.oneIn(4), Backfill: p.oneIn(4)}
}

func (p *randomPolicy) Repair(all []meta.Repair, _ policy.Room) policy.RepairOrder {
	return policy.RepairOrder{Abandon: p.oneIn(50), Search: p.below(2*len(all)) - len(all), Bytes: 1 << p.below(24)}
}

func (p *randomPolicy) Open(f meta.Flow, _ *policy.Pace, _ policy.Room) meta.Opening {
	order := meta.Opening{Until: p.between(p.now(), -5, 10), Width: p.width()}
	if p.oneIn(8) {
		order.CutAt = p.between(f.Cutoff, -2, 20)
	}
	if p.oneIn(30) || order.Until-f.Cutoff > 100*second {
		order.SkipTo = p.between(p.now(), -20, 3)
	}
	if p.oneIn(50) {
		order.Width = []int64{0, -1, 1, math.MaxInt64}[p.below(4)]
	}
	return order
}

func (p *randomPolicy) CloseUntil(meta.Flow, *policy.Pace, policy.Room, policy.Moment) int64 {
	return p.between(p.now(), -15, 5)
}

func (p *randomPolicy) Retire(f meta.Flow, _ []*policy.View, _ *policy.Pace, _ policy.Room, _ policy.Moment) meta.Retirement {
	order := meta.Retirement{CatchUp: p.oneIn(20), DropText: p.some(len(f.Closed), 40), Drop: p.some(len(f.Closed)+1, 40)}
	if p.oneIn(10) {
		order.Late = p.below(len(f.Late) + 2)
	}
	if p.oneIn(10) {
		order.Strays = p.below(len(f.Strays) + 2)
	}
	return order
}

func (p *randomPolicy) Backfill(_ sql.Range, f meta.Flow, _ *policy.Pace, _ policy.Room) (sql.Range, int64) {
	return p.times(f.Cutoff), p.width()
}

func (p *randomPolicy) Edges(views []*policy.View, site policy.Site, _ *policy.Pace, _ policy.PaneFinder) (edges []policy.Edge) {
	for range p.below(3) {
		edges = append(edges, policy.Edge{Times: p.times(site.Cutoff), Views: p.some(len(views), 3)})
	}
	return edges
}

func (p *randomPolicy) KeepPanes(_ *policy.View, site policy.Site) sql.Range {
	if p.oneIn(50) {
		return p.times(site.Cutoff)
	}
	return sql.Range{Min: site.Cutoff - 400*second, Max: math.MaxInt64}
}

func (p *randomPolicy) Folds(*policy.View, policy.Site) bool { return !p.oneIn(8) }

func (p *randomPolicy) CatchesUpEarly(*policy.View) bool { return p.oneIn(2) }

func (p *randomPolicy) HolesToFold(n *policy.Need, _ func(sql.Range) []sql.Range) []sql.Range {
	switch p.below(8) {
	case 0:
		return n.Holes
	case 1:
		return []sql.Range{p.times(p.now())}
	}
	return nil
}

func (p *randomPolicy) Build(needs, followers []*policy.Need, site policy.Site, _ *policy.BuildPace, _ policy.Room,
	_ policy.Moment) policy.BuildOrder {
	var order policy.BuildOrder
	needs = slices.Concat(needs, followers)
	for range 1 + p.below(4) {
		times, way := p.times(site.Cutoff), []*[]policy.PaneOrder{&order.Scan, &order.Scan, &order.Sweep, &order.Bulk}[p.below(4)]
		if holes := needs[p.below(len(needs))].Holes; len(holes) > 0 && p.oneIn(2) {
			times = holes[p.below(len(holes))]
			times.Min = max(times.Min, times.Max-int64(1+p.below(100))*second+1)
		}
		for _, i := range append(p.some(len(needs), 2), p.below(len(needs))) {
			*way = append(*way, policy.PaneOrder{Need: needs[i], Times: times, Rows: int64(p.below(1000))})
		}
	}
	for _, i := range p.some(len(needs), 2) {
		order.Done = append(order.Done, needs[i])
	}
	return order
}

func (p *randomPolicy) Rollups(_ *policy.View, panes []meta.Pane, _ int64, _ policy.Site, _ policy.Room) (rollups []meta.Rollup) {
	for i := 0; i < len(panes) && p.oneIn(3); i++ {
		first := p.below(len(panes))
		last := min(first+p.below(5), len(panes)-1)
		rollups = append(rollups, meta.Rollup{Times: grid.Hull(panes[first].Times, panes[last].Times), Replaces: p.oneIn(2)})
	}
	return rollups
}

func (p *randomPolicy) Consolidations(_ *policy.View, panes []meta.Pane, _ policy.Site) (times []sql.Range) {
	for _, i := range p.some(len(panes), 4) {
		times = append(times, panes[i].Times)
	}
	return times
}

func (p *randomPolicy) Save(s policy.SaveSite) policy.SaveOrder {
	order := policy.SaveOrder{Times: p.times(s.Now), MaxBytes: 1 << 20}
	if len(s.Views) == 0 || p.oneIn(4) {
		return order
	}
	if !p.oneIn(8) {
		order.Times = grid.Cell(order.Times.Min, []int64{5 * second, 15 * second, 60 * second}[p.below(3)])
	}
	slice := policy.SliceOrder{Width: p.width()}
	for _, v := range s.Views {
		known := func(other policy.SavedView) bool { return other.Key == v.Key }
		if !p.oneIn(4) && !slices.ContainsFunc(slice.Views, known) {
			slice.Views = append(slice.Views, v)
		}
	}
	order.Slices = []policy.SliceOrder{slice}
	return order
}
