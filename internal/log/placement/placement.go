// Package placement says where a log's replicas belong.
package placement

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// NodeID is the short form of a log node's name. It is never zero.
type NodeID uint64

// IDOf returns the id of the node with that name.
func IDOf(name string) NodeID { return NodeID(xxh3.HashString(name) | 1) }

// Node is a candidate to hold replicas.
type Node struct {
	ID         NodeID
	Host, Zone string
}

func (n Node) site() topology.Site { return topology.Site{Host: n.Host, Zone: n.Zone} }

// Score is how much a shard prefers a node. Its sequencer belongs on the
// replica with the highest score.
func Score(shard logtypes.Shard, id NodeID) uint64 { return topology.Score(uint64(id), uint64(shard)) }

// Choose returns the nodes for a log's replicas, favourite first. If the rule allows too few,
// it returns those: a log that is one replica short loses nothing with a host or a zone,
// and one with a majority there may. It reorders nodes, and the result aliases it.
func Choose(shard logtypes.Shard, nodes []Node, rule topology.Rule) []Node {
	slices.SortFunc(nodes, func(a, b Node) int { return cmp.Compare(Score(shard, b.ID), Score(shard, a.ID)) })
	chosen := 0
	for i := 0; i < len(nodes) && chosen < rule.Copies; i++ {
		if node := nodes[i]; topology.Conflict(rule, node, nodes[:chosen], Node.site) == topology.Apart {
			copy(nodes[chosen+1:i+1], nodes[chosen:i])
			nodes[chosen] = node
			chosen++
		}
	}
	return nodes[:chosen]
}
