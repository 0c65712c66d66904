package views

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A shard that joins a set with more rows than maxJoinSteps can read has the set start afresh.
	maxJoinSteps = 16
	// A delete reaches a dataset's shards within milliseconds. Taking it in from all of them
	// at once lets more panes subtract its rows, so an advance tries for that a few times.
	deleteTries, deletePause = 5, 10 * time.Millisecond
)

// advance is the step to a new epoch. It hides the flow's rows that new deletes match (hide.go), and
// leaves those in the panes for a repair. It takes in the new blocks (intake.go). Only now and then does it
// touch the views: when a segment closes (fold.go), or late rows have had their time (late.go).
type advance struct {
	*step
	old, new *epoch
	// after is the old snapshots with the new deletes, and deletes those alone, by new snapshot.
	after   []scan.Snapshot
	deletes [][]shard.Predicate
	blocks  []scan.Part // the new ones
}

// advance also begins to read the rows of some times that the flow lacks.
func (s *step) advance(lacked sql.Range) error {
	a := &advance{step: s, old: &epoch{}}
	s.flowBytes = s.capacityForFlow()
	s.rankAsLong()
	if s.from != nil {
		a.old = s.from.epoch
	}
	began := time.Now()
	if err := a.takeSnapshots(); err != nil {
		return err
	}
	if err := s.slot.Acquire(s.ctx); err != nil {
		return err
	}
	a.alertsFrom = a.keepFrom()
	deleted, err := a.listDeletes()
	if err != nil {
		return err
	}
	a.openViews(deleted != nil)
	newRepair, err := a.noteDeletes(deleted)
	if err == nil {
		err = a.takeIn()
	}
	// Queries are waiting for a delete, so folding is put off once.
	a.foldPutOff = newRepair != nil && !a.foldPutOff
	if err == nil && !a.foldPutOff {
		err = a.closeSegments(a.closeUntil())
	}
	if err == nil && newRepair == nil && !lacked.Empty() {
		err = a.backfill(lacked)
	}
	if err == nil {
		err = a.retireRows()
	}
	if err == nil && newRepair == nil {
		err = a.readEarly()
	}
	if err == nil && len(a.repairs) == 0 && newRepair == nil {
		err = a.readEdges()
	}
	if err != nil {
		return err
	}
	if newRepair != nil {
		s.queueRepair(newRepair)
	}
	a.dropSlowView(time.Since(began))
	s.advanced = time.Now()
	s.counts.add(Advanced, 1)
	return nil
}

// ifQuick runs a read that the advance can do without, and gives it up for a delete or after a second. It reports whether that succeeded.
func (a *advance) ifQuick(read func() error) (done bool, err error) {
	whole := a.ctx
	limited, stop := context.WithTimeout(whole, readTimeout)
	defer stop()
	reading, interrupt := context.WithCancelCause(limited)
	defer interrupt(nil)
	a.set.mu.Lock()
	a.ctx, a.interrupt = reading, interrupt
	deleting := a.backlog.deletes
	a.set.mu.Unlock()
	done = !deleting && read() == nil
	a.ctx = whole
	return done, a.slot.Acquire(whole)
}

// takeSnapshots starts the new epoch, and lists what lies between the two.
func (a *advance) takeSnapshots() error {
	a.cfg.Follow(a.shards)
	for try := 0; ; try++ {
		if err := a.takeSnapshotsOnce(try > 0); err != nil {
			return err
		}
		if err := a.listChanges(); err != nil {
			return err
		}
		uneven := slices.ContainsFunc(a.deletes, func(d []shard.Predicate) bool { return len(d) != len(a.deletes[0]) })
		if !uneven || try == deleteTries {
			return nil
		}
		time.Sleep(time.Duration(try) * deletePause)
	}
}

func (a *advance) takeSnapshotsOnce(fresh bool) error {
	ctx, cancel := context.WithTimeout(a.ctx, a.job.ReadTimeout)
	defer cancel()
	a.new = &epoch{deletes: a.old.deletes, flow: a.old.clone()}
	var held []*replay.Snapshot
	a.holds[a.new] = func() {
		for _, s := range held {
			s.Release()
		}
	}
	var logTime int64
	for _, id := range a.shards {
		var s *replay.Snapshot
		var err error
		if fresh {
			s, err = a.cfg.Shards.Fresh(ctx, id, a.set.dataset)
		} else {
			s, err = a.cfg.Shards.AtLeast(ctx, id, a.set.dataset, 0)
		}
		if err != nil {
			return err
		}
		s.PinLaterBlocks() // The next step reads every block since, also those that were compacted away.
		held, logTime = append(held, s), max(logTime, int64(s.Time))
		a.new.snapshots = append(a.new.snapshots, scan.SnapshotOf(id, s))
	}
	a.pace.moveTo(min(max(a.cfg.Now().UnixNano(), logTime), logTime+maxClockLead))
	a.next.epoch = a.new
	return nil
}

func (a *advance) listChanges() error {
	a.set.mu.Lock()
	changes := maps.Clone(a.changes)
	a.set.mu.Unlock()
	a.after, a.deletes, a.blocks = slices.Clone(a.old.snapshots), make([][]shard.Predicate, len(a.new.snapshots)), nil
	for i := range a.new.snapshots {
		to := &a.new.snapshots[i]
		at := a.old.indexOf(to.Shard)
		if at < 0 {
			if err := a.join(to); err != nil {
				return err
			}
			continue
		}
		after := &a.after[at]
		if after.Generation != to.Generation {
			return fmt.Errorf("%w: shard %d was loaded again", errLostTrack, to.Shard)
		}
		if droppedBetween(after, to) {
			return fmt.Errorf("%w: the dataset was dropped", errLostTrack)
		}
		for _, c := range between(changes[to.Shard], after.Position, to.Position) {
			if c.block != nil {
				a.blocks = append(a.blocks, scan.Part{Snapshot: after, Block: c.block, Within: sql.AllTime})
			} else {
				a.deletes[i] = append(a.deletes[i], *c.delete)
			}
		}
		after.Deletes = append(slices.Clip(after.Deletes), a.deletes[i]...)
	}
	return nil
}

// join takes all of a shard's blocks for new, unless there are no panes or segments yet.
func (a *advance) join(s *scan.Snapshot) error {
	if a.from == nil {
		return nil
	}
	var rows int64
	for _, b := range s.Blocks {
		rows += int64(b.Rows)
		a.blocks = append(a.blocks, scan.Part{Snapshot: s, Block: b, Within: sql.AllTime})
	}
	if rows > maxJoinSteps*a.sizes.stepRows {
		return fmt.Errorf("%w: shard %d joined with %d rows", errLostTrack, s.Shard, rows)
	}
	return nil
}

// openViews gives the next state just the active views, less the panes that they have no more use for.
func (a *advance) openViews(deleted bool) {
	previous, floor := a.next.views, floorOf(a.new.snapshots)
	same := len(previous) == len(a.demands) && !slices.ContainsFunc(a.demands, func(d demand) bool { return previous[d.view] == nil })
	if same && !deleted && floor == floorOf(a.old.snapshots) && time.Since(a.opened) < a.sizes.tidyEvery {
		return
	}
	a.opened = time.Now()
	maps.DeleteFunc(a.deleteFields, func(_ string, last time.Time) bool { return time.Since(last) > deleteFieldLife })
	a.new.setFields(slices.AppendSeq(fieldsOf(a.demands), maps.Keys(a.deleteFields)))
	a.next.views = make(map[*view]*contents, len(a.demands))
	for _, d := range a.demands {
		c := previous[d.view]
		if c == nil {
			c = a.set.newContents(a.new, d.plan)
		}
		a.next.views[d.view] = c
		// Someone else's window may be a little behind this one.
		x, past := d.extentIn(a.new), pastOf(d.window, d.plan.Now)
		keepFrom := max(d.window.Min, 0) - 10*value.Second - max(past.Max-past.Min, 0)/64
		useless := func(p *pane) bool { return p.times.Min < floor || p.times.Max < keepFrom || p.times.Min > x.Max }
		if slices.ContainsFunc(c.panes, useless) {
			c = a.edit(d.view)
			c.panes = slices.DeleteFunc(c.panes, useless)
		}
	}
}

// newContents returns nil if the flow lacks one of the plan's fields.
func (set *viewSet) newContents(e *epoch, plan *sql.Plan) *contents {
	needs, has := e.needOf(appendStored(nil, plan.Fields))
	if !has {
		return nil
	}
	return &contents{shared: set.manager.cfg.Scanner.Share(set.dataset, plan), needs: needs}
}

// listDeletes returns nil if there are no new ones.
func (a *advance) listDeletes() (all *deletion, err error) {
	for i, deletes := range a.deletes {
		for _, d := range deletes {
			c, err := a.cfg.Scanner.Condition(a.set.dataset.Tenant, d)
			if err != nil {
				return nil, err
			}
			if all == nil {
				all = &deletion{shards: map[*sql.Condition][]logtypes.Shard{}, times: sql.NoTime}
			}
			all.shards[c] = append(all.shards[c], a.new.snapshots[i].Shard)
			all.fields, all.times = appendStored(all.fields, c.Fields), hull(all.times, c.Range)
			if a.firstOfAll(i, d) {
				all.everywhere = append(all.everywhere, c)
			}
			for _, name := range appendStored(nil, c.Fields) {
				if _, known := a.deleteFields[name]; known || len(a.deleteFields) < maxDeleteFields && !slices.ContainsFunc(c.Fields, readsEveryString) {
					a.deleteFields[name] = time.Now()
				}
			}
			all.readsAll = all.readsAll || slices.ContainsFunc(c.Fields, readsEveryString)
		}
	}
	return all, nil
}

// noteDeletes marks all panes as stale if there are new deletes, and returns their repair.
func (a *advance) noteDeletes(d *deletion) (*repair, error) {
	if d == nil {
		return nil, nil
	}
	inFlow, err := a.hide(d)
	if err != nil {
		return nil, err
	}
	if inFlow != nil {
		inFlow.everywhere = d.everywhere
	}
	a.new.deletes++
	r := &repair{repairFront: repairFront{deletes: a.new.deletes, inFlow: inFlow}, base: a.old, after: a.after, times: d.times, everywhere: d.everywhere}
	a.next.repairs = append(slices.Clip(a.next.repairs), r.repairFront)
	return r, nil
}

// firstOfAll reports whether every shard that had blocks has just had the same delete,
// and that of new snapshot i is the first of them.
func (a *advance) firstOfAll(i int, d shard.Predicate) bool {
	same := func(other shard.Predicate) bool {
		return other.Where == d.Where && reflect.DeepEqual(other.Meaning, d.Meaning)
	}
	for j := range a.new.snapshots {
		at, has := a.old.indexOf(a.new.snapshots[j].Shard), slices.ContainsFunc(a.deletes[j], same)
		if has && j < i || !has && at >= 0 && len(a.old.snapshots[at].Blocks) > 0 {
			return false
		}
	}
	return true
}

// dropSlowView drops a view that alone made an advance slow, since every query of the
// dataset has more to scan meanwhile.
func (a *advance) dropSlowView(took time.Duration) {
	const slow = 5 * time.Second
	for v, spent := range a.spent {
		if spent > slow && spent > took/2 && a.job.CPU.Used() > slow/2 && len(a.demands) > 1 {
			a.failed[v] = true
		}
	}
}
