package ingest

import (
	"context"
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
)

// sendHeartbeats lets keys age in idle shards, for as long as this node could write to them: see idempotency.Service.
func (n *Node) sendHeartbeats(ctx context.Context) {
	tick := idempotency.TickFor(n.cfg.KeyWindow)
	period := tick + tick/10 // a heartbeat that came a moment early would not count
	restUntil := make([]time.Time, n.cfg.Shards)
	var reporting errgroup.Group // which may take longer than a tick
	reporting.SetLimit(1)
	defer reporting.Wait()
	for began := time.Now(); beat.Sleep(ctx, period-time.Since(began)); {
		began = time.Now()
		var shards []logtypes.Shard
		for s := range logtypes.Shard(n.cfg.Shards) {
			if began.After(restUntil[s]) && n.looksAfter(s) {
				shards = append(shards, s)
			}
		}
		reporting.TryGo(func() error {
			n.datasets.ReportStalls(ctx, shards)
			return nil
		})
		limited, cancel := context.WithTimeout(ctx, tick)
		for _, s := range n.datasets.SendHeartbeats(limited, shards) {
			restUntil[s] = began.Add(time.Duration(n.cfg.Shards) * restPerShard)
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
