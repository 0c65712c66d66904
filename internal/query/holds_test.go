package query

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/rpc"
)

func TestACancelledStatementLeavesNoHolds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 8)
	c.spread()
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	// Both nodes are asked, so that one statement has shards on a node other than its coordinator.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error)
	for _, n := range c.nodes {
		go func() {
			_, err := n.Query(ctx, tenant, Request{SQL: countedThrice, Timeout: MaxTimeout})
			ended <- err
		}()
	}
	c.eventually("a node holds snapshots for both statements", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.leaf.Holds() == 2 })
	})
	cancel()
	for range c.nodes {
		if err := <-ended; err == nil {
			t.Error("a cancelled statement was answered")
		}
	}
	c.expectNoHolds()
}

func TestAHoldLastsWhileItsStatementRuns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 1)
	c.send(events(10, 0))
	coordinator := c.nodes[0]
	hold := coordinator.openHold(t.Context(), c.id.Name)
	for _, n := range c.nodes {
		req := &leaf.Request{Op: leaf.Describe, Dataset: c.id, Shards: []logtypes.Shard{0}, Hold: hold, ReadTimeout: time.Minute}
		_, err := n.leaf.Serve(t.Context(), req, leaf.Resources{})
		c.must(err)
	}
	time.Sleep(coordinator.leaf.HoldLease() + 2*time.Second)
	for _, n := range c.nodes {
		if n.leaf.Holds() != 1 {
			t.Errorf("%s has lost the hold", n.name)
		}
	}
}

// Bug K9. Renewals go to every node, so in a large fleet each slow statement made all others slower.
func TestAStatementThatEndsWithinALeaseSendsNoRenewals(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	c := newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Peers.Close()
		cfg.Peers = rpc.NewPool(rpc.Config{Dial: func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, net.ErrClosed
		}})
	})
	c.send(events(10, 0))
	n := c.nodes[0]
	members := append(slices.Clone(*n.members.Load()), Member{Name: "bystander", Addr: "127.0.0.1:1"})
	n.members.Store(&members) // It is given no shard.
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get {
			n.renewHolds(ctx, time.Now().Add(time.Hour))
		}
		return nil
	})
	a, err := c.try(Request{SQL: countedThrice, Timeout: n.leaf.HoldLease()})
	c.must(err)
	a.Release()
	if dials.Load() > 0 {
		t.Error("a node that has no part in the statement was called")
	}
}
