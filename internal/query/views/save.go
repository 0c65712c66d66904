package views

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Slices are made from blocks and from earlier slices, and never from panes, which also hold the rows of
// blocks that are about to be merged. So saving needs nothing of a maintainer, and goes on in the background.

const (
	// A view is saved once its query has come savedRuns times, or sweptRuns if that takes few scans just now. The next delete would end that.
	savedRuns, sweptRuns = 3, 2
	// saveTimeout bounds a turn.
	saveTimeout = time.Minute
	// After a failure a shard rests for a period, and twice as long after each further one, up to maxSaveDoublings times.
	maxSaveDoublings = 8
	// maxSliceBytes bounds a blob.
	maxSliceBytes = 64 << 20
	// unsavedFor is how long a view goes unsaved after its result was too large.
	unsavedFor = time.Hour
	// A compactor leaves a block of stableBytes alone, however few rows it has.
	stableBytes = 24 << 20
)

// A saveTarget is one shard of a set.
type saveTarget struct {
	set   *viewSet
	shard logtypes.Shard
}

// saveTurn is when a target is next looked at.
type saveTurn struct {
	due      time.Time
	failures int
	// taken is set while it is queued or under way.
	taken bool
}

type saveOutcome struct {
	saveTarget
	saved int
	err   error
}

// A saver gives each target in turn a worker to make the slices of one cell. No tenant has more than half of the workers.
type saver struct {
	*Manager
	turns    map[saveTarget]*saveTurn
	queue    []saveTarget
	outcomes chan saveOutcome // with room for one from each worker
	running  int
	byTenant map[shard.TenantID]int
}

// saveSlices works until ctx ends.
func (m *Manager) saveSlices(ctx context.Context) {
	workers := max(m.cfg.CPU.Slots()/2, 2)
	s := &saver{Manager: m, turns: map[saveTarget]*saveTurn{}, outcomes: make(chan saveOutcome, workers), byTenant: map[shard.TenantID]int{}}
	tick := time.NewTicker(m.sizes.saveEvery / 2)
	defer tick.Stop()
	for looked := time.Now(); ; {
		select {
		case <-tick.C:
			if now := time.Now(); !m.rush.holds(1, now) || now.Sub(looked) > 2*m.sizes.saveEvery {
				s.queueDue(now)
				looked = now
			}
		case o := <-s.outcomes:
			s.endTurn(o)
		case <-ctx.Done():
			for range s.running {
				<-s.outcomes
			}
			return
		}
		most := workers
		if !m.hasTimeToSpare() { // All shards' slices fall due together, and nobody waits for them.
			most = max(workers/4, 1)
		}
		for i := 0; i < len(s.queue) && s.running < most; {
			t := s.queue[i]
			if s.byTenant[t.set.dataset.Tenant] >= workers/2 {
				i++
				continue
			}
			s.queue = slices.Delete(s.queue, i, i+1)
			s.running++
			s.byTenant[t.set.dataset.Tenant]++
			go func() {
				beat.Sleep(ctx, briefRest)
				s.outcomes <- m.takeTurn(ctx, t)
			}()
		}
	}
}

// queueDue looks at the shards that have views, and forgets those that no longer do.
func (s *saver) queueDue(now time.Time) {
	current := map[saveTarget]bool{}
	for _, set := range s.allSets() {
		set.mu.Lock()
		if set.maintainer != nil {
			for _, in := range set.shards {
				current[saveTarget{set, in}] = true
			}
		}
		set.mu.Unlock()
	}
	s.queue = slices.DeleteFunc(s.queue, func(t saveTarget) bool {
		s.turns[t].taken = current[t]
		return !current[t]
	})
	maps.DeleteFunc(s.turns, func(t saveTarget, turn *saveTurn) bool { return !current[t] && !turn.taken })
	for t := range current {
		if s.turns[t] == nil {
			s.turns[t] = &saveTurn{}
		}
		if turn := s.turns[t]; !turn.taken && !turn.due.After(now) {
			turn.taken, s.queue = true, append(s.queue, t)
		}
	}
}

func (s *saver) endTurn(o saveOutcome) {
	turn, tenant := s.turns[o.saveTarget], o.set.dataset.Tenant
	s.running--
	s.byTenant[tenant]--
	if s.byTenant[tenant] == 0 {
		delete(s.byTenant, tenant)
	}
	if bug, panicked := errors.AsType[*guard.Panic](o.err); panicked {
		s.logger.Error("saving views panicked", "panic", bug.Value, "stack", string(bug.Stack))
	}
	turn.taken, turn.due = false, time.Now()
	s.counts.add(SliceSaved, o.saved)
	switch {
	case errors.Is(o.err, errUnusable): // The next plan does without what was marked.
	case o.err != nil:
		s.logger.Debug("a slice of views was not saved", "dataset", o.set.dataset, "shard", o.shard, "error", o.err)
		s.counts.add(SaveFailed, 1)
		turn.due = turn.due.Add(s.sizes.saveEvery << min(turn.failures, maxSaveDoublings))
		turn.failures++
	case o.saved > 0: // There may be more.
		turn.failures, turn.taken, s.queue = 0, true, append(s.queue, o.saveTarget)
	default:
		turn.due = turn.due.Add(s.sizes.saveEvery / 2)
	}
}

// savedViews returns the set's views that are worth saving. Nothing is saved while a first build is
// under way, since queries are waiting for that.
func (set *viewSet) savedViews() (views []savedView) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.maintainer == nil || slices.ContainsFunc(set.maintainer.active, func(v *view) bool { return v.cold && v.class() > 0 }) {
		return nil
	}
	for _, v := range set.maintainer.active {
		if in := set.manager.sizes.seriesOf(v.reach()); in != nil && (v.runs >= savedRuns || v.swept && v.runs >= sweptRuns) {
			views = append(views, savedView{resultOf(v.plan, in), v.plan, pastOf(v.window, v.now), v.reach(), in})
		}
	}
	return views
}
