package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/order"
)

// witness is a node's log, which the node asks for what is committed whenever
// it reads a shard. While stuck is set, the node answers only pings.
type witness struct {
	log.Log
	reads atomic.Int64
	stuck atomic.Bool
}

func (w *witness) Committed(ctx context.Context, s order.Shard) (order.Position, error) {
	if w.reads.Add(1); w.stuck.Load() {
		<-ctx.Done()
	}
	return w.Log.Committed(ctx, s)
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
