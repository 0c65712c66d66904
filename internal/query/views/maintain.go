package views

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

var errInterrupted = errors.New("the step has made way for a delete")

// A maintainer is the goroutine that changes a set's state, and what it has published.
type maintainer struct {
	*Manager
	set    *viewSet
	woken  chan struct{}
	cancel context.CancelFunc
	began  time.Time
	work   setWork
	// builders run beside it.
	builders [lanes]builder
	// rowBytes is what the flow's closed segments are charged for.
	rowBytes atomic.Int64
	// lexicons are by field. A backfill uses them too.
	lexiconsMu sync.Mutex
	lexicons   map[string]*block.Lexicon

	published
	private
}

// published is the part of a maintainer that needs set.mu.
type published struct {
	// active has the views that are maintained, oldest first, and byID has the same.
	active []*view
	byID   map[state.ViewID]*view
	// changes has every new block and delete of each shard since the oldest of states. recorded is the position of each shard's last.
	changes  map[logtypes.Shard][]state.Change
	recorded map[logtypes.Shard]logtypes.Position
	// states ends with the current one. The slice is never changed in place.
	states   []*state.State
	replaced []time.Time // when each but the last was
	watches  []*watch    // of the queries that wait
	// urgent asks for an advance at once. backlog is what the next would take in.
	urgent  bool
	backlog policy.Backlog
	// failing is set from a failed step until the next that succeeds. Nobody waits meanwhile.
	failing, ended bool
	bytes          int64 // as charged
	// interrupt, if set, cancels the step under way, which can be done again. interrupted is when one last was.
	interrupt   context.CancelCauseFunc
	interrupted time.Time

	// stepping is set during its step, and landed has the builds that have been published since that began.
	stepping bool
	landed   []*state.Build
	// advancing, takingDeletes and widens say more of that step. advanceHeld is set while an advance waits for a careful builder.
	advancing, takingDeletes, widens, advanceHeld bool
	advanceBegan, tookDeletes                     time.Time
	lastAdvanceTook                               time.Duration
	widening                                      policy.Widening
	// announced has blocks whose rows are to be fetched ahead. stopFetching is nil unless that is under way.
	announced    []scan.Part
	stopFetching context.CancelFunc
	// backfilling is the step of the backfill under way, and backfilled what the next advance is to take in. Both may be nil.
	backfilling *step
	backfilled  *state.Backfill
	fill        fill
	// remnants are for the slices that have yet to be saved.
	remnants saved.Remnants
}

// private is the part of a maintainer that only its own goroutine uses.
type private struct {
	pace policy.Pace
	// holds release the snapshots of each epoch.
	holds map[*state.Epoch]func()
	// startBackfill is set from when one has been ordered until it has its goroutine.
	startBackfill func(context.Context)
	// searchRows has the size of each repair's next search, by its ID.
	searchRows  map[uint64]int64
	conversions map[state.ViewID]conversion
	untidy      []state.ViewID
}

func newMaintainer(set *viewSet) *maintainer {
	m, now := set.manager, time.Now()
	mt := &maintainer{Manager: m, set: set, woken: make(chan struct{}, 1), cancel: func() {}, began: now}
	mt.lexicons = map[string]*block.Lexicon{}
	mt.published = published{
		byID: map[state.ViewID]*view{}, changes: map[logtypes.Shard][]state.Change{}, recorded: map[logtypes.Shard]logtypes.Position{},
	}
	mt.private = private{
		pace: m.limits.NewPace(rand.Float64(), now), holds: map[*state.Epoch]func(){},
		searchRows: map[uint64]int64{}, conversions: map[state.ViewID]conversion{},
	}
	for lane := range mt.builders {
		mt.builders[lane] = builder{mt: mt, lane: lane, woken: make(chan struct{}, 1), pace: m.limits.NewBuildPace()}
	}
	return mt
}

func wake(woken chan struct{}) {
	select {
	case woken <- struct{}{}:
	default:
	}
}

func (mt *maintainer) wake() { wake(mt.woken) }

func (mt *maintainer) wakeBuilders() {
	for i := range mt.builders {
		wake(mt.builders[i].woken)
	}
}

// hasten asks for an advance at once. It needs set.mu, as do the next seven.
func (mt *maintainer) hasten() {
	mt.urgent = true
	mt.wake()
}

// end takes the maintainer from its set, which must have no active view.
func (mt *maintainer) end() {
	mt.ended, mt.set.maintainer, mt.states = true, nil, nil
	mt.remnants = saved.Remnants{}
	mt.recharge()
	mt.cancel()
	mt.wake()
	mt.announce()
}

// recharge brings the tenant's usage up to date.
func (mt *maintainer) recharge() {
	var bytes, kept int64
	if s := mt.current(); s != nil {
		bytes, kept = s.FlowBytes()
	}
	for _, v := range mt.active {
		bytes += v.spreaderBytes + v.bytes
	}
	bytes += mt.remnants.Bytes()
	mt.usage.keepRows(mt.rowBytes.Swap(kept), kept)
	mt.charge(mt.set.dataset.Tenant, bytes-mt.bytes)
	mt.bytes = bytes
}

func (mt *maintainer) current() *state.State {
	if len(mt.states) == 0 {
		return nil
	}
	return mt.states[len(mt.states)-1]
}

func (mt *maintainer) record(s logtypes.Shard, c state.Change) {
	// A position that comes again means that replay has started again from a checkpoint, or that one record has made two changes.
	if c.Position <= mt.recorded[s] || len(mt.changes[s]) >= policy.MaxChanges {
		mt.counts.Add(tally.Reset, 1)
		mt.set.dropAll()
		return
	}
	mt.changes[s], mt.recorded[s] = append(mt.changes[s], c), c.Position
	if c.Block != nil {
		mt.backlog.Rows += int64(c.Block.Rows)
	} else {
		mt.backlog.Deletes = true
		mt.dropAnnounced()
		mt.makeWay()
	}
	mt.wakeIfDue()
}

func (mt *maintainer) wakeIfDue() {
	if mt.isDue() {
		mt.wake()
	}
}

// isDue leaves a stream of deletes for a query or the next periodic advance, since one search of the blocks finds the rows of many.
// A build would be spoiled by that advance, and so does not wait for it.
func (mt *maintainer) isDue() bool {
	b := mt.backlog
	b.Deletes = b.Deletes && (time.Since(mt.tookDeletes) >= policy.DeleteGap || slices.ContainsFunc(mt.active, (*view).awaitsBuild))
	return mt.limits.IsDue(b, len(mt.active))
}

// makeWay interrupts a long step for an advance that all of the set's queries are waiting for. It needs set.mu.
func (mt *maintainer) makeWay() {
	for i := range mt.builders {
		if s := mt.builders[i].step; s != nil && !s.careful { // Its panes would be of no use.
			s.cancelStep(errInterrupted)
		}
	}
	if mt.backfilling != nil {
		mt.backfilling.cancelStep(errInterrupted)
	}
	if mt.interrupt != nil && time.Since(mt.interrupted) > policy.InterruptEvery {
		mt.interrupted = time.Now()
		mt.interrupt(errInterrupted)
	}
}

func (mt *maintainer) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	mt.set.mu.Lock()
	mt.cancel = cancel
	mt.set.mu.Unlock()
	defer mt.close()
	var building sync.WaitGroup
	defer building.Wait()
	defer cancel()
	for i := range mt.builders {
		building.Go(func() { mt.builders[i].run(ctx) })
	}

	timer := time.NewTimer(0)
	defer timer.Stop()
	for steps := 0; ctx.Err() == nil; {
		if mt.beginFetching() {
			building.Go(func() { mt.fetchAnnounced(ctx) })
		}
		s, work := mt.next()
		if start := mt.startBackfill; start != nil {
			mt.startBackfill = nil
			building.Go(func() { start(ctx) })
		}
		pause, woken := mt.limits.Idle(), mt.woken
		if s == nil {
			return
		} else if work != nil {
			succeeded := mt.do(ctx, s, work)
			steps++
			if succeeded && steps%policy.StepsPerRest != 0 {
				continue
			}
			pause, woken = policy.RetryAfter, nil
			if succeeded {
				pause = policy.BriefRest
			}
		}
		timer.Reset(pause)
		select {
		case <-woken:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (mt *maintainer) close() {
	mt.set.mu.Lock()
	if !mt.ended {
		mt.set.dropAll()
	}
	mt.set.mu.Unlock()
	for _, release := range mt.holds {
		release()
	}
}

// next picks the step that the policy orders, if any. It returns nil once there is nothing to maintain.
func (mt *maintainer) next() (s *step, work func() error) {
	at := mt.moment()
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if !mt.ended && len(mt.active) == 0 {
		mt.end()
	}
	if mt.ended {
		return nil, nil
	}
	mt.dropOldStates(at.Now)
	mt.interrupt = nil
	s = &step{maintainer: mt, from: mt.current(), shards: mt.set.shards}
	order := policy.Step{Kind: policy.Advance}
	if s.from != nil {
		order = mt.policy.NextStep(mt.status(at), &mt.pace, at)
	}
	if order.Backfill {
		mt.orderBackfill(order.Lacked, at)
	}
	guarded := mt.isGuarded()
	mt.advanceHeld = guarded && (order.AdvanceHeld || order.Kind == policy.Advance)
	mt.followFill(order.Kind == policy.Advance && !guarded, at.Now)
	switch {
	case order.Kind == policy.Advance && !guarded:
		if mt.backlog.Deletes {
			mt.tookDeletes = at.Now
		}
		mt.advancing, mt.advanceBegan, mt.takingDeletes, mt.urgent, mt.backlog = true, at.Now, mt.backlog.Deletes, false, policy.Backlog{}
		backfilled := mt.backfilled
		mt.backfilled, work = nil, func() error { return s.advance(backfilled) }
	case order.Kind == policy.Repair && s.from.IsRepairing():
		work = s.repair
	case order.Kind == policy.Tidy:
		work = s.tidy
	default:
		return s, nil
	}
	mt.stepping, s.demands = true, mt.demands(at.Now)
	return s, work
}

// isGuarded reports whether a careful builder's step is under way. It needs set.mu, as do the next two.
func (mt *maintainer) isGuarded() (guarded bool) {
	for i := range mt.builders {
		guarded = guarded || mt.builders[i].step != nil && mt.builders[i].step.careful
	}
	return guarded
}

func (mt *maintainer) status(at policy.Moment) policy.Status {
	s := mt.current()
	return policy.Status{
		Urgent: mt.urgent || mt.isDue(), Guarded: mt.isGuarded(), Repairing: s.IsRepairing(), Tidying: len(mt.untidy) > 0,
		Filling: mt.fill == filling, Flow: s.DescribeFlow, Gaps: s.GapsInFlow, Room: func() policy.Room { return mt.room(mt.pace.Rate(), at) },
	}
}

// demands returns those for the maintainer's next step. It leaves out the new views whose fields may not join the flow yet.
func (mt *maintainer) demands(now time.Time) []demand {
	demands, mayWiden := make([]demand, 0, len(mt.active)), mt.widening.IsDue(now)
	for _, v := range mt.active {
		if v.Cold && lacksFields(mt.current(), v) {
			if !mayWiden {
				continue
			}
			mt.widens = mt.advancing
		}
		demands = append(demands, v.demand())
	}
	return demands
}

// lacksFields reports whether a state, which may be nil, can't have a view before its flow has gained a field. It needs set.mu.
func lacksFields(s *state.State, v *view) bool {
	return s != nil && !s.Has(v.id) && !s.HasFieldsOf(v.plan)
}

// do runs a step, and reports whether it succeeded. One that fails changes nothing.
func (mt *maintainer) do(ctx context.Context, s *step, work func() error) bool {
	stepping, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.cancelStep = cancel
	s.begin(stepping)
	err := s.attempt(work)
	switch {
	case err == nil:
		mt.publish(s)
	case context.Cause(stepping) == errInterrupted:
		err = nil
	case ctx.Err() == nil:
		mt.fail(err, mt.pace.HasStalled(time.Now()))
	}
	mt.endStep(s)
	mt.releaseUnused()
	mt.freeCapacity()
	return err == nil
}

func (mt *maintainer) endStep(s *step) {
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	now := time.Now()
	if mt.advancing && s.from != nil && !mt.widens {
		mt.lastAdvanceTook = now.Sub(mt.advanceBegan)
	}
	if s.from != nil && s.draft.Generation() != s.from.Generation() {
		mt.limits.Widened(&mt.widening, s.job.CPU.Used(), now)
		time.AfterFunc(mt.widening.Due.Sub(now), mt.wakeBuilders)
	}
	mt.stepping, mt.landed, mt.advancing, mt.takingDeletes, mt.widens = false, nil, false, false, false
	if slices.ContainsFunc(mt.active, (*view).awaitsBuild) {
		mt.wakeBuilders()
	}
}

// fail is told whether the set has gone too long without an advance.
func (mt *maintainer) fail(err error, stalled bool) {
	bug, panicked := errors.AsType[*guard.Panic](err)
	if panicked {
		mt.logger.Error("maintaining views panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	hopeless := panicked || errors.Is(err, budget.ErrTooLarge) || errors.Is(err, block.ErrTooLarge)
	lost := errors.Is(err, state.ErrLostTrack) || errors.Is(err, blob.ErrNotFound) || stalled

	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	switch {
	case mt.ended:
	case hopeless || lost:
		mt.logger.Warn("a dataset's views were dropped, and will be built again", "dataset", mt.set.dataset, "error", err)
		mt.counts.Add(tally.Reset, 1)
		// A block that is too large, or is lost for good, would fail the next try too.
		for _, v := range mt.active {
			v.bannedUntil = time.Now().Add(policy.ResetPause(mt.set.resets))
		}
		mt.set.resets++
		mt.set.dropAll()
	default:
		mt.failing, mt.urgent = true, true
		mt.announce()
	}
}

// Lag returns how far the advances of the slowest set are past slow.
func (m *Manager) Lag() (most time.Duration) {
	m.eachMaintainer(func(mt *maintainer) {
		if mt.advancing && !mt.widens && len(mt.states) > 0 {
			most = max(most, policy.Lag(max(time.Since(mt.advanceBegan), mt.lastAdvanceTook)))
		}
	})
	return most
}

// ShedCrowds is for when a surge makes rules late, or fills the machine. It does not wait for the advances under way, which
// may take seconds.
func (m *Manager) ShedCrowds() {
	m.eachMaintainer(func(mt *maintainer) { mt.review(policy.MachineFull, 0) })
}

// eachMaintainer calls f under the lock of each set that has one.
func (m *Manager) eachMaintainer(f func(*maintainer)) {
	for _, set := range m.allSets() {
		set.mu.Lock()
		if set.maintainer != nil {
			f(set.maintainer)
		}
		set.mu.Unlock()
	}
}
