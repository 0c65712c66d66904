package views

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/views/meta"
	"github.com/lanternwatch/shardlog/internal/query/views/policy"
	"github.com/lanternwatch/shardlog/internal/query/views/state"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// An advance is the step to a new epoch. It is the state.Director of its draft, and passes the policy's orders on.
type advance struct {
	*step
	// views has what the policy knows of the demands.
	views []*policy.View
	// room is as of the advance's start.
	room      policy.Room
	retention time.Duration
	flow      *state.Advance // nil until the new rows are in
}

// advance takes in a backfill too, unless that is nil.
func (s *step) advance(backfilled *state.Backfill) error {
	began, at := time.Now(), s.moment()
	a := &advance{step: s, room: s.maintainer.room(s.pace.Rate(), at)}
	s.rankAsLong()
	if err := a.takeIn(backfilled); err != nil {
		return err
	}
	if a.flow.Backfilled > 0 {
		s.pace.BackfillNext()
		s.counts.Add(tally.Backfilled, a.flow.Backfilled)
	}
	if err := a.shapeFlow(); err != nil {
		return err
	}
	if a.flow.LostRowsOf != 0 {
		s.limits.LostRows(&s.pace, a.flow.LostRowsOf, time.Now())
	}
	for _, account := range s.accounts {
		account.failed = account.failed || len(s.demands) > 1 && policy.SlowsAdvance(account.spent, time.Since(began), s.job.CPU.Used())
	}
	s.pace.EndAdvance(time.Now())
	s.counts.Add(tally.Advanced, 1)
	return nil
}

// mayInterrupt lets a delete call cancel. It reports whether one has come already.
func (s *step) mayInterrupt(cancel context.CancelCauseFunc) (deleting bool) {
	s.set.mu.Lock()
	defer s.set.mu.Unlock()
	s.interrupt = cancel
	return s.backlog.Deletes
}

// takeIn moves the draft to the shards' latest snapshots.
func (a *advance) takeIn(backfilled *state.Backfill) error {
	held, delta, err := a.takeSnapshots()
	old := a.draft.Epoch
	defer func() {
		if a.draft.Epoch == old {
			held.release()
		} else {
			a.holds[a.draft.Epoch] = held.release
		}
	}()
	if err != nil {
		return err
	}
	if !a.limits.MayJoin(delta.JoinedRows) {
		return fmt.Errorf("%w: a shard joined with %d rows", state.ErrLostTrack, delta.JoinedRows)
	}
	if err := a.slot.Acquire(a.ctx); err != nil {
		return err
	}
	a.dropLexicons()
	in := state.Intake{Director: a, FlowLimits: a.limits.FlowLimits(a.room), Now: time.Now(), Compile: a.compile, Lexicon: a.lexiconOf}
	in.Backfill = backfilled
	in.Views, a.views = make([]state.View, len(a.demands)), make([]*policy.View, len(a.demands))
	for i := range a.demands {
		d := &a.demands[i]
		in.Views[i], a.views[i] = state.View{ID: d.id, Plan: d.plan}, &d.View
	}
	site := siteOf(held.snapshots, 0)
	a.retention = site.Retention
	in.Prune = a.limits.BeginAdvance(&a.pace, a.views, a.cfg.Now().UnixNano(), held.logTime, site.Floor, in.Now)
	a.flow, err = a.draft.Advance(delta, in)
	return err
}

// heldSnapshots keep their blocks from being collected.
type heldSnapshots struct {
	holds     []*replay.Snapshot
	snapshots []scan.Snapshot
	logTime   int64
}

func (h *heldSnapshots) release() {
	for _, s := range h.holds {
		s.Release()
	}
}

// takeSnapshots tries a few times for snapshots that all have the same deletes. The caller must release them, also after an error.
func (a *advance) takeSnapshots() (held *heldSnapshots, delta *state.Delta, err error) {
	a.cfg.Follow(a.shards)
	for try := 0; ; try++ {
		held, err = a.hold(try > 0)
		if err != nil {
			return held, nil, err
		}
		a.set.mu.Lock()
		changes := maps.Clone(a.changes)
		a.set.mu.Unlock()
		delta, err = a.draft.Delta(held.snapshots, changes)
		if err != nil || !delta.HasUnevenDeletes() || try == policy.DeleteTries {
			return held, delta, err
		}
		held.release()
		time.Sleep(time.Duration(try) * policy.DeletePause)
	}
}

func (a *advance) hold(fresh bool) (held *heldSnapshots, err error) {
	ctx, cancel := context.WithTimeout(a.ctx, a.job.ReadTimeout)
	defer cancel()
	held = new(heldSnapshots)
	ends := make([]logtypes.Position, len(a.shards))
	if fresh {
		ends = a.cfg.Shards.Poll(ctx, a.shards)
	}
	for i, id := range a.shards {
		var s *replay.Snapshot
		if fresh && ends[i] == 0 {
			s, err = a.cfg.Shards.Fresh(ctx, id, a.set.dataset)
		} else {
			s, err = a.cfg.Shards.AtLeast(ctx, id, a.set.dataset, ends[i])
		}
		if err != nil {
			return held, err
		}
		s.PinLaterBlocks() // The next advance reads every block since, also those that were compacted away.
		held.holds, held.snapshots = append(held.holds, s), append(held.snapshots, scan.SnapshotOf(id, s))
		held.logTime = max(held.logTime, int64(s.Time))
	}
	return held, nil
}

func (a *advance) compile(p shard.Predicate) (*sql.Condition, error) {
	c, err := a.cfg.Scanner.Condition(a.set.dataset.Tenant, p)
	if err == nil {
		a.pace.NoteDelete(c.Fields, time.Now())
	}
	return c, err
}

// lexiconOf has a field's strings numbered by the node's dictionary, if it has many and queries number them so anyway.
func (mt *maintainer) lexiconOf(field string) *block.Lexicon {
	d := mt.cfg.Scanner.Dictionary(mt.set.dataset, field)
	if d == nil || d.Len() < mt.limits.ManyValues {
		return nil
	}
	mt.lexiconsMu.Lock()
	defer mt.lexiconsMu.Unlock()
	if l := mt.lexicons[field]; l == nil || l.Numberer != d {
		mt.lexicons[field] = &block.Lexicon{Numberer: d}
	}
	return mt.lexicons[field]
}

// dropLexicons lets the dictionaries go that the node has replaced, since they may hold deleted values.
func (mt *maintainer) dropLexicons() {
	mt.lexiconsMu.Lock()
	defer mt.lexiconsMu.Unlock()
	maps.DeleteFunc(mt.lexicons, func(field string, l *block.Lexicon) bool {
		return l.Numberer != mt.cfg.Scanner.Dictionary(mt.set.dataset, field)
	})
}

// The next methods implement state.Director.

func (a *advance) ExtraFields() []string { return a.pace.DeleteFields() }

func (a *advance) KeepPanes(view int, cutoff, floor int64) sql.Range {
	return a.policy.KeepPanes(a.views[view], policy.Site{Cutoff: cutoff, Floor: floor, Retention: a.retention})
}

func (a *advance) Folds(view int, cutoff, floor int64) bool {
	return a.policy.Folds(a.views[view], policy.Site{Cutoff: cutoff, Floor: floor, Retention: a.retention})
}

func (a *advance) CatchesUpEarly(view int) bool { return a.policy.CatchesUpEarly(a.views[view]) }

func (a *advance) FirstCutoff() int64 { return a.pace.Watermark(a.limits) }

func (a *advance) Open(f meta.Flow) meta.Opening { return a.policy.Open(f, &a.pace, a.room) }

func (a *advance) MustClose(f meta.Flow) int64 { return policy.MustClose(f, a.room) }

func (a *advance) Retire(f meta.Flow) meta.Retirement {
	at := a.moment()
	return a.policy.Retire(f, a.views, &a.pace, a.maintainer.room(a.pace.Rate(), at), at)
}

func (a *advance) ExpectedRows(times sql.Range) int { return a.pace.ExpectedRows(times, a.room) }

func (a *advance) Arrived(rows int, dense sql.Range) { a.pace.Arrived(rows, dense) }

func (a *advance) Batch(parts []scan.Part) int {
	var rows, bytes int64
	for i, p := range parts {
		rows, bytes = rows+p.Rows(), bytes+int64(p.Block.Bytes)*p.Rows()/int64(max(p.Block.Rows, 1))
		if i > 0 && !a.room.Fits(rows, bytes) {
			return i
		}
	}
	return len(parts)
}

// shapeFlow closes segments, and reads and drops kept rows. Queries wait for an advance that has deletes, so that one reads nothing more.
func (a *advance) shapeFlow() (err error) {
	f := a.flow
	if !a.pace.PutsOffFolding(f.Deleted) {
		err = f.CloseSegments(a.policy.CloseUntil(f.DescribeFlow(), &a.pace, a.room, a.moment()))
	}
	if err == nil {
		err = f.RetireRows(a.Retire(f.DescribeFlow()))
	}
	if err == nil && !f.Deleted {
		err = a.readEarly()
	}
	if err == nil && !f.IsRepairing() {
		err = a.readEdges()
	}
	return err
}

// ifQuick runs a read that the advance can do without, and gives it up for a delete or when it is slow. It reports whether that succeeded.
func (a *advance) ifQuick(read func() error) (done bool, err error) {
	whole := a.ctx
	limited, stop := context.WithTimeout(whole, policy.QuickRead)
	defer stop()
	reading, interrupt := context.WithCancelCause(limited)
	defer interrupt(nil)
	a.ctx = reading
	done = !a.mayInterrupt(interrupt) && read() == nil
	a.ctx = whole
	return done, a.slot.Acquire(whole)
}

// readEarly gives the flow the rows that are dated ahead, if that is due. After a failure, queries go on reading their blocks.
func (a *advance) readEarly() error {
	if a.flow.HasEarlyRows() || !a.limits.WantsEarlyRows(&a.pace, a.views, time.Now()) {
		return nil
	}
	if parts := a.flow.EarlyParts(); a.Batch(parts) < len(parts) || len(parts) > policy.MaxEarlyBlocks {
		return nil
	}
	_, err := a.ifQuick(a.flow.ReadEarly)
	if !a.flow.HasEarlyRows() {
		a.limits.EarlyRowsFailed(&a.pace, time.Now())
	}
	return err
}

// readEdges reads the rows where panels' next windows start. After a failure, queries read the blocks themselves.
func (a *advance) readEdges() error {
	at := a.moment()
	if !a.pace.WantsEdges(at) {
		return nil
	}
	defer func() { a.limits.EdgesRead(&a.pace, time.Since(at.Now), time.Now()) }()
	for _, edge := range a.policy.Edges(a.views, a.site(), &a.pace, a) {
		if time.Since(at.Now) >= policy.EdgeTurn {
			break
		}
		if _, closed := a.flow.FlowBytes(); !a.maintainer.room(a.pace.Rate(), at).FitsEdge(edge, a.flow.RowsIn, closed) {
			continue
		}
		var views []state.ViewID
		for _, i := range edge.Views {
			views = append(views, a.demands[i].id)
		}
		done, err := a.ifQuick(func() error {
			segments, err := a.flow.ReadEdge(edge.Times, views)
			a.counts.Add(tally.EdgeRead, segments)
			return err
		})
		if !done || err != nil {
			return err
		}
	}
	return nil
}

// FirstCovered implements policy.PaneFinder.
func (a *advance) FirstCovered(view int, window sql.Range) int64 {
	return a.draft.FirstCovered(a.demands[view].id, window)
}

// LacksRows implements policy.PaneFinder.
func (a *advance) LacksRows(view int, times sql.Range) bool {
	_, gaps := a.draft.Kept(a.demands[view].id, times)
	return len(gaps) > 0
}
