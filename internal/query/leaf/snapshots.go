package leaf

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/grow"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// retryPause spaces the tries at a log that refuses at once.
const retryPause = 50 * time.Millisecond

// maxConfirmed bounds the positions that are kept for rounds, and maxPolled those of the latest polls.
const maxConfirmed, maxPolled = 1 << 14, 1 << 17

// A request for more than narrowShards polls the logs, and takes its snapshots in one goroutine: see takeTogether.
// Of the shards that are then left, it asks for narrowShards at once. All requests' further ones take turns, wideAttempts at a time.
// Otherwise a few queries over thousands of shards would put seconds of calls ahead of every other tenant's one.
const (
	narrowShards, wideAttempts = 16, 256
	widePlaceLasts             = 100 * time.Millisecond
)

type roundShard struct {
	round uint64
	shard logtypes.Shard
}

// attempt is the wait for one shard's snapshot.
type attempt struct {
	roundShard
	// committed is the log's answer, once isConfirmed is set.
	committed   logtypes.Position
	isConfirmed bool
	// replaying is set from when the log has answered until the wait ends.
	replaying atomic.Bool
	replayed  logtypes.Position // as last seen by the watcher
	// replayingSince is when the watcher first saw replaying set.
	replayingSince time.Time

	snapshot *replay.Snapshot
	err      error
}

// snapshots takes a fresh snapshot of each shard, or fails it.
func (v *visit) snapshots(ctx context.Context, shards []logtypes.Shard, round uint64) ([]scan.Snapshot, error) {
	v.Follow(shards)
	attempts := make([]attempt, len(shards))
	for i, s := range shards {
		attempts[i].roundShard = roundShard{round, s}
		v.recall(&attempts[i])
	}
	var idle time.Duration
	if len(attempts) > narrowShards {
		idle = v.takeTogether(ctx, attempts)
	}
	var left []*attempt
	for i := range attempts {
		if attempts[i].snapshot == nil {
			left = append(left, &attempts[i])
		}
	}
	v.takeEach(ctx, left, idle)

	snapshots := make([]scan.Snapshot, 0, len(shards))
	v.held = slices.Grow(v.held, len(shards))
	for i := range attempts {
		switch a := &attempts[i]; {
		case a.err == nil:
			v.held = append(v.held, a.snapshot)
			snapshots = append(snapshots, scan.SnapshotOf(a.shard, a.snapshot))
		case ctx.Err() == nil:
			v.fail(a.shard, a.err)
		}
	}
	v.noteHome(snapshots)
	return snapshots, context.Cause(ctx)
}

// recall fills in what is fresh for a request because it was learnt after its statement or its round began.
func (v *visit) recall(a *attempt) {
	a.snapshot = v.holds.get(v.req, a.shard)
	if a.round != 0 {
		a.committed, a.isConfirmed = v.confirmed.Get(a.roundShard)
	}
}

// takeTogether takes the snapshots that can be had without trouble, and returns how long it has waited for some log in vain.
func (v *visit) takeTogether(ctx context.Context, attempts []attempt) (idle time.Duration) {
	shards, asking := make([]logtypes.Shard, 0, len(attempts)), make([]*attempt, 0, len(attempts))
	for i := range attempts {
		if a := &attempts[i]; a.snapshot == nil && !a.isConfirmed {
			shards, asking = append(shards, a.shard), append(asking, a)
		}
	}
	polling, cancel := context.WithTimeout(ctx, v.req.ReadTimeout/2)
	defer cancel()
	var polled int64
	for i, position := range v.poll(polling, shards) {
		if position != 0 {
			v.noteCommitted(asking[i], position)
			polled++
		}
	}
	v.polled.Add(polled)
	if polling.Err() != nil {
		idle = v.req.ReadTimeout / 2
	}
	// The poll has sent for the records of all that are behind, so the wait for one is the wait for all.
	replaying, cancel := context.WithTimeout(ctx, v.req.ReadTimeout/8)
	defer cancel()
	for i := range attempts {
		if a := &attempts[i]; a.snapshot == nil && a.isConfirmed {
			v.takeCommitted(replaying, a)
		}
	}
	return idle
}

// takeEach has each attempt made in a goroutine of its own, so that they share the log's frames. They have been idle for so long.
//
// The timeout runs from the last sign of progress. A node with thousands of shards
// to load, or a long log to replay, is slow but need not refuse. Nor need one that
// was paused or short of processors: a tick of the timer counts as two at most, however
// late it is, so the attempts have had time to run. That allowance ends when the
// query's own deadline is near, since naming the shard then tells more than a timeout would.
//
// Nor may one shard's replay take over half of the query's time, which must leave enough for the scan. It goes on without the query.
func (v *visit) takeEach(ctx context.Context, attempts []*attempt, idle time.Duration) {
	if len(attempts) == 0 {
		return
	}
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	done := make(chan struct{}, len(attempts))
	v.beginEach(waiting, len(attempts), func(i int) {
		v.take(waiting, attempts[i])
		done <- struct{}{}
	})
	step := max(v.req.ReadTimeout/32, time.Millisecond)
	watch := time.NewTimer(step)
	defer watch.Stop()
	progressed := time.Now().Add(-idle)
	for left := len(attempts); left > 0; {
		select {
		case <-done:
			left, idle, progressed = left-1, 0, time.Now()
		case due := <-watch.C:
			idle += step + min(sched.Lateness(due), step)
			if v.replayIsOverdue(ctx, attempts) {
				giveUp()
			} else if v.advancing(attempts) {
				idle, progressed = 0, time.Now()
			} else if idle >= v.req.ReadTimeout || time.Since(progressed) >= v.req.ReadTimeout && endsWithin(ctx, 2*v.req.ReadTimeout) {
				giveUp()
			}
			watch.Reset(step)
		}
	}
}

// beginEach has attempt called with each number below count, in the background. Once ctx has ended, the rest wait for no turn.
func (l *Leaf) beginEach(ctx context.Context, count int, attempt func(int)) {
	begin := func(i int, leave func()) {
		go func() {
			defer leave()
			grow.Stack()
			attempt(i)
		}()
	}
	for i := range min(count, narrowShards) {
		begin(i, func() {})
	}
	if count > narrowShards {
		l.wideTurns.Add(int64(count - narrowShards))
		go func() {
			for i := narrowShards; i < count; i++ {
				begin(i, l.wide.Take(ctx))
			}
		}()
	}
}

func endsWithin(ctx context.Context, d time.Duration) bool {
	deadline, limited := ctx.Deadline()
	return limited && time.Until(deadline) < d
}

// take is where freshness comes from: the log is asked only after the request
// has arrived or its round has begun, and the snapshot is at or above its answer.
func (v *visit) take(ctx context.Context, a *attempt) {
	for !a.isConfirmed {
		var position logtypes.Position
		position, a.err = v.confirm(ctx, a.shard)
		if a.err == nil {
			v.noteCommitted(a, position)
			break
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return
		}
	}
	a.replaying.Store(true)
	v.takeCommitted(ctx, a)
	a.replaying.Store(false)
}

func (l *Leaf) noteCommitted(a *attempt, position logtypes.Position) {
	a.committed, a.isConfirmed = position, true
	if a.round != 0 {
		l.confirmed.Put(a.roundShard, position, 1)
	}
}

func (v *visit) takeCommitted(ctx context.Context, a *attempt) {
	a.snapshot, a.err = v.cfg.Shards.AtLeast(ctx, a.shard, v.req.Dataset, a.committed, v.req.Hold.Datasets...)
	if a.err == nil && v.req.Hold.IsSet() && slices.Contains(v.req.Hold.Datasets, v.req.Dataset.Name) {
		v.holds.put(v.req, a.shard, a.snapshot, time.Now().Add(v.HoldLease()))
	}
}

// replayIsOverdue reports whether the query has waited for some shard's replay for longer than it has left.
func (v *visit) replayIsOverdue(ctx context.Context, attempts []*attempt) bool {
	now, longest := time.Now(), time.Duration(0)
	for _, a := range attempts {
		if a.replaying.Load() {
			a.replayingSince = cmp.Or(a.replayingSince, now)
			longest = max(longest, now.Sub(a.replayingSince))
		}
	}
	return longest >= v.req.ReadTimeout && endsWithin(ctx, longest)
}

// advancing reports whether any replay that is waited for has reached a higher position.
func (v *visit) advancing(attempts []*attempt) (advanced bool) {
	for _, a := range attempts {
		if a.replaying.Load() {
			v.cfg.Shards.Peek(a.shard, func(c *shard.Catalog) {
				advanced = advanced || c.Position > a.replayed
				a.replayed = max(a.replayed, c.Position)
			})
		}
	}
	return advanced
}

// noteHome has the reply go by the home shard's snapshot, if that is among them.
func (v *visit) noteHome(snapshots []scan.Snapshot) {
	home := v.cfg.Layout.Home(v.req.Dataset)
	for i := range snapshots {
		if snapshots[i].Shard == home {
			v.reply.Home = homeOf(&snapshots[i])
		}
	}
}

func homeOf(s *scan.Snapshot) *Home {
	return &Home{
		Position: s.Position, Exists: s.Exists, Span: s.Span,
		Width: s.Route.To, Autoscale: s.Settings.Autoscale, Retention: s.Settings.Retention, EraseWithin: s.Settings.ErasureBound(),
		KeepsEqual: s.Settings.KeepsEqual, Definitions: s.Settings.Definitions,
	}
}
