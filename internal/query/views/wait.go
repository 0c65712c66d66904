package views

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/grid"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
)

// This file carries out the policy's orders on whether a query waits for a step, or scans what its view lacks.

// waiting is a node's queries that wait for steps.
type waiting struct {
	// count is of the queries under way that have waited.
	count atomic.Int32
	// places has room for each query that may scan what a step will soon cover. The cluster's rules have theirs apart.
	places, rulePlaces chan struct{}
	// scanTime is for how many nanoseconds a place has lately been held.
	scanTime atomic.Int64
}

func (w *waiting) placesFor(job *scan.Job) chan struct{} {
	if job.ForRule {
		return w.rulePlaces
	}
	return w.places
}

func (w *waiting) leavePlace(job *scan.Job, taken time.Time) {
	w.scanTime.Store(int64(policy.ScanTime(time.Duration(w.scanTime.Load()), time.Since(taken))))
	<-w.placesFor(job)
}

// An outlook is what a maintainer had published at one moment, as one query sees it.
type outlook struct {
	maintainer *maintainer
	states     []*state.State
	changes    [][]state.Change // by the query's snapshots
	buildsDone uint64           // of the query's view
	// These are as in policy.Query.
	building, cold, putOff, moreComing, failing bool
}

// latest returns nil before the first step.
func (o *outlook) latest() *state.State {
	if len(o.states) == 0 {
		return nil
	}
	return o.states[len(o.states)-1]
}

// look returns false if the query's view, or its set if it has none, is not being maintained.
func (q *query) look() (o outlook, maintained bool) {
	q.set.mu.Lock()
	defer q.set.mu.Unlock()
	mt, v := q.set.maintainer, q.view
	if mt == nil || v != nil && !v.Active {
		return outlook{}, false
	}
	o = outlook{maintainer: mt, states: mt.states}
	if v != nil {
		o.building, o.cold, o.buildsDone = v.awaitsBuild(), v.Cold, v.buildsDone
		o.putOff = v.Cold && mt.widening.IsPutOff(time.Now()) && lacksFields(mt.current(), v)
	}
	for i := range q.snapshots {
		o.changes = append(o.changes, mt.changes[q.snapshots[i].Shard])
	}
	sameShards := slices.EqualFunc(q.set.shards, q.snapshots, func(s logtypes.Shard, in scan.Snapshot) bool { return s == in.Shard })
	// The next states will be past a held snapshot, and of no use to it.
	if sameShards && !q.job.Held && !q.job.Hedge {
		o.failing = mt.isFailing()
		o.moreComing = !o.failing
	}
	return o, true
}

// A waiter is a query that has a view, and its wait for steps.
type waiter struct {
	*query
	facts policy.Query
	wait  policy.Wait
	// uselessEpoch is the latest that could not serve it.
	uselessEpoch *state.Epoch
}

func (q *query) newWaiter() *waiter {
	job := q.job
	return &waiter{query: q, wait: policy.Wait{GaveUp: q.scanning}, facts: policy.Query{
		Length: policy.LengthOf(job.Plan.Range, job.Plan.Now), Alert: job.CPU.Priority() == admit.Alert,
		ForRule: job.ForRule, Held: job.Held, Hedge: job.Hedge, Spreads: job.Spreader != nil, ScansCold: q.scansCold,
		WindowRows: sync.OnceValue(q.rowsInWindow), Peers: job.CPU.Peers,
	}}
}

func (q *query) rowsInWindow() (rows int64) {
	for i := range q.snapshots {
		for b := range q.snapshots[i].BlocksBetween(q.job.Plan.Range.Min, q.job.Plan.Range.Max) {
			rows += int64(b.Rows)
		}
	}
	return rows
}

// read serves the query from its view, after waiting for steps if the policy says so.
func (q *query) read(ctx context.Context) (result scan.Result, served bool, err error) {
	if q.view == nil {
		if err := q.refuseIfCrowdedOut(); err != nil {
			return scan.Result{}, false, err
		}
		return q.readFlow(ctx)
	}
	m, w := q.set.manager, q.newWaiter()
	for err == nil {
		o, maintained := q.look()
		if !maintained || o.cold && !w.wait.HasBegun() {
			if err := q.refuseIfCrowdedOut(); err != nil || !maintained {
				return scan.Result{}, false, err
			}
		}
		r := w.update(o)
		switch order := m.policy.Read(&w.facts, &w.wait, m.moment()); {
		case order.Action == policy.Await:
			w.askForSteps(o.maintainer, order)
			err = w.await(ctx, o)
		case order.Action == policy.Refuse:
			err = sched.ErrBusy
		case order.Action == policy.Scan:
			return scan.Result{}, false, nil
		case r == nil:
			return q.readFlow(ctx)
		default:
			return q.serve(ctx, r, o.maintainer)
		}
	}
	return scan.Result{}, false, err
}

// refuseIfCrowdedOut is for a query that has no view, has lost it while it waited, or would wait for a first build.
// That build goes on, but its view may be the next to be dropped, and the refusal would then come late.
func (q *query) refuseIfCrowdedOut() error {
	if q.view != nil {
		q.set.mu.Lock()
		q.crowdedOut = q.set.capacity.Excludes(&q.view.View, time.Now())
		q.set.mu.Unlock()
	}
	if q.crowdedOut && !q.job.Held && policy.RefusesCrowdedOut(q.scanWork(q.job.Plan.Range)) {
		return sched.ErrBusy
	}
	return nil
}

// update works out the query's reading, which may be nil, and brings the facts up to date.
func (w *waiter) update(o outlook) *state.Reading {
	r, f := w.bestReading(o), &w.facts
	f.Reading = nil
	if r != nil {
		f.Reading = &r.ReadingCost
	} else if latest := o.latest(); latest != nil && latest.Epoch != w.uselessEpoch {
		w.uselessEpoch = latest.Epoch
		w.wait.UselessEpochs++
	}
	f.Building, f.Cold, f.PutOff, f.MoreComing, f.Failing = o.building, o.cold, o.putOff, o.moreComing, o.failing
	f.InState, f.Scanning, f.Waiters = o.latest().Has(w.view.id), w.scanning, int(w.set.manager.waiting.count.Load())
	if !w.waited {
		f.Waiters++
	}
	return r
}

func (w *waiter) askForSteps(mt *maintainer, order policy.ReadOrder) {
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	if order.AskAdvance {
		mt.hasten()
	}
	if order.AskBuild {
		w.view.buildsWanted++
	}
	if order.AskBuild || order.WakeBuilders {
		mt.wakeBuilders()
	}
}

// await returns once the query should work out its reading again.
func (w *waiter) await(ctx context.Context, o outlook) error {
	m := w.set.manager
	if !w.waited {
		w.waited = true
		m.waiting.count.Add(1)
	}
	met, stop := o.watch(w.view, w.wait.For)
	defer stop()
	if w.countsAsCrowd(o.maintainer) {
		defer w.job.CPU.Stall()()
	}
	for {
		at := m.moment()
		if w.wait.IsTimeUp(at.Now) {
			if now, maintained := w.look(); maintained && now.latest() != o.latest() {
				w.wait.Steps++
				w.update(now)
			}
		}
		order := m.policy.Patience(&w.facts, &w.wait, w.progress(ctx, o.maintainer, at.Now), at)
		if order.Refuse {
			return sched.ErrBusy
		} else if w.wait.GaveUp {
			return nil
		}
		var places chan struct{}
		if order.TakePlace {
			places = m.waiting.placesFor(w.job)
		}
		select {
		case <-met:
			w.wait.Steps++
			return nil
		case places <- struct{}{}:
			w.wait.GaveUp, w.scanning = true, true
			return nil
		case <-time.After(order.Until.Sub(at.Now)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// countsAsCrowd reports whether the scheduler should count the waiting query towards a crowd of its tenant's. A rush of rules is no crowd.
func (w *waiter) countsAsCrowd(mt *maintainer) bool {
	if w.facts.Alert {
		return false
	}
	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	return !policy.IsSettling(&w.view.View, mt.began, w.set.describeActive)
}

// progress also brings the facts up to date that change without a new state.
func (w *waiter) progress(ctx context.Context, mt *maintainer, now time.Time) policy.Progress {
	p := policy.Progress{
		ReadTimeout: w.job.ReadTimeout, WorkBegun: mt.work.begun.Load(), WorkEnded: mt.work.ended.Load(), UnsavedRows: w.unsavedRows,
		Queued: mt.builds.holdsUp(&mt.builders[laneOf(policy.Turn(w.facts.Length))]),
		Places: cap(mt.waiting.places), ScanTime: time.Duration(mt.waiting.scanTime.Load()),
	}
	p.Deadline, _ = ctx.Deadline()
	w.facts.Waiters = int(mt.waiting.count.Load())

	w.set.mu.Lock()
	defer w.set.mu.Unlock()
	if !w.view.Active { // The wait has been met, and the view may have no plan.
		return p
	}
	lacks := lacksFields(mt.current(), w.view)
	w.facts.Cold, w.facts.PutOff = w.view.Cold, w.view.Cold && lacks && mt.widening.IsPutOff(now)
	if mt.advancing {
		p.AdvanceAge, p.NeedsAdvance = now.Sub(mt.advanceBegan), lacks || mt.current() == nil
	}
	p.Turn = w.view.Turn()
	b := &mt.builders[laneOf(p.Turn)]
	p.Rate, p.PassedOver = b.rate, w.view.Cold && w.view.passedOver && w.set.capacity.PacesBuilds(now)
	if b.step != nil {
		p.Rate.Rows += b.step.rowsRead.Load()
	}
	return p
}

func (q *query) unsavedRows() int64 {
	m, plan := q.set.manager, q.job.Plan
	var found meta.Slices
	if series := m.limits.SeriesOf(new(policy.NewView(plan))); series != nil {
		found = m.store.Find(q.set.dataset, q.snapshots, saved.ResultOf(plan, series.Resolution))
	}
	window := grid.Past(plan.Range, plan.Now)
	return meta.RecipeFor(state.WholeBlocks(q.snapshots, window), found, window).ScannedRows
}
