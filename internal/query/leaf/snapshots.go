package leaf

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/sched"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// retryPause spaces the tries at a log that refuses at once.
const retryPause = 50 * time.Millisecond

// attempt is the wait for one shard's snapshot.
type attempt struct {
	shard order.Shard
	// replaying is set from when the log has answered until the wait ends.
	replaying atomic.Bool
	replayed  order.Position // as last seen by the watcher

	snapshot *replay.Snapshot
	err      error
}

// snapshots takes a fresh snapshot of each shard, or fails it. All are asked for
// at once, so that they share the log's quorum rounds.
//
// Patience runs from the last sign of progress. A node with thousands of shards
// to load, or a long log to replay, is slow but need not refuse. Nor need one that
// was paused or short of processors: a late look counts for two at most, so the
// attempts have had many turns before they are given up.
func (v *visit) snapshots(ctx context.Context, shards []order.Shard) ([]scan.View, error) {
	v.Follow(shards)
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	attempts, done := make([]attempt, len(shards)), make(chan struct{}, len(shards))
	for i, s := range shards {
		attempts[i].shard = s
		go func() {
			v.take(waiting, &attempts[i])
			done <- struct{}{}
		}()
	}
	step := max(v.req.Patience/32, time.Millisecond)
	watch := time.NewTimer(step)
	defer watch.Stop()
	for left, idle := len(shards), time.Duration(0); left > 0; {
		select {
		case <-done:
			left, idle = left-1, 0
		case due := <-watch.C:
			if idle += step + min(sched.Lateness(due), step); v.advancing(attempts) {
				idle = 0
			} else if idle >= v.req.Patience {
				giveUp()
			}
			watch.Reset(step)
		}
	}

	views := make([]scan.View, 0, len(shards))
	home := v.cfg.Layout.Home(v.req.Dataset)
	for i := range attempts {
		switch a := &attempts[i]; {
		case a.err == nil:
			v.held = append(v.held, a.snapshot)
			views = append(views, scan.View{Shard: a.shard, Position: a.snapshot.Position, Dataset: a.snapshot.Dataset})
			if a.shard == home {
				v.reply.Home = homeOf(a.snapshot)
			}
		case ctx.Err() == nil:
			v.fail(a.shard, a.err)
		}
	}
	return views, context.Cause(ctx)
}

// take is where freshness comes from: the log is asked only after the request
// has arrived, and the snapshot is at or above its answer.
func (v *visit) take(ctx context.Context, a *attempt) {
	var committed order.Position
	for {
		if committed, a.err = v.cfg.Log.Committed(ctx, a.shard); a.err == nil {
			break
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return
		}
	}
	a.replaying.Store(true)
	a.snapshot, a.err = v.cfg.Shards.AtLeast(ctx, a.shard, v.req.Dataset, committed)
	a.replaying.Store(false)
}

// advancing reports whether any replay that is waited for has reached new ground.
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

func homeOf(s *replay.Snapshot) *Home {
	return &Home{
		Position: s.Position, Exists: s.Exists, Span: s.Span,
		Width: s.Route.To, Autoscale: s.Settings.Autoscale, Retention: s.Settings.Retention,
	}
}
