package policy

import (
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// The inside of a long window is built in bulk: each step makes one wide pane for each view. The ends of the window need narrow panes.

const (
	// A delete undoes a step, so its rows are doubled or halved to keep it near bulkStepTime.
	bulkStepTime = 500 * time.Millisecond
	// MaxBulkTime is when a step is given up, and AbandonedBulkTime when it is if nobody wants one of its views any more.
	MaxBulkTime, AbandonedBulkTime = 10 * time.Second, 3 * bulkStepTime
	// maxBulkViews bounds the views of one step, whose results are in memory together.
	maxBulkViews = 8
)

// BuiltInBulk is told how long a bulk step over so many rows took.
func (p *BuildPace) BuiltInBulk(rows int64, took time.Duration) {
	if took > 2*bulkStepTime {
		p.bulkRows = rows
	} else if took < bulkStepTime {
		// The next width may be six times this one.
		p.bulkRows = max(p.bulkRows, int64(float64(rows)*min(8, float64(2*bulkStepTime)/float64(took+1))))
	}
}

// BulkFailed has builds scan for a while, which tells which view is at fault.
func (p *BuildPace) BulkFailed(now time.Time) { p.bulkRows, p.bulkFrom = 0, now.Add(failurePause) }

// A bulkPlanner picks the panes for one step of about so many rows.
type bulkPlanner struct {
	*Limits
	Site
	room Room
	rows int64
}

// inside returns the times in which a view may have wide panes.
func (p *bulkPlanner) inside(n *Need) sql.Range {
	last := min(n.Window.Max, n.extent.Max) - n.nextStride()
	return sql.Range{Min: max(p.keepFineUntil(n.extent, p.room)+1, 0), Max: last - last%p.RollupWidths[0] - 1}
}

// latestCell returns the latest cell that a need should have built in bulk, or false if there is none.
func (p *bulkPlanner) latestCell(n *Need) (cell sql.Range, found bool) {
	inside, sliced := p.inside(n), worthReading(n.Slices, p.Datasets)
	for _, whole := range slices.Backward(n.Holes) {
		// A scan reads the slices, and what lies before them becomes a hole of its own as it does.
		hole := sliced.After(whole.Intersect(inside))
		if hole.Empty() || p.RowsIn(hole, p.bulkRows) < p.bulkRows {
			continue
		}
		for _, width := range grid.Widths[slices.Index(grid.Widths, p.RollupWidths[0]):] {
			wider := grid.Cell(hole.Max, width)
			if !grid.Covers(inside, wider) || sliced.Overlap(wider.Intersect(whole)) ||
				found && p.RowsIn(wider.Intersect(hole), p.rows) >= p.rows {
				break
			}
			cell, found = wider, true
		}
		if found {
			return cell, true
		}
	}
	return sql.NoTime, false
}

// plan returns panes that are all in one cell.
func (p *bulkPlanner) plan(needs []*Need) (orders []PaneOrder) {
	latest := sql.NoTime
	for _, n := range needs {
		if cell, found := p.latestCell(n); found && (latest.Empty() || cell.Max > latest.Max) {
			latest = cell
		}
	}
	for _, n := range needs {
		if latest.Empty() || len(orders) == maxBulkViews || !grid.Covers(p.inside(n), latest) {
			continue
		}
		// Only the last range, since the cell may have been chosen for that alone, and be far larger.
		if ranges := n.panesIn(latest); len(ranges) > 0 {
			orders = append(orders, PaneOrder{n, ranges[len(ranges)-1], math.MaxInt64})
		}
	}
	// Another view may lack much more of the cell than the one that it was chosen for. Its turn will come.
	fewest := int64(math.MaxInt64)
	for _, o := range orders {
		fewest = min(fewest, p.RowsIn(o.Times, math.MaxInt64))
	}
	return slices.DeleteFunc(orders, func(o PaneOrder) bool { return p.RowsIn(o.Times, math.MaxInt64) > max(fewest, p.rows) })
}
