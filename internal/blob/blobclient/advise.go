package blobclient

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/order"
)

// adviceLasts is short enough that a client's objects still spread over all nodes.
const adviceLasts = 50 * time.Millisecond

var _ blob.Advisor = (*Client)(nil)

// Advise names one group for all the puts of a moment that one host will read, so
// that they share calls and fsyncs however many nodes there are. If it can, the group
// has a home on that host, and with Config.WriteNearby one on this host too.
func (c *Client) Advise(s order.Shard) uint16 {
	cheapest := c.view.Load().cheapest()
	var groups []placement.Group
	if c.cfg.ReadOn != nil {
		groups = cheapest[c.cfg.ReadOn(s)]
	}
	if len(groups) == 0 && c.cfg.WriteNearby {
		groups = cheapest[c.cfg.Host]
	}
	pick := maphash.Comparable(c.seed, time.Now().UnixNano()/int64(adviceLasts))
	if len(groups) == 0 {
		return uint16(pick % placement.Groups)
	}
	return uint16(groups[pick%uint64(len(groups))])
}

// cheapestGroups lists for each host the groups with a home there: only those
// with one on this host too, if that is wanted and there are any.
func (c *Client) cheapestGroups(m *placement.Map) map[string][]placement.Group {
	all, shared := map[string][]placement.Group{}, map[string][]placement.Group{}
	for g := range placement.Group(placement.Groups) {
		nearby := c.cfg.WriteNearby && slices.ContainsFunc(m.Homes(g), func(n placement.Node) bool { return m.Members[n].Host == c.cfg.Host })
		for _, n := range m.Homes(g) {
			host := m.Members[n].Host
			if all[host] = append(all[host], g); nearby {
				shared[host] = append(shared[host], g)
			}
		}
	}
	maps.Copy(all, shared)
	return all
}
