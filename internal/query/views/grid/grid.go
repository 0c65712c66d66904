// Package grid has the arithmetic of time ranges that all parts of views share.
package grid

import (
	"cmp"
	"math"
	"sort"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Widths are the widths of the cells that time is divided into. Each divides the next. The usual
// buckets of a chart are among them, so a bucket seldom has to unite two cells.
var Widths = []int64{
	value.Second, 5 * value.Second, 15 * value.Second, 30 * value.Second, value.Minute, 5 * value.Minute, 15 * value.Minute,
	value.Hour, 6 * value.Hour, value.Day, 8 * value.Day, 64 * value.Day, 512 * value.Day, 4096 * value.Day,
}

// Cell returns the cell of a width that holds t, which must not be negative.
func Cell(t, width int64) sql.Range {
	start := t - t%width
	return sql.Range{Min: start, Max: Later(start, width-1)}
}

// Later adds a span that is not negative to a time, and stops at the end of time.
func Later(t, span int64) int64 {
	if t > math.MaxInt64-span {
		return math.MaxInt64
	}
	return t + span
}

// Seconds returns the length of a range that is not empty.
func Seconds(r sql.Range) float64 { return (float64(uint64(r.Max-r.Min)) + 1) / value.Second }

// Hull returns the least range that covers both. Either may be sql.NoTime.
func Hull(a, b sql.Range) sql.Range { return sql.Range{Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)} }

// Compare orders ranges by their first times, and then the widest first.
func Compare(a, b sql.Range) int { return cmp.Or(cmp.Compare(a.Min, b.Min), cmp.Compare(b.Max, a.Max)) }

// Overlap reports whether two ranges have a time in common.
func Overlap(a, b sql.Range) bool { return a.Overlaps(b.Min, b.Max) }

// Covers reports whether outer has all the times of inner.
func Covers(outer, inner sql.Range) bool { return outer.Covers(inner.Min, inner.Max) }

// Past returns the part of a window that lies between 1970 and now.
func Past(window sql.Range, now int64) sql.Range {
	return window.Intersect(sql.Range{Min: 0, Max: now})
}

// Ranges ascend, and don't overlap.
type Ranges []sql.Range

// Hull returns the least range that covers them all.
func (all Ranges) Hull() sql.Range {
	if len(all) == 0 {
		return sql.NoTime
	}
	return Hull(all[0], all[len(all)-1])
}

// Overlapping returns the ranges that overlap r.
func (all Ranges) Overlapping(r sql.Range) Ranges {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Max >= r.Min }):]
	n := 0
	for n < len(all) && all[n].Min <= r.Max {
		n++
	}
	return all[:n]
}

// Overlap reports whether any of the ranges overlaps r.
func (all Ranges) Overlap(r sql.Range) bool { return !r.Empty() && len(all.Overlapping(r)) > 0 }
