package blobclient

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// adviceLasts is short enough that a client's objects still spread over all nodes.
const adviceLasts = 50 * time.Millisecond

var _ blob.Advisor = (*Client)(nil)

// Advise names one group for all the puts of a moment, so that they share calls and
// fsyncs however many nodes there are. With Config.WriteNearby, it is one that has a
// home on this host.
func (c *Client) Advise() uint16 {
	v, pick := c.view.Load(), maphash.Comparable(c.seed, time.Now().UnixNano()/int64(adviceLasts))
	if c.cfg.WriteNearby {
		if groups := v.nearby(); len(groups) > 0 {
			return uint16(groups[pick%uint64(len(groups))])
		}
	}
	return uint16(pick % placement.Groups)
}

func groupsOn(m *placement.Map, host string) (groups []placement.Group) {
	for g := range placement.Group(placement.Groups) {
		if slices.ContainsFunc(m.Homes(g), func(n placement.Node) bool { return m.Members[n].Host == host }) {
			groups = append(groups, g)
		}
	}
	return groups
}
