package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/rpc/traffic"
)

// zone returns this node's, which may have been given to its host since the cluster file was written.
func (n *node) zone() string {
	for _, m := range n.view.Members() {
		if m.Name == n.self.Name {
			return m.Zone
		}
	}
	return n.self.Zone
}

// meterZones has the node count what it exchanges with other zones.
func (n *node) meterZones() {
	meter := traffic.NewMeter(func() map[string]bool {
		far, own := map[string]bool{}, n.zone()
		for _, m := range n.view.Members() {
			if own != "" && m.Zone != own {
				far[m.RPC] = true
			}
		}
		return far
	})
	n.dial = meter.Dial
	promauto.With(n.metrics).NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlog_cross_zone_bytes_total", Help: "Bytes sent and received on this node's connections to nodes in other zones.",
	}, meter.Bytes)
}
