package node

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/placement"
)

// FoundsLog reports whether Format gives that node a replica of the log.
func FoundsLog(file *cluster.File, name string, shard logtypes.Shard) bool {
	founders := logMembers.founders(file)
	var nodes []placement.Node
	for _, m := range founders {
		nodes = append(nodes, placement.Node{ID: placement.IDOf(m.Name), Host: m.Host, Zone: m.Zone})
	}
	chosen := placement.Choose(shard, nodes, log.RuleFor(founders, file.Replicas))
	return slices.ContainsFunc(chosen, func(n placement.Node) bool { return n.ID == placement.IDOf(name) })
}
