package views

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Slices are made from blocks and earlier slices, so saving needs nothing of a maintainer, and goes on in the background.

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

// A saver gives each target in turn a worker to make the slices of one cell.
type saver struct {
	*Manager
	turns    map[saveTarget]*saveTurn
	queue    []saveTarget
	outcomes chan saveOutcome // with room for one from each worker
	running  int
	byTenant map[shard.TenantID]int

	// mu is for corrections, which the workers share.
	mu          sync.Mutex
	corrections policy.Corrections
}

// saveSlices works until ctx ends.
func (m *Manager) saveSlices(ctx context.Context) {
	workers := policy.Builders(m.cfg.CPU.Slots())
	s := &saver{Manager: m, turns: map[saveTarget]*saveTurn{}, outcomes: make(chan saveOutcome, workers),
		byTenant: map[shard.TenantID]int{}}
	tick := time.NewTicker(m.limits.SaveTick())
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			s.queueDue(time.Now())
		case o := <-s.outcomes:
			s.endTurn(o)
		case <-ctx.Done():
			for range s.running {
				<-s.outcomes
			}
			return
		}
		most, perTenant := policy.Savers(workers, m.moment())
		for i := 0; i < len(s.queue) && s.running < most; {
			t := s.queue[i]
			if s.byTenant[t.set.dataset.Tenant] >= perTenant {
				i++
				continue
			}
			s.queue = slices.Delete(s.queue, i, i+1)
			s.running++
			s.byTenant[t.set.dataset.Tenant]++
			go func() {
				beat.Sleep(ctx, policy.BriefRest)
				s.outcomes <- s.takeTurn(ctx, t)
			}()
		}
	}
}

// queueDue looks at the shards that have views, and forgets those that no longer do.
func (s *saver) queueDue(now time.Time) {
	current := map[saveTarget]bool{}
	s.eachMaintainer(func(mt *maintainer) {
		for _, in := range mt.set.shards {
			current[saveTarget{mt.set, in}] = true
		}
	})
	s.queue = slices.DeleteFunc(s.queue, func(t saveTarget) bool {
		s.turns[t].taken = current[t]
		return !current[t]
	})
	maps.DeleteFunc(s.turns, func(t saveTarget, turn *saveTurn) bool { return !current[t] && !turn.taken })
	for t := range current {
		if s.turns[t] == nil {
			s.turns[t] = &saveTurn{due: s.limits.NextSave(rand.Float64(), now)}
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
	s.counts.Add(tally.SliceSaved, o.saved)
	switch {
	case errors.Is(o.err, saved.ErrUnusable): // The next plan does without what was marked.
	case o.err != nil:
		s.logger.Debug("a slice of views was not saved", "dataset", o.set.dataset, "shard", o.shard, "error", o.err)
		s.counts.Add(tally.SaveFailed, 1)
		turn.due = turn.due.Add(s.limits.SaveRetry(turn.failures))
		turn.failures++
	case o.saved > 0: // There may be more.
		turn.failures, turn.taken, s.queue = 0, true, append(s.queue, o.saveTarget)
	default:
		turn.due = s.limits.NextSave(rand.Float64(), turn.due)
	}
}

// A savedView is a copy of what saving needs to know of a view.
type savedView struct {
	policy.View
	plan   *sql.Plan
	series *policy.Series
	result saved.ResultID
}

// savedViews returns the set's views that are worth saving now.
func (set *viewSet) savedViews() (views []savedView) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.maintainer == nil || slices.ContainsFunc(set.maintainer.active, (*view).DelaysSaving) {
		return nil
	}
	for _, v := range set.maintainer.active {
		if limits := set.manager.limits; limits.IsSaved(&v.View) {
			series := limits.SeriesOf(&v.View)
			views = append(views, savedView{v.View, v.plan, series, saved.ResultOf(v.plan, series.Resolution)})
		}
	}
	return views
}

// withRemnants implements saved.Order.WithRemnants.
func (set *viewSet) withRemnants(use func(*saved.Remnants)) {
	set.mu.Lock()
	defer set.mu.Unlock()
	if set.maintainer != nil {
		use(&set.maintainer.remnants)
	}
}

func (s *saver) takeTurn(ctx context.Context, t saveTarget) (o saveOutcome) {
	o.saveTarget = t
	views := t.set.savedViews()
	if len(views) == 0 {
		return o
	}
	ctx, cancel := context.WithTimeout(ctx, policy.SaveTimeout)
	defer cancel()
	job := s.newJob(t.set.dataset, admit.Background, policy.PatientRead)
	job.ReadOnce = true
	order := saved.Order{Job: job, Slot: job.CPU.Slot(), WithRemnants: t.set.withRemnants, RemnantWidth: s.limits.NarrowestSlice}
	corrects := false
	o.err = guard.Run(func() (err error) {
		corrects, err = s.plan(ctx, &order, t.shard, views)
		if err == nil && len(order.Slices) > 0 {
			o.saved, err = s.store.Make(ctx, order)
		}
		return err
	})
	order.Slot.Release()
	used := s.endJob(job)
	s.saving.Add(int64(used))
	if corrects {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.corrections.Charge(used, time.Now())
	}
	return o
}

// plan takes a processor, and fills in the slices that the policy orders for a shard. It reports whether they are corrections.
func (s *saver) plan(ctx context.Context, order *saved.Order, in logtypes.Shard, views []savedView) (corrects bool, err error) {
	// The snapshot is not held, so that spare work never delays collection. If one
	// of its blocks goes meanwhile, the slice would have been void anyway.
	id := order.Job.Dataset
	snapshot, err := s.cfg.Shards.Fresh(ctx, in, id)
	if err != nil {
		return false, err
	}
	snapshot.Release()
	if err := order.Slot.Acquire(ctx); err != nil {
		return false, err
	}
	snapshots := []scan.Snapshot{scan.SnapshotOf(in, snapshot)}
	site := policy.SaveSite{Dataset: &snapshots[0].Dataset, Now: s.cfg.Now().UnixNano(), Floor: state.FloorOf(snapshots),
		StepBytes: s.cfg.StepBytes}
	s.mu.Lock()
	site.MayCorrect = s.corrections.Allowed(time.Now())
	s.mu.Unlock()
	for i := range views {
		v := &views[i]
		order.Wanted = append(order.Wanted, v.result)
		if s.store.CanSave(id, v.result) {
			site.Views = append(site.Views, policy.SavedView{View: &v.View, Index: i, Key: v.result.Key,
				Slices: s.store.Find(id, snapshots, v.result)})
		}
	}
	due := s.policy.Save(site)
	order.Snapshot, order.Times, order.MaxBytes = snapshots[0], due.Times, due.MaxBytes
	order.Lists = func(b *shard.Block) bool { return s.limits.IsStable(b, site.Dataset) }
	for _, slice := range due.Slices {
		next := saved.SliceOrder{Width: slice.Width, Until: slice.Until}
		for _, chosen := range slice.Views {
			v := &views[chosen.Index]
			maxBytes := func(rows int64) int64 { return v.series.MaxBytes(v.plan, rows) }
			next.Views = append(next.Views, saved.View{ID: v.result, Plan: v.plan, From: chosen.Slices, MaxBytes: maxBytes})
		}
		order.Slices = append(order.Slices, next)
	}
	return due.Corrects, nil
}
