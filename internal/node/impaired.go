package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/operator"
)

// A node that cannot use the logs, the blob store or its disk still answers pings, so its peers would go on passing it work.
// It is impaired if that lasts while a peer of its role is ready, and it then gives up its duties. If no peer is ready,
// the fault is probably in the service itself, and nothing moves. See journal/half-alive-nodes.md.

// impairedEvery is how often a node judges that.
const impairedEvery = 500 * time.Millisecond

// dependOn adds a problem that stops the node's work, and that its peers may not have.
func (n *node) dependOn(problem func() error) {
	n.problems, n.dependencies = append(n.problems, problem), append(n.dependencies, problem)
}

// watchFitness tells changed whether the node is slow or impaired, after each change of either.
func (n *node) watchFitness(changed func(ctx context.Context, unfit bool)) {
	var inOrder sync.Mutex
	tell := func(ctx context.Context, _ bool) {
		inOrder.Lock()
		defer inOrder.Unlock()
		changed(ctx, n.slow.Load() || n.impaired.Load())
	}
	n.watchSlowness(tell)
	n.watchImpairment(tell)
}

// watchImpairment calls changed with each new verdict.
func (n *node) watchImpairment(changed func(ctx context.Context, impaired bool)) {
	gauge := promauto.With(n.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "shardlog_node_impaired", Help: "1 while this node leaves its work to others, because it cannot use a service that they can.",
	})
	failing := func() error { return firstError(n.dependencies) }
	n.tasks = append(n.tasks, func(ctx context.Context) error {
		judgeImpairment(ctx, failing, n.hasReadyPeer, func(cause error) {
			impaired := cause != nil
			if n.lameDuck.Stopping() {
				return
			}
			n.impaired.Store(impaired)
			n.logger.Warn("this node's verdict on whether it can work has changed", "impaired", impaired, "cause", cause)
			gauge.Set(map[bool]float64{true: 1}[impaired])
			changed(ctx, impaired)
		})
		return nil
	})
}

// judgeImpairment calls changed with the cause when the node becomes impaired, and with nil when that ends.
func judgeImpairment(ctx context.Context, failing func() error, hasReadyPeer func(context.Context) bool, changed func(cause error)) {
	for impaired := false; beat.Next(ctx, impairedEvery); {
		var cause error
		if failing() != nil && hasReadyPeer(ctx) {
			cause = failing() // It may have ended while the peers were asked.
		}
		if impaired != (cause != nil) {
			impaired = !impaired
			changed(cause)
		}
	}
}

func (n *node) hasReadyPeer(ctx context.Context) bool {
	peers := n.askSome(ctx, comparedPeers, func(m cluster.Member) bool { return m.Role == n.self.Role && m.Name != n.self.Name })
	return slices.ContainsFunc(peers, func(c operator.Condition) bool { return c.Ready })
}
