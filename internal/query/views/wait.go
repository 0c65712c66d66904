package views

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
)

// This file decides whether a query scans what its view lacks, or waits for a step that
// does so once for all. If each scanned for itself, a node that fell behind would get more
// work for it, and fall further. So a panel's large scan that a step will make needless gets only idle processors (journal/settling.md).

const (
	// A build takes several times as long as a scan, and that of all of a dataset's alerts
	// many times. So a few queries at a time stop waiting: alerts after leastWait, and others
	// after waitPerRow more, unless over fewWaiters are there to share the node's steps.
	leastWait, waitPerRow   = 50 * time.Millisecond, time.Nanosecond
	fewWaiters, manyWaiters = 2, 16
	// Steps that do under smallEffort are waited for whatever the clock says. If they are slow, the
	// machine is, and a scan would be no quicker and would add to its load.
	// So are those that have done less than patientScans of the query's own, since the build would read its rows all the same.
	smallEffort, patientScans = 1 << 22, 4
	// A query waits for up to backlogWaits steps rather than scan over maxBacklog small blocks.
	maxBacklog, backlogWaits = 1024, 2
	// A query that no state can serve waits for maxEpochs new epochs at most. The first is past its snapshots, and
	// so serves it unless that can never be, as when a shard has been loaded again since the query took its own.
	maxEpochs = 4
	// A node that is short of processors refuses a query rather than scan over shedRows that a step will cover, unless it is a rule.
	shedRows = 1 << 22
	// Steps have other nodes' help with longGapRows or more, so a query that scanned them itself would only slow them down.
	longGapRows = 1 << 25
)

// news is what a maintainer had published at one moment.
type news struct {
	maintainer *maintainer
	states     []*state
	changes    [][]change // by the query's snapshots
	// more is closed when there is more. It is nil if that is not worth waiting for.
	more <-chan struct{}
	// building says that a build of the query's view is due, and cold that none has ended yet.
	building, cold bool
	// putOff says that the build can't begin for a while, since the flow lacks one of its fields.
	putOff bool
	// converging says that the view is cold only because its set is new here.
	converging bool
}

func (n *news) has(v *view) bool {
	return len(n.states) > 0 && n.states[len(n.states)-1].views[v] != nil
}

// look returns false if the query's view, or its set if it has none, is not being maintained.
func (q *query) look() (n news, maintained bool) {
	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	mt := q.set.maintainer
	if mt == nil || q.view != nil && !q.view.active {
		return news{}, false
	}
	n = news{maintainer: mt, states: mt.states}
	if q.view != nil {
		n.building, n.cold = q.view.awaitsBuild(), q.view.cold
		n.converging = n.cold && q.view.opened.Sub(mt.began) < minLife && len(mt.panels()) < crowdPanels
		n.putOff = n.cold && !mt.widening.isDue(time.Now().Add(leastWait)) && mt.current().lacksFieldsOf(q.view)
	}
	for i := range q.snapshots {
		n.changes = append(n.changes, mt.changes[q.snapshots[i].Shard])
	}
	sameShards := slices.EqualFunc(q.set.shards, q.snapshots, func(s logtypes.Shard, in scan.Snapshot) bool { return s == in.Shard })
	// The next states will be past a held snapshot, and of no use to it.
	failing := mt.failing
	for i := range mt.builders {
		failing = failing || mt.builders[i].failing
	}
	if sameShards && !failing && !q.job.Held && !q.job.Hedge {
		n.more = mt.published
	}
	return n, true
}

// read serves the query from its view, after waiting for a step if that is quicker than scanning.
func (q *query) read(ctx context.Context) (result scan.Result, served bool, err error) {
	if q.view == nil {
		if err := q.refuseIfCrowdedOut(); err != nil {
			return scan.Result{}, false, err
		}
		return q.readFlow(ctx)
	}
	w := waiter{query: q, timedOut: q.scanning}
	defer func() {
		if w.scanDue != nil {
			q.set.manager.waiters.Add(-1)
		}
	}()
	for {
		n, maintained := q.look()
		if !maintained {
			return scan.Result{}, false, q.refuseIfCrowdedOut()
		}
		if n.cold && w.scanDue == nil {
			if err := q.refuseIfCrowdedOut(); err != nil {
				return scan.Result{}, false, err
			}
		}
		// Working out a reading takes a look at each block of its gaps, and a build publishes hundreds of steps.
		if n.cold && n.more != nil && w.awaitsBuild && !w.timedOut {
			if err := w.wait(ctx, n, w.rows); err != nil {
				return scan.Result{}, false, err
			}
			continue
		}
		r := q.bestReading(n)
		w.noteEpoch(n, r)
		worthWaiting := w.worthWaiting(n, r)
		switch {
		case worthWaiting && n.more != nil && !w.timedOut:
			w.askForStep(n, r)
			w.rows = w.rowsToScan(r)
			w.awaitsBuild = r != nil && n.cold && r.gapRows > w.set.manager.sizes.stepRows
			err = w.wait(ctx, n, w.rows)
		case worthWaiting && w.shouldShed(w.rowsToScan(r)):
			err = sched.ErrBusy
		case r == nil:
			return q.readFlow(ctx)
		case w.isMostlyLongGaps(r):
			return scan.Result{}, false, nil
		default:
			return q.serve(ctx, r, n.maintainer)
		}
		if err != nil {
			return scan.Result{}, false, err
		}
	}
}

// readFlow serves the query without a view, if the flow has enough of its rows.
func (q query) readFlow(ctx context.Context) (result scan.Result, served bool, err error) {
	if q.set == nil {
		return scan.Result{}, false, nil
	}
	q.view = nil
	n, _ := q.look()
	if len(n.states) == 0 {
		return scan.Result{}, false, nil
	}
	// A plain scan may be shared with other nodes, and keeps what it reads for the next.
	const leastShare = 4
	all := scanEffort(q.snapshots, q.job.Plan.Range)
	if n.states[len(n.states)-1].keptRows()*leastShare < all {
		return scan.Result{}, false, nil
	}
	r := q.bestReading(n)
	if r == nil || rowsOfPortions(r.portions)*leastShare < all || r.backlog > maxBacklog {
		return scan.Result{}, false, nil
	}
	return q.serve(ctx, r, n.maintainer)
}

// A waiter is a query's wait for steps.
type waiter struct {
	*query
	askedForBuild, timedOut bool
	steps                   int // that it has waited for
	// timeUp ends the wait. From scanDue on, it may end for a place in Manager.scanning.
	timeUp, scanDue <-chan time.Time
	mayScan         bool
	// effortBefore is that of the steps which had ended when the wait began.
	effortBefore int64
	// rowsBefore is what it would have had to scan then, and rows what it would when it last looked.
	rowsBefore, rows int64
	// awaitsBuild says that it need not look again until its first build has ended, or its wait.
	awaitsBuild bool
	// uselessEpochs counts those that it has seen and could not be served from, of which lastEpoch is the latest.
	uselessEpochs int
	lastEpoch     *epoch
}

func (w *waiter) noteEpoch(n news, r *reading) {
	if r != nil || len(n.states) == 0 {
		return
	}
	if latest := n.states[len(n.states)-1].epoch; latest != w.lastEpoch {
		w.lastEpoch = latest
		w.uselessEpochs++
	}
}

// effort counts the work of a set's steps, in rows times the views that take them. Unlike
// time, it does not grow when the machine is slow. Both counts only rise.
type effort struct{ begun, ended atomic.Int64 }

// A tally is one step's part in such a count.
type tally struct {
	own atomic.Int64
	all *atomic.Int64
}

// Add counts more effort.
func (t *tally) Add(effort int64) {
	t.own.Add(effort)
	t.all.Add(effort)
}

// noteEffort is for a step that is about to read some parts for so many views.
func (s *step) noteEffort(parts []scan.Part, views int) {
	var effort int64
	for _, p := range parts {
		effort += rowsPerOpenedBlock + p.Rows()*int64(views)
		s.rowsRead.Add(p.Rows())
	}
	s.effort.begun.Add(effort)
}

// stepsAreLong reports whether the wait is for much work, the set's own or that of the builds ahead of it.
func (w *waiter) stepsAreLong(mt *maintainer) bool {
	return mt.effort.begun.Load()-w.effortBefore > max(smallEffort, patientScans*w.rowsBefore) || mt.builds.holdsUp(&mt.builders[laneOf(classOf(w.job.Plan.Range, w.job.Plan.Now))])
}

func (w *waiter) worthWaiting(n news, r *reading) bool {
	switch {
	case (n.putOff || w.set.manager.frugal()) && w.rowsToScan(r) < smallScan:
		return false
	case r == nil:
		return w.uselessEpochs <= maxEpochs && w.rowsInWindow() > w.set.manager.sizes.waitRows
	case w.backlogIsLong(r) && w.steps < backlogWaits:
		return true
	case n.cold && r.gapRows > w.set.manager.sizes.waitRows && !w.set.manager.cfg.Contended():
		return true // The first build is about to read the same rows.
	}
	// The build that it asked for may have left the gaps, such as those that retention cuts.
	return r.costly && (!w.askedForBuild || n.building || r.stale)
}

// backlogIsLong counts it for each of the tenant's queries if the node is short of processors or
// memory. They would all fetch and scan it, and so keep the step from ending it.
func (w *waiter) backlogIsLong(r *reading) bool {
	return r.backlog > maxBacklog || w.set.manager.frugal() && r.backlog*int64(w.job.CPU.Peers()) > maxBacklog
}

func (w *waiter) shouldShed(rows int64) bool {
	return w.job.CPU.Priority() != admit.Alert && !w.job.Held && !w.job.Hedge && !w.scanning &&
		w.set.manager.cfg.Contended() && rows > shedRows
}

// isMostlyLongGaps reports whether a plain scan, which other nodes share, would be quicker than this node's scan of the gaps.
func (w *waiter) isMostlyLongGaps(r *reading) bool {
	const helpersGain = 4
	return r.gapRows >= longGapRows && w.job.Spreader != nil && r.gapRows*helpersGain >= w.rowsInWindow()
}

func (w *waiter) rowsToScan(r *reading) int64 {
	if r == nil {
		return w.rowsInWindow()
	}
	return r.gapRows + r.backlog*rowsPerBlock
}

func (w *waiter) askForStep(n news, r *reading) {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	switch {
	case r == nil && n.building && !n.has(w.view): // Its first build will add it, and may have been put off.
		n.maintainer.wakeBuilders()
	case r == nil || w.backlogIsLong(r):
		n.maintainer.hasten()
	case n.cold: // Its first build is still due.
	case !w.askedForBuild:
		w.view.buildsWanted, w.askedForBuild = w.view.buildsWanted+1, true
		n.maintainer.wakeBuilders()
	}
}

func (w *waiter) wait(ctx context.Context, n news, rows int64) error {
	m, isAlert := w.set.manager, classOf(w.job.Plan.Range, w.job.Plan.Now) == 0
	if w.scanDue == nil {
		m.waiters.Add(1)
		w.effortBefore, w.rowsBefore = n.maintainer.effort.ended.Load(), rows
	}
	// A query keeps the time that it takes two nodes to give up on a block, and half of
	// the rest for scanning what the steps have not got to.
	if deadline, limited := ctx.Deadline(); limited && w.timeUp == nil {
		w.timeUp = time.After((time.Until(deadline) - w.job.ReadTimeout*8/5) / 2)
	}
	switch {
	case w.scanDue != nil:
	case isAlert:
		w.scanDue = time.After(leastWait)
	default:
		w.scanDue = time.After(leastWait + time.Duration(rows)*waitPerRow)
	}
	// A rush of rules is no crowd, and nor are the dashboards that a cold set finds open. They must not have the tenant's other
	// panels refused, which would then each need a pass of their own, or have the builds that they wait for paced.
	if w.job.CPU.Priority() != admit.Alert && !n.converging {
		defer w.job.CPU.Stall()()
	}
	var places chan struct{}
	isLong := rows >= longGapRows && !isAlert
	if w.mayScan && !isLong && (isAlert && !m.cfg.Contended() || m.waiters.Load() <= fewWaiters && m.hasTimeToSpare()) {
		places = m.scanning
	}
	select {
	case <-n.more:
		w.steps++
	case <-w.timeUp:
		if n, maintained := w.look(); maintained && w.awaitsBuild {
			rows = w.rowsToScan(w.bestReading(n))
		}
		// Queries that gave up on steps which are getting on would only starve them.
		starves := !isAlert && (m.waiters.Load() > manyWaiters || rows >= smallScan && !m.hasTimeToSpare() && !w.shouldShed(rows))
		w.timedOut = !(starves && w.steps > 0) && (!isLong || !w.stepsGetOn(n, rows))
	case <-w.scanDue:
		w.mayScan = n.putOff || w.stepsAreLong(n.maintainer)
		if !w.mayScan {
			w.scanDue = time.After(leastWait)
		}
	case places <- struct{}{}:
		w.timedOut, w.scanning = true, true
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

// stepsGetOn reports whether steps have got through a long gap's worth, and so are doing as well as the query could.
// For a window of hours that must be its own gap: alerts are built first, and new ones can keep coming for a minute.
func (w *waiter) stepsGetOn(n news, rows int64) bool {
	if classOf(w.job.Plan.Range, w.job.Plan.Now) == 1 {
		return w.rowsBefore-rows >= longGapRows
	}
	return n.maintainer.effort.ended.Load()-w.effortBefore >= longGapRows
}

func (q *query) rowsInWindow() (rows int64) {
	for i := range q.snapshots {
		for b := range q.snapshots[i].BlocksBetween(q.job.Plan.Range.Min, q.job.Plan.Range.Max) {
			rows += int64(b.Rows)
		}
	}
	return rows
}
