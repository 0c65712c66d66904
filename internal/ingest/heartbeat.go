package ingest

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
)

const (
	// heartbeatSenders is how many nodes look after each shard, since an idle node may not know that another is down.
	heartbeatSenders = 2
	// restPerShard holds the questions to shards without keys to 500 a second, however short the key window.
	restPerShard = heartbeatSenders * 2 * time.Millisecond
	// A part has at least shardsPerPart of the cluster's.
	shardsPerPart, mostParts = 128, 32
)

// sendHeartbeats lets keys age in idle shards, for as long as this node could write to them: see idempotency.Service.
//
// Many shards are visited in parts, spread over the period. Nodes that start together would otherwise ask them all at once, and hold the batches up.
func (n *Node) sendHeartbeats(ctx context.Context) {
	parts := min(max(n.cfg.Shards/shardsPerPart, 1), mostParts)
	var all sync.WaitGroup
	defer all.Wait()
	for part := range parts {
		all.Go(func() { n.sendHeartbeatsTo(ctx, part, parts) })
	}
}

// sendHeartbeatsTo is for every parts-th shard.
func (n *Node) sendHeartbeatsTo(ctx context.Context, part, parts int) {
	tick := idempotency.TickFor(n.cfg.KeyWindow)
	period := tick + tick/10 // a heartbeat that came a moment early would not count
	restUntil := make([]time.Time, n.cfg.Shards/parts+1)
	var reporting errgroup.Group // which may take longer than a tick
	reporting.SetLimit(1)
	defer reporting.Wait()
	for began := time.Now().Add(-period / time.Duration(parts) * time.Duration(part)); beat.Sleep(ctx, period-time.Since(began)); {
		began = time.Now()
		var shards []logtypes.Shard
		for s := part; s < n.cfg.Shards; s += parts {
			if began.After(restUntil[s/parts]) && n.looksAfter(logtypes.Shard(s)) {
				shards = append(shards, logtypes.Shard(s))
			}
		}
		reporting.TryGo(func() error {
			n.datasets.ReportStalls(ctx, shards)
			return nil
		})
		limited, cancel := context.WithTimeout(ctx, tick)
		for _, s := range n.datasets.SendHeartbeats(limited, shards) {
			restUntil[int(s)/parts] = began.Add(time.Duration(n.cfg.Shards) * restPerShard)
		}
		cancel()
	}
}

func (n *Node) looksAfter(s logtypes.Shard) bool {
	ahead := 0
	for _, m := range n.gatherers.Load().Rank(s) {
		if m.Name == n.cfg.Name {
			break
		}
		if n.cfg.Peers != nil && !n.cfg.Peers.Suspect(m.Addr) {
			ahead++
		}
	}
	return ahead < heartbeatSenders
}
