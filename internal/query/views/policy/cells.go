package policy

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A cell is a range of time that gets one pane in each view.
type cell struct {
	sql.Range
	// coarseRows is zero unless the cell has more rows than a pane should, and is swept, or kept whole because slices have it so.
	coarseRows int64
	swept      bool
}

// planner picks one step's cells: the latest that any view needs, and those just before it.
type planner struct {
	*Limits
	site  Site
	needs []*Need
	cells []cell // latest first
	// rowsLeft is what is left of rowsAtOnce.
	rowsLeft, rowsAtOnce int64
	// mostTasks bounds the cells times the views.
	mostTasks int64
	sweepCost float64
	// leastSwept cells are taken whatever their rows, as long as they are all swept.
	leastSwept int
	done       bool
}

// visit splits a range, which lies within a cell of widths[level] or is all time, until
// its parts are small enough for a pane each.
func (p *planner) visit(times sql.Range, level int, blocks []meta.Block) {
	wanted, cut := false, false
	for _, n := range p.needs {
		if n.Holes.Overlap(times) {
			wanted = true
			// A cell that a window's end cuts stays without a pane, so it must be a small part of the window.
			cut = cut || !grid.Covers(n.extent.Range, times) && grid.Seconds(times) > grid.Seconds(n.extent.Range)/8
		}
	}
	if !wanted {
		p.done = len(p.cells) > 0 // A step reads one range.
		return
	}
	blocks = meta.Overlapping(blocks, times)
	var rows int64
	for i := range blocks {
		rows += blocks[i].RowsIn(times)
	}
	size, dense := float64(rows)*grid.Seconds(times), rows >= p.minRowsPerBlock*int64(len(blocks))
	if level < len(grid.Widths) && grid.Widths[level] == p.NarrowestSlice && size > p.paneLimit && dense && !cut && p.maySweep(times) {
		p.take(cell{times, rows, true}, int64(p.sweepCost)*rows*int64(decodingViews+len(p.needs))/sweepWorkPerRow)
		return
	}
	large := size > paneSlack*p.paneLimit && dense
	if level == 0 || level < len(grid.Widths) && !large && !cut {
		p.take(cell{Range: times}, p.costOf(times, blocks, rows))
		return
	}
	if level < len(grid.Widths) && p.mayStayCoarse(times, grid.Widths[level]) {
		r := meta.RecipeFor(blocks, p.needs[0].Slices, times)
		cost := p.costOf(times, blocks, rows)
		divisible := slices.ContainsFunc(r.Tiles, func(t meta.Tile) bool { return int64(t.Slice.Width) < grid.Widths[level] })
		if r.SavedRows >= rows/2 && r.ScannedRows <= p.rowsAtOnce && (cost <= p.rowsAtOnce || !divisible) {
			p.take(cell{Range: times, coarseRows: rows}, cost)
			return
		}
	}
	for rest := times; !rest.Empty() && !p.done; {
		last := grid.Cell(rest.Max, grid.Widths[level-1]).Intersect(rest)
		p.visit(last, level-1, blocks)
		rest.Max = last.Min - 1
	}
}

// maySweep reports whether a cell has no slices, and is not near the start of the window of any view that lacks it.
func (p *planner) maySweep(times sql.Range) bool {
	return !p.needs[0].Slices.Overlap(times) && !slices.ContainsFunc(p.needs, func(n *Need) bool {
		return times.Min <= n.fineUntil && n.Holes.Overlap(times)
	})
}

// mayStayCoarse reports whether a cell is of the slices' resolution or finer, has some, and is not near an end of any window.
func (p *planner) mayStayCoarse(times sql.Range, width int64) bool {
	first := p.needs[0]
	if !first.Slices.Overlap(times) || width > p.SeriesOf(first.View).Resolution || width < p.NarrowestSlice ||
		times.Max > p.site.Cutoff-p.closeAfter {
		return false
	}
	return !slices.ContainsFunc(p.needs, func(n *Need) bool {
		lacked := slices.ContainsFunc(n.Holes, func(hole sql.Range) bool { return grid.Covers(hole, times) })
		whole := lacked && times.Min > n.extent.edgeUntil && times.Max <= n.Window.Max
		return !whole && n.Holes.Overlap(times)
	})
}

// costOf guesses what building a cell of so many rows takes in time and memory, as a number of rows to scan.
func (p *planner) costOf(times sql.Range, blocks []meta.Block, rows int64) int64 {
	const savedBytesPerRow, searchedRowsPerRow = 32, 64
	if !p.needs[0].Slices.Overlap(times) {
		return rows
	}
	r := meta.RecipeFor(blocks, p.needs[0].Slices, times)
	cost := r.ScannedRows
	for _, n := range p.needs {
		cost += r.SavedBytes(n.Key) / savedBytesPerRow
	}
	if slices.ContainsFunc(r.Tiles, func(t meta.Tile) bool { return len(meta.DeletesSince(t.Slice, p.site.Datasets[t.Snapshot])) > 0 }) {
		cost += r.SavedRows / searchedRowsPerRow
	}
	return cost
}

func (p *planner) take(c cell, rows int64) {
	if !slices.ContainsFunc(p.needs, func(n *Need) bool { return len(n.panesIn(c.Range)) > 0 }) {
		p.done = len(p.cells) > 0
		return
	}
	p.cells, p.rowsLeft = append(p.cells, c), p.rowsLeft-rows
	p.done = p.rowsLeft <= 0 && (!c.swept || len(p.cells) >= p.leastSwept) || len(p.cells) == maxCells || int64(len(p.cells)*len(p.needs)) >= p.mostTasks
}
