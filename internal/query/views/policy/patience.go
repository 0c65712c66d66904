package policy

import "time"

// This file decides how long a query waits. One that would wait until it timed out holds its tenant's place meanwhile, and learns
// late that it must ask again. So on a busy node it is refused as soon as the rate of its set's builds shows that. The build goes on.

const (
	// A query is judged as it begins to wait, and once more after judgeAfter, when a build that began with it has shown its rate.
	judgeAfter = time.Second
	// One that waits on when its time is up looks each lookAgain whether steps have left it little enough to scan.
	lookAgain = 2 * time.Second
	// A rate starts with creditRows, so that a build which has only just begun does not seem to stand still.
	creditRows = 1 << 22
	// Half of a rate's past is forgotten whenever it reaches rateSpan.
	rateSpan = 10 * time.Second
	// A build is taken to get speedUp times as fast, as others end.
	speedUp = 2
	// A view that is passed over waits for the cheaper ones, and then takes longer than they did.
	passedOverFactor = 6
	// An advance leaves the next one more rows the longer it takes. The two are taken to need advanceFactor times its age.
	advanceFactor = 3
	// No query begins to wait for a first build among maxWaiters. Alerts may among twice as many.
	maxWaiters = 1024
)

// A BuildRate is how fast a builder has got through rows since it last had nothing to build in a turn, its waits included.
type BuildRate struct {
	turn  Turn
	since time.Time // zero while it is idle
	Rows  int64
}

// NoteDue is told each time which turn is due, if any.
func (r *BuildRate) NoteDue(turn Turn, due bool, now time.Time) {
	switch took := now.Sub(r.since); {
	case !due:
		*r = BuildRate{}
	case r.since.IsZero() || turn != r.turn:
		*r = BuildRate{turn: turn, since: now, Rows: creditRows}
	case took > rateSpan:
		r.since, r.Rows = now.Add(-took/2), r.Rows/2
	}
}

// timeFor returns how long the builder will take over so many rows in a turn, or zero if nothing tells.
func (r BuildRate) timeFor(rows int64, turn Turn, now time.Time) time.Duration {
	if r.since.IsZero() || turn < r.turn {
		return 0
	}
	const never = float64(1 << 62)
	return time.Duration(min(float64(now.Sub(r.since))*float64(rows)/float64(max(r.Rows, 1)), never))
}

// ScanTime returns the next average of how long a place to scan is held, given the last and a new sample.
func ScanTime(average, took time.Duration) time.Duration {
	const samples = 4
	return average + (took-average)/samples
}

// Progress is how the steps that a query waits for are getting on.
type Progress struct {
	// Deadline is the query's, or zero. ReadTimeout is how long it would wait for a blob.
	Deadline    time.Time
	ReadTimeout time.Duration
	// WorkBegun and WorkEnded sum the work of the set's steps. Unlike time, that does not grow when the machine is slow.
	WorkBegun, WorkEnded int64
	// Queued says that the view's builder waits for other sets' builds.
	Queued bool
	Turn   Turn
	Rate   BuildRate
	// PassedOver says that a crowd's cheaper views are built first, and so set the Rate.
	PassedOver bool
	// AdvanceAge is that of the advance under way, or zero. NeedsAdvance says that the view can't be built before it ends.
	AdvanceAge   time.Duration
	NeedsAdvance bool
	// The node has so many Places to scan, each of which has lately been held for ScanTime.
	Places   int
	ScanTime time.Duration
	// UnsavedRows is about how many of the window's rows no slice has. A build reads only those.
	UnsavedRows func() int64
}

// A WaitOrder says how a wait goes on, unless Wait.GaveUp has been set.
type WaitOrder struct {
	Refuse bool
	// TakePlace lets the query give up as soon as it gets one of the node's places to scan.
	TakePlace bool
	// Until is when to ask again.
	Until time.Time
}

// Patience implements Policy.
func (z *Limits) Patience(q *Query, w *Wait, p Progress, at Moment) (order WaitOrder) {
	now, rows, short := at.Now, q.Rows(), q.Length == ShortWindow
	judge := !w.HasBegun() || isDue(w.judgeDue, now)
	if !w.HasBegun() {
		w.begin(rows, short, p, now)
	} else if judge {
		w.judgeDue = time.Time{}
	}
	if isDue(w.scanDue, now) {
		w.mayScan = w.mayScan || q.PutOff || p.Queued || p.WorkBegun-w.workBefore > max(smallWork, patientScans*w.rowsBefore)
		w.scanDue = now.Add(max(leastWait, now.Sub(w.began)/2))
		w.GaveUp = w.overdue && !q.mustQueueToScan(at)
	}
	isLong := rows >= longGapRows && !short
	if w.IsTimeUp(now) && !w.GaveUp {
		// Queries that gave up on steps which are getting on would only starve them.
		starves := !short && (q.Waiters > manyWaiters || rows >= LargeScan && at.CPU >= Busy && !q.isRefusedItsScan(at))
		w.timeUp, w.GaveUp = now.Add(lookAgain), !(starves && w.Steps > 0) && !(isLong && w.stepsGetOn(q, p))
		if w.GaveUp && q.mustQueueToScan(at) {
			w.GaveUp, w.overdue = false, true
		}
		judge, w.late = judge || !w.late, true // Steps may have slowed down since it came.
	}
	order.Refuse = judge && !w.GaveUp && isHopeless(q, w, p, at)
	order.TakePlace = w.overdue || !isLong && (w.late || w.mayScan && (short && at.CPU < Starved || q.Waiters <= fewWaiters && at.CPU == Idle))
	order.Until = w.scanDue
	for _, due := range []time.Time{w.judgeDue, w.timeUp} {
		if !due.IsZero() && due.Before(order.Until) {
			order.Until = due
		}
	}
	return order
}

func (w *Wait) begin(rows int64, short bool, p Progress, now time.Time) {
	w.began, w.rowsBefore, w.workBefore = now, rows, p.WorkEnded
	w.scanDue, w.judgeDue = now.Add(leastWait), now.Add(judgeAfter)
	if !short {
		w.scanDue = w.scanDue.Add(time.Duration(rows) * waitPerRow)
	}
	// A query keeps the time that it takes two nodes to give up on a block, and half of
	// the rest for scanning what the steps have not got to.
	if !p.Deadline.IsZero() {
		w.timeUp = now.Add((p.Deadline.Sub(now) - p.ReadTimeout*8/5) / 2)
	}
}

// stepsGetOn reports whether steps have got through a long gap's worth, and so are doing as well as the query could.
// For a window of hours that must be its own gap: alerts are built first, and new ones can keep coming for a minute.
func (w *Wait) stepsGetOn(q *Query, p Progress) bool {
	if q.Length == MediumWindow {
		return w.rowsBefore-q.Rows() >= longGapRows
	}
	return p.WorkEnded-w.workBefore >= longGapRows
}

// isHopeless reports whether the query should be refused rather than wait. One of a few is not, since it may scan
// for itself. Nor is a rule's for its expected wait, as it would only be run again.
func isHopeless(q *Query, w *Wait, p Progress, at Moment) bool {
	rows, most := q.Rows(), maxWaiters
	if q.Alert {
		most *= 2
	}
	switch {
	case rows < LargeScan || q.Waiters <= fewWaiters:
		return false
	case q.Cold && q.Waiters > most:
		return true
	}
	misses := func(rows int64) bool { return expectedWait(q, w, p, rows, at.Now) > p.Deadline.Sub(at.Now) }
	return !p.Deadline.IsZero() && !q.ForRule && at.CPU >= Busy && misses(rows) && misses(min(rows, p.UnsavedRows()))
}

// expectedWait returns how much longer a query will have to wait for steps over so many rows.
func expectedWait(q *Query, w *Wait, p Progress, rows int64, now time.Time) (wait time.Duration) {
	if w.For == NewEpoch || p.NeedsAdvance {
		wait = advanceFactor * p.AdvanceAge
	}
	if q.Cold || w.For == BuildEnd {
		if p.PassedOver {
			rows *= passedOverFactor
		}
		wait += p.Rate.timeFor(rows, p.Turn, now) / speedUp
	}
	if q.Length == ShortWindow { // It may get a place to scan first.
		return min(wait, p.ScanTime*time.Duration(q.Waiters)/time.Duration(p.Places))
	}
	return wait
}
