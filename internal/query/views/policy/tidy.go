package policy

import (
	"iter"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides which panes a view keeps, and which it merges.

const (
	// A rollup costs about two merges of its panes, and pays if it is then used minUses times.
	minUses = 8
	// One of manyTiles or more is made for half as many uses. It then saves little work, but takes it off the
	// query's path: a busy dataset's alert would otherwise merge hundreds of panes while its client waits.
	manyTiles = 20
	// Panes are rolled up past the width of their plan's buckets only while they are under maxBucketedBytes.
	maxBucketedBytes = 1 << 20
	// A pane that is built may be paneSlack times as large as paneLimit says. It is mostly read a few times, and then is out of its window.
	paneSlack = 4
)

// KeepPanes implements Policy. It allows for someone else's window that is a little behind the view's.
func (z *Limits) KeepPanes(v *View, site Site) sql.Range {
	past := grid.Past(v.Window, v.Now)
	return sql.Range{Min: max(v.Window.Min, 0) - 10*value.Second - max(past.Max-past.Min, 0)/64, Max: v.extentIn(site).Max}
}

// tooCoarse reports whether a pane that a window's start is about to enter would leave queries too much to scan.
func (z *Limits) tooCoarse(p meta.Pane, edgeUntil int64) bool {
	return p.Times.Min <= edgeUntil && p.Times.Max-p.Times.Min >= grid.Widths[0] &&
		float64(p.Rows)*grid.Seconds(p.Times) > paneSlack*z.paneLimit
}

// holesOf returns the times in an extent that have no pane, or only ones that are too coarse.
func (z *Limits) holesOf(panes []meta.Pane, x extent) (holes grid.Ranges) {
	next := x.Min
	for _, p := range panes {
		if p.Times.Max < next || p.Times.Min > x.Max || z.tooCoarse(p, x.edgeUntil) {
			continue
		}
		if p.Times.Min > next {
			holes = append(holes, sql.Range{Min: next, Max: p.Times.Min - 1})
		}
		next = p.Times.Max + 1
	}
	if next <= x.Max {
		holes = append(holes, sql.Range{Min: next, Max: x.Max})
	}
	return holes
}

// NeedsBuild reports whether a view's next runs would find a hole.
func (z *Limits) NeedsBuild(v *View, panes []meta.Pane, site Site) bool {
	x := v.extentIn(site)
	return slices.ContainsFunc(z.holesOf(panes, x), func(hole sql.Range) bool {
		// There is always a hole at the window's start, which is the edge that queries scan.
		return hole.Min > x.Min || slices.ContainsFunc(panes, func(p meta.Pane) bool {
			return p.Times.Min > hole.Min && p.Times.Min <= hole.Max
		})
	})
}

// bucketOf returns the width of the narrowest buckets of time that a plan groups by.
func bucketOf(plan *sql.Plan) int64 {
	width := int64(math.MaxInt64)
	for _, key := range plan.Keys {
		if buckets, bucketed := key.Grid(); bucketed {
			width = min(width, buckets.Width)
		}
	}
	return width
}

// keepFineUntil returns the time up to which a view keeps narrow panes, for its window's start to move through.
func (z *Limits) keepFineUntil(x extent, room Room) int64 {
	if x.Min > 0 && !room.pressed {
		return max(x.edgeUntil, grid.Later(x.Min, z.keepFine))
	}
	return x.edgeUntil
}

// tiles yields panes within a range that have no time in common, the widest first.
func tiles(panes []meta.Pane, within sql.Range, withStale bool) iter.Seq[meta.Pane] {
	return func(yield func(meta.Pane) bool) {
		for _, p := range panes {
			if !grid.Covers(within, p.Times) || p.Stale && !withStale {
				continue
			}
			if !yield(p) || p.Times.Max == within.Max {
				return
			}
			within.Min = p.Times.Max + 1
		}
	}
}

// Rollups implements Policy. It finds the cells of a width that a view should have one pane for.
func (z *Limits) Rollups(v *View, panes []meta.Pane, width int64, site Site, room Room) (rollups []meta.Rollup) {
	x := v.extentIn(site)
	if x.Empty() || x.Max-x.Min < max(3*width, minUses/2*v.period()) {
		return nil
	}
	fewestTiles := 2
	if x.Max-x.Min < minUses*v.period() {
		fewestTiles = manyTiles
	}
	keepFineUntil := z.keepFineUntil(x, room)
	for len(panes) > 0 {
		times, starting, inside := grid.Cell(panes[0].Times.Min, width), 0, 0
		for ; starting < len(panes) && panes[starting].Times.Min <= times.Max; starting++ {
			if panes[starting].Times.Max <= times.Max {
				inside++
			}
		}
		cell := panes[:starting]
		panes = panes[starting:]
		// A window that ends well before now, as a band's does, has yet to move through its latest panes.
		if inside < fewestTiles || times.Min <= x.edgeUntil || v.Window.Max < min(times.Max, v.Now-value.Minute) {
			continue
		}
		var count, bytes, covered int64
		for p := range tiles(cell, times, false) {
			count, bytes, covered = count+1, bytes+p.Bytes, covered+p.Times.Max-p.Times.Min+1
		}
		r := meta.Rollup{Times: times, Replaces: times.Min > keepFineUntil}
		gains := width <= v.Bucket || r.Replaces && bytes <= maxBucketedBytes
		if covered == width && (count == 1 && r.Replaces || count > 1 && gains) {
			rollups = append(rollups, r)
		}
	}
	return rollups
}

// Consolidations implements Policy. It picks the panes of several fragments that late rows have stopped coming to.
func (z *Limits) Consolidations(v *View, panes []meta.Pane, site Site) (due []sql.Range) {
	x, quiet := v.extentIn(site), site.Cutoff-z.quietPane-int64(site.Phase*float64(z.quietPane/3*2)) // All sets' panes end together.
	// It costs as much as several queries' merging, so the pane must have those still to come.
	if x.Min > 0 {
		x.Min = max(grid.Later(x.Min, minUses*v.nextStride()), x.edgeUntil)
	}
	x.Max = min(x.Max, quiet)
	for p := range tiles(panes, x.Range, true) {
		if p.Fragments > 1 && p.ChangedAt <= quiet && !p.Stale {
			due = append(due, p.Times)
		}
	}
	return due
}
