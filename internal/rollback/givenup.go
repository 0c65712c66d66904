package rollback

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// ShardStates returns each shard's answer, by shard. It is nil for one that is silent, or is not reconciled yet.
func (c *Cluster) ShardStates(ctx context.Context) []*shard.AskRoutes {
	states := make([]*shard.AskRoutes, c.Layout.Shards)
	_ = each(c.allShards(), shardsAtOnce, func(_ int, s logtypes.Shard) error {
		q := new(shard.AskRoutes)
		if _, err := shard.Ask(ctx, c.Log, s, q); err == nil && !q.Unreconciled {
			states[s] = q
		}
		return nil
	})
	return states
}

// Unnamed returns those of a shard's blobs that no record names. No record ever can if the blob's era is below openEra.
func (c *Cluster) Unnamed(ctx context.Context, s logtypes.Shard, blobs []shard.BlobID) (unnamed []shard.BlobID, openEra shard.Era, _ error) {
	var q shard.AskCatalog // which a shard does not answer while it may yet salvage some
	if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
		return nil, 0, err
	}
	catalog, err := shard.LoadCatalog(c.Layout, s, q.Encoded, q.Digest)
	if err != nil {
		return nil, 0, err
	}
	return catalog.Unnamed(blobs), catalog.OpenEra, nil
}
