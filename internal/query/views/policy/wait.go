package policy

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
)

// This file decides whether a query scans what its view lacks, or waits for a step that does so once for all. If each
// query scanned for itself, a node that fell behind would get more work for it, and fall further. So a panel's large
// scan that a step will make needless gets only idle processors (journal/settling.md).

const (
	// A query waits for a step rather than scan gaps that are larger than maxGapPanes panes.
	maxGapPanes = 8
	// A build takes several times as long as a scan, and that of all of a dataset's alerts
	// many times. So a few queries at a time stop waiting: alerts after leastWait, and others
	// after waitPerRow more, unless over fewWaiters are there to share the node's steps.
	leastWait, waitPerRow   = 50 * time.Millisecond, time.Nanosecond
	fewWaiters, manyWaiters = 2, 16
	// Steps that do under smallWork are waited for whatever the clock says. If they are slow, the
	// machine is, and a scan would be no quicker and would add to its load.
	// So are those that have done less than patientScans of the query's own, since the build would read its rows all the same.
	smallWork, patientScans = 1 << 22, 4
	// A query waits for up to backlogWaits epochs rather than scan over maxBacklog small blocks.
	maxBacklog, backlogWaits = 1024, 2
	// A query that no state can serve waits for maxEpochs new epochs at most. The first is past its snapshots, and
	// so serves it unless that can never be, as when a shard has been loaded again since the query took its own.
	maxEpochs = 4
	// Steps have other nodes' help with longGapRows or more, so a query that scanned them itself would only slow them down.
	longGapRows = 1 << 25
	// A query without a view is read from the flow if that has one part in leastKeptShare of its rows. A plain
	// scan may be shared with other nodes, and keeps what it reads for the next.
	leastKeptShare = 4
)

// A Query is what the policy knows of a query that has a view, and of that view.
type Query struct {
	Length Length
	// Alert says that it has the priority of alerts. The next three are as in scan.Job, and Spreads says that it has a Spreader.
	Alert, ForRule, Held, Hedge, Spreads bool
	// Scanning says that it holds one of the node's places for scanning what a step will cover.
	Scanning bool
	// ScansCold says that it is an alert whose first build is an investment.
	ScansCold bool
	// Reading is nil if no state can serve it.
	Reading *meta.ReadingCost
	// WindowRows counts the rows of the blocks that overlap its window, and Peers its tenant's queries.
	WindowRows func() int64
	Peers      func() int
	// Waiters counts the node's queries that have waited for a step, and this one.
	Waiters int

	// Building says that a build of the view is due, Cold that none has ended yet, and InState that the latest state has the view.
	Building, Cold, InState bool
	// PutOff says that the build can't begin for a while, since the flow lacks one of its fields.
	PutOff bool
	// MoreComing says that further steps could serve it, and Failing that they could if one had not just failed.
	MoreComing, Failing bool
}

// Rows is the work of scanning what the view lacks.
func (q *Query) Rows() int64 {
	if q.Reading == nil {
		return q.WindowRows()
	}
	return q.Reading.GapRows + q.Reading.Backlog*meta.RowsPerBlock
}

// Awaited is what would change a query's reading. A cold set publishes hundreds of steps while as many queries wait,
// and working out a reading takes a look at many blocks. So a query is woken by nothing else.
type Awaited int

// What a query can wait for.
const (
	AnyChange Awaited = iota // to the epoch, the repairs or its view
	NewEpoch                 // which has the delete or the backlog that the query came after
	NewPanes                 // in its view
	BuildEnd                 // of its view
	Recovery                 // of steps that are failing
)

// A Wait is what the policy has learned of one query's wait. The zero value is that of a query which has just come.
type Wait struct {
	For Awaited
	// GaveUp is set once the query no longer waits.
	GaveUp bool
	// Steps counts the times that it has found a new state, and UselessEpochs the epochs that it could not be served from.
	Steps, UselessEpochs int

	// epochs counts those that it has asked for.
	epochs        int
	askedForBuild bool
	began         time.Time
	// rowsBefore is what it would have had to scan then, and workBefore the work of the set's steps that had ended.
	rowsBefore, workBefore int64
	// timeUp ends the wait. From scanDue on, it may end for a place to scan. judgeDue is its last chance to be refused early.
	timeUp, scanDue, judgeDue time.Time
	mayScan                   bool
	// late says that its time is up. It then takes a place to scan rather than time out. overdue says that it waits only for that.
	late, overdue bool
}

// HasBegun reports whether the query has waited at all.
func (w *Wait) HasBegun() bool { return !w.began.IsZero() }

// IsTimeUp reports whether Patience is about to judge the wait by the query's latest reading.
func (w *Wait) IsTimeUp(now time.Time) bool { return isDue(w.timeUp, now) }

func isDue(t, now time.Time) bool { return !t.IsZero() && !now.Before(t) }

// An Action is what a query does next.
type Action int

const (
	// Serve adds up the reading. Without one, the query is read from the flow if that is worth it, and else scans.
	Serve Action = iota
	// Scan ignores the view.
	Scan
	// Await waits for Wait.For.
	Await
	// Refuse answers that the node is busy.
	Refuse
)

// A ReadOrder is an Action, and the steps to ask for.
type ReadOrder struct {
	Action                             Action
	AskAdvance, AskBuild, WakeBuilders bool
}

// IsCostly reports whether a reading's gaps are too many rows for a query to scan.
func (z *Limits) IsCostly(r *meta.ReadingCost) bool {
	return r.GapRows > z.waitRows && r.GapWeight > maxGapPanes*z.paneLimit
}

// IsWorthFlow reports whether a query without a view should be read from so many kept rows, rather than by a scan of so much work.
func IsWorthFlow(keptRows, backlog, scan int64) bool {
	return keptRows*leastKeptShare >= scan && backlog <= maxBacklog
}

// RefusesCrowdedOut reports whether a query whose view is crowded out is refused, rather than do a scan of so much work.
func RefusesCrowdedOut(scan int64) bool { return scan > refusedScan }

// Read implements Policy.
func (z *Limits) Read(q *Query, w *Wait, at Moment) ReadOrder {
	const helpersGain = 4 // A plain scan is shared with other nodes, and one of the gaps is not.
	switch worthWaiting := z.isWorthWaiting(q, w, at); {
	case worthWaiting && q.MoreComing && !w.GaveUp:
		return z.askForStep(q, w, at)
	case worthWaiting && q.isRefusedItsScan(at):
		return ReadOrder{Action: Refuse}
	case worthWaiting && q.Failing && !w.GaveUp && q.mustQueueToScan(at):
		w.For, w.overdue = Recovery, true
		return ReadOrder{Action: Await}
	case q.Reading != nil && q.Reading.GapRows >= longGapRows && q.Spreads && q.Reading.GapRows*helpersGain >= q.WindowRows():
		return ReadOrder{Action: Scan}
	}
	return ReadOrder{Action: Serve}
}

func (z *Limits) isWorthWaiting(q *Query, w *Wait, at Moment) bool {
	r := q.Reading
	switch {
	case q.scansSooner(), (q.PutOff || at.frugal()) && q.Rows() < LargeScan:
		return false
	case r == nil:
		return w.UselessEpochs <= maxEpochs && q.WindowRows() > z.waitRows
	case q.hasLongBacklog(at) && w.epochs < backlogWaits:
		return true
	case q.Cold && r.GapRows > z.waitRows && at.CPU < Starved:
		return true // The first build is about to read the same rows.
	}
	// The build that it asked for may have left the gaps, such as those that retention cuts.
	return z.IsCostly(r) && (!w.askedForBuild || q.Building || r.Stale)
}

// hasLongBacklog counts the backlog once for each of the tenant's queries on a frugal node. They would all
// fetch and scan it, and so keep the step from ending it.
func (q *Query) hasLongBacklog(at Moment) bool {
	return q.Reading.Backlog > maxBacklog || at.frugal() && q.Reading.Backlog*int64(q.Peers()) > maxBacklog
}

// isRefusedItsScan is for a query that gives up on steps. A rule never is.
func (q *Query) isRefusedItsScan(at Moment) bool {
	return at.CPU >= Starved && !q.Alert && !q.Held && !q.Hedge && !q.Scanning && q.Rows() > refusedScan
}

// mustQueueToScan is for a query that gives up on steps. Many must not do so at once on busy processors. Their scans
// would take the time and the memory for want of which the steps were slow, or failed.
func (q *Query) mustQueueToScan(at Moment) bool {
	return at.CPU >= Busy && q.Waiters > manyWaiters && q.Rows() >= LargeScan
}

func (z *Limits) askForStep(q *Query, w *Wait, at Moment) ReadOrder {
	r, order := q.Reading, ReadOrder{Action: Await}
	longBuild := r != nil && r.GapRows > z.stepRows && (q.Cold || z.IsCostly(r) && !r.Stale && q.Building)
	switch {
	case r == nil && q.Building && !q.InState: // Its first build will add it, and may have been put off.
		w.For, order.WakeBuilders = NewPanes, true
		return order
	case r == nil || q.hasLongBacklog(at) && w.epochs < backlogWaits && !longBuild:
		w.For, w.epochs, order.AskAdvance = NewEpoch, w.epochs+1, true
		return order
	case !q.Cold && !w.askedForBuild: // A cold view's first build is still due.
		w.askedForBuild, order.AskBuild = true, true
	}
	switch {
	case longBuild:
		w.For = BuildEnd
	case r.Stale || !q.Building && !order.AskBuild:
		w.For = AnyChange
	default:
		w.For = NewPanes
	}
	return order
}
