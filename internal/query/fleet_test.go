package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
)

// witness is a node's log, which the node asks for what is committed whenever
// it reads a shard. While stuck is set, the node answers only pings.
type witness struct {
	log.Log
	reads atomic.Int64
	stuck atomic.Bool
}

func (w *witness) Committed(ctx context.Context, s logtypes.Shard) (logtypes.Position, error) {
	w.reads.Add(1)
	if w.stuck.Load() {
		<-ctx.Done()
	}
	return w.Log.Committed(ctx, s)
}

// wantOneOwner checks that the nodes agree on who is first for each of the first shards.
func (c *cluster) wantOneOwner(shards logtypes.Shard) {
	c.Helper()
	for s := range shards {
		owners := 0
		for _, n := range c.nodes {
			if n.peers.IsFirst(s) {
				owners++
			}
		}
		if owners != 1 {
			c.Errorf("%d nodes take themselves for the owner of shard %d", owners, s)
		}
	}
}

// nodesPassedOver counts the hedges that have won, and the failovers.
func (c *cluster) nodesPassedOver() (count int64) {
	for _, n := range c.nodes {
		counts := n.peers.Counts()
		count += counts.HedgesWon + counts.Failovers
	}
	return count
}

// forgetWarmUps ends every node's warm-up, and any suspicion of its peers.
func (c *cluster) forgetWarmUps(members []Member) {
	c.Helper()
	c.eventually("all nodes are warm, and all standbys have been told", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.Warming() || len(n.telling.running) > 0 })
	})
	for _, n := range c.nodes {
		n.peers.SetMembers(members)
	}
}

// Package fanout's tests count the shards that move, on virtual time.
func TestATenthOfTheNodesComeAndGoUnderAQueryOver8192Partitions(t *testing.T) {
	const nodes, tenth, shards = 60, 6, 8192
	var members []Member
	var logs []*witness
	c := newCluster(t, nodes+tenth, shards, func(cfg *Config) {
		logs = append(logs, &witness{Log: cfg.Log})
		members, cfg.Members, cfg.Log = cfg.Members, cfg.Members[:nodes], logs[len(logs)-1]
	})
	c.must(c.resize(shards))
	for range 100 {
		c.send(events(10, 0))
	}
	ask := func() {
		a, err := c.try(Request{SQL: "SELECT count(*), sum(v) FROM d", Timeout: MaxTimeout})
		if err != nil {
			t.Error(err)
		} else if fmt.Sprint(a.Rows) != "[[1000 4500]]" || len(a.Positions) != shards {
			t.Errorf("got %v from %d shards", a.Rows, len(a.Positions))
		}
	}
	askDuringAndAfter := func(change func()) {
		var asking sync.WaitGroup
		asking.Go(ask)
		change()
		asking.Wait()
		ask()
	}
	ask()
	askDuringAndAfter(func() {
		for _, n := range slices.Backward(c.nodes) { // they disagree for a while
			n.SetMembers(members)
		}
	})
	c.forgetWarmUps(members)
	c.wantOneOwner(512)

	for i, added := range c.nodes[nodes:] {
		owned := 0
		for s := range logtypes.Shard(shards) {
			if added.peers.IsFirst(s) {
				owned++
			}
		}
		if owned == 0 {
			t.Errorf("%s owns no shard", members[nodes+i].Name)
		}
	}

	// One query must now use every added node. Two things could rightly keep it from that. A new node
	// leaves its shards with the old ones while it warms up, so warm-ups are
	// ended first. And a hedge or a failover may pass over a slow node, and only then is the query repeated.
	unused := func(w *witness) bool { return w.reads.Load() == 0 }
	for range 10 {
		c.forgetWarmUps(members)
		for _, added := range logs[nodes:] {
			added.reads.Store(0)
		}
		before := c.nodesPassedOver()
		ask()
		if !slices.ContainsFunc(logs[nodes:], unused) || c.nodesPassedOver() == before {
			break
		}
	}
	for i, added := range logs[nodes:] {
		if added.reads.Load() == 0 {
			t.Errorf("%s was given no shard", members[nodes+i].Name)
		}
	}
	askDuringAndAfter(func() {
		for _, unplug := range c.unplug[1 : 1+tenth] {
			unplug()
		}
	})
	askDuringAndAfter(func() { logs[nodes/2].stuck.Store(true) })
}
