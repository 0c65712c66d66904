// Package placement says where a log's replicas belong. It ranks the nodes for
// each shard by rendezvous hashing, so every node and client reaches the same
// answer without a table, and a change of members moves few replicas.
package placement

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// NodeID is the short form of a log node's name. It is never zero.
type NodeID uint64

// IDOf returns the id of the node with that name.
func IDOf(name string) NodeID { return NodeID(xxh3.HashString(name) | 1) }

// Node is a candidate to hold replicas.
type Node struct {
	ID   NodeID
	Host string
}

// Score is how much a shard prefers a node. Its sequencer belongs on the
// replica with the highest score.
func Score(shard logtypes.Shard, id NodeID) uint64 {
	x := uint64(id) + uint64(shard)*0x9e3779b97f4a7c15 // SplitMix64
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Choose returns up to n of the nodes, favourite first, each on a host of its own.
// With too few hosts it returns fewer: a log that is one replica short loses nothing with
// a host, and one with two replicas there may. It reorders nodes, and the result aliases it.
func Choose(shard logtypes.Shard, nodes []Node, n int) []Node {
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(Score(shard, b.ID), Score(shard, a.ID)) })
	chosen := 0
	for i := 0; i < len(nodes) && chosen < n; i++ {
		if node := nodes[i]; countOnHost(nodes[:chosen], node.Host) == 0 {
			copy(nodes[chosen+1:i+1], nodes[chosen:i])
			nodes[chosen] = node
			chosen++
		}
	}
	return nodes[:chosen]
}

func countOnHost(nodes []Node, host string) (n int) {
	for _, node := range nodes {
		if node.Host == host {
			n++
		}
	}
	return n
}
