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

// maxConfirmed bounds the positions that are kept for rounds.
const maxConfirmed = 1 << 14

// A request's first narrowShards are asked for at once. All requests' further ones take turns, wideAttempts at a time.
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
	// replaying is set from when the log has answered until the wait ends.
	replaying atomic.Bool
	replayed  logtypes.Position // as last seen by the watcher
	// replayingSince is when the watcher first saw replaying set.
	replayingSince time.Time

	snapshot *replay.Snapshot
	err      error
}

// snapshots takes a fresh snapshot of each shard, or fails it. Many are asked for
// at once, so that they share the log's frames.
//
// The timeout runs from the last sign of progress. A node with thousands of shards
// to load, or a long log to replay, is slow but need not refuse. Nor need one that
// was paused or short of processors: a tick of the timer counts as two at most, however
// late it is, so the attempts have had time to run. That allowance ends when the
// query's own deadline is near, since naming the shard then tells more than a timeout would.
//
// Nor may one shard's replay take over half of the query's time, which must leave enough for the scan. It goes on without the query.
func (v *visit) snapshots(ctx context.Context, shards []logtypes.Shard, round uint64) ([]scan.Snapshot, error) {
	v.Follow(shards)
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	attempts, done := make([]attempt, len(shards)), make(chan struct{}, len(shards))
	for i, s := range shards {
		attempts[i].roundShard = roundShard{round, s}
	}
	v.beginEach(waiting, len(attempts), func(i int) {
		v.take(waiting, &attempts[i])
		done <- struct{}{}
	})
	step := max(v.req.ReadTimeout/32, time.Millisecond)
	watch := time.NewTimer(step)
	defer watch.Stop()
	progressed := time.Now()
	for left, idle := len(shards), time.Duration(0); left > 0; {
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

	snapshots := make([]scan.Snapshot, 0, len(shards))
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
	// A held snapshot was taken after its statement began, and so is fresh for that.
	a.snapshot = v.holds.get(v.req, a.shard)
	if a.snapshot != nil {
		return
	}
	var committed logtypes.Position
	for {
		committed, a.err = v.committed(ctx, a.roundShard)
		if a.err == nil {
			break
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return
		}
	}
	a.replaying.Store(true)
	a.snapshot, a.err = v.cfg.Shards.AtLeast(ctx, a.shard, v.req.Dataset, committed, v.req.Hold.Datasets...)
	a.replaying.Store(false)
	if a.err == nil && v.req.Hold.IsSet() && slices.Contains(v.req.Hold.Datasets, v.req.Dataset.Name) {
		v.holds.put(v.req, a.shard, a.snapshot, time.Now().Add(v.HoldLease()))
	}
}

func (l *Leaf) committed(ctx context.Context, of roundShard) (logtypes.Position, error) {
	if position, known := l.confirmed.Get(of); known {
		return position, nil
	}
	position, err := l.confirm(ctx, of.shard)
	if err == nil && of.round != 0 {
		l.confirmed.Put(of, position, 1)
	}
	return position, err
}

// replayIsOverdue reports whether the query has waited for some shard's replay for longer than it has left.
func (v *visit) replayIsOverdue(ctx context.Context, attempts []attempt) bool {
	now, longest := time.Now(), time.Duration(0)
	for i := range attempts {
		if a := &attempts[i]; a.replaying.Load() {
			a.replayingSince = cmp.Or(a.replayingSince, now)
			longest = max(longest, now.Sub(a.replayingSince))
		}
	}
	return longest >= v.req.ReadTimeout && endsWithin(ctx, longest)
}

// advancing reports whether any replay that is waited for has reached a higher position.
func (v *visit) advancing(attempts []attempt) (advanced bool) {
	for i := range attempts {
		if a := &attempts[i]; a.replaying.Load() {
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
