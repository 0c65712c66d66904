package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides which rows a set keeps in memory. Package state explains the terms.

const (
	// maxNewSegments bounds those that one advance opens. After a longer pause the flow skips ahead, and builds fill the hole.
	maxNewSegments = 64
	// A narrower segment than lumpWidth is folded as it comes, since queries would have many more rows to scan meanwhile.
	lumpWidth = 15 * value.Second
	// lateSeconds of a dataset's rows may be late rows, or strays, before the oldest must go.
	lateSeconds = 12
	// backfillPause is how many times backfillAfter a set waits once it has had to drop rows, which may well happen again.
	backfillPause = 5
	// A refresh may come edgeSlack early or late.
	edgeSlack = value.Second / 4
	// EdgeTurn is how long an advance goes on to further edges. The next advance that reads any waits edgeRest times as long as it took.
	EdgeTurn, edgeRest = 50 * time.Millisecond, 12
)

// widthFor returns the width of the segments to open for rows that come at a rate a second.
func (z *Limits) widthFor(rate float64) int64 {
	width := grid.Widths[0]
	for _, w := range grid.Widths {
		if seconds := float64(w) / value.Second; rate*seconds*seconds <= z.segmentLimit && w <= z.widestSegment {
			width = w
		}
	}
	return width
}

// Open implements Policy. The open segments reach a little past the head.
func (z *Limits) Open(f meta.Flow, p *Pace, room Room) meta.Opening {
	if !p.measured {
		const seconds = 30
		p.rate, p.measured = float64(f.RowsIn(sql.Range{Min: f.Cutoff - seconds*value.Second, Max: f.Cutoff}, math.MaxInt64))/seconds, true
	}
	const textWeight = 8 // A pattern over free text takes many times as long as any other filter.
	order := meta.Opening{Until: p.head() + value.Second, Width: z.widthFor(p.rate)}
	if f.HasText {
		order.Width = z.widthFor(textWeight * p.rate)
	}
	last := f.Cutoff
	for _, s := range f.Open {
		// A segment that has had far more rows than were expected ends early. So does one that lacks a field, since some views read it from blocks.
		sofar := sql.Range{Min: s.Times.Min, Max: grid.Cell(max(p.head(), s.Times.Min), grid.Widths[0]).Max}
		large := float64(s.Rows)*grid.Seconds(sofar) > 2*z.segmentLimit || s.Bytes > room.segmentBytes()
		if sofar.Max < s.Times.Max && (large || s.Generation != f.Generation) {
			order.CutAt, last = sofar.Max, sofar.Max
			break
		}
		last = s.Times.Max
	}
	over, mostRows := sql.Range{Min: last + 1, Max: p.Watermark(z)}, room.segmentBytes()/meta.KeptRowBytes
	if last < order.Until && ((order.Until-over.Min)/order.Width > maxNewSegments || f.RowsIn(over, mostRows) >= mostRows) {
		order.SkipTo = max(over.Max, over.Min)
	}
	return order
}

// ExpectedRows is about how many rows a segment will get.
func (p *Pace) ExpectedRows(times sql.Range, room Room) int {
	return int(min(int64(p.rate*grid.Seconds(times)), room.segmentBytes()/meta.KeptRowBytes))
}

// MustClose returns the time up to which there is no room to keep segments open.
func MustClose(f meta.Flow, room Room) int64 {
	var bytes int64
	for _, s := range slices.Backward(f.Open) {
		bytes += s.Bytes
		if bytes > room.segmentBytes()*3/2 {
			return s.Times.Max
		}
	}
	return math.MinInt64
}

// PutsOffFolding reports whether an advance should close no segment, because queries are waiting for its deletes. It does so once in a row.
func (p *Pace) PutsOffFolding(deleted bool) bool {
	p.foldPutOff = deleted && !p.foldPutOff
	return p.foldPutOff
}

// CloseUntil implements Policy. Every dataset's segment ends as the minute's rules come. So each set closes its own a little later.
func (z *Limits) CloseUntil(f meta.Flow, p *Pace, room Room, at Moment) int64 {
	until, width := p.Watermark(z), z.widthFor(p.rate)
	switch {
	case width < lumpWidth:
	case z.rushLeft(p.phase, at) > 0:
		until -= int64(longestRush)
	default:
		until -= int64(p.phase * float64(min(width/8, int64(rushSpread))))
	}
	return max(until, MustClose(f, room))
}

// Retire implements Policy.
func (z *Limits) Retire(f meta.Flow, views []*View, p *Pace, room Room, at Moment) meta.Retirement {
	// When whole batches are late, their rows are too many for each query to scan, and fall into few panes.
	order := meta.Retirement{CatchUp: f.LaggingRows > z.lateRows}
	order.DropText, order.Drop = z.retireSegments(f, views, p, room, at)
	most := max(z.lateRows, int(lateSeconds*p.rate))
	// due returns how many of the first tables are not wanted, or don't fit.
	due := func(tables []meta.Table, wanted func(meta.Table) bool) (n int) {
		rows, bytes := 0, int64(0)
		for n = len(tables); n > 0; n-- {
			rows, bytes = rows+tables[n-1].Rows, bytes+tables[n-1].Bytes
			if rows > most || bytes > room.flowBytes {
				break
			}
		}
		for n < len(tables) && !wanted(tables[n]) {
			n++
		}
		return n
	}
	order.Strays = due(f.Strays, func(t meta.Table) bool { return t.HasOutliers })
	// A table of late rows is kept until no alert lacks any of them. An alert's panes stay until its next run.
	lackedFrom := p.alertsFrom - 3*value.Minute/2
	order.Late = due(f.Late, func(t meta.Table) bool {
		// Those from before the flow's fields were known are many and small, and a delete could not search them.
		return t.Generation >= p.backfillGeneration && (at.Now.Sub(t.Began) < z.lateLife || t.Times.Max >= lackedFrom)
	})
	return order
}

// retireSegments picks the closed segments that no alert reaches and no panel starts in, and the oldest for which there is no room.
func (z *Limits) retireSegments(f meta.Flow, views []*View, p *Pace, room Room, at Moment) (dropText, drop []int) {
	var bytes int64
	for _, s := range f.Closed {
		bytes += s.Bytes
	}
	capacity, withText := room.closedBytes, 0
	for ; withText < len(f.Closed) && bytes > capacity/4*3; withText++ { // The rest is for a backfill.
		if text := f.Closed[withText].TextBytes; text > 0 {
			dropText, bytes = append(dropText, withText), bytes-text
		}
	}
	if at.Now.Before(p.crampedUntil) {
		capacity /= 2 // Its alerts read their edges from blocks, and need the cache for that.
	}
	for i, s := range f.Closed {
		startsIn := func(v *View) bool {
			return !v.IsAlert() && grid.Overlap(s.Times, sql.Range{Min: max(v.Window.Min, f.Floor),
				Max: max(grid.Later(v.Window.Min, v.Stride), f.Floor)})
		}
		if bytes <= capacity && (s.Times.Max >= p.alertsFrom || slices.ContainsFunc(views, startsIn)) {
			continue
		}
		drop, bytes = append(drop, i), bytes-s.Bytes
		if i < withText {
			bytes += s.TextBytes
		}
		if s.Times.Max >= p.alertsFrom && at.Now.After(p.crampedUntil) {
			p.backfillDue = at.Now.Add(backfillPause * z.backfillAfter)
			p.crampedUntil = p.backfillDue
		}
	}
	return dropText, drop
}

// LostRows is told that closed segments went with a table of late rows of a generation.
func (z *Limits) LostRows(p *Pace, generation int, now time.Time) {
	if generation >= p.backfillGeneration {
		p.backfillDue = now.Add(backfillPause * z.backfillAfter)
	}
}

// CatchesUpEarly implements Policy. It reports whether a view takes in late rows whenever any other must.
// A panel would otherwise have them sorted again soon.
func (*Limits) CatchesUpEarly(v *View) bool { return v.Length() != ShortWindow }

// A flow that has just begun lacks the rows of its alerts' windows. Until it has them, alerts read their edges from blocks,
// and wait after a delete for a search. So those rows are backfilled once all rules have come, and their fields are known.

// lackedRows returns the earliest times that a set should backfill now, if any.
func (z *Limits) lackedRows(s Status, p *Pace, at Moment) sql.Range {
	// Unless builds wait for it, it would take from the little that they get of busy processors, as on a node that is warming.
	if !p.IsBackfillDue(at.Now) || at.CPU >= Busy && !s.Filling {
		return sql.NoTime
	}
	f := s.Flow()
	p.backfillDue = at.Now.Add(z.backfillAfter / 4)
	p.backfillGeneration = cmp.Or(p.backfillGeneration, f.Generation) // A field that comes later is not worth reading all rows again.
	wanted := sql.Range{Min: p.alertsFrom, Max: f.Cutoff}
	if wanted.Empty() {
		return sql.NoTime
	}
	gaps := s.Gaps(wanted, p.backfillGeneration)
	if len(gaps) == 0 {
		return sql.NoTime
	}
	// Unless all of them fit, the earliest would be the first to be dropped again.
	rows, bytes := int64(meta.RowsPerBlock), int64(meta.RowsPerBlock*meta.KeptRowBytes)
	for _, kept := range f.Closed[max(len(f.Closed)-maxNewSegments, 0):] {
		rows, bytes = rows+int64(kept.Rows), bytes+kept.Bytes-kept.TextBytes
	}
	if f.RowsIn(wanted, 1<<40)*(bytes/rows) > s.Room().closedBytes/8*7 {
		return sql.NoTime
	}
	return gaps[0]
}

// Backfill implements Policy. It picks as much of the start of the lacked times as should be read at once. A block's
// rows are in order only by stripes of many seconds, so narrower reads would go through each stripe several times.
func (z *Limits) Backfill(lacked sql.Range, f meta.Flow, p *Pace, room Room) (times sql.Range, width int64) {
	width = z.widthFor(p.rate)
	times = grid.Cell(lacked.Min, width)
	for n := 1; n < maxNewSegments && times.Max < lacked.Max && f.RowsIn(times, room.rowsAtOnce) < room.rowsAtOnce; n++ {
		times.Max += width
	}
	for times.Max-lacked.Min > grid.Widths[0] && f.RowsIn(times.Intersect(lacked), 1<<40) > 2*z.stepRows {
		times.Max = grid.Cell(lacked.Min+(times.Max-lacked.Min)/4, grid.Widths[0]).Max // Events came far faster then.
	}
	return times.Intersect(lacked), width
}

// BackfillNext lets a backfill follow at once, as it may when an advance has taken in the last.
func (p *Pace) BackfillNext() { p.backfillDue = time.Time{} }

// IsBackfillDue reports whether the set has yet to look for rows that its flow lacks.
func (p *Pace) IsBackfillDue(now time.Time) bool { return !now.Before(p.backfillDue) }

// WantsEarlyRows reports whether a flow that lacks the rows which are dated ahead should try to read them now.
func (z *Limits) WantsEarlyRows(p *Pace, views []*View, now time.Time) bool {
	if now.Before(p.earlyDue) {
		return false
	}
	p.earlyDue = now.Add(z.backfillAfter / 4)
	return slices.ContainsFunc(views, func(v *View) bool { return v.Window.Max == math.MaxInt64 })
}

// MaxEarlyBlocks bounds the blocks that they are read from.
const MaxEarlyBlocks = 1 << 12

// EarlyRowsFailed is told that they could not be read, or were too many.
func (z *Limits) EarlyRowsFailed(p *Pace, now time.Time) { p.earlyDue = now.Add(z.backfillAfter) }

// A panel's window starts inside a pane, whose rows lie in a stripe of each shard and in hundreds of blocks of late events.
// Reading those was most of a warm dashboard's wait. But it refreshes at a steady pace, so its next edge is known.
// Between two refreshes that is read into a closed segment, once for all panels, with just their fields.

// An Edge is the times at the start of some views' next windows that no pane covers.
type Edge struct {
	Times sql.Range
	Views []int
}

// A PaneFinder tells what a view, given by its index, has in memory.
type PaneFinder interface {
	// FirstCovered returns the first time of a window that a pane serves, or else the time after the window.
	FirstCovered(view int, window sql.Range) int64
	// LacksRows reports whether the flow lacks any rows of some times with the view's fields.
	LacksRows(view int, times sql.Range) bool
}

// WantsEdges reports whether an advance should read any now.
func (p *Pace) WantsEdges(at Moment) bool {
	return !at.Now.Before(p.edgesDue) && !at.Now.Before(p.crampedUntil) && at.CPU < Starved
}

// EdgesRead is told how long that took.
func (z *Limits) EdgesRead(p *Pace, took time.Duration, now time.Time) {
	p.edgesDue = now.Add(max(edgeRest*took, z.advanceEvery/16))
}

// Edges implements Policy. It returns, in order, those of the panels whose refreshes are over. Alerts' rows are kept anyway.
func (z *Limits) Edges(views []*View, site Site, p *Pace, panes PaneFinder) (edges []Edge) {
	var own []Edge
	for i, v := range views {
		if v.IsAlert() || v.Cold || p.clock-v.Now < v.Stride/8 {
			continue
		}
		start := grid.Later(v.Window.Min, v.Stride)
		latest := sql.Range{Min: max(grid.Later(start, edgeSlack), site.Floor), Max: min(site.Cutoff, p.alertsFrom-1)}
		if latest.Min <= 0 || latest.Empty() {
			continue
		}
		// A window that stands still, or starts at round times, is cut by retention at most.
		if start > site.Floor && (v.Stride == 0 || panes.FirstCovered(i, sql.Range{Min: v.Window.Min, Max: latest.Max}) == v.Window.Min) {
			continue
		}
		if times := (sql.Range{Min: max(max(start, 0)-edgeSlack, site.Floor, 0), Max: panes.FirstCovered(i, latest) - 1}); !times.Empty() {
			own = append(own, Edge{times, []int{i}})
		}
	}
	slices.SortFunc(own, func(a, b Edge) int { return grid.Compare(a.Times, b.Times) })
	for len(own) > 0 {
		shared, lacked := Edge{Times: own[0].Times}, false
		for ; len(own) > 0 && grid.Overlap(own[0].Times, shared.Times); own = own[1:] {
			shared = Edge{grid.Hull(shared.Times, own[0].Times), append(shared.Views, own[0].Views...)}
			lacked = lacked || panes.LacksRows(own[0].Views[0], own[0].Times)
		}
		if lacked {
			edges = append(edges, shared)
		}
	}
	return edges
}

// FitsEdge reports whether an edge fits beside closed segments of so many bytes.
func (r Room) FitsEdge(e Edge, rowsIn func(sql.Range, int64) int64, closedBytes int64) bool {
	rows := rowsIn(e.Times, r.rowsAtOnce)
	return rows < r.rowsAtOnce && closedBytes+2*rows*meta.KeptRowBytes < r.closedBytes/4*3
}
