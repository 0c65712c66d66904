package policy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides which panes a builder makes next, and in which way.

const (
	// maxCells bounds the panes that one step builds for a view.
	maxCells = 256
	// taskBytes is about what building a small pane takes.
	taskBytes = 1 << 10

	// sweepWork is the rows times the views of one sweep, which is about a second of one processor.
	sweepWork = 1 << 28
	// Fetching and decoding a row takes as long as decodingViews do over it.
	decodingViews = 8
	// sweepWorkPerRow counts as one of the rows that a step may hold.
	sweepWorkPerRow = 128
	// Text and patterns can make a sweep up to maxSweepCost times as long, and so as much smaller.
	maxSweepCost = 16
	// failurePause is how long builds do without sweeps, or without bulk scans, after one has failed.
	failurePause = 10 * time.Second

	// A builder that deletes have held up for stuckAfter is careful for carefulFor: its steps are short, and the set
	// does not advance during one. Otherwise a stream of deletes could keep it from ever finishing.
	carefulFor = 5 * time.Second
)

// A BuildPace is what the policy has learned of one builder's steps.
type BuildPace struct {
	// BlocksAtOnce is how many blocks a scan has in memory together. A few rows of each of many shards bring
	// each block's whole dictionaries with them, so it is halved whenever they turn out not to fit.
	BlocksAtOnce int
	// Careful is set for a step that the set must not advance during.
	Careful bool
	// sweepCost is how many seconds sweepWork took in the last sweep, and at least one.
	sweepCost float64
	// sweepBytes is how many times as much memory sweeps have turned out to take as was guessed.
	sweepBytes int64
	// bulkRows is the size of the next bulk step.
	bulkRows int64
	// These are in the future after a failure.
	sweepsFrom, bulkFrom time.Time
}

// NewBuildPace is for a builder that has yet to take a step.
func (z *Limits) NewBuildPace() BuildPace {
	return BuildPace{BlocksAtOnce: z.stepBlocks, sweepCost: 1, sweepBytes: 1}
}

// TooManyBlocks is told that so many did not fit in memory together.
func (p *BuildPace) TooManyBlocks(blocks int) { p.BlocksAtOnce = blocks / 2 }

// Swept is told of a sweep's rows and work, and of the processor time that its step has used.
func (p *BuildPace) Swept(rows, work int64, used time.Duration) {
	p.sweepCost = min(max(used.Seconds()*sweepWork/float64(work+decodingViews*rows+1), 1), maxSweepCost)
}

// SweepFailed has builds scan for a while. That takes less memory, and tells which view is at fault.
// One of many views that lacked memory is tried again with fewer.
func (p *BuildPace) SweepFailed(views int, lackedMemory bool, now time.Time) {
	if lackedMemory && views > leastSwept && p.sweepBytes < maxSweepBytes {
		p.sweepBytes *= 2
	} else {
		p.sweepsFrom = now.Add(failurePause)
	}
}

// PassRows is about how many rows one pass of a sweep takes for so many views. Each view of a crowd has work for each pass, but shares that for each row.
func (z *Limits) PassRows(views int) int64 {
	if views > coldPanels/2 {
		return 4 * z.stepRows
	}
	return z.stepRows / 2
}

// FoldRows is how many kept rows one step of a builder folds.
func (z *Limits) FoldRows(room Room) int64 {
	return z.stepRows * meta.KeptRowsPerRow * int64(room.Slots)
}

// Stuck tracks how long deletes have held a builder up.
type Stuck struct{ since, carefulUntil time.Time }

// Clear is for a builder that has got on, or has nothing to do.
func (s *Stuck) Clear() { s.since = time.Time{} }

// IsCareful reports whether the builder's next step holds the deletes up instead.
func (s *Stuck) IsCareful(now time.Time) bool { return now.Before(s.carefulUntil) }

// HeldUp is for a builder that could not begin a step, or whose panes were of no use.
func (z *Limits) HeldUp(s *Stuck, now time.Time) {
	if s.since.IsZero() {
		s.since = now
	} else if now.Sub(s.since) > z.stuckAfter {
		s.carefulUntil = now.Add(carefulFor)
	}
}

// Follows reports whether a view of a later turn joins a build. Long windows share the pass of a dashboard's other panels, but
// don't hold it up.
func (v *View) Follows(own, building Turn) bool {
	return v.Cold && building == Turn(MediumWindow) && own == Turn(LongWindow)
}

// A Need is the times that a view should have panes for and does not.
type Need struct {
	*View
	// Index is the caller's.
	Index int
	Holes grid.Ranges
	// Slices is nil unless some have the view's result, under Key, for some of the holes.
	Slices meta.Slices
	Key    uint64

	extent extent
	// edgeUntil is the extent's, also for a cold view.
	edgeUntil int64
	// Panes up to fineUntil must be narrow. It is the end of time for a view that is not swept.
	fineUntil int64
	cost      costClass
}

// NeedOf finds a view's holes.
func (z *Limits) NeedOf(v *View, panes []meta.Pane, site Site, p *BuildPace, now time.Time) *Need {
	n := &Need{View: v, extent: v.extentIn(site), fineUntil: math.MaxInt64}
	n.edgeUntil = n.extent.edgeUntil
	if v.reach() >= z.longReach && n.extent.live && !p.Careful && now.After(p.sweepsFrom) {
		n.fineUntil = n.edgeUntil
	}
	if v.Cold {
		n.extent.edgeUntil = math.MinInt64 // Any pane will do at first. A later build makes the edge fine.
	}
	n.Holes, n.cost = z.holesOf(panes, n.extent), v.costBy(panes, site, now)
	return n
}

// Offer tells a need of the slices that have its view's result, which it keeps if they are of use.
func (n *Need) Offer(found meta.Slices, key uint64, site Site) {
	n.Key = key
	var seconds float64
	for _, hole := range n.Holes {
		seconds += grid.Seconds(hole)
	}
	// A few holes in a warm view most likely come of a delete that its slices can't subtract either.
	// Finding that out for one slice after another takes many times as long as scanning.
	for i := 0; i < len(found) && !n.Cold && seconds <= float64(mediumWindow/value.Second); i++ {
		if slices.ContainsFunc(found[i], func(s *shard.Slice) bool { return len(meta.DeletesSince(s, site.Datasets[i])) > 0 }) {
			return
		}
	}
	if slices.ContainsFunc(n.Holes, found.Overlap) {
		n.Slices = found
	}
}

// Start is the first time that the view should have a pane for.
func (n *Need) Start() int64 { return n.extent.Min }

// Accepts reports whether a view has use for a pane that another could lend.
func (z *Limits) Accepts(n *Need, p meta.Pane) bool { return !z.tooCoarse(p, n.edgeUntil) }

// HolesToFold implements Policy. It returns the holes that are best folded a segment at a time, and not swept.
// kept lists the segments in a range.
func (z *Limits) HolesToFold(n *Need, kept func(sql.Range) []sql.Range) []sql.Range {
	const fewSegments = 8
	return slices.DeleteFunc(slices.Clone(n.Holes), func(hole sql.Range) bool {
		segments := kept(hole)
		return len(segments) > fewSegments && segments[0].Min > n.fineUntil && !n.Slices.Overlap(hole) &&
			segments[fewSegments].Min-segments[0].Min < fewSegments*z.NarrowestSlice/2
	})
}

// A PaneOrder asks for one pane.
type PaneOrder struct {
	*Need
	Times sql.Range
	// Rows is as in meta.Pane.
	Rows int64
}

// A BuildOrder is one step of a builder. Package build explains the three ways.
type BuildOrder struct {
	Bulk, Sweep, Scan []PaneOrder
	// Done has the needs that are met once all those panes are made.
	Done []*Need
}

// Build implements Policy. The followers are views that may share the pass of the others.
func (z *Limits) Build(needs, followers []*Need, site Site, pace *BuildPace, room Room, at Moment) (order BuildOrder) {
	needs = firstNeeds(needs)
	if needs[0].Length() == LongWindow && !at.Now.Before(pace.bulkFrom) {
		pace.bulkRows = max(pace.bulkRows, z.bulkRows)
		order.Bulk = (&bulkPlanner{z, site, room, pace.bulkRows}).plan(needs)
		if len(order.Bulk) > 0 {
			return order
		}
	}
	needs = append(needs, slices.DeleteFunc(followers, func(n *Need) bool { return !n.Slices.Equal(needs[0].Slices) })...)
	p := &planner{
		Limits: z, site: site, needs: needs, sweepCost: pace.sweepCost, leastSwept: sweptTogether(len(needs), room),
		rowsLeft: room.rowsAtOnce, rowsAtOnce: room.rowsAtOnce, mostTasks: int64(room.Budget) / taskBytes,
	}
	// The view that has waited longest leads, and those that came later share its pass from where that is. If
	// each were first brought level with it, a crowd's dashboards would keep each other from ever finishing.
	times := sql.NoTime
	if holes := needs[0].Holes; len(holes) > 0 {
		times = sql.Range{Min: 0, Max: holes[len(holes)-1].Max}
		p.visit(times, len(grid.Widths), site.Blocks(times))
	}
	// The cells were taken from the latest back, so a view with no hole before or after them is done.
	if p.done {
		times.Min = p.cells[len(p.cells)-1].Min
	}
	for _, n := range needs {
		if len(n.Holes) == 0 || grid.Covers(times, n.Holes.Hull()) {
			order.Done = append(order.Done, n)
		}
		for _, c := range p.cells {
			for _, within := range n.panesIn(c.Range) {
				if c.swept {
					order.Sweep = append(order.Sweep, PaneOrder{n, within, c.coarseRows})
				} else {
					order.Scan = append(order.Scan, PaneOrder{n, within, c.coarseRows})
				}
			}
		}
	}
	return order
}

// firstNeeds picks the needs for one step, which must have the same slices. Views that have no panes
// yet go first, and among them those with slices, which are soon done.
func firstNeeds(needs []*Need) []*Need {
	rank := func(n *Need) (rank int) {
		if !n.Cold {
			rank += 2
		}
		if n.Slices == nil {
			rank++
		}
		return rank
	}
	slices.SortStableFunc(needs, func(a, b *Need) int { return rank(a) - rank(b) })
	first := needs[0]
	return slices.DeleteFunc(needs, func(n *Need) bool { return !n.Slices.Equal(first.Slices) })
}

// panesIn returns the ranges within a cell that the view should get panes for. It gets
// none in a cell that an end of its window cuts, as the next query could not use it.
func (n *Need) panesIn(times sql.Range) (ranges []sql.Range) {
	if times.Min < n.extent.Min || times.Max > n.extent.Max {
		return nil
	}
	for _, hole := range n.Holes {
		if grid.Overlap(hole, times) {
			ranges = append(ranges, hole.Intersect(times))
		}
	}
	return ranges
}
