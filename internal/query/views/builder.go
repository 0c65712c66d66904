package views

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
)

// A build of hours takes many seconds, and a set must advance several times in each. So builds run beside the
// maintainer: each step works on the state that was current when it began, and its panes then land in whichever is current by then.

// A set has one builder for alerts' views and one for all others, so that neither waits for the other.
const (
	alertLane = iota
	panelLane
	lanes
)

func laneOf(turn policy.Turn) int { return min(int(turn), panelLane) }

// A builder is a goroutine that makes the panes that some of a set's views lack.
type builder struct {
	mt    *maintainer
	lane  int
	woken chan struct{}

	// These need set.mu. step is the one under way, or nil.
	step  *step
	stuck policy.Stuck
	// failing is set while it rests after a step has failed. Nobody waits meanwhile.
	failing bool
	rate    policy.BuildRate

	// pace is the goroutine's own.
	pace policy.BuildPace
}

// A buildStep is one step of a builder.
type buildStep struct {
	*step
	turn policy.Turn
	// paced has it take only spare processors.
	paced bool
	// pace hides the maintainer's.
	pace *policy.BuildPace
	room policy.Room
}

func (b *builder) run(ctx context.Context) {
	defer b.mt.builds.withdraw(b)
	for steps := 1; ctx.Err() == nil; {
		stepping, cancel := context.WithCancelCause(ctx)
		s := b.next(time.Now(), cancel)
		switch {
		case s == nil:
			select {
			case <-b.woken:
			case <-ctx.Done():
			}
		case !b.do(stepping, s):
			beat.Sleep(ctx, policy.RetryAfter)
		default:
			steps++
			if steps%policy.StepsPerRest == 0 {
				beat.Sleep(ctx, policy.BriefRest)
			}
		}
		cancel(nil)
	}
}

// next returns nil unless a build is due and may begin. The builder is woken when that may have changed.
func (b *builder) next(now time.Time, cancel context.CancelCauseFunc) *buildStep {
	mt := b.mt
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	b.failing = false
	turn, due := b.dueTurn(now)
	b.rate.NoteDue(turn, due, now)
	deleting := mt.backlog.Deletes || mt.takingDeletes
	if !due {
		b.stuck.Clear()
	} else if deleting {
		mt.limits.HeldUp(&b.stuck, now)
	}
	careful := b.stuck.IsCareful(now)
	if !due || !careful && deleting || careful && (mt.advancing || mt.advanceHeld) {
		mt.builds.withdraw(b)
		return nil
	}
	invests := b.invests()
	if !mt.builds.enter(b, b.rate.QueueTime(invests, now)) {
		return nil
	}
	b.pace.Careful = careful
	b.step = &step{maintainer: mt, from: mt.current(), shards: mt.set.shards, careful: careful, cancelStep: cancel}
	for _, v := range mt.active {
		if v.awaitsBuild() || v.Cold {
			b.step.demands = append(b.step.demands, v.demand())
		}
	}
	paced := invests || mt.set.isOnlyWarming(now) || b.lane == panelLane && mt.set.capacity.PacesBuilds(now)
	return &buildStep{step: b.step, turn: turn, paced: paced, pace: &b.pace}
}

// invests reports whether the builder has a large first build to do, and no query waits for it. It needs set.mu, as does the next.
func (b *builder) invests() bool {
	return !b.isAwaited() && slices.ContainsFunc(b.mt.active, func(v *view) bool {
		return v.Cold && laneOf(v.Turn()) == b.lane && policy.IsInvestment(v.Scan)
	})
}

func (b *builder) isAwaited() bool {
	return slices.ContainsFunc(b.mt.watches, func(w *watch) bool { return laneOf(w.view.Turn()) == b.lane })
}

// dueTurn returns the first turn in which the builder has a view to build. It needs set.mu.
func (b *builder) dueTurn(now time.Time) (first policy.Turn, due bool) {
	from := b.mt.current()
	for i := 0; from != nil && i < len(b.mt.active); i++ {
		v := b.mt.active[i]
		if !v.awaitsBuild() {
			continue
		}
		switch turn := v.Turn(); {
		case laneOf(turn) != b.lane:
		case lacksFields(from, v):
			if b.mt.widening.IsDue(now) && !b.mt.widens {
				b.mt.hasten()
			}
		case b.mt.fill != notFilling && v.AwaitsFill():
		case !due || turn < first:
			first, due = turn, true
		}
	}
	return first, due
}

// do runs a step, and reports false if it failed.
func (b *builder) do(ctx context.Context, s *buildStep) bool {
	mt := b.mt
	s.begin(ctx)
	s.job.CPU.MarkBuild()
	s.rankAsLong()
	if s.paced {
		s.job.CPU.Pace()
	} else if b.lane == panelLane {
		s.job.CPU.YieldToAlerts()
	}
	err := mt.builds.run(b, func() error { return s.attempt(s.build) })
	var built *state.Build
	if err == nil {
		built = s.draft.Build()
	} else if ctx.Err() == nil {
		mt.fail(err, false)
	}
	defer mt.freeCapacity()
	mt.set.mu.Lock()
	defer mt.set.mu.Unlock()
	b.step, b.failing = nil, err != nil && ctx.Err() == nil
	b.rate.Rows += s.rowsRead.Load()
	if built != nil && !mt.ended && mt.publishBuild(s.step, built) {
		b.stuck.Clear()
	} else {
		mt.limits.HeldUp(&b.stuck, time.Now())
	}
	if mt.advanceHeld {
		mt.wake()
	}
	if b.failing {
		mt.announce()
	}
	return !b.failing
}
