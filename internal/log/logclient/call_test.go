package logclient

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

func TestACrowdAsksForTheControlLogNoMoreOftenThanAFew(t *testing.T) {
	for _, crowd := range []int{100, 1500} {
		c := &Client{cfg: Config{Crowd: crowd}}
		control := &call{Request: protocol.Request{Op: protocol.OpInspect, Shard: logtypes.Control}, tries: 20}
		if perSecond := float64(crowd) / c.retryAfter(control).Seconds(); perSecond > 201 {
			t.Errorf("%d clients make %.0f tries a second", crowd, perSecond)
		}
		control.Op, control.tries = protocol.OpTime, 3
		if perSecond := float64(crowd) / c.retryAfter(control).Seconds(); perSecond > 1001 {
			t.Errorf("%d clients ask for the time %.0f times a second", crowd, perSecond)
		}
		if wait := c.retryAfter(&call{Request: protocol.Request{Op: protocol.OpAppend}, tries: 20}); wait > 100*time.Millisecond {
			t.Errorf("among %d clients an append waits %v for its next try", crowd, wait)
		}
	}
}

func TestOneRedirectFromASlowNodeTurnsAllItsLogsElsewhere(t *testing.T) {
	const shards = 30
	members := []log.Member{{Name: "a", Host: "a"}, {Name: "b", Host: "b"}, {Name: "c", Host: "c"}}
	c := New(Config{Cluster: log.Cluster{Shards: shards, Replicas: 3, Founders: members}}, slog.New(slog.DiscardHandler), nil)
	defer c.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	for shard := range logtypes.Shard(shards) {
		c.sequencers[shard] = c.guess(&call{Request: protocol.Request{Shard: shard}})
	}

	slow := c.sequencers[0]
	slow.take(&call{Request: protocol.Request{ID: 1, Op: protocol.OpCommitted}, abandoned: true})
	replies, err := protocol.ParseReplies(nil, (&protocol.Reply{ID: 1, Status: protocol.StatusElsewhere, Slow: true}).Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	c.onReply(slow, &replies[0])
	for shard := range logtypes.Shard(shards) {
		if c.sequencers[shard] == slow || c.guess(&call{Request: protocol.Request{Shard: shard}}) == slow {
			t.Errorf("log %d would still be asked of the slow node first", shard)
		}
	}
}

// RF1: a starved client hung up on healthy nodes, and sent all that it had asked of them again.
func TestAStarvedClientIsSlowerToTakeANodeForSilent(t *testing.T) {
	for coreWait, want := range map[float64]time.Duration{1: 1500 * time.Millisecond, 200: 6 * time.Second} {
		simtime.Test(t, func(t *testing.T) {
			c := New(Config{
				Cluster: log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Host: "a"}}},
				RPC:     rpc.Config{CoreWait: func() float64 { return coreWait }, Dial: new(rpctest.Network).Config().Dial},
			}, slog.New(slog.DiscardHandler), nil)
			defer c.Close()
			w, began := &watch{ended: make(chan error, 1)}, time.Now()
			c.mu.Lock()
			n := c.guess(&call{})
			n.watch, n.unanswered, n.running = w, true, true
			c.mu.Unlock()
			for isSilent := false; !isSilent && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
				c.mu.Lock()
				isSilent = n.silence != nil
				c.mu.Unlock()
			}
			if took := time.Since(began); (took - want).Abs() > beatInterval {
				t.Errorf("with a wait for a core of %v it took the node for silent after %v, want %v", coreWait, took, want)
			}
		})
	}
}

func TestAnAppendInABurstWaitsBrieflyAndHoldsNoOtherCallUp(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := New(Config{Cluster: log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Host: "a"}}}}, slog.New(slog.DiscardHandler), nil)
		defer c.Close()
		c.mu.Lock()
		n := c.guess(&call{})
		n.running = true
		c.mu.Unlock()
		time.Sleep(time.Millisecond) // virtual time begins at a whole second
		for _, want := range []time.Duration{burstEvery - time.Millisecond, burstEvery, 0} {
			began := time.Now()
			c.start(&call{inBurst: true})
			c.start(&call{inBurst: want > 0})
			<-n.ready
			if took := time.Since(began); took != want {
				t.Errorf("the calls left after %v, want %v", took, want)
			}
		}
	})
}

func TestTheControlLogsCallsQueueBehindNoShards(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		cluster := log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Host: "a"}}}
		c := New(Config{Cluster: cluster, ControlApart: true}, slog.New(slog.DiscardHandler), nil)
		defer c.Close()
		var nodes []*node
		for _, of := range []*Client{c, c.control} {
			of.mu.Lock()
			n := of.guess(&call{})
			n.running, nodes = true, append(nodes, n)
			of.mu.Unlock()
		}
		defer c.Follow(logtypes.Control, 0, nil)()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, _ = c.Committed(ctx, logtypes.Control)
		if len(nodes[0].frames) != 0 || len(nodes[1].frames) != 1 {
			t.Error("a call to the control log went by the shards' connection")
		}
	})
}

func TestCallsToManyShardsTravelTogether(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := New(Config{Cluster: log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Host: "a"}}}}, slog.New(slog.DiscardHandler), nil)
		defer c.Close()
		c.mu.Lock()
		n := c.guess(&call{})
		n.running = true
		c.mu.Unlock()
		frames := 0
		for range 100 {
			c.start(&call{})
			if len(n.ready) > 0 {
				<-n.ready
				frames++
			}
		}
		began := time.Now()
		<-n.ready
		if frames != promptCalls || time.Since(began) != clumpLasts {
			t.Errorf("%d calls left at once, and the rest after %v", frames, time.Since(began))
		}
		c.start(&call{})
		if len(n.ready) == 0 {
			t.Error("a lone call waits")
		}
	})
}

// KN30: 500 clients that gave up after 3 s left a starved log node only dead connections to accept.
func TestACrowdWaitsLongerForEachHandshakeThatIsLate(t *testing.T) {
	for crowd, want := range map[int]int32{20: 18, 500: 6} {
		simtime.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			c := New(Config{
				Cluster: log.Cluster{Shards: 1, Replicas: 1, Founders: []log.Member{{Name: "a", Host: "a", Addr: "a"}}}, Crowd: crowd,
				RPC: rpc.Config{Dial: func(context.Context, string) (net.Conn, error) {
					dials.Add(1)
					near, _ := net.Pipe()
					return near, nil
				}},
			}, slog.New(slog.DiscardHandler), nil)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 55*time.Second)
			defer cancel()
			if _, err := c.Committed(ctx, 0); err == nil || dials.Load() != want {
				t.Errorf("one of %d clients dialled %d times, and got %v", crowd, dials.Load(), err)
			}
		})
	}
}
