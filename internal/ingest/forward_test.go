package ingest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rpc"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// pair returns the node that gathers for acme's logs, a way to cut its
// connections, and another node.
func (c *cluster) pair(changes ...func(*Config, rpc.Config)) (gatherer *Node, cut func(), other *Node) {
	var members []place.Node
	nodes, stops := map[string]*Node{}, map[string]func(){}
	for _, name := range []string{"a", "b"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.must(err)
		credentials := rpc.Config{Cluster: "test", Secret: "secret"}
		server, peers := rpc.NewServer(credentials, slog.New(slog.DiscardHandler)), rpc.NewPool(credentials)
		cfg := Config{Name: name, Server: server, Peers: peers}
		for _, change := range changes {
			change(&cfg, credentials)
		}
		nodes[name] = c.node(cfg)
		members = append(members, place.Node{Name: name, Host: name, Addr: listener.Addr().String()})
		ctx, stop := context.WithCancel(context.Background())
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(ctx, listener) })
		c.Cleanup(func() { stop(); peers.Close(); serving.Wait() })
		stops[name] = stop
	}
	for _, n := range nodes {
		n.SetMembers(members)
		_, err := n.Ingest(c.Context(), acme, request("", "{}"))
		c.must(err)
	}
	rank := place.NewTable(members).Rank(shard.Layout{Shards: testShards}.Home(shard.DatasetID{Tenant: acme.ID, Name: "logs"}))
	return nodes[rank[0].Name], stops[rank[0].Name], nodes[rank[1].Name]
}

func TestForwardedBatchesGetTheSameAnswers(t *testing.T) {
	c := newCluster(t)
	gatherer, _, other := c.pair()
	r := func() Request { return encoded("k", Zstd, compressed(Zstd, []byte(`{"id":"k"}`+"\n{}"))) }
	first, err := other.Ingest(t.Context(), acme, r())
	c.must(err)
	again, err := other.Ingest(t.Context(), acme, r())
	c.must(err)
	spots, _ := c.saved()
	if len(spots["k"]) != 1 || first != (Receipt{Events: 2, Shard: spots["k"][0].shard, Position: spots["k"][0].position, Duplicate: false}) ||
		again != (Receipt{Events: 2, Shard: first.Shard, Position: first.Position, Duplicate: true}) {
		t.Fatalf("saved at %v, with receipts %v and %v", spots["k"], first, again)
	}
	wantCode(t, other, acme, one("k"), apierr.KeyReused)
	wantCode(t, other, acme, request("bad", "{"), apierr.BadEvent)
	wantCode(t, other, acme, one(uuidAt(time.Now().Add(-48*time.Hour))), apierr.KeyExpired)
	_, err = other.Ingest(t.Context(), acme, one("last"))
	c.must(err)
	if lastArrival(gatherer).Before(lastArrival(other)) {
		t.Fatal("the last batch was not forwarded")
	}
}

// The gatherer is cut off while it saves, and goes on to finish.
func TestLostGathererCountsNothingTwice(t *testing.T) {
	for _, key := range []string{"plain", uuidAt(time.Now())} {
		c := newCluster(t)
		gatherer, cut, other := c.pair()
		wake, first := make(chan struct{}), make(chan struct{}, 1)
		first <- struct{}{}
		c.blobs.SetHook(func(context.Context, blobtest.Op, string) error {
			select {
			case <-first:
				cut()
				<-wake
			default:
			}
			return nil
		})
		if _, err := other.Ingest(t.Context(), acme, one(key)); key == "plain" && !apierr.Is(err, apierr.Unavailable) || key != "plain" && err != nil {
			t.Errorf("key %s: got %v", key, err)
		}
		for close(wake); gatherer.memory.InUse() != 0; {
			time.Sleep(time.Millisecond)
		}
		for i := range 3 {
			_, err := other.Ingest(t.Context(), acme, one(fmt.Sprint(i)))
			c.must(err)
		}
		if spots, _ := c.saved(); len(spots[key]) != 1 {
			t.Errorf("key %s: saved at %v", key, spots[key])
		}
	}
}

// heldConn delivers nothing while its gate is locked.
type heldConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.gate.RLock()
	defer c.gate.RUnlock()
	return n, err
}

// ND5: the gatherer is silent for longer than a peer usually may be, and then goes on.
func TestABatchThatCouldOnlyFailWaitsForAStalledGatherer(t *testing.T) {
	const usualTimeout = 250 * time.Millisecond
	c := newCluster(t)
	var gate sync.RWMutex
	gatherer, _, other := c.pair(func(cfg *Config, transport rpc.Config) {
		transport.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return heldConn{conn, &gate}, err
		}
		poolWith := func(timeout time.Duration) *rpc.Pool {
			transport.DeadAfter = timeout
			pool := rpc.NewPool(transport)
			t.Cleanup(pool.Close)
			return pool
		}
		cfg.Peers, cfg.PatientPeers = poolWith(usualTimeout), poolWith(time.Hour)
	})
	var stalled atomic.Bool
	c.blobs.SetHook(func(context.Context, blobtest.Op, string) error {
		if gatherer.memory.InUse() != 0 && !stalled.Swap(true) {
			gate.Lock()
			defer gate.Unlock()
			time.Sleep(4 * usualTimeout)
		}
		return nil
	})
	// On a busy machine the gatherer may be passed over at first.
	for i, began := 0, time.Now(); !stalled.Load(); i++ {
		key := fmt.Sprint("plain-", i)
		receipt, err := other.Ingest(t.Context(), acme, one(key))
		if spots, _ := c.saved(); err != nil || receipt.Duplicate || len(spots[key]) != 1 {
			t.Fatalf("batch %d got %+v, %v, and is saved at %v", i, receipt, err, spots[key])
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatal("no batch was forwarded")
		}
	}
}

// mutedConn sends nothing once it is muted.
type mutedConn struct {
	net.Conn
	muted *atomic.Bool
}

func (c mutedConn) Write(p []byte) (int, error) {
	if c.muted.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// TK2: the gatherer fell silent while this node had nothing for it. Each of a sender's tries may meet another such node.
func TestNoBatchWaitsLongForAGathererThatWasSilentBeforeItCame(t *testing.T) {
	c := newCluster(t)
	var muted atomic.Bool
	_, _, other := c.pair(func(cfg *Config, transport rpc.Config) {
		transport.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return mutedConn{conn, &muted}, err
		}
		transport.DeadAfter = 250 * time.Millisecond
		cfg.Peers = rpc.NewPool(transport)
		t.Cleanup(cfg.Peers.Close)
		transport.DeadAfter = time.Hour
		cfg.PatientPeers = rpc.NewPool(transport)
		t.Cleanup(cfg.PatientPeers.Close)
	})
	_, err := other.Ingest(t.Context(), acme, one("before"))
	c.must(err)
	time.Sleep(2 * time.Second)
	muted.Store(true)
	receipt, err := other.Ingest(t.Context(), acme, one("after"))
	if spots, _ := c.saved(); err != nil || receipt.Duplicate || len(spots["after"]) != 1 {
		t.Errorf("got %+v, %v, and it is saved at %v", receipt, err, spots["after"])
	}
}

func lastArrival(n *Node) (last time.Time) {
	n.batcher.mu.Lock()
	defer n.batcher.mu.Unlock()
	for _, s := range n.batcher.streams {
		for _, l := range s.partitions {
			last = l.lastArrival
		}
	}
	return last
}

// The gatherer saves a batch, and is cut off before it can say so.
func TestFirstTryIsNeverCalledADuplicate(t *testing.T) {
	c := newCluster(t)
	gatherer, cut, other := c.pair()
	key, puts := uuidAt(time.Now()), atomic.Int32{}
	retrying := make(chan struct{})
	c.blobs.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
		switch n := puts.Add(1); {
		case op == blobtest.Put && n == 1:
			cut()
			<-retrying
		case op == blobtest.Put && n == 2:
			for close(retrying); gatherer.memory.InUse() != 0; {
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	})
	if receipt, err := other.Ingest(t.Context(), acme, one(key)); receipt.Duplicate || !apierr.Is(err, apierr.Unavailable) {
		t.Fatalf("the first try got %+v, %v", receipt, err)
	}
	if receipt, err := other.Ingest(t.Context(), acme, one(key)); err != nil || !receipt.Duplicate {
		t.Fatalf("the second try got %+v, %v", receipt, err)
	}
}

// WRI8.
func TestANodeGathersNothingUntilItHasLoadedItsLimits(t *testing.T) {
	c := newCluster(t)
	gatherer, _, other := c.pair(func(cfg *Config, _ rpc.Config) { cfg.Loaded = func() error { return errors.New("starting") } })
	before := lastArrival(gatherer)
	_, err := other.Ingest(t.Context(), acme, one("k"))
	c.must(err)
	if spots, _ := c.saved(); len(spots["k"]) != 1 || lastArrival(gatherer).After(before) {
		t.Errorf("the batch is saved at %v, or by the gatherer", spots["k"])
	}
}
