package logclient

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
)

const subscriptions = 100

// stage has three log nodes that the test plays, and a client that follows many logs at a, which orders them all.
type stage struct {
	*Client
	t *testing.T

	mu        sync.Mutex
	sequencer string
	// a does nothing before wakesAt. It never answers on a connection from before lostAt, and can't be dialled if isCut.
	wakesAt, lostAt time.Time
	isCut           bool
	// follows and appends count what sequencers have taken, and questions what the others have turned away.
	follows, appends, questions atomic.Int32
}

func onStage(t *testing.T, play func(*stage)) {
	simtime.Test(t, func(t *testing.T) {
		s, network := &stage{t: t, sequencer: "a"}, new(rpctest.Network)
		cluster := log.Cluster{Shards: subscriptions, Replicas: 3}
		for _, name := range []string{"a", "b", "c"} {
			cluster.Founders = append(cluster.Founders, log.Member{Name: name, Host: name, Addr: name})
			server := network.Serve(t, name)
			server.HandleConn(protocol.Service, func(ctx context.Context, conn *rpc.Conn) { s.serve(ctx, name, conn) })
			server.HandleConn(protocol.RelayService, func(ctx context.Context, conn *rpc.Conn) {
				if _, err := conn.Recv(); err == nil && conn.Send(nil) == nil {
					s.serve(ctx, "a", conn)
				}
			})
		}
		dialling := network.Config()
		dialling.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			var isCut bool
			s.locked(func() { isCut = s.isCut })
			if isCut && addr == "a" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return network.Config().Dial(ctx, addr)
		}
		s.Client = New(Config{Cluster: cluster, RPC: dialling}, slog.New(slog.DiscardHandler), nil)
		defer s.Close()
		for shard := range logtypes.Shard(subscriptions) {
			s.Follow(shard, 0, nil)
		}
		s.expectAppend(time.Second)
		time.Sleep(time.Second)
		s.follows.Store(0)
		s.appends.Store(0)
		s.questions.Store(0)
		play(s)
	})
}

func (s *stage) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *stage) serve(ctx context.Context, name string, conn *rpc.Conn) {
	for opened := time.Now(); ; {
		frame, err := conn.Recv()
		var wakesAt, lostAt time.Time
		var sequencer string
		s.locked(func() { wakesAt, lostAt, sequencer = s.wakesAt, s.lostAt, s.sequencer })
		if err != nil || name == "a" && !beat.Sleep(ctx, time.Until(wakesAt)) {
			return
		}
		if name == "a" && opened.Before(lostAt) {
			continue
		}
		requests, _ := protocol.ParseRequests(nil, frame)
		var replies []byte
		for _, q := range requests {
			reply := protocol.Reply{ID: q.ID, Status: protocol.StatusOK}
			switch {
			case q.Op == protocol.OpPing:
			case name != sequencer:
				s.questions.Add(1)
				reply.Status, reply.Payload = protocol.StatusElsewhere, protocol.Hint{ID: placement.IDOf(sequencer)}.Append(nil)
			case q.Op == protocol.OpFollow:
				s.follows.Add(1)
				continue
			case q.Op == protocol.OpAppend:
				s.appends.Add(1)
			}
			replies = reply.Append(replies)
		}
		if len(replies) > 0 && conn.Send(replies) != nil {
			return
		}
	}
}

func (s *stage) expectAppend(within time.Duration) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), within)
	defer cancel()
	if _, err := s.Append(ctx, 0, nil); err != nil {
		s.t.Fatal(err)
	}
}

// LIM1: clients hung up after 1.5 s, and sent every call and subscription again.
func TestASlowNodeIsAskedNothingTwice(t *testing.T) {
	onStage(t, func(s *stage) {
		const rounds, stall = 5, 8 * time.Second
		for range rounds {
			s.locked(func() { s.wakesAt = time.Now().Add(stall) })
			s.expectAppend(stall + beatInterval)
			time.Sleep(time.Second)
		}
		if follows, appends := s.follows.Load(), s.appends.Load(); follows != 0 || appends != rounds {
			s.t.Errorf("%d subscriptions were made again, and %d appends took %d tries", follows, rounds, appends)
		}
		if asked := s.questions.Load(); asked > int32(rounds*stall/beatInterval) {
			s.t.Errorf("the other nodes were asked %d times", asked)
		}
	})
}

func TestASilentNodeIsLeftOnceThereIsABetterWay(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(*stage)
		within time.Duration
	}{
		"it is paused and replaced": {func(s *stage) { s.wakesAt, s.sequencer = time.Now().Add(time.Hour), "c" }, 2 * time.Second},
		"its connection is lost":    {func(s *stage) { s.lostAt = time.Now() }, 2500 * time.Millisecond},
		"only its peers reach it":   {func(s *stage) { s.lostAt, s.isCut = time.Now(), true }, 5500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				s.locked(func() { test.fault(s) })
				s.expectAppend(test.within)
				time.Sleep(time.Second)
				if follows := s.follows.Load(); follows != subscriptions {
					s.t.Errorf("%d subscriptions were made again, want %d", follows, subscriptions)
				}
			})
		})
	}
}

// HIS3: an ingest node that knew that it was impaired kept other nodes' batches for 15 s.
func TestAnImpairedNodeGivesBackOnlyTheCallsThatAreStuck(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"the sequencer is silent": func(s *stage) { s.wakesAt = time.Now().Add(time.Hour) },
		"none is found":           func(s *stage) { s.sequencer = "one that nobody knows" },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				s.SetImpaired(true)
				s.locked(func() { s.wakesAt = time.Now().Add(time.Second) })
				s.expectAppend(2 * time.Second)

				s.SetImpaired(false)
				s.locked(func() { fault(s) })
				const verdictAfter = 6 * time.Second
				began := time.Now()
				time.AfterFunc(verdictAfter, func() { s.SetImpaired(true) })
				ctx, cancel := context.WithTimeout(s.t.Context(), 15*time.Second)
				defer cancel()
				_, err := s.Append(ctx, 0, nil)
				if late := time.Since(began) - verdictAfter; !errors.Is(err, log.ErrUnavailable) || late < 0 || late > time.Second {
					s.t.Errorf("%v after the verdict it got %v", late, err)
				}
			})
		})
	}
}
