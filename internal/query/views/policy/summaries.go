package policy

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides between a view and summaries. A view costs a scan of the whole window, and then one of each new row. Summaries cost
// a scan of the rows that they leave, at each run: the newest, the late ones, and those at the window's start.

const (
	// RecentRows are those of so long, which is a few times what a view would take in between two runs.
	RecentRows = 90 * value.Second
	// A view is not worth building for fewer than buildShare runs, unless each would leave over mostLeft rows.
	buildShare, mostLeft = 16, 1 << 24
	// A query that has done without a view gets one only when it leaves reluctance times as many.
	reluctance = 3
)

// A Coverage guesses a query's rows that summaries stand for, and the others. Recent counts the dataset's RecentRows.
type Coverage struct{ Summarized, Left, Recent int64 }

// SparesWait reports whether a query should rather be answered from summaries than wait for its view's first build.
func (c Coverage) SparesWait() bool {
	return c.Summarized > 0 && (c.Left <= c.Recent || c.Left <= min(c.Summarized, 2*mostLeft))
}

// NeedsNoView reports whether summaries answer a query about as cheaply as a view would. An alert's window is so short that they don't.
func (z *Limits) NeedsNoView(v *View, c Coverage) bool {
	most := max(c.Recent, min(c.Summarized/buildShare, mostLeft))
	if v.Summarized {
		most *= reluctance
	}
	return z.SeriesOf(v) != nil && c.Summarized > 0 && c.Left <= most
}

// WishWindow returns the length of window for which a query should wish for a table, or false if it should not. A table is filled
// in for all history, so a threshold must have been asked for twice. An alert's says what panels will ask for, but it has no use for other tables.
func (z *Limits) WishWindow(plan *sql.Plan, hasThreshold, repeated bool) (length int64, wishes bool) {
	past, v := grid.Past(plan.Range, plan.Now), NewView(plan)
	if hasThreshold {
		return past.Max - past.Min, repeated
	}
	return past.Max - past.Min, z.SeriesOf(&v) != nil
}

// MaxNotes bounds the wishes, and the like, that a node is writing at once.
const MaxNotes = 256

// AuditedPart returns all of a summary's times, or if it has too many rows to scan, a part that its table may have as a cell. random is not negative.
func AuditedPart(cell sql.Range, rows, random int64) sql.Range {
	const mostRows = 1 << 23
	length := cell.Max - cell.Min + 1
	for _, width := range []int64{length, value.Hour, 5 * value.Minute, value.Minute, 15 * value.Second} {
		if parts := length / width; parts > 0 && (rows/parts <= mostRows || width < value.Minute) {
			return grid.Cell(cell.Min+random%parts*width, width)
		}
	}
	return cell
}
