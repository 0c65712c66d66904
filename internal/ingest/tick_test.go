package ingest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/rpc/rpctest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// fleet starts nodes that pass batches to each other. change may alter each one's configuration.
func (c *cluster) fleet(count int, change func(*Config)) (nodes []*Node) {
	var network rpctest.Network
	var members []place.Node
	for i := range count {
		name := fmt.Sprint("ingest-", i)
		members = append(members, place.Node{Name: name, Host: name, Addr: name})
	}
	for _, m := range members {
		peers := rpc.NewPool(network.Config())
		c.Cleanup(peers.Close)
		cfg := Config{Name: m.Name, Members: members, Server: network.Serve(c.T, m.Name), Peers: peers, Log: c.log, Blobs: c.blobs, Shards: testShards}
		change(&cfg)
		nodes = append(nodes, New(cfg, slog.New(slog.DiscardHandler), nil))
	}
	return nodes
}

// sendOnTimers has each tenant send a batch in each period, to every node in turn, and returns how many that were.
func (c *cluster) sendOnTimers(nodes []*Node, tenants int, period, length time.Duration) (batches int) {
	var senders sync.WaitGroup
	defer senders.Wait()
	batches = tenants * int(length/period)
	for i := range batches {
		senders.Go(func() {
			if _, err := nodes[i/tenants%len(nodes)].Ingest(c.Context(), Tenant{ID: shard.TenantID(1 + i%tenants)}, one(fmt.Sprint(i))); err != nil {
				c.Error(err)
			}
		})
		time.Sleep(period / time.Duration(tenants))
	}
	return batches
}

// sendPadded is sendOnTimers to one node, with more bytes in each batch. It returns the longest wait.
func (c *cluster) sendPadded(n *Node, tenants, padding int, period, length time.Duration) time.Duration {
	body, waits := `{"a":1}`+strings.Repeat(" ", padding), make([]time.Duration, tenants*int(length/period))
	var senders sync.WaitGroup
	for i := range waits {
		senders.Go(func() {
			began, r := time.Now(), Request{Dataset: "logs", Key: fmt.Sprint(i), Body: strings.NewReader(body)}
			if _, err := n.Ingest(c.Context(), Tenant{ID: shard.TenantID(1 + i%tenants)}, r); err != nil {
				c.Error(err)
			}
			waits[i] = time.Since(began)
		})
		time.Sleep(period / time.Duration(tenants))
	}
	senders.Wait()
	return slices.Max(waits)
}

// leavingStore notes the moments at which puts are made.
type leavingStore struct {
	blob.Store
	mu    sync.Mutex
	calls map[time.Time]bool
}

func (s *leavingStore) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	s.calls[time.Now()] = true
	s.mu.Unlock()
	time.Sleep(saveTakes)
	return s.Store.Put(ctx, name, data)
}

func TestAllNodesBlocksLeaveOnTheSameTicks(t *testing.T) {
	const length = 10 * time.Second
	// These are the ticks of docs/internals/ingest.md.
	for period, every := range map[time.Duration]time.Duration{50 * time.Millisecond: 250 * time.Millisecond, time.Second: 10 * time.Millisecond} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			store := &leavingStore{Store: c.blobs, calls: map[time.Time]bool{}}
			began := time.Now()
			c.sendOnTimers(c.fleet(2, func(cfg *Config) { cfg.Blobs = store }), int(400*period.Seconds()+0.5), period, length)
			calls := 0
			for at := range store.calls {
				if at.Sub(began) > 2*time.Second {
					calls++
				}
			}
			inTrials := 2 * int(length/trialGap) * int(trialTicks*defaultTick/period) // of each node, since these producers take even turns
			if calls > int(length/every)+inTrials {
				t.Errorf("with a batch every %v from each tenant, the store was woken %d times", period, calls)
			}
		})
	}
}

// askedLog counts the questions that a node puts.
type askedLog struct {
	log.Log
	asked *atomic.Int64
}

func (l askedLog) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	l.asked.Add(1)
	return l.Log.Inspect(ctx, s, question)
}

func TestAFirstBatchGoesToItsGathererAndOnlyThatAsksTheLog(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, asked := newCluster(t), map[string]*atomic.Int64{}
		nodes := c.fleet(4, func(cfg *Config) {
			asked[cfg.Name] = new(atomic.Int64)
			cfg.Log = askedLog{cfg.Log, asked[cfg.Name]}
		})
		c.sendOnTimers(nodes, 1, time.Second, 4*time.Second)
		gatherer := nodes[0].gatherers.Load().Rank(shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: 1, Name: "logs"}))[0].Name
		for name, questions := range asked {
			if (questions.Load() > 0) != (name == gatherer) {
				t.Errorf("%s asked the log %d times, and the gatherer is %s", name, questions.Load(), gatherer)
			}
		}
	})
}

func TestAClusterThatIsSlowAllOverChangesNoRoute(t *testing.T) {
	for _, delay := range []time.Duration{600 * time.Millisecond, 6 * time.Second} {
		simtime.Test(t, func(t *testing.T) {
			const tenants, length = 24, 15 * time.Second
			c := newCluster(t)
			c.slowBlobs(delay)
			nodes := c.fleet(2, func(*Config) {})
			for _, n := range nodes { // One that saved nothing itself could not know that the cluster is slow.
				n.SetOverrides(place.Overrides{0: {First: "ingest-0"}, 1: {First: "ingest-1"}})
			}
			batches := c.sendOnTimers(nodes, tenants, 100*time.Millisecond, length)
			gatherers := map[shard.DatasetID]int{}
			for _, n := range nodes {
				for id := range n.batcher.streams {
					gatherers[id]++
				}
			}
			for id, count := range gatherers {
				if count != 1 {
					t.Errorf("with saves of %v, %d nodes saved the batches of %v", delay, count, id)
				}
			}
			if spots, blocks := c.saved(); len(spots) != batches || blocks > tenants*int(length/defaultTick) {
				t.Errorf("with saves of %v, %d of %d batches are in %d blocks", delay, len(spots), batches, blocks)
			}
		})
	}
}

func TestAGatherersRefusalForLoadGoesToTheSenderWithTheHint(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		nodes := c.fleet(2, func(cfg *Config) { cfg.MaxBatches = 1 })
		gatherer, other := nodes[0], nodes[1]
		if other.gatherers.Load().Rank(other.datasets.Layout.Home(shard.DatasetID{Tenant: acme.ID, Name: "logs"}))[0].Name == other.cfg.Name {
			gatherer, other = other, gatherer
		}
		gatherer.overload.enter(acme.ID)
		var a advice
		_, err := other.Ingest(WithSender(t.Context(), &a), acme, one("k"))
		if spots, _ := c.saved(); !apierr.Is(err, apierr.OverLimit) || len(spots) > 0 || a.hint.To != gatherer.cfg.Name {
			t.Errorf("got %v with %+v, and saved %v", err, a, spots)
		}
	})
}

func TestANodeWhoseSavesTakeOverATickMakesFewerBlocks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const tenants, length = 2 * manySaves, 10 * time.Second
		c := newCluster(t)
		c.slowBlobs(defaultTick * 6 / 5)
		batches := c.sendOnTimers(c.fleet(1, func(*Config) {}), tenants, 50*time.Millisecond, length)
		if spots, blocks := c.saved(); len(spots) != batches || blocks > tenants*int(length/defaultTick)*3/4 {
			t.Errorf("%d of %d batches are in %d blocks", len(spots), batches, blocks)
		}
	})
}

func TestLargeGroupsWaitForOneTickThoughSavesTakeLonger(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const saving = defaultTick * 6 / 5
		c := newCluster(t)
		c.slowBlobs(saving)
		n := c.fleet(1, func(*Config) {})[0]
		if slowest := c.sendPadded(n, 2*manySaves, thinBytes, defaultTick/2, 15*defaultTick); slowest > defaultTick+saving+saveTakes {
			t.Errorf("a batch took %v", slowest)
		}
	})
}

func TestOnlyLargeGroupsOfManyNodesLeaveInPhases(t *testing.T) {
	for _, want := range []struct{ nodes, bytes, phases int }{{phasedNodes, thinBytes, phases}, {phasedNodes, 0, 1}, {phasedNodes - 1, thinBytes, 1}} {
		simtime.Test(t, func(t *testing.T) {
			const tenants, ticks, period = 10, 8, defaultTick / 10
			c := newCluster(t)
			store := &leavingStore{Store: c.blobs, calls: map[time.Time]bool{}}
			n := c.fleet(want.nodes, func(cfg *Config) { cfg.Blobs, cfg.Peers = store, nil })[0]
			began := time.Now()
			slowest := c.sendPadded(n, tenants, want.bytes, period, ticks*defaultTick)
			moments := map[time.Duration]bool{}
			for at := range store.calls {
				if at.Sub(began) > ticks/2*defaultTick {
					moments[sinceTick(at, defaultTick)] = true
				}
			}
			if len(moments) != want.phases || slowest > defaultTick+2*saveTakes {
				t.Errorf("%+v: blocks left at %v into the tick, and a batch took %v", want, moments, slowest)
			}
		})
	}
}

func TestAGathererThatIsAsSlowAsItsPeersKeepsItsSenders(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.slowBlobs(time.Second)
		nodes := c.fleet(2, func(*Config) {})
		for _, n := range nodes {
			n.SetOverrides(place.Overrides{0: {First: "ingest-0"}, 1: {First: "ingest-1"}})
		}
		c.sendOnTimers(nodes, 24, 100*time.Millisecond, 2*time.Second)
		var senders sync.WaitGroup
		for i := range 200 {
			senders.Go(func() {
				var a advice
				if _, err := nodes[0].Ingest(WithSender(t.Context(), &a), Tenant{ID: shard.TenantID(1 + i%24)}, one(fmt.Sprint("more", i))); err != nil || a.hint.To == "" {
					t.Errorf("got %v, with %+v", err, a)
				}
			})
		}
		senders.Wait()
	})
}

func TestASenderThatGoesRoundManyDatasetsIsHardlyHeldOnACrowdedNode(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const datasets, length = 40, 4 * time.Second
		c := newCluster(t)
		c.slowBlobs(saveTakes)
		nodes := c.fleet(1, func(*Config) {})
		var crowd sync.WaitGroup
		defer crowd.Wait()
		crowd.Go(func() { c.sendOnTimers(nodes, 4, 50*time.Millisecond, length) })
		sent := 0
		for began := time.Now(); time.Since(began) < length; sent++ {
			r := one(fmt.Sprint(sent))
			r.Dataset = fmt.Sprint("d", sent%datasets)
			if _, err := nodes[0].Ingest(t.Context(), Tenant{ID: 99}, r); err != nil {
				t.Fatal(err)
			}
		}
		if rate := float64(sent) / length.Seconds(); rate < 90 {
			t.Errorf("it sent %.0f batches a second", rate)
		}
	})
}

// slowLog takes a while over each question, and notes when it was asked.
type slowLog struct {
	log.Log
	mu    sync.Mutex
	asked map[time.Time]int
}

func (l *slowLog) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	l.mu.Lock()
	l.asked[time.Now()]++
	l.mu.Unlock()
	time.Sleep(saveTakes)
	return l.Log.Inspect(ctx, s, question)
}

// advisedStore notes when puts may leave, and for which shards advice is asked.
type advisedStore struct {
	blob.Store
	mu      sync.Mutex
	leaveBy []time.Duration
	advised map[logtypes.Shard]bool
}

func (s *advisedStore) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	s.leaveBy = append(s.leaveBy, time.Until(blob.Leaves(ctx)))
	s.mu.Unlock()
	time.Sleep(saveTakes)
	return s.Store.Put(ctx, name, data)
}

func (s *advisedStore) Advise(shard logtypes.Shard) uint16 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advised[shard] = true
	return 0
}

func TestATicksTinyBlocksShareOneCallThoughSomeBringNewFields(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const tenants = 12
		c := newCluster(t)
		store := &advisedStore{Store: c.blobs, advised: map[logtypes.Shard]bool{}}
		nodes := c.fleet(1, func(cfg *Config) { cfg.Blobs, cfg.Log = store, &slowLog{Log: cfg.Log, asked: map[time.Time]int{}} })
		c.sendOnTimers(nodes, tenants, 50*time.Millisecond, 2*time.Second)
		time.Sleep(defaultTick - sinceTick(time.Now(), defaultTick) + defaultTick*4/5)
		store.leaveBy = nil
		var senders sync.WaitGroup
		for i := range tenants {
			senders.Go(func() {
				_, err := nodes[0].Ingest(t.Context(), Tenant{ID: shard.TenantID(1 + i)}, request("last", []string{`{"id":"a"}`, `{"new":1}`}[i%2]))
				if err != nil {
					t.Error(err)
				}
			})
		}
		senders.Wait()
		if first := slices.IndexFunc(store.leaveBy, func(d time.Duration) bool { return d <= 0 }); first < tenants/2 {
			t.Errorf("the puts might wait for %v", store.leaveBy)
		}
		if len(store.advised) != 1 || !store.advised[blob.AnyShard] {
			t.Errorf("they were placed for the shards %v", store.advised)
		}
	})
}

func TestManyShardsHeartbeatsAreSpreadOverTheirPeriod(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const shards = 4 * shardsPerPart
		layout := shard.Layout{Shards: shards}
		logs := &slowLog{Log: logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }), asked: map[time.Time]int{}}
		n := New(Config{Log: logs, Blobs: blobtest.NewStore(), Shards: shards, Clock: clocktest.Run(t, 0)}, slog.New(slog.DiscardHandler), nil)
		ctx, cancel := context.WithTimeout(t.Context(), idempotency.TickFor(time.Hour)*6/5)
		defer cancel()
		n.sendHeartbeats(ctx)
		all := 0
		for at, questions := range logs.asked {
			all += questions
			if questions > 2*shardsPerPart {
				t.Errorf("%d questions were asked at %v", questions, at)
			}
		}
		if all != 2*shards {
			t.Errorf("%d questions were asked", all)
		}
	})
}
