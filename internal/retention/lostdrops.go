package retention

import (
	"context"
	"maps"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// lookForLostDrops finishes the drops of tenants that a shard has begun to purge, and the control log has lost.
// The command that accepted the loss does so too, but may be cut off.
func (n *Node) lookForLostDrops(ctx context.Context, s logtypes.Shard) {
	if n.cfg.HasLostDrop == nil {
		return
	}
	var purged map[shard.TenantID]logtypes.Time
	n.worker.Reader.Peek(s, func(c *shard.Catalog) { purged = c.PurgedTenants() })
	maps.DeleteFunc(purged, func(id shard.TenantID, _ logtypes.Time) bool { return n.cfg.Dropped(id) })
	if len(purged) > 0 {
		n.worker.LookAgain(s, n.timing.round) // the control state may not have been loaded yet
	}
	maps.DeleteFunc(purged, func(id shard.TenantID, at logtypes.Time) bool { return !n.cfg.HasLostDrop(id, at) })
	if len(purged) > 0 {
		n.start(ctx, chore{what: "finish drops", shard: s}, func(ctx context.Context) error { return n.cfg.FinishDrops(ctx, purged) })
	}
}
