package query

import (
	"slices"

	"github.com/lanternwatch/shardlog/client/affinity"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
)

// affinity names the node that read every shard, if one did and the query may use its views.
func (e *execution) affinity(read []leaf.Reading) *affinity.Hint {
	elsewhere := func(r leaf.Reading) bool { return r.Holder == nil || r.Holder != read[0].Holder }
	if len(read) == 0 || !mayUseViews(&e.req, e.plan) || slices.ContainsFunc(read, elsewhere) {
		return nil
	}
	return &affinity.Hint{To: read[0].Holder.Name, From: e.node.name, Parts: 1}
}
