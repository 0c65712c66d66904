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
	// A query waits for up to backlogWaits epochs rather than scan over maxBacklog small blocks.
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
	// moreComing says that further steps are worth waiting for, and failing that they would be if one had not just failed.
	moreComing, failing bool
	buildsDone          uint64 // the view's
	// building says that a build of the query's view is due, and cold that none has ended yet.
	building, cold bool
	// putOff says that the build can't begin for a while, since the flow lacks one of its fields.
	putOff bool
	// converging says that the view is cold only because its set is new here.
	converging bool
}

// latest returns nil before the first step.
func (n *news) latest() *state {
	if len(n.states) == 0 {
		return nil
	}
	return n.states[len(n.states)-1]
}

func (n *news) has(v *view) bool { return n.latest() != nil && n.latest().views[v] != nil }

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
		n.building, n.cold, n.buildsDone = q.view.awaitsBuild(), q.view.cold, q.view.buildsDone
		n.converging = n.cold && q.view.opened.Sub(mt.began) < minLife && len(mt.panels()) < crowdPanels
		n.putOff = n.cold && !mt.widening.isDue(time.Now().Add(leastWait)) && mt.current().lacksFieldsOf(q.view)
	}
	for i := range q.snapshots {
		n.changes = append(n.changes, mt.changes[q.snapshots[i].Shard])
	}
	sameShards := slices.EqualFunc(q.set.shards, q.snapshots, func(s logtypes.Shard, in scan.Snapshot) bool { return s == in.Shard })
	// The next states will be past a held snapshot, and of no use to it.
	if sameShards && !q.job.Held && !q.job.Hedge {
		n.failing = mt.isFailing()
		n.moreComing = !n.failing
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
		r := q.bestReading(n)
		w.noteEpoch(n, r)
		worthWaiting := w.worthWaiting(n, r)
		switch {
		case worthWaiting && n.moreComing && !w.timedOut:
			w.awaited = w.askForStep(n, r)
			err = w.await(ctx, n, w.rowsToScan(r))
		case worthWaiting && w.shouldShed(w.rowsToScan(r)):
			err = sched.ErrBusy
		case worthWaiting && n.failing && !w.timedOut && w.mustQueueToScan(w.rowsToScan(r)):
			w.awaited, w.overdue = recovery, true
			err = w.await(ctx, n, w.rowsToScan(r))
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
	// steps counts the times that it has found a new state, and epochs those that it has waited for.
	steps, epochs int
	// met is closed when what is awaited has happened, and nil once that has been seen.
	awaited awaited
	met     <-chan struct{}
	began   time.Time
	// timeUp ends the wait. From scanDue on, it may end for a place in Manager.scanning.
	timeUp, scanDue <-chan time.Time
	mayScan         bool
	// overdue says that its time is up, and that it waits only for such a place.
	overdue bool
	// effortBefore is that of the steps which had ended when the wait began.
	effortBefore int64
	// rowsBefore is what it would have had to scan then.
	rowsBefore int64
	// judgeDue is its last chance to be refused early.
	judgeDue <-chan time.Time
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
	case w.backlogIsLong(r) && w.epochs < backlogWaits:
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

// askForStep returns what to wait for.
func (w *waiter) askForStep(n news, r *reading) awaited {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	longBuild := r != nil && r.gapRows > w.set.manager.sizes.stepRows && (n.cold || r.costly && !r.stale && n.building)
	switch {
	case r == nil && n.building && !n.has(w.view): // Its first build will add it, and may have been put off.
		n.maintainer.wakeBuilders()
		return newPanes
	case r == nil || w.backlogIsLong(r) && w.epochs < backlogWaits && !longBuild:
		n.maintainer.hasten()
		w.epochs++
		return newEpoch
	case n.cold: // Its first build is still due.
	case !w.askedForBuild:
		w.view.buildsWanted, w.askedForBuild = w.view.buildsWanted+1, true
		n.maintainer.wakeBuilders()
	}
	switch {
	case longBuild:
		return buildEnd
	case r.stale || !w.view.awaitsBuild():
		return anyChange
	}
	return newPanes
}

// await returns once the query should work out its reading again. Without steps it would scan so many rows.
func (w *waiter) await(ctx context.Context, n news, rows int64) error {
	var stop func()
	w.met, stop = n.watch(w.view, w.awaited)
	defer stop()
	for w.met != nil && !w.timedOut {
		if err := w.wait(ctx, n, rows); err != nil {
			return err
		}
	}
	return nil
}

// wait handles the next thing that happens to the wait.
func (w *waiter) wait(ctx context.Context, n news, rows int64) error {
	m, isAlert := w.set.manager, classOf(w.job.Plan.Range, w.job.Plan.Now) == 0
	if w.scanDue == nil {
		w.countAsWaiter()
		w.began = time.Now()
		w.effortBefore, w.rowsBefore = n.maintainer.effort.ended.Load(), rows
		w.scanDue, w.judgeDue = time.After(leastWait), time.After(judgeAfter)
		if !isAlert {
			w.scanDue = time.After(leastWait + time.Duration(rows)*waitPerRow)
		}
		if w.isHopeless(ctx, n, rows) {
			return sched.ErrBusy
		}
	}
	// A query keeps the time that it takes two nodes to give up on a block, and half of
	// the rest for scanning what the steps have not got to.
	if deadline, limited := ctx.Deadline(); limited && w.timeUp == nil {
		w.timeUp = time.After((time.Until(deadline) - w.job.ReadTimeout*8/5) / 2)
	}
	// A rush of rules is no crowd, and nor are the dashboards that a cold set finds open. They must not have the tenant's other
	// panels refused, which would then each need a pass of their own, or have the builds that they wait for paced.
	if w.job.CPU.Priority() != admit.Alert && !n.converging {
		defer w.job.CPU.Stall()()
	}
	var places chan struct{}
	isLong := rows >= longGapRows && !isAlert
	if w.overdue || w.mayScan && !isLong && (isAlert && !m.cfg.Contended() || m.waiters.Load() <= fewWaiters && m.hasTimeToSpare()) {
		places = m.placesFor(w.job)
	}
	select {
	case <-w.met:
		w.steps, w.met = w.steps+1, nil
	case <-w.judgeDue:
		if n, maintained := w.look(); maintained && w.isHopeless(ctx, n, rows) {
			return sched.ErrBusy
		}
	case <-w.timeUp:
		if now, maintained := w.look(); maintained && now.latest() != n.latest() {
			w.steps, rows = w.steps+1, w.rowsToScan(w.bestReading(now))
		}
		// Queries that gave up on steps which are getting on would only starve them.
		starves := !isAlert && (m.waiters.Load() > manyWaiters || rows >= smallScan && !m.hasTimeToSpare() && !w.shouldShed(rows))
		w.timedOut = !(starves && w.steps > 0) && (!isLong || !w.stepsGetOn(n, rows))
		if w.timedOut && w.mustQueueToScan(rows) {
			w.timedOut, w.overdue = false, true
		}
		if !w.timedOut && w.isHopeless(ctx, n, rows) { // Steps have slowed down since it came.
			return sched.ErrBusy
		}
	case <-w.scanDue:
		now, _ := w.look()
		w.mayScan = w.mayScan || now.putOff || w.stepsAreLong(n.maintainer)
		w.scanDue = time.After(max(leastWait, time.Since(w.began)/2))
		w.timedOut = w.overdue && !w.mustQueueToScan(rows)
	case places <- struct{}{}:
		w.timedOut, w.scanning = true, true
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	return nil
}

func (m *Manager) placesFor(job *scan.Job) chan struct{} {
	if job.ForRule {
		return m.rulesScanning
	}
	return m.scanning
}

func (m *Manager) leavePlace(job *scan.Job, taken time.Time) {
	const scans = 4 // over which it is averaged
	m.scanTook.Add((int64(time.Since(taken)) - m.scanTook.Load()) / scans)
	<-m.placesFor(job)
}

func (q *query) countAsWaiter() {
	if !q.waited {
		q.waited = true
		q.set.manager.waiters.Add(1)
	}
}

// mustQueueToScan is for a query that gives up on steps. Many must not do so at once on busy processors. Their scans
// would take the time and the memory for want of which the steps were slow, or failed.
func (w *waiter) mustQueueToScan(rows int64) bool {
	w.countAsWaiter()
	m := w.set.manager
	return rows >= smallScan && m.waiters.Load() > manyWaiters && !m.hasTimeToSpare()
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
