package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/sql"
)

// A large build is an investment. A query waits for one only if enough others share it to make it quicker than their scans.
// One that nobody waits for is paced, so it takes idle processors, and a small part of busy ones (journal/cold-start.md).
//
// A dashboard's panels come together, and share a pass. Alerts come one at a time, so they scan. A set holds its first alerts back
// until their scans have cost as much as filling its flow will, and by then most of their fields are known. It then reads their
// rows into the flow once, and folds all of their views from that.

const (
	// A build over fewer rows than investedRows takes a few milliseconds, and is simply done at once.
	investedRows = LargeScan / 2
	// Filling a flow takes about as long as fillScans scans of the same rows.
	fillScans = 48
	// ColdScans is how many of a set's alerts scan at once for want of their views. The first bring into the cache
	// what the others need, and a rush that fetched all at once would time out on the blob nodes.
	ColdScans = 2
)

// IsInvestment reports whether a build over so many rows is one.
func IsInvestment(rows int64) bool { return rows >= investedRows }

// Rent is the scans that a set's alerts have done while they were held back.
type Rent struct {
	scans int
	since time.Time
}

// Invests takes in a run of such an alert, and reports whether the set should now build them all. However few they
// are, it does once they come again. An early repeat is most likely another rule, whose window has another end.
func (z *Limits) Invests(r *Rent, again bool, now time.Time) bool {
	if r.scans == 0 {
		r.since = now
	}
	r.scans++
	return r.scans >= fillScans || again && now.Sub(r.since) >= z.backfillAfter/2
}

// AwaitsFill reports whether the view's build is left until a flow that is being filled has its rows.
func (v *View) AwaitsFill() bool { return v.Cold && v.IsAlert() }

// scansSooner reports whether a query has its answer sooner than its view's first build would give it.
func (q *Query) scansSooner() bool { return q.Cold && q.ScansCold && !IsCrowd(q.Peers()) }

// ColdScanWait is how long an alert with so much time left waits to be one of the ColdScans. It then scans all the same.
func ColdScanWait(left time.Duration) time.Duration { return left / 2 }

// AlertWindow is that of most alerts.
func AlertWindow(now int64) sql.Range { return sql.Range{Min: now - shortWindow/2, Max: now} }

// QueueTime is a builder's place among those of its node, the earliest first. Alerts go before panels, and investments last. A build that
// queries wait for gains up to a turnDelay as it goes on. If all took equal turns, the largest would end last, after its queries had timed out.
func (r *BuildRate) QueueTime(invests bool, now time.Time) time.Time {
	if invests {
		return now.Add(time.Duration(LongWindow+1) * turnDelay)
	}
	return now.Add(time.Duration(r.turn)*turnDelay - min(now.Sub(r.since), turnDelay))
}
