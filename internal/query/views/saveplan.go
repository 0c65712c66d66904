package views

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A cell is saved again once the rows that its slices lack are one in staleShare.
	staleShare = 32
	// mergeFanIn slices of one cell are merged into one.
	mergeFanIn = 4
	// maxSavedViews bounds a series' views in one set.
	maxSavedViews = 256
	// Retention has the blocks at its limit rewritten over and over. So no slice lists a block that spans
	// more than one part in retentionShare of the retention, or lies that close to its limit.
	retentionShare = 32
)

// A savedView is what saving needs to know of a view.
type savedView struct {
	id     resultID
	plan   *sql.Plan
	window sql.Range // the part that is past
	reach  int64
	series *series
}

// A cohort is views that have their results in the same slices.
type cohort struct {
	views  []savedView
	saved  saved
	window sql.Range // covers theirs
}

// A sliceOrder is a slice to be made: for some views, over a cell of time.
type sliceOrder struct {
	series  *series
	times   sql.Range
	cohorts []*cohort
	// lacking is set unless it only merges slices, or rids them of deleted rows.
	lacking bool
}

// savePlanner picks the next slice of one series in one shard. It does no I/O.
type savePlanner struct {
	*sizes
	series    *series
	snapshots []scan.Snapshot // just one
	now       int64
	// earliest is the first time that a slice may have, and maxBytes bounds its blob.
	earliest, maxBytes int64
	// corrects has the slices with many deletes saved again.
	corrects bool
}

// isStable reports whether a block is likely to stay until a delete is erased from it.
func (z *sizes) isStable(b *shard.Block, d *shard.Dataset) bool {
	retention := int64(d.Settings.Retention)
	narrow := retention == 0 || uint64(b.MaxTime-b.MinTime) <= uint64(max(retention/retentionShare, z.narrowestSlice))
	return b.Level > 0 && narrow && (b.Rows >= z.stableRows || b.Bytes >= stableBytes)
}

// nextSlices returns the slices that are due for one cell, if any. The shorter windows go first, and the later times.
func (m *Manager) nextSlices(id shard.DatasetID, snapshots []scan.Snapshot, views []savedView, maxBytes int64) (orders []*sliceOrder) {
	d := &snapshots[0].Dataset
	var blocks []onTime
	for _, b := range d.Blocks {
		if m.sizes.isStable(b, d) {
			blocks = append(blocks, onTime{block: b, times: scan.Times(b)})
		}
	}
	p := &savePlanner{sizes: &m.sizes, snapshots: snapshots, now: m.cfg.Now().UnixNano(), maxBytes: maxBytes, corrects: m.mayCorrect(&snapshots[0])}
	if floor := floorOf(snapshots); floor > 0 {
		p.earliest = later(floor, int64(d.Settings.Retention/retentionShare))
	}
	for i := range m.sizes.series {
		p.series = &m.sizes.series[i]
		cohorts := m.cohortsOf(id, p, views, blocks)
		var order *sliceOrder
		if len(orders) == 0 {
			order = p.visit(sql.Range{Min: 0, Max: p.now}, len(widths), blocks, cohorts)
		} else {
			order = p.alongWith(orders[0].times, blocks, cohorts)
		}
		if order != nil {
			orders = append(orders, order)
		}
	}
	return orders
}

// alongWith returns the order, if one is due, for a closed cell whose blocks are about to be read for another series.
func (p *savePlanner) alongWith(cell sql.Range, blocks []onTime, cohorts []*cohort) *sliceOrder {
	// A slice within another's wider bucket would leave the rest of that bucket to be scanned.
	cohorts = slices.DeleteFunc(cohorts, func(c *cohort) bool { return !overlap(c.window, cell) || c.saved.overlaps(cell) })
	order, _ := p.weigh(cell, cell.Max-cell.Min+1, overlapping(blocks, cell), cohorts)
	return order
}

// cohortsOf groups a series' views, less those that are cheap to build again or can't be saved.
func (m *Manager) cohortsOf(id shard.DatasetID, p *savePlanner, views []savedView, blocks []onTime) (cohorts []*cohort) {
	views = slices.DeleteFunc(slices.Clone(views), func(v savedView) bool {
		return v.series != p.series || m.isUnusable(unusableKey{dataset: id, result: v.id.key}) || !hasRows(blocks, v.window, m.sizes.minSavedRows)
	})
	// Two views may have one plan, and differ only in their windows.
	slices.SortFunc(views, func(a, b savedView) int {
		return cmp.Or(cmp.Compare(a.id.key, b.id.key), cmp.Compare(b.reach, a.reach))
	})
	views = slices.CompactFunc(views, func(a, b savedView) bool { return a.id.key == b.id.key })
	for _, v := range views[:min(len(views), maxSavedViews)] {
		has := m.savedOf(id, p.snapshots, v.id)
		if p.corrects {
			has = has.worthReading(p.snapshots)
		}
		i := slices.IndexFunc(cohorts, func(c *cohort) bool { return c.saved.equal(has) })
		if i < 0 {
			i, cohorts = len(cohorts), append(cohorts, &cohort{saved: has, window: sql.NoTime})
		}
		cohorts[i].views, cohorts[i].window = append(cohorts[i].views, v), hull(cohorts[i].window, v.window)
	}
	return cohorts
}

func hasRows(blocks []onTime, r sql.Range, rows int64) bool {
	for i := len(blocks) - 1; i >= 0 && rows > 0; i-- {
		if overlap(blocks[i].times, r) {
			rows -= blocks[i].rowsIn(r)
		}
	}
	return rows <= 0
}

// visit looks for a slice to make of a range, which lies within a cell of widths[level] or is all time, or of a part of it.
func (p *savePlanner) visit(times sql.Range, level int, blocks []onTime, cohorts []*cohort) *sliceOrder {
	cohorts = slices.DeleteFunc(slices.Clone(cohorts), func(c *cohort) bool { return !overlap(c.window, times) })
	if len(cohorts) == 0 || times.Max < p.earliest {
		return nil
	}
	blocks = overlapping(blocks, times)
	// A few blocks may span decades, and so millions of cells. Only one that has rows enough
	// for a slice, or has slices already, can be due or have a part that is.
	hasSlices := slices.ContainsFunc(cohorts, func(c *cohort) bool { return c.saved.overlaps(times) })
	if len(blocks) == 0 || !hasSlices && !hasRows(blocks, times, p.minSliceRows) {
		return nil
	}
	if level < len(widths) && widths[level] <= p.series.widest && p.isClosed(times, widths[level], blocks) {
		var order *sliceOrder
		order, cohorts = p.weigh(times, widths[level], blocks, cohorts)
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

func (p *savePlanner) visitParts(times sql.Range, level int, blocks []onTime, cohorts []*cohort) *sliceOrder {
	if level < len(widths) && widths[level] <= p.narrowestSlice {
		return nil
	}
	for rest := times; !rest.Empty(); {
		last := cellOf(rest.Max, widths[level-1]).Intersect(rest)
		if order := p.visit(last, level-1, blocks, cohorts); order != nil {
			return order
		}
		rest.Max = last.Min - 1
	}
	return nil
}

// isClosed reports whether a range is a whole cell whose blocks have stopped changing, for the most part.
func (p *savePlanner) isClosed(times sql.Range, width int64, blocks []onTime) bool {
	age := p.now - times.Max
	if times.Min < p.earliest || times.Max-times.Min+1 != width || age < p.closeAfter+width/3 {
		return false
	}
	// New blocks in old history are most likely from an erasure, which would void slice after slice as it went through the cell.
	return age < 30*p.closeAfter || !slices.ContainsFunc(blocks, func(b onTime) bool { return p.now-int64(b.block.Added) < p.closeAfter })
}

// weigh returns the order for a closed cell, or else the cohorts that a part of it may be worth saving for.
func (p *savePlanner) weigh(times sql.Range, width int64, blocks []onTime, cohorts []*cohort) (order *sliceOrder, inParts []*cohort) {
	var due []*cohort
	var bytes int64
	someLacking := false
	for _, c := range cohorts {
		r := recipeFor(p.snapshots, blocks, c.saved, times)
		inside := 0
		for _, t := range r.tiles {
			if covers(times, timesOf(t.slice)) {
				inside++
			}
		}
		lacking := r.scannedRows >= max(p.minSliceRows, r.savedRows/staleShare)
		scattered := p.series.mergeFrom != 0 && width >= p.series.mergeFrom && inside >= mergeFanIn
		stale := inside > 0 && slices.ContainsFunc(r.tiles, p.isStale)
		if !lacking && !scattered && !stale {
			// Rows that one part lacks may be few beside the whole.
			if r.scannedRows >= p.minSliceRows {
				inParts = append(inParts, c)
			}
			continue
		}
		inParts = append(inParts, c)
		var more int64
		for _, v := range c.views {
			more += r.savedBytes(v.id)
		}
		fits := r.scannedRows <= p.maxSliceRows && bytes+more <= p.maxBytes/2 &&
			(width <= p.series.resolution || r.scannedRows+r.savedRows <= 4*p.maxSliceRows)
		if fits || width <= p.narrowestSlice {
			due, bytes, someLacking = append(due, c), bytes+more, someLacking || lacking
		}
	}
	if len(due) == 0 {
		return nil, inParts
	}
	return &sliceOrder{p.series, times, due, someLacking}, nil
}

// isStale reports whether a slice should be made again, to spare its readers the search for deleted rows.
func (p *savePlanner) isStale(t tile) bool {
	in := &p.snapshots[0]
	return p.corrects && hasManyDeletes(t.slice, in) || p.now-int64(t.slice.Added) > p.resaveAfter && len(deletesSince(t.slice, in)) > 0
}
