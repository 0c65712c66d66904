package node

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestANodeThatReachesNoLogIsDegraded(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		var reachable atomic.Uint32
		logs.SetHook(func(ctx context.Context, call logtest.Call) error {
			if uint32(call.Shard) >= reachable.Load() {
				<-ctx.Done()
			}
			return nil
		})
		controlLost := time.Now()
		c := &contact{log: logs, shards: 4, stretch: rpc.Config{}.Stretch, controlAge: func() time.Duration { return time.Since(controlLost) }}
		var zoned, away atomic.Bool
		c.hasZone, c.notify = zoned.Load, away.Store
		go c.run(t.Context())
		for _, step := range []struct {
			reachable uint32
			wait      time.Duration
			want      error
		}{{0, 4900 * time.Millisecond, nil}, {0, 1200 * time.Millisecond, errCutOff}, {1, 5 * time.Second, nil}, {0, 5 * time.Second, errCutOff}} {
			reachable.Store(step.reachable)
			time.Sleep(step.wait)
			if got := c.problem(); got != step.want {
				t.Errorf("after %v, with %d shards in reach, the problem is %v", time.Since(controlLost), step.reachable, got)
			}
		}

		// In a zone, it stays out for a while after the logs are back.
		zoned.Store(true)
		time.Sleep(5 * time.Second)
		reachable.Store(1)
		for _, want := range []bool{true, false} {
			time.Sleep(3 * time.Second)
			if away.Load() != want || (c.problem() != nil) != want {
				t.Errorf("away is %v, and the problem %v", away.Load(), c.problem())
			}
			time.Sleep(rejoinAfter)
		}
	})
}

// The calls ignore their deadlines, as they do when they wait for a lock.
func TestANodeWhoseCallsNeverReturnIsDegraded(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		unstuck := make(chan struct{})
		logs.SetHook(func(context.Context, logtest.Call) error {
			<-unstuck
			return nil
		})
		c := &contact{log: logs, shards: 4, stretch: rpc.Config{}.Stretch, controlAge: func() time.Duration { return time.Hour }}
		c.hasZone = func() bool { return false }
		go c.run(t.Context())
		time.Sleep(time.Minute)
		if err, calls := c.problem(), c.asking.Load(); err != errCutOff || calls > 2*contactShards {
			t.Errorf("the problem is %v, and %d calls are out", err, calls)
		}
		close(unstuck)
		time.Sleep(3 * time.Second)
		if err := c.problem(); err != nil {
			t.Error(err)
		}
	})
}
