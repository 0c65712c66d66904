package views

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A build of hours takes many seconds, and a set must advance several times in each. So builds run beside the
// maintainer: each step works on the state that was current when it began, and its panes then land in whichever
// is current by then. They are right there too, unless a delete has come or late rows that they owe have been let go.

const (
	// A builder that deletes have held up for sizes.stuckAfter is careful for carefulFor: its steps are short, and the set
	// does not advance during one. Otherwise a stream of them could keep it from ever finishing.
	carefulFor = 5 * time.Second
	// A set has one builder for alerts' views and one for all others, so that neither waits for the other.
	lanes = 2
)

// A builder is a goroutine that makes the panes that some of a set's views lack.
type builder struct {
	mt    *maintainer
	lane  int
	woken chan struct{}

	// These need set.mu. step is the one under way, or nil.
	step                     *step
	stuckSince, carefulUntil time.Time
	// failing is set while it rests after a step has failed. Nobody waits meanwhile.
	failing bool
	pace    buildPace

	// The rest is the goroutine's own.
	bulk bulkPace
	// sweepCost is how many seconds sweepEffort took in the last sweep, and at least one.
	sweepCost float64
	// sweepsFrom is in the future if a sweep has lately lacked memory.
	sweepsFrom time.Time
	// blocksAtOnce is how many blocks a build has in memory together. A few rows of each of many shards bring
	// each block's whole dictionaries with them, so it is halved whenever they turn out not to fit.
	blocksAtOnce int
}

func laneOf(turn int) int { return min(turn, lanes-1) }

func (b *builder) run(ctx context.Context) {
	defer b.mt.builds.withdraw(b)
	for steps := 1; ctx.Err() == nil; {
		stepping, cancel := context.WithCancelCause(ctx)
		s, turn := b.next(time.Now(), cancel)
		switch {
		case s == nil:
			select {
			case <-b.woken:
			case <-ctx.Done():
			}
		case !b.do(stepping, s, turn):
			beat.Sleep(ctx, retryAfter)
		default:
			steps++
			if steps%stepsPerRest == 0 {
				beat.Sleep(ctx, briefRest)
			}
		}
		cancel(nil)
	}
}

// next returns nil unless a build is due and may begin. The builder is woken when that may have changed.
func (b *builder) next(now time.Time, cancel context.CancelCauseFunc) (s *step, turn int) {
	mt := b.mt
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	b.failing = false
	turn = b.dueTurn(now)
	b.pace.noteDue(turn, now)
	deleting := mt.backlog.deletes || mt.takingDeletes
	if turn < 0 {
		b.stuckSince = time.Time{}
	} else if deleting {
		b.noteStuck(now)
	}
	careful := now.Before(b.carefulUntil)
	if turn < 0 || !careful && deleting || careful && (mt.advancing || mt.advanceHeld) {
		mt.builds.withdraw(b)
		return nil, turn
	}
	if !mt.builds.enter(b, turn) {
		return nil, turn
	}
	b.step = &step{maintainer: mt, from: mt.current(), shards: mt.set.shards, builder: b, careful: careful, warming: mt.set.isOnlyWarming(now), cancelStep: cancel}
	b.step.warming = b.step.warming || turn > 0 && mt.set.panelLimit.pacesBuilds(now)
	for _, v := range mt.active {
		b.step.demands = append(b.step.demands, v.demand(now))
	}
	return b.step, turn
}

func (b *builder) noteStuck(now time.Time) {
	if b.stuckSince.IsZero() {
		b.stuckSince = now
	} else if now.Sub(b.stuckSince) > b.mt.sizes.stuckAfter {
		b.carefulUntil = now.Add(carefulFor)
	}
}

// dueTurn returns the first in which the builder has a view to build, or -1. It needs set.mu.
func (b *builder) dueTurn(now time.Time) int {
	first, from := -1, b.mt.current()
	if from == nil {
		return first
	}
	for _, v := range b.mt.active {
		if !v.awaitsBuild() {
			continue
		}
		switch turn := v.turn(now); {
		case laneOf(turn) != b.lane:
		case from.lacksFieldsOf(v):
			if b.mt.widening.isDue(now) && !b.mt.widening.underWay {
				b.mt.hasten()
			}
		case first < 0 || turn < first:
			first = turn
		}
	}
	return first
}

// do runs a step, and reports false if it failed.
func (b *builder) do(ctx context.Context, s *step, turn int) bool {
	mt := b.mt
	s.begin(ctx)
	s.job.CPU.MarkBuild()
	s.rankAsLong()
	if s.warming {
		s.job.CPU.Pace()
	} else if turn > 0 {
		s.job.CPU.YieldToAlerts()
	}
	err := mt.builds.run(b, func() error { return s.attempt(func(s *step) error { return s.build(turn) }) })
	var made *landing
	if err == nil {
		made = s.landing()
	} else if ctx.Err() == nil {
		mt.fail(err, false)
	}
	defer mt.freeCapacity()
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	b.step, b.failing = nil, err != nil && ctx.Err() == nil
	b.pace.rows += s.rowsRead.Load()
	if made != nil && !mt.ended && mt.land(s, made) {
		b.stuckSince = time.Time{}
	} else {
		b.noteStuck(time.Now())
	}
	if mt.advanceHeld {
		mt.wake()
	}
	if b.failing {
		mt.announce()
	}
	return !b.failing
}

// A landing is what a builder's step has changed.
type landing struct {
	base  *epoch
	views []builtView
}

type builtView struct {
	demand
	// own is the step's contents. added are its new panes, and dropped has the times of those that they replace.
	own     *contents
	added   []*pane
	dropped map[sql.Range]bool
}

func (s *step) landing() *landing {
	made := &landing{base: s.next.epoch}
	for _, d := range s.demands {
		own, before := s.next.views[d.view], s.from.views[d.view]
		if own == before || s.failed[d.view] {
			continue
		}
		v, old := builtView{demand: d, own: own, dropped: map[sql.Range]bool{}}, map[*pane]bool{}
		for i := 0; before != nil && i < len(before.panes); i++ {
			old[before.panes[i]] = true
		}
		for _, p := range own.panes {
			if !old[p] {
				v.added, v.dropped[p.times] = append(v.added, p), true
			}
			delete(old, p)
		}
		for p := range old {
			v.dropped[p.times] = true
		}
		made.views = append(made.views, v)
	}
	return made
}

// land publishes a builder's step, and reports whether all of its panes were of use. It needs set.mu.
func (mt *maintainer) land(s *step, made *landing) bool {
	next := *mt.current()
	next.views = maps.Clone(next.views)
	lost := made.applyTo(&next, mt.set)
	for _, v := range lost {
		delete(s.built, v)
	}
	if mt.stepping {
		mt.landed = append(mt.landed, made)
	}
	if next.deletes == made.base.deletes {
		mt.keepRemnants(s.remnants)
	}
	mt.states = append(slices.Clone(mt.states[:len(mt.states)-1]), &next)
	mt.conclude(s)
	return len(lost) == 0
}

// applyTo gives the panes to a state that has yet to be published. It returns the views that could not have them all.
func (l *landing) applyTo(next *state, set *viewSet) (lost []*view) {
	floor, firstKept := floorOf(next.snapshots), next.firstLate()
	for _, v := range l.views {
		if !v.active {
			continue
		}
		c := next.views[v.view]
		if c == nil {
			c = set.newContents(next.epoch, v.plan)
		}
		alike := c != nil && c.shared.Fingerprint() == v.own.shared.Fingerprint() && c.needs.generation == v.own.needs.generation
		owesLost := firstKept != l.base.firstLate() && slices.ContainsFunc(v.added, func(p *pane) bool { return p.owesFrom < firstKept })
		if !alike || owesLost || next.deletes != l.base.deletes {
			lost = append(lost, v.view)
			continue
		}
		c = c.clone()
		c.triedBorrowing = c.triedBorrowing || v.own.triedBorrowing
		c.panes = slices.DeleteFunc(c.panes, func(p *pane) bool { return v.dropped[p.times] })
		c.panes = slices.DeleteFunc(append(c.panes, v.added...), func(p *pane) bool { return p.times.Min < floor })
		c.sort()
		next.views[v.view], v.bytes = c, c.size()
	}
	return lost
}

// firstLate returns the number of the first late row that is still kept.
func (f *flow) firstLate() uint64 {
	if len(f.late) == 0 {
		return f.lateRows
	}
	return f.late[0].first
}
