package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// Moving a shard takes over a minute, since its views must be built. Gathering batches needs no state, so that is the
// work which a full host gives up at once. It does so only while its peers have room on average, so load can't spread
// the relief, and it asks them at a fixed pace. See journal/relieving-a-full-host.md.

const (
	// A host is full from fullLoad on, and has room up to roomyLoad. Stolen time counts as load.
	fullLoad, roomyLoad = 0.87, 0.72
	// Peers are asked no more often than askPeersEvery.
	askPeersEvery = 5 * time.Second
	// leastRelief is as long as other nodes keep away from a gatherer that has turned them down.
	leastRelief = 30 * time.Second
)

// relief is an ingest node's verdict on whether to gather batches.
type relief struct {
	relieved     bool
	since, asked time.Time
}

// judge takes in a reading of the host. peers returns a few other hosts' conditions.
func (r *relief) judge(now time.Time, own operator.Machine, peers func() []operator.Condition) {
	mayBegin, mayEnd := !r.relieved && own.Load >= fullLoad, r.relieved && now.Sub(r.since) >= leastRelief
	switch {
	case mayEnd && own.Load <= roomyLoad:
		r.relieved = false
	case (mayBegin || mayEnd) && now.Sub(r.asked) >= askPeersEvery:
		r.asked, r.relieved = now, meanLoad(own, peers()) <= roomyLoad
		if mayBegin {
			r.since = now
		}
	}
}

// gathersNothing returns ingest.Config.Cordoned.
func (n *node) gathersNothing() func() bool {
	gauge := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_ingest_relieved", Help: "1 while this node leaves the gathering of batches to others, because its host is full.",
	})
	var r relief
	n.machine.watchers = append(n.machine.watchers, func(ctx context.Context, own operator.Machine) {
		r.judge(time.Now(), own, func() []operator.Condition {
			return n.askSome(ctx, averagedPeers, func(m cluster.Member) bool { return m.Role == cluster.Ingest && m.Machine() != n.self.Machine() })
		})
		if n.relieved.Swap(r.relieved) != r.relieved {
			n.logger.Info("this node's verdict on whether its host is full has changed", "relieved", r.relieved, "load", own.Load)
			gauge.Set(map[bool]float64{true: 1}[r.relieved])
		}
	})
	return func() bool { return n.relieved.Load() || n.cordoned() }
}
