package state

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A Request is a query's part in one set.
type Request struct {
	// View is zero to read from the flow and from blocks alone.
	View ViewID
	Plan *sql.Plan
	// Snapshots are in the order of their shards. Changes has, for each of them, the shard's changes since the state's epoch.
	Snapshots []scan.Snapshot
	Changes   [][]Change
	// Held forbids an answer from later snapshots.
	Held  bool
	Share func(*sql.Plan) *engine.Shared
}

// A Reading is a plan for getting a query's result from a state. Each row that its snapshots show
// in the window is in exactly one of its panes, its Portions and its Parts.
type Reading struct {
	// Snapshots are what the result is of.
	Snapshots []scan.Snapshot
	// Parts are the stored rows that nothing in memory covers, and the blocks that came after the epoch.
	Parts []scan.Part
	meta.ReadingCost

	state    *State
	contents *contents
	plan     *sql.Plan
	panes    []*pane
	// portions are the rows of the segments that stand in for panes, and kept has their shares.
	portions []Portion
	kept     []share
	// unkept has the times that neither panes nor segments cover.
	unkept []grid.Ranges
}

// Read returns nil if the request cannot be served from the state.
func (s *State) Read(q Request) *Reading {
	c, window := s.views[q.View], q.Plan.Range
	if q.View == 0 {
		c = s.newContents(q.Plan, q.Share)
	}
	if c == nil || len(s.snapshots) != len(q.Snapshots) {
		return nil
	}
	r := &Reading{Snapshots: slices.Clone(q.Snapshots), state: s, contents: c, plan: q.Plan}
	for i := range r.Snapshots {
		base, at := &s.snapshots[i], &r.Snapshots[i]
		// In another generation, records may have been replayed that the changes lack.
		if base.Shard != at.Shard || base.Generation != at.Generation || base.Position > at.Position && q.Held {
			return nil
		}
		if base.Position > at.Position {
			*at = *base
		}
		if droppedBetween(base, at) {
			return nil
		}
		for _, change := range Between(q.Changes[i], base.Position, at.Position) {
			if change.Block == nil {
				return nil // The panes have rows that this delete hides.
			}
			if within := at.Visible(change.Block, window); !within.Empty() {
				r.Parts = append(r.Parts, scan.Part{Snapshot: base, Block: change.Block, Within: within})
				r.Backlog += 1 + int64(change.Block.Rows)/meta.RowsPerBlock
			}
		}
	}
	floor := FloorOf(r.Snapshots)
	var gaps []sql.Range
	r.panes, gaps = cover(c.panes, window, func(p *pane) bool {
		stale := !s.repairable(c, p)
		r.Stale = r.Stale || stale
		return p.times.Min >= floor && !stale
	})
	r.addGaps(gaps)
	return r
}

// addGaps has the rows of some ranges read from the flow where it has them, and otherwise from blocks.
func (r *Reading) addGaps(gaps grid.Ranges) {
	rows, times := make([]int64, len(gaps)), slices.Repeat(grid.Ranges{sql.NoTime}, len(gaps))
	count := func(some int64, within sql.Range) {
		gap := sort.Search(len(gaps), func(i int) bool { return gaps[i].Max >= within.Min })
		rows[gap], times[gap] = rows[gap]+some, grid.Hull(times[gap], within)
	}
	var unkept grid.Ranges
	for _, gap := range gaps {
		kept, rest := r.state.coverKept(gap, r.contents.needs, FloorOf(r.Snapshots))
		unkept = append(unkept, rest...)
		for _, s := range kept {
			before := len(r.portions)
			r.kept, r.portions = append(r.kept, s.share), s.appendPortion(r.portions, s.times)
			if s.times.Max <= r.state.cutoff {
				count(RowsOf(r.portions[before:])/meta.KeptRowsPerRow, s.times)
			}
		}
	}
	// A window's two ends are looked for apart, since weeks of blocks may lie between them.
	past := unkept.Overlapping(sql.Range{Min: math.MinInt64, Max: r.state.cutoff})
	r.addBlocks(past, count)
	r.addBlocks(unkept[len(past):], count)
	for i := range gaps {
		if rows[i] > 0 {
			r.GapRows, r.GapWeight = r.GapRows+rows[i], r.GapWeight+float64(rows[i])*max(grid.Seconds(times[i]), 1)
		}
	}
}

// addBlocks tells count of the rows that it adds up to the cutoff.
func (r *Reading) addBlocks(gaps grid.Ranges, count func(rows int64, within sql.Range)) {
	if len(gaps) == 0 {
		return
	}
	r.unkept = append(r.unkept, gaps)
	for b := range r.state.BlocksIn(gaps.Hull()) {
		for _, gap := range gaps.Overlapping(b.Times) {
			within := r.Snapshots[b.Snapshot].Visible(b.Block, gap.Intersect(b.Times))
			if !within.Empty() {
				r.Parts = append(r.Parts, scan.Part{Snapshot: &r.state.snapshots[b.Snapshot], Block: b.Block, Within: within})
			}
			within.Max = min(within.Max, r.state.cutoff)
			if !within.Empty() {
				count(b.RowsIn(within), within)
			}
		}
	}
}

// Shared returns the dictionaries that the reading's partials must use.
func (r *Reading) Shared() *engine.Shared { return r.contents.shared.For(r.plan) }

// SegmentRows counts the rows of the segments that stand in for panes.
func (r *Reading) SegmentRows() int64 { return RowsOf(r.portions) }

// Uses reports whether any of the reading's panes has an event in its history.
func (r *Reading) Uses(e tally.Event) bool {
	return slices.ContainsFunc(r.panes, func(p *pane) bool { return p.history.Has(e) })
}

// HasStalePanes reports whether Repair must be called before anything is added up.
func (r *Reading) HasStalePanes() bool { return slices.ContainsFunc(r.panes, r.state.stale) }

// Repair subtracts the deleted rows from the reading's own copies of its panes. It has those scanned instead that it can't repair.
func (r *Reading) Repair(ctx context.Context, memory engine.Budget) error {
	shared := r.contents.shared.For(engine.Counted(r.plan))
	sum := shared.NewPartial(memory)
	defer sum.Release()
	var panes []*pane
	var gaps []sql.Range
	for _, p := range r.panes {
		times, err := p.times.Intersect(r.plan.Range), sql.Pause(ctx)
		if err == nil {
			p, err = r.state.repaired(ctx, r.contents, shared, p, sum)
		}
		switch last := len(gaps) - 1; {
		case err != nil:
			return err
		case p != nil:
			panes = append(panes, p)
		case last >= 0 && gaps[last].Max == times.Min-1:
			gaps[last].Max = times.Max
		default:
			gaps = append(gaps, times)
		}
	}
	r.panes = panes
	r.addGaps(gaps)
	return nil
}

// Portions returns the rows in memory that must be scanned: those of the segments, the outliers and the late rows.
func (r *Reading) Portions() []Portion {
	all := r.portions
	for _, unkept := range r.unkept {
		all = r.state.appendOutliers(all, unkept, r.Snapshots)
	}
	return r.state.appendOwed(all, append(sharesOf(r.panes, r.plan.Range), r.kept...))
}

// AddPanes merges the panes into a partial of Shared, and returns how many fragments they had.
func (r *Reading) AddPanes(ctx context.Context, sum *engine.Partial) (fragments int64, err error) {
	for i := 0; i < len(r.panes) && err == nil; i++ {
		err = cmp.Or(sql.Pause(ctx), mergeInto(ctx, sum, r.panes[i].fragments))
		fragments += int64(len(r.panes[i].fragments))
	}
	return fragments, err
}
