package blobclient

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
)

// adviceLasts is short enough that a client's objects still spread over all nodes. It is
// long enough that few calls mix two groups, of which a node would keep both in memory for the sake of one.
const adviceLasts = 500 * time.Millisecond

// adviceTries is how many groups are tried for one without a slow home.
const adviceTries = 32

var _ blob.Advisor = (*Client)(nil)

// Advise names one group for all the puts of a moment that one host will read, so
// that they share calls and fsyncs however many nodes there are. If it can, the group
// has a home on that host, and with Config.WriteNearby one on this host too.
//
// Above all, the group has no home that is slow. A put would not wait for that one, but
// it would then wait for the slower of the other two, and leave a copy to repair.
func (c *Client) Advise(s logtypes.Shard) uint16 {
	v := c.view.Load()
	var groups []placement.Group
	if c.cfg.ReadOn != nil && s != blob.AnyShard {
		groups = v.cheapest()[c.cfg.ReadOn(s)]
	}
	if len(groups) == 0 && c.cfg.WriteNearby {
		groups = v.cheapest()[c.cfg.Host]
	}
	pick := maphash.Comparable(c.seed, time.Now().UnixNano()/int64(adviceLasts))
	candidate := func(try uint64) placement.Group {
		if len(groups) == 0 || try >= adviceTries/2 { // the slow node may be what makes them cheap
			return placement.Group((pick + try) % placement.Groups)
		}
		return groups[(pick+try)%uint64(len(groups))]
	}
	isSlow := func(n placement.Node) bool { return c.slowWriters.Avoid(v.nodes[n].addr) }
	for try := uint64(0); try < adviceTries && len(v.nodes) > v.Replicas; try++ {
		if g := candidate(try); !slices.ContainsFunc(v.Homes(g), isSlow) {
			return uint16(g)
		}
	}
	return uint16(candidate(0))
}

// HostsOf implements blob.Locator.
func (c *Client) HostsOf(name string) (hosts []string) {
	v := c.view.Load()
	for _, home := range v.Homes(placement.GroupOf(name)) {
		hosts = append(hosts, v.Members[home].Host)
	}
	return hosts
}

// cheapestGroups lists for each host the groups with a home there: only those
// with one on this host too, if that is wanted and there are any.
func (c *Client) cheapestGroups(m *placement.Map) map[string][]placement.Group {
	all, shared := map[string][]placement.Group{}, map[string][]placement.Group{}
	for g := range placement.Group(placement.Groups) {
		nearby := c.cfg.WriteNearby && slices.ContainsFunc(m.Homes(g), func(n placement.Node) bool { return m.Members[n].Host == c.cfg.Host })
		for _, n := range m.Homes(g) {
			host := m.Members[n].Host
			all[host] = append(all[host], g)
			if nearby {
				shared[host] = append(shared[host], g)
			}
		}
	}
	maps.Copy(all, shared)
	return all
}
