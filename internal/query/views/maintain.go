package views

import (
	"context"
	"errors"
	"maps"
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
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// keepOldStates is how long a state stays readable after the next epoch, for
	// statements that hold snapshots. At most maxStates are kept.
	keepOldStates = 3 * time.Second
	maxStates     = 12
	// A set that has not advanced for maxLag, or has maxChanges to take in, starts afresh.
	// That also bounds how long it keeps deleted rows while steps fail.
	maxLag     = 2 * time.Minute
	maxChanges = 1 << 17
	// retryAfter is the pause after a step has failed.
	retryAfter = 500 * time.Millisecond
	// A maintainer rests briefly after so many steps. That costs real work next to nothing, and
	// keeps steps that do nothing from taking a whole processor, whoever keeps asking for them.
	stepsPerRest, briefRest = 16, time.Millisecond
	// resetPause doubles with each reset in a row, and is how long a set then goes without views.
	resetPause = 10 * time.Millisecond
	// repairTurn is how long repairs go on before further deletes are taken in, so
	// that a steady stream of deletes does not leave every pane stale all the time.
	repairTurn = 250 * time.Millisecond
	// interruptEvery keeps a stream of deletes from interrupting every build.
	interruptEvery = 5 * time.Second
	// contendedTidying is how much less often views are tidied while processors are short. Nobody waits for that.
	contendedTidying = 8
)

// errLostTrack means that a set cannot follow the log from its epoch.
var errLostTrack = errors.New("the views have lost track of the log")

var errInterrupted = errors.New("the step has made way for a delete")

// A maintainer is the goroutine that changes a set's views, and what it has published.
type maintainer struct {
	*Manager
	set    *viewSet
	woken  chan struct{}
	cancel context.CancelFunc
	effort effort
	phase  phase
	began  time.Time
	// builders run beside it.
	builders [lanes]builder

	// These need set.mu.
	active []*view
	// changes has every data record and delete of each shard since the oldest of states.
	changes map[logtypes.Shard][]change
	// recorded is the position of each shard's last change.
	recorded map[logtypes.Shard]logtypes.Position
	// states ends with the current one. The slice is never changed in place.
	states   []*state
	replaced []time.Time // when each but the last was
	watches  []*watch    // of the queries that wait
	// urgent asks for an advance at once. backlog is what the next would take in.
	urgent  bool
	backlog backlog
	// failing is set from a failed step until the next that succeeds. Nobody waits meanwhile.
	failing, ended bool
	bytes          int64        // as charged
	rowBytes       atomic.Int64 // likewise, for the closed segments
	// interrupt, if set, cancels the step under way, which can be done again. interrupted is when one last was.
	interrupt   context.CancelCauseFunc
	interrupted time.Time

	// stepping is set during its step, and landed has the builds that have been published since that began.
	stepping bool
	landed   []*landing
	// advancing and takingDeletes say more of that step. advanceHeld is set while an advance waits for a careful builder.
	advancing, takingDeletes, advanceHeld bool
	advanceBegan                          time.Time
	lastAdvanceTook                       time.Duration
	widening                              widening
	// announced has blocks whose rows are to be fetched ahead. stopFetching is nil unless that is under way.
	announced    []scan.Part
	stopFetching context.CancelFunc
	// remnants are for the slices that have yet to be saved.
	remnants     map[remnantKey]*remnant
	remnantBytes int64

	// The rest is the goroutine's own.
	holds       map[*epoch]func() // release their snapshots
	repairs     []*repair
	conversions map[*view]*conversion
	untidy      []*view
	pace        pace
	lexicons    map[string]*block.Lexicon // by field
	// alertsFrom is the time from which the flow keeps rows, and foldPutOff says that the last advance closed no segment.
	alertsFrom int64
	foldPutOff bool
	// backfillGeneration is the one whose fields all of the kept rows should have, or zero at first.
	backfillGeneration int
	// crowdedUntil is in the future if there has lately been no room for all of the rows.
	crowdedUntil time.Time
	// laggingRows counts those of batches that were late as a whole, since all views last caught up.
	laggingRows int
	// deleteFields has when a delete last read each.
	deleteFields                                              map[string]time.Time
	advanced, opened, tidied, earlyDue, edgesDue, backfillDue time.Time
}

// backlog is what has come since the epoch, and how many blocks of it queries have scanned.
type backlog struct {
	rows, blocksScanned int64
	deletes             bool
}

func newMaintainer(set *viewSet) *maintainer {
	mt := &maintainer{
		Manager: set.manager, set: set, woken: make(chan struct{}, 1),
		changes: map[logtypes.Shard][]change{}, recorded: map[logtypes.Shard]logtypes.Position{},
		lexicons: map[string]*block.Lexicon{},
		holds:    map[*epoch]func(){}, conversions: map[*view]*conversion{}, deleteFields: map[string]time.Time{},
		phase: newPhase(), began: time.Now(), remnants: map[remnantKey]*remnant{},
		advanced: time.Now(), tidied: time.Now(), cancel: func() {},
	}
	for lane := range mt.builders {
		mt.builders[lane] = builder{mt: mt, lane: lane, woken: make(chan struct{}, 1), blocksAtOnce: mt.sizes.stepBlocks, sweepCost: 1}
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

// hasten asks for an advance at once. It needs set.mu, as do the next four.
func (mt *maintainer) hasten() {
	mt.urgent = true
	mt.wake()
}

// end takes the maintainer from its set, which must have no active view.
func (mt *maintainer) end() {
	mt.ended, mt.set.maintainer, mt.states = true, nil, nil
	mt.dropRemnants(func(*remnant) bool { return true })
	mt.recharge()
	mt.cancel()
	mt.wake()
	mt.announce()
}

// recharge brings the tenant's usage up to date.
func (mt *maintainer) recharge() {
	var bytes, kept int64
	if s := mt.current(); s != nil {
		bytes, kept = s.size()
	}
	for _, v := range mt.active {
		bytes += v.spreaderBytes + v.bytes
	}
	bytes += mt.remnantBytes
	mt.usage.keepRows(mt.rowBytes.Swap(kept), kept)
	mt.charge(mt.set.dataset.Tenant, bytes-mt.bytes)
	mt.bytes = bytes
}

func (mt *maintainer) current() *state {
	if len(mt.states) == 0 {
		return nil
	}
	return mt.states[len(mt.states)-1]
}

func (mt *maintainer) record(s logtypes.Shard, c change) {
	// A position that comes again means that replay has started again from a checkpoint.
	if c.position <= mt.recorded[s] || len(mt.changes[s]) >= maxChanges {
		mt.counts.add(Reset, 1)
		mt.set.dropAll()
		return
	}
	mt.changes[s], mt.recorded[s] = append(mt.changes[s], c), c.position
	if c.block != nil {
		mt.backlog.rows += int64(c.block.Rows)
	} else {
		mt.backlog.deletes = true
		mt.dropAnnounced()
		mt.makeWay()
	}
	if mt.backlogDue() {
		mt.wake()
	}
}

// backlogDue reports whether an advance is worth its fixed cost, which queries have then spent on scanning the backlog.
func (mt *maintainer) backlogDue() bool {
	const viewsPerBlock, fixedBlocks = 128, 12
	b := mt.backlog
	return b.deletes || b.rows >= mt.sizes.advanceRows || b.blocksScanned >= int64(len(mt.active)/viewsPerBlock+fixedBlocks)
}

// makeWay interrupts a long step for an advance that all of the set's queries are waiting for. It needs set.mu.
func (mt *maintainer) makeWay() {
	for i := range mt.builders {
		if s := mt.builders[i].step; s != nil && !s.careful { // Its panes would be of no use.
			s.cancelStep(errInterrupted)
		}
	}
	if mt.interrupt != nil && time.Since(mt.interrupted) > interruptEvery {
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
		s, work := mt.next(time.Now())
		pause, woken := mt.sizes.advanceEvery/4, mt.woken
		if s == nil {
			return
		} else if work != nil {
			succeeded := mt.do(ctx, s, work)
			steps++
			if succeeded && steps%stepsPerRest != 0 {
				continue
			}
			pause, woken = retryAfter, nil
			if succeeded {
				pause = briefRest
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

// next picks the most pressing step, if any is due. It returns nil once there is nothing to maintain.
func (mt *maintainer) next(now time.Time) (*step, func(*step) error) {
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if !mt.ended && len(mt.active) == 0 {
		mt.end()
	}
	if mt.ended {
		return nil, nil
	}
	mt.dropOldStates(now)
	mt.interrupt = nil
	s := &step{maintainer: mt, from: mt.current(), shards: mt.set.shards}
	work := s.choose(now)
	if work != nil {
		mt.stepping = true
		s.demands = mt.demands(now)
	}
	return s, work
}

func (s *step) choose(now time.Time) func(*step) error {
	mt := s.maintainer
	since := now.Sub(mt.advanced)
	repairing := len(mt.repairs) > 0
	due := mt.urgent || mt.current() == nil || mt.backlogDue() || since >= mt.sizes.advanceEvery
	// A careful builder's step must end in the epoch that it began in.
	guarded := false
	for i := range mt.builders {
		guarded = guarded || mt.builders[i].step != nil && mt.builders[i].step.careful
	}
	due = due && (!repairing || since >= repairTurn)
	mt.advanceHeld = due && guarded
	if due && !guarded {
		mt.advanceBegan = now
		mt.advancing, mt.takingDeletes, mt.urgent, mt.backlog = true, mt.backlog.deletes, false, backlog{}
		return func(s *step) error { return s.advance(sql.NoTime) }
	}
	if repairing {
		return (*step).repair
	}
	tidyEvery := mt.sizes.tidyEvery
	if mt.cfg.Contended() {
		tidyEvery *= contendedTidying
	}
	if mt.rush.holds(mt.phase, now) && now.Sub(mt.tidied) < 2*tidyEvery {
		return nil
	}
	if len(mt.untidy) == 0 && now.Sub(mt.tidied) >= tidyEvery {
		mt.untidy, mt.tidied = slices.Clone(mt.active), now
	}
	if len(mt.untidy) > 0 {
		return (*step).tidy
	}
	if guarded || mt.builds.isBusy() { // Queries are waiting for builds, and nobody for a backfill.
		return nil
	}
	if lacked := s.lackedRows(now); !lacked.Empty() {
		mt.advancing, mt.advanceBegan, mt.backlog = true, now, backlog{}
		return func(s *step) error {
			s.mayInterrupt()
			return s.advance(lacked)
		}
	}
	return nil
}

// do runs a step, and reports whether it succeeded. One that fails changes nothing.
func (mt *maintainer) do(ctx context.Context, s *step, work func(*step) error) bool {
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
		mt.fail(err, time.Since(mt.advanced) > maxLag)
	}
	mt.endStep(s)
	mt.releaseUnused()
	mt.freeCapacity()
	return err == nil
}

// attempt does the work of a step that has begun, and finishes it.
func (s *step) attempt(work func(*step) error) error {
	defer s.finish()
	return guard.Run(func() error {
		err := work(s)
		if err != nil || !s.cfg.Hurry {
			return err
		}
		if broken := s.checkInvariants(); broken != nil {
			panic(broken)
		}
		return nil
	})
}

func (mt *maintainer) endStep(s *step) {
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if mt.advancing && s.from != nil && !mt.widening.underWay {
		mt.lastAdvanceTook = time.Since(mt.advanceBegan)
	}
	mt.widening.end(s, time.Now())
	mt.stepping, mt.landed, mt.advancing, mt.takingDeletes = false, nil, false, false
	if slices.ContainsFunc(mt.active, (*view).awaitsBuild) {
		mt.wakeBuilders()
	}
}

// mayInterrupt lets a delete cancel the step.
func (s *step) mayInterrupt() {
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	s.interrupt = s.cancelStep
}

func (mt *maintainer) publish(s *step) {
	sizes := make(map[*view]int64, len(s.changed))
	for v := range s.changed {
		if c := s.next.views[v]; c != nil {
			sizes[v] = c.size()
		}
	}
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	if mt.ended {
		return
	}
	for v, bytes := range sizes {
		v.bytes = bytes
	}
	for _, made := range mt.landed {
		for _, v := range made.applyTo(s.next, mt.set) {
			v.buildsWanted++
		}
	}
	mt.stepping, mt.failing = false, false
	mt.chargeUpkeep(s.effort.begun.own.Load())
	if s.wasSlowAdvance() {
		mt.shedCrowd(true, time.Now())
	}
	maps.DeleteFunc(s.next.views, func(v *view, _ *contents) bool { return !v.active })
	states := slices.Clone(mt.states)
	if s.from != nil && s.from.epoch == s.next.epoch {
		states[len(states)-1] = s.next
	} else {
		states = append(states, s.next)
		if s.from != nil {
			mt.replaced = append(mt.replaced, time.Now())
		}
		mt.dropRemnants(func(r *remnant) bool { return r.deletes != s.next.deletes || time.Since(r.made) > remnantLife })
	}
	mt.states = states
	mt.dropOldStates(time.Now())
	mt.conclude(s)
}

// conclude tells the views and their queries what has come of a step whose panes are in the current state. It needs set.mu.
func (mt *maintainer) conclude(s *step) {
	for v, done := range s.built {
		v.buildsDone, v.cold = max(v.buildsDone, done), false
	}
	for _, v := range s.lacking {
		v.buildsWanted++
	}
	for v := range s.failed {
		if v.active && v.interest.abandoned() {
			// It is not banned, since its query may only have been beaten by a hedge.
			mt.counts.add(Failed, 1)
			mt.set.deactivate(v)
			mt.hasten()
		}
		mt.set.ban(v, Failed)
		delete(mt.current().views, v)
	}
	mt.recharge()
	mt.announce()
}

// dropOldStates needs set.mu.
func (mt *maintainer) dropOldStates(now time.Time) {
	old := 0
	for old < len(mt.replaced) && (now.Sub(mt.replaced[old]) > keepOldStates || len(mt.states)-old > maxStates) {
		old++
	}
	if old == 0 {
		return
	}
	mt.states, mt.replaced = slices.Clone(mt.states[old:]), mt.replaced[old:]
	for s, changes := range mt.changes {
		// A shard that no state has yet will be read from a snapshot that is still to be taken.
		from := mt.recorded[s]
		for _, state := range slices.Backward(mt.states) {
			if i := state.indexOf(s); i >= 0 {
				from = state.snapshots[i].Position
			}
		}
		mt.changes[s] = slices.Clone(between(changes, from, mt.recorded[s]))
	}
}

// releaseUnused lets the blocks be collected that only earlier epochs had. A query that
// is still reading one then finds a block missing at worst, and scans instead.
func (mt *maintainer) releaseUnused() {
	mt.set.mu.Lock()
	states := slices.Clip(mt.states)
	for i := range mt.builders {
		if s := mt.builders[i].step; s != nil {
			states = append(states, s.from)
		}
	}
	mt.set.mu.Unlock()
	for e, release := range mt.holds {
		if !slices.ContainsFunc(states, func(s *state) bool { return s.epoch == e }) &&
			!slices.ContainsFunc(mt.repairs, func(r *repair) bool { return r.base == e }) {
			release()
			delete(mt.holds, e)
		}
	}
}

// fail is told whether the set has gone too long without an advance.
func (mt *maintainer) fail(err error, stalled bool) {
	bug, panicked := errors.AsType[*guard.Panic](err)
	if panicked {
		mt.logger.Error("maintaining views panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	hopeless := panicked || errors.Is(err, budget.ErrTooLarge) || errors.Is(err, block.ErrTooLarge)
	lost := errors.Is(err, errLostTrack) || errors.Is(err, blob.ErrNotFound) || stalled

	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	switch {
	case mt.ended:
	case hopeless || lost:
		mt.logger.Warn("a dataset's views were dropped, and will be built again", "dataset", mt.set.dataset, "error", err)
		mt.counts.add(Reset, 1)
		// A block that is too large, or is lost for good, would fail the next try too.
		for _, v := range mt.active {
			v.bannedUntil = time.Now().Add(resetPause<<min(mt.set.resets, 13) - resetPause)
		}
		mt.set.resets++
		mt.set.dropAll()
	default:
		mt.failing, mt.urgent = true, true
		mt.announce()
	}
}
