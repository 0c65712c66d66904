package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// Moving a shard takes over a minute, since its views must be built. Gathering batches needs no state, so that is the
// work which a full host gives up at once. It does so only while most of its peers have room, so load can't spread
// the relief, and it asks them at a fixed pace. See journal/relieving-a-full-host.md.

const (
	// A host is full from fullLoad on, and has room up to roomyLoad. Stolen time counts as load.
	fullLoad, roomyLoad = 0.87, 0.75
	// It must be full for fullReadings in a row, one each loadEvery.
	fullReadings, loadEvery = 3, time.Second
	// Peers are asked no more often than askPeersEvery.
	askPeersEvery = 5 * time.Second
	// leastRelief is as long as other nodes keep away from a gatherer that has turned them down.
	leastRelief = 30 * time.Second
)

// relief is an ingest node's verdict on whether to gather batches.
type relief struct {
	relieved     bool
	full         int // readings in a row
	since, asked time.Time
}

// judge takes in a reading of the host's load. peers returns a few other hosts' conditions.
func (r *relief) judge(now time.Time, load float64, peers func() []operator.Condition) {
	r.full++
	if load < fullLoad {
		r.full = 0
	}
	mayBegin, mayEnd := !r.relieved && r.full >= fullReadings, r.relieved && now.Sub(r.since) >= leastRelief
	switch {
	case mayEnd && load <= roomyLoad:
		r.relieved = false
	case (mayBegin || mayEnd) && now.Sub(r.asked) >= askPeersEvery:
		r.asked, r.relieved = now, mostHaveRoom(peers())
		if mayBegin {
			r.since = now
		}
	}
}

func mostHaveRoom(peers []operator.Condition) bool {
	roomy := 0
	for _, c := range peers {
		if c.Ready && c.Load != nil && *c.Load <= roomyLoad {
			roomy++
		}
	}
	return 2*roomy > len(peers)
}

// gathersNothing returns ingest.Config.Cordoned. Each batch that the node might gather calls
// that, and the host's load is read only while some do, or the node is relieved.
func (n *node) gathersNothing() func() bool {
	gauge := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_ingest_relieved", Help: "1 while this node leaves the gathering of batches to others, because its host is full.",
	})
	if !n.spansMachines() {
		return n.cordoned
	}
	var (
		relieved atomic.Bool
		shown    atomic.Pointer[float64]
		used     = make(chan struct{}, 1)
	)
	n.api.Load = func() *float64 {
		if relieved.Load() { // Its room is not for others to count on.
			return nil
		}
		return shown.Load()
	}
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		var r relief
		var meter loadMeter
		peers := func() []operator.Condition {
			return n.askSome(ctx, func(m cluster.Member) bool { return m.Role == cluster.Ingest && m.Machine() != n.self.Machine() })
		}
		for {
			select {
			case <-used:
			default:
				if !r.relieved && !awaitUse(ctx, used, &shown) {
					return nil
				}
				meter.Load() // so that the next reading is of the present
			}
			if !beat.Sleep(ctx, loadEvery) {
				return nil
			}
			load := meter.Load()
			shown.Store(&load)
			r.judge(time.Now(), load, peers)
			if relieved.Swap(r.relieved) != r.relieved {
				n.logger.Info("this node's verdict on whether its host is full has changed", "relieved", r.relieved, "load", load)
				gauge.Set(map[bool]float64{true: 1}[r.relieved])
			}
		}
	})
	return func() bool {
		select {
		case used <- struct{}{}:
		default:
		}
		return relieved.Load() || n.cordoned()
	}
}

// awaitUse withdraws the last reading, which is about to go stale, and reports whether a batch came before ctx ended.
func awaitUse(ctx context.Context, used <-chan struct{}, shown *atomic.Pointer[float64]) bool {
	shown.Store(nil)
	select {
	case <-used:
		return true
	case <-ctx.Done():
		return false
	}
}
