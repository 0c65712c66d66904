// Package place assigns shards to the nodes of a role by rendezvous hashing.
//
// Placement only keeps caches warm. Any node can serve any shard, so two nodes
// that disagree about the members waste work and nothing else.
package place

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/order"
)

// Depth is how many nodes are ranked for each shard.
const Depth = 4

// Node is a query node or a worker.
type Node struct {
	// Name is the node's identity, and all that its shards depend on.
	Name string
	// Host is its failure domain.
	Host string
	// Addr is where it answers other nodes.
	Addr string
}

// Table ranks a fixed set of nodes for each shard. It is safe for concurrent
// use. Ranks are worked out on first use, so that a change of members costs an
// idle node nothing.
type Table struct {
	nodes []Node
	seeds []uint64

	mu    sync.RWMutex
	ranks map[order.Shard][]*Node
}

// NewTable copies nodes. Their order does not matter.
func NewTable(nodes []Node) *Table {
	t := &Table{nodes: slices.Clone(nodes), ranks: map[order.Shard][]*Node{}}
	for _, n := range nodes {
		t.seeds = append(t.seeds, xxh3.HashString(n.Name))
	}
	return t
}

// Rank returns up to Depth nodes for a shard, best first. The second is on
// another host than the first, if there is one. The result is read-only.
func (t *Table) Rank(shard order.Shard) []*Node {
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

func (t *Table) rank(shard order.Shard) []*Node {
	key := mix(uint64(shard) + 1)
	ranked := t.top(key)
	if len(ranked) < 2 || ranked[1].Host != ranked[0].Host {
		return ranked
	}
	second := t.best(key, func(n *Node) bool { return n.Host != ranked[0].Host })
	if second == nil {
		return ranked
	}
	depth := len(ranked)
	return slices.Insert(slices.DeleteFunc(ranked, func(n *Node) bool { return n == second }), 1, second)[:depth]
}

// top returns the nodes with the highest scores. It takes one pass, since the
// first query over 8,192 shards makes it for each of them, over 1,500 nodes.
func (t *Table) top(key uint64) []*Node {
	var scores [Depth + 1]uint64
	var indexes [Depth + 1]int
	for i, seed := range t.seeds {
		score := mix(seed ^ key)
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
func (t *Table) best(key uint64, allowed func(*Node) bool) *Node {
	var best *Node
	var top uint64
	for i, seed := range t.seeds {
		if score := mix(seed ^ key); (best == nil || score > top) && allowed(&t.nodes[i]) {
			best, top = &t.nodes[i], score
		}
	}
	return best
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
