package query

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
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
	hold := coordinator.openHold(c.id.Name)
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
