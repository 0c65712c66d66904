package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// This file decides between a view and summaries. Summaries answer at once, but each run scans the rows that they leave: the newest,
// the late ones, and those at the window's start. A view takes in each of those once. So a busy dataset's panel is first answered
// from summaries, and then gets a view, which is built from them too.

const (
	// RecentRows are those of so long. Summaries are not expected to have them yet.
	RecentRows = 90 * value.Second
	// Summaries serve a query if they leave only those, or no more than they have and than mostLeft.
	mostLeft = 1 << 25
	// A query needs no view if they leave it fewRows, and one in fewShare of what they have. One that has
	// done without a view gets one only when they leave reluctance times as many.
	fewRows, fewShare, reluctance = 1 << 20, 8, 2
	// ViewDelay lets the panels of a dashboard be answered before their views are built.
	ViewDelay = time.Second
	// A dataset is busy if it has so many RecentRows.
	busyRows = 1 << 19
	// MaxNotes bounds the wishes, and the like, that a node is writing at once. MaxTablesAsked bounds those that it remembers being asked for.
	MaxNotes, MaxTablesAsked = 256, 1 << 15
)

// A Coverage guesses a query's rows that summaries stand for, and the others. Recent counts the dataset's RecentRows.
type Coverage struct{ Summarized, Left, Recent int64 }

// Serves reports whether a query should rather be answered from summaries than wait for a build. Its view then needs no slices.
func (c Coverage) Serves() bool {
	return c.Summarized > 0 && (c.Left <= c.Recent || c.Left <= min(c.Summarized, mostLeft))
}

// IsLong reports whether a plan's window is so long that its coverage matters even while it has a view. An alert's is not.
func (z *Limits) IsLong(plan *sql.Plan) bool { return new(NewView(plan)).reach() >= z.longReach }

// NoteCoverage takes in that of a run whose window IsLong.
func (v *View) NoteCoverage(c Coverage) {
	most := min(fewRows, c.Summarized/fewShare)
	if v.NeedsNone {
		most *= reluctance
	}
	v.Summarized, v.NeedsNone = c.Serves(), c.Summarized > 0 && c.Left <= most
}

// A Wish describes a query that a table could answer.
type Wish struct {
	Plan *sql.Plan
	// HasThreshold says that the table is good only for the plan's constants, and Repeated that the query has come before.
	HasThreshold, Repeated bool
	// Shared says that another query, or this one over another window, has asked for the same table.
	Shared bool
	Recent int64
}

// Wishes reports whether a query whose window IsLong should wish for its table. That is filled in for all history, and then costs something
// for each new event. In a busy dataset one panel of minutes is better off with its view.
func Wishes(w Wish) bool {
	isCheap := w.Recent < busyRows || LengthOf(w.Plan.Range, w.Plan.Now) == LongWindow
	return w.Shared || isCheap && (w.Repeated || !w.HasThreshold)
}

// A Credit is the time until which a dataset's new queries have paid for the summarizing of its new events. Only those count, since a
// query that comes again has a view. journal/summaries-on-demand.md has the figures.
type Credit struct{ until time.Time }

const (
	// An event's tables cost as much as scansOfTables scans of it.
	scansOfTables = 40
	// Summaries are demanded each DemandEvery, while the credit is as long as compactors heed one demand for.
	DemandEvery, leastCredit, mostCredit = 5 * time.Minute, 15 * time.Minute, 24 * time.Hour
)

// Earn takes in a new query that tables could answer, with the rows of its window and the dataset's RecentRows.
func (c Credit) Earn(rows, recent int64, now time.Time) Credit {
	worth := min(float64(rows)/scansOfTables/float64(max(recent, busyRows))*float64(RecentRows), float64(mostCredit))
	return Credit{now.Add(min(max(c.until.Sub(now), 0)+time.Duration(worth), mostCredit))}
}

// Pays reports whether summaries are to be demanded.
func (c Credit) Pays(now time.Time) bool { return c.until.Sub(now) >= leastCredit }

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
