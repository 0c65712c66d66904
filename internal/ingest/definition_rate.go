package ingest

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// TakeDefinitionChange charges a tenant's rate for a call that a shard will remember for an hour.
// The call costs more while that shard's log node is short of memory for those: see shard.Crowding.
func (n *Node) TakeDefinitionChange(ctx context.Context, t Tenant, at logtypes.Shard) error {
	const limit = quota.DefinitionChangesPerMinute
	crowding := n.datasets.Crowding(ctx, at)
	if crowding == 0 {
		return n.Take(t, limit, 1)
	}
	callsPerMinute := int64(60)
	if crowding > 1 {
		callsPerMinute = 1
	}
	err := n.Take(t, limit, int(max(1, n.cfg.Limits(t.ID).Get(limit)/callsPerMinute)))
	if err == nil {
		return nil
	}
	return apierr.New(apierr.OverLimit, "all tenants together have filled a log node's memory for recent calls, so the limit %s is lowered to %d: "+
		"try again later, or ask the admin for more memory on the log nodes", limit, callsPerMinute).After(apierr.From(err).RetryAfter)
}

func (n *Node) takeDatasetChange(ctx context.Context, t Tenant, id shard.DatasetID) error {
	return n.TakeDefinitionChange(ctx, t, n.datasets.Layout.Home(id))
}
