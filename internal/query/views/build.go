package views

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/admit/guard"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/build"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/saved"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// build makes some of the panes that the views whose turn it is lack. It tries the cheapest sources first: other views, then kept rows.
func (s *buildStep) build() error {
	if err := s.slot.Acquire(s.ctx); err != nil {
		return err
	}
	at, site := s.moment(), s.site()
	s.room = s.maintainer.room(0, at)
	site.Blocks, site.RowsIn = s.draft.BlocksOver, s.draft.RowsIn
	for i := range s.draft.Snapshots() {
		site.Datasets = append(site.Datasets, &s.draft.Snapshots()[i].Dataset)
	}
	var needs, followers []*policy.Need
	for i := range s.demands {
		// An advance would add a new view too, but that visits every view, and hundreds may be new within seconds.
		d := &s.demands[i]
		s.draft.AddView(d.id, d.plan)
		switch {
		case !s.draft.Has(d.id):
		case d.build != 0 && d.turn == s.turn:
			needs = append(needs, s.needOf(i, site, at.Now))
		case d.Follows(d.turn, s.turn):
			followers = append(followers, s.needOf(i, site, at.Now))
		}
	}
	if len(needs) == 0 {
		return nil
	}
	needs, followers = s.limits.NextNeeds(needs, followers, site, s.pace, s.room)
	s.noteChosen(needs)
	if some, err := s.buildFromMemory(slices.Concat(needs, followers)); some || err != nil {
		return err
	}
	return s.carryOut(s.policy.Build(needs, followers, site, s.pace, s.room, at))
}

// noteChosen lets the queries of the turn's other views know that they have longer to wait.
func (s *buildStep) noteChosen(needs []*policy.Need) {
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	for _, d := range s.demands {
		if d.turn == s.turn {
			d.of.passedOver = true
		}
	}
	for _, n := range needs {
		s.demands[n.Index].of.passedOver = false
	}
}

func (s *buildStep) needOf(i int, site policy.Site, now time.Time) *policy.Need {
	d := &s.demands[i]
	d.KeyValues = s.draft.Shared(d.id).KeyValues()
	n := s.limits.NeedOf(&d.View, s.panesOf(d.id), site, s.pace, now)
	n.Index = i
	if series := s.limits.SeriesOf(&d.View); series != nil {
		result := saved.ResultOf(d.plan, series.Resolution)
		n.Offer(s.store.Find(s.set.dataset, s.draft.Snapshots(), result), result.Key, site)
	}
	return n
}

// buildFromMemory reports whether other views or kept rows gave any pane.
func (s *buildStep) buildFromMemory(needs []*policy.Need) (some bool, err error) {
	wants := make([]state.Want, len(needs))
	for i, n := range needs {
		accepts := func(p meta.Pane) bool { return s.limits.Accepts(n, p) }
		wants[i] = state.Want{View: s.demands[n.Index].id, Holes: n.Holes, Start: n.Start(), Accepts: accepts}
	}
	if some, err := s.draft.Borrow(wants); some || err != nil {
		return some, err
	}
	for i, n := range needs {
		wants[i].Holes = s.policy.HolesToFold(n, func(hole sql.Range) []sql.Range {
			kept, _ := s.draft.Kept(wants[i].View, hole)
			return kept
		})
	}
	if !policy.FoldsFirst(needs, s.draft.CanFold(wants[0])) {
		return false, nil
	}
	return s.draft.FoldKept(wants, s.limits.FoldRows(s.room), s.turn != policy.Turn(policy.ShortWindow))
}

// carryOut makes the ordered panes. If one way fails for want of memory, the next step takes another.
func (s *buildStep) carryOut(order policy.BuildOrder) (err error) {
	b := &build.Builder{Runner: s, Draft: s.draft, Job: s.job, Slot: s.slot, Scanner: s.cfg.Scanner, Store: s.store}
	for _, n := range order.Done {
		s.built[s.demands[n.Index].id] = s.demands[n.Index].build
	}
	done := true
	if len(order.Bulk) > 0 {
		done, err = s.bulk(b, order.Bulk)
	}
	if len(order.Sweep) > 0 && done && err == nil {
		done, err = s.sweep(b, order.Sweep)
	}
	if len(order.Scan) > 0 && done && err == nil {
		done, err = s.scan(b, order.Scan)
	}
	if !done || err != nil {
		clear(s.built)
		return err
	}
	// Weeks of narrow panes would not fit, so those that are not wanted are rolled up as they come.
	var long []*demand
	for _, o := range slices.Concat(order.Bulk, order.Sweep, order.Scan) {
		if d := &s.demands[o.Index]; d.Length() == policy.LongWindow && !slices.Contains(long, d) {
			long = append(long, d)
		}
	}
	return s.rollUp(long, s.room)
}

// ordersOf gives the orders of each view one target.
func (s *buildStep) ordersOf(panes []policy.PaneOrder) []build.Order {
	orders, targets := make([]build.Order, len(panes)), map[*policy.Need]*build.Target{}
	for i, p := range panes {
		t := targets[p.Need]
		if t == nil {
			d := &s.demands[p.Index]
			t = &build.Target{View: d.id, Plan: d.plan, Slices: p.Slices, Spreader: d.spreader}
			if series := s.limits.SeriesOf(&d.View); series != nil {
				t.Result = saved.ResultOf(d.plan, series.Resolution)
				if !d.Summarized {
					t.RemnantBytes = func(rows int64) int64 { return series.MaxBytes(d.plan, rows) }
				}
			}
			targets[p.Need] = t
		}
		orders[i] = build.Order{Target: t, Times: p.Times, Rows: p.Rows}
	}
	return orders
}

func (s *buildStep) bulk(b *build.Builder, panes []policy.PaneOrder) (done bool, err error) {
	scanning, cancel := context.WithTimeout(s.ctx, policy.MaxBulkTime)
	defer cancel()
	watch := time.AfterFunc(policy.AbandonedBulkTime, func() {
		if slices.ContainsFunc(panes, func(p policy.PaneOrder) bool { return s.demands[p.Index].of.interest.abandoned() }) {
			cancel()
		}
	})
	defer watch.Stop()
	took, err := b.Bulk(s.ctx, scanning, s.ordersOf(panes), policy.PatientRead)
	if _, bug := errors.AsType[*guard.Panic](err); errors.Is(err, build.ErrBulk) && !bug && s.ctx.Err() == nil {
		s.pace.BulkFailed(time.Now())
		return false, nil
	}
	if err == nil {
		s.pace.BuiltInBulk(s.draft.RowsIn(panes[0].Times, math.MaxInt64), took)
	}
	return true, err
}

func (s *buildStep) sweep(b *build.Builder, panes []policy.PaneOrder) (done bool, err error) {
	views := len(slices.CompactFunc(slices.Clone(panes), func(a, b policy.PaneOrder) bool { return a.Need == b.Need }))
	s.tasksBegan = time.Now()
	swept, err := b.Sweep(s.ctx, s.ordersOf(panes), build.SweepLimits{
		Passes: s.room.Slots, PassRows: s.limits.PassRows(views), IsStable: s.limits.IsStable, RemnantWidth: s.limits.NarrowestSlice,
	})
	if lackedMemory := errors.Is(err, budget.ErrTooLarge) || errors.Is(err, budget.ErrBusy); lackedMemory || scan.IsLasting(err) {
		s.pace.SweepFailed(views, lackedMemory, time.Now())
		return false, nil
	}
	if err == nil {
		s.remnants = swept.Remnants
		s.pace.Swept(swept.Rows, swept.Work, s.job.CPU.Used())
	}
	return true, err
}

func (s *buildStep) scan(b *build.Builder, panes []policy.PaneOrder) (done bool, err error) {
	unfinished, err := b.Scan(s.ctx, s.ordersOf(panes), s.pace.BlocksAtOnce)
	for _, id := range unfinished {
		delete(s.built, id)
	}
	if tooMany, is := errors.AsType[*build.TooManyBlocksError](err); is {
		s.pace.TooManyBlocks(tooMany.Blocks)
		return false, nil
	}
	if !errors.Is(err, build.ErrRead) || !scan.IsLasting(err) || errors.Is(err, blob.ErrNotFound) && s.collected(err) {
		return true, err
	}
	// Only the views are dropped that wanted rows which can't be had.
	s.logger.Warn("views were dropped because their rows could not be read", "dataset", s.set.dataset, "error", err)
	for _, p := range panes {
		s.failView(s.demands[p.Index].id)
	}
	return true, s.slot.Acquire(s.ctx)
}

// collected reports whether the block that an error is about has since left the live set. It
// is then missing only because this node's pin was evicted, and a newer epoch does without it.
func (s *step) collected(err error) (gone bool) {
	if failure, ok := errors.AsType[*scan.BlockError](err); ok {
		s.cfg.Shards.Peek(failure.Shard, func(c *shard.Catalog) {
			d := c.Dataset(s.set.dataset)
			gone = d.Block(failure.Block) == nil
		})
	}
	return gone
}
