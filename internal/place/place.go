// Package place assigns shards to the nodes of a role: by rendezvous hashing,
// except for those that were moved to even out the load.
//
// It hashes hosts rather than names. So roles that run on the same hosts put a
// shard on the same one, and its blocks need not cross the network between them.
//
// Placement only keeps caches warm. Any node can serve any shard, so two nodes
// that disagree about it waste work and nothing else.
package place

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Depth is how many nodes are ranked for each shard.
const Depth = 4

// Node is a query node or a worker.
type Node struct {
	// Name is the node's identity.
	Name string
	// Host and Zone are as in topology.Site.
	Host, Zone string
	// Addr is where it answers other nodes.
	Addr string
}

func (n *Node) distance(to *Node) topology.Distance {
	return topology.Site{Host: n.Host, Zone: n.Zone}.To(topology.Site{Host: to.Host, Zone: to.Zone})
}

// Seat is all that a node's shards depend on. A role's first node on a host has
// the host's seat, and any others have their own.
type Seat string

// Override puts a shard elsewhere than hashing would.
type Override struct {
	First Seat `json:"first"`
	// Next, if set, ranks second, and gets ready to take the shard over.
	Next Seat `json:"next,omitempty"`
}

// Overrides are read-only once they are shared.
type Overrides map[logtypes.Shard]Override

// Table ranks a fixed set of nodes for each shard. It is safe for concurrent
// use. Ranks are worked out on first use, so that a change of members costs an
// idle node nothing.
type Table struct {
	*hashed
	overrides Overrides
}

// hashed is the part of a table that overrides leave alone.
type hashed struct {
	nodes  []Node
	seeds  []uint64
	seated map[Seat]*Node

	mu    sync.RWMutex
	ranks map[logtypes.Shard][]*Node
}

// NewTable copies nodes. Their order does not matter.
func NewTable(nodes []Node) *Table {
	h := &hashed{nodes: slices.Clone(nodes), seated: make(map[Seat]*Node, len(nodes)), ranks: map[logtypes.Shard][]*Node{}}
	// Shorter names go first, so that adding query-10 does not unseat query-2.
	slices.SortFunc(h.nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), strings.Compare(a.Name, b.Name))
	})
	for i, n := range h.nodes {
		seat := Seat(n.Host)
		if h.seated[seat] != nil {
			seat += Seat("/" + n.Name)
		}
		h.seated[seat], h.seeds = &h.nodes[i], append(h.seeds, xxh3.HashString(string(seat)))
	}
	return &Table{hashed: h}
}

// WithNodes returns a table for other nodes, with the same overrides.
func (t *Table) WithNodes(nodes []Node) *Table { return NewTable(nodes).WithOverrides(t.overrides) }

// WithOverrides returns a table for the same nodes. Seats that none has are ignored.
func (t *Table) WithOverrides(o Overrides) *Table { return &Table{t.hashed, o} }

// Nodes returns all nodes, in an order that depends only on their names. The caller must not change them.
func (t *Table) Nodes() []Node { return t.nodes }

// Overrides returns those that the table was given.
func (t *Table) Overrides() Overrides { return t.overrides }

// First returns the node that has a host's seat, or nil.
func (t *Table) First(host string) *Node { return t.seated[Seat(host)] }

// SameSeats reports whether two roles would put every shard on the same host,
// given the same overrides.
func (t *Table) SameSeats(other *Table) bool {
	for seat := range t.seated {
		if other.seated[seat] == nil {
			return false
		}
	}
	return len(t.seated) == len(other.seated)
}

// Rank returns up to Depth nodes for a shard, best first. The second is the
// shard's Next, or else in another zone than the first, or failing that on another host. The
// result is read-only.
func (t *Table) Rank(shard logtypes.Shard) []*Node {
	ranked := t.byHash(shard)
	o, ok := t.overrides[shard]
	if !ok || len(ranked) == 0 {
		return ranked
	}
	first, second := cmp.Or(t.seated[o.First], ranked[0]), t.seated[o.Next]
	if second == nil {
		second = slices.MaxFunc(ranked, func(a, b *Node) int { return cmp.Compare(first.distance(a), first.distance(b)) })
	}
	moved := append(make([]*Node, 0, Depth), first)
	for _, n := range append([]*Node{second}, ranked...) {
		if n != nil && len(moved) < Depth && !slices.Contains(moved, n) {
			moved = append(moved, n)
		}
	}
	return moved
}

// Next returns the node that is about to take a shard over, or nil.
func (t *Table) Next(shard logtypes.Shard) *Node {
	if next := t.overrides[shard].Next; next != "" {
		return t.seated[next]
	}
	return nil
}

func (t *hashed) byHash(shard logtypes.Shard) []*Node {
	t.mu.RLock()
	ranked, ok := t.ranks[shard]
	t.mu.RUnlock()
	if !ok {
		ranked = t.rank(shard)
		t.mu.Lock()
		t.ranks[shard] = ranked
		t.mu.Unlock()
	}
	return ranked
}

func (t *hashed) rank(shard logtypes.Shard) []*Node {
	key := topology.Mix(uint64(shard) + 1)
	ranked := t.top(key)
	if len(ranked) < 2 || ranked[0].distance(ranked[1]) == topology.Apart {
		return ranked
	}
	bestAt := func(d topology.Distance) *Node {
		return t.best(key, func(n *Node) bool { return ranked[0].distance(n) == d })
	}
	second := cmp.Or(bestAt(topology.Apart), bestAt(topology.SameZone))
	if second == nil {
		return ranked
	}
	depth := len(ranked)
	return slices.Insert(slices.DeleteFunc(ranked, func(n *Node) bool { return n == second }), 1, second)[:depth]
}

// top returns the nodes with the highest scores. It takes one pass, since the
// first query over 8,192 shards makes it for each of them, over 1,500 nodes.
func (t *hashed) top(key uint64) []*Node {
	var scores [Depth + 1]uint64
	var indexes [Depth + 1]int
	for i, seed := range t.seeds {
		score := topology.Mix(seed ^ key)
		if i >= Depth && score <= scores[Depth-1] {
			continue
		}
		at := min(i, Depth)
		for ; at > 0 && scores[at-1] < score; at-- {
			scores[at], indexes[at] = scores[at-1], indexes[at-1]
		}
		scores[at], indexes[at] = score, i
	}
	top := make([]*Node, min(Depth, len(t.nodes)))
	for i := range top {
		top[i] = &t.nodes[indexes[i]]
	}
	return top
}

// best returns the allowed node with the highest score, or nil.
func (t *hashed) best(key uint64, allowed func(*Node) bool) *Node {
	var best *Node
	var top uint64
	for i, seed := range t.seeds {
		if score := topology.Mix(seed ^ key); (best == nil || score > top) && allowed(&t.nodes[i]) {
			best, top = &t.nodes[i], score
		}
	}
	return best
}
