package policy

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A cohort is views that have their results in the same slices.
type cohort struct {
	views  []SavedView
	saved  meta.Slices
	window sql.Range // covers theirs
}

// A dueSlice is a slice to be made: for some views, over a cell of time.
type dueSlice struct {
	times   sql.Range
	cohorts []*cohort
	// lacking is set unless it only merges slices, or rids them of deleted rows.
	lacking bool
}

// savePlanner picks the next slice of one series in one shard.
type savePlanner struct {
	*Limits
	series  *Series
	dataset *shard.Dataset
	now     int64
	// earliest is the first time that a slice may have, and maxBytes bounds its blob.
	earliest, maxBytes int64
	// corrects has the slices with many deletes saved again.
	corrects bool
}

func (p *savePlanner) orderOf(due *dueSlice) SliceOrder {
	order := SliceOrder{Width: min(p.series.Resolution, due.times.Max+1-due.times.Min)}
	var reach int64
	for _, c := range due.cohorts {
		for _, v := range c.views {
			order.Views, reach = append(order.Views, v), max(reach, v.reach())
		}
	}
	// The planner asks for no slice that the windows have left, so this one must outlast that.
	if until := grid.Later(grid.Later(due.times.Max, reach), reach/8+2*p.closeAfter); until != math.MaxInt64 {
		order.Until = logtypes.Time(until)
	}
	return order
}

// alongWith returns the order, if one is due, for a closed cell whose blocks are about to be read for another series.
func (p *savePlanner) alongWith(cell sql.Range, blocks []meta.Block, cohorts []*cohort) *dueSlice {
	// A slice within another's wider bucket would leave the rest of that bucket to be scanned.
	cohorts = slices.DeleteFunc(cohorts, func(c *cohort) bool { return !grid.Overlap(c.window, cell) || c.saved.Overlap(cell) })
	order, _ := p.weigh(cell, cell.Max-cell.Min+1, meta.Overlapping(blocks, cell), cohorts)
	return order
}

// cohortsOf groups a series' views, less those that are cheap to build again.
func (p *savePlanner) cohortsOf(views []SavedView, blocks []meta.Block) (cohorts []*cohort) {
	views = slices.DeleteFunc(slices.Clone(views), func(v SavedView) bool {
		return p.SeriesOf(v.View) != p.series || !hasRows(blocks, grid.Past(v.Window, v.Now), p.minSavedRows)
	})
	// Two views may have one plan, and differ only in their windows.
	slices.SortFunc(views, func(a, b SavedView) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(b.reach(), a.reach()))
	})
	views = slices.CompactFunc(views, func(a, b SavedView) bool { return a.Key == b.Key })
	for _, v := range views[:min(len(views), maxSavedViews)] {
		if p.corrects {
			v.Slices = worthReading(v.Slices, []*shard.Dataset{p.dataset})
		}
		i := slices.IndexFunc(cohorts, func(c *cohort) bool { return c.saved.Equal(v.Slices) })
		if i < 0 {
			i, cohorts = len(cohorts), append(cohorts, &cohort{saved: v.Slices, window: sql.NoTime})
		}
		cohorts[i].views, cohorts[i].window = append(cohorts[i].views, v), grid.Hull(cohorts[i].window, grid.Past(v.Window, v.Now))
	}
	return cohorts
}

func hasRows(blocks []meta.Block, r sql.Range, rows int64) bool {
	for i := len(blocks) - 1; i >= 0 && rows > 0; i-- {
		if grid.Overlap(blocks[i].Times, r) {
			rows -= blocks[i].RowsIn(r)
		}
	}
	return rows <= 0
}

// visit looks for a slice to make of a range, which lies within a cell of widths[level] or is all time, or of a part of it.
func (p *savePlanner) visit(times sql.Range, level int, blocks []meta.Block, cohorts []*cohort) *dueSlice {
	cohorts = slices.DeleteFunc(slices.Clone(cohorts), func(c *cohort) bool { return !grid.Overlap(c.window, times) })
	if len(cohorts) == 0 || times.Max < p.earliest {
		return nil
	}
	blocks = meta.Overlapping(blocks, times)
	// A few blocks may span decades, and so millions of cells. Only one that has rows enough
	// for a slice, or has slices already, can be due or have a part that is.
	hasSlices := slices.ContainsFunc(cohorts, func(c *cohort) bool { return c.saved.Overlap(times) })
	if len(blocks) == 0 || !hasSlices && !hasRows(blocks, times, p.minSliceRows) {
		return nil
	}
	if level < len(grid.Widths) && grid.Widths[level] <= p.series.widest && p.isClosed(times, grid.Widths[level], blocks) {
		var order *dueSlice
		order, cohorts = p.weigh(times, grid.Widths[level], blocks, cohorts)
		if order != nil && hasSlices && order.lacking {
			// A part that is worth a slice by itself gets one, and those of the other parts need not be read and written again.
			return cmp.Or(p.visitParts(times, level, blocks, order.cohorts), order)
		}
		if order != nil {
			return order
		}
	}
	return p.visitParts(times, level, blocks, cohorts)
}

func (p *savePlanner) visitParts(times sql.Range, level int, blocks []meta.Block, cohorts []*cohort) *dueSlice {
	if level < len(grid.Widths) && grid.Widths[level] <= p.NarrowestSlice {
		return nil
	}
	for rest := times; !rest.Empty(); {
		last := grid.Cell(rest.Max, grid.Widths[level-1]).Intersect(rest)
		if order := p.visit(last, level-1, blocks, cohorts); order != nil {
			return order
		}
		rest.Max = last.Min - 1
	}
	return nil
}

// isClosed reports whether a range is a whole cell whose blocks have stopped changing, for the most part.
func (p *savePlanner) isClosed(times sql.Range, width int64, blocks []meta.Block) bool {
	age := p.now - times.Max
	if times.Min < p.earliest || times.Max-times.Min+1 != width || age < p.closeAfter+width/3 {
		return false
	}
	// New blocks in old history are most likely from an erasure, which would void slice after slice as it went through the cell.
	return age < 30*p.closeAfter || !slices.ContainsFunc(blocks, func(b meta.Block) bool {
		return p.now-int64(b.Block.Added) < p.closeAfter
	})
}

// weigh returns the order for a closed cell, or else the cohorts that a part of it may be worth saving for.
func (p *savePlanner) weigh(times sql.Range, width int64, blocks []meta.Block, cohorts []*cohort) (order *dueSlice, inParts []*cohort) {
	var due []*cohort
	var bytes int64
	someLacking := false
	for _, c := range cohorts {
		r := meta.RecipeFor(blocks, c.saved, times)
		inside := 0
		for _, t := range r.Tiles {
			if grid.Covers(times, meta.TimesOf(t.Slice)) {
				inside++
			}
		}
		lacking := r.ScannedRows >= max(p.minSliceRows, r.SavedRows/staleShare)
		scattered := p.series.mergeFrom != 0 && width >= p.series.mergeFrom && inside >= mergeFanIn
		stale := inside > 0 && slices.ContainsFunc(r.Tiles, p.isStale)
		if !lacking && !scattered && !stale {
			// Rows that one part lacks may be few beside the whole.
			if r.ScannedRows >= p.minSliceRows {
				inParts = append(inParts, c)
			}
			continue
		}
		inParts = append(inParts, c)
		var more int64
		for _, v := range c.views {
			more += r.SavedBytes(v.Key)
		}
		fits := r.ScannedRows <= p.maxSliceRows && bytes+more <= p.maxBytes/2 &&
			(width <= p.series.Resolution || r.ScannedRows+r.SavedRows <= 4*p.maxSliceRows)
		if fits || width <= p.NarrowestSlice {
			due, bytes, someLacking = append(due, c), bytes+more, someLacking || lacking
		}
	}
	if len(due) == 0 {
		return nil, inParts
	}
	return &dueSlice{times, due, someLacking}, nil
}

// isStale reports whether a slice should be made again, to spare its readers the search for deleted rows.
func (p *savePlanner) isStale(t meta.Tile) bool {
	in := p.dataset
	return p.corrects && hasManyDeletes(t.Slice, in) || p.now-int64(t.Slice.Added) > p.resaveAfter &&
		len(meta.DeletesSince(t.Slice, in)) > 0
}
