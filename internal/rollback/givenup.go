package rollback

import (
	"context"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Holds returns those of each shard that is not to be skipped and can say, even with an error.
func (c *Cluster) Holds(ctx context.Context, skip func(logtypes.Shard) bool) (map[logtypes.Shard][]shard.CollectionHold, error) {
	var mu sync.Mutex
	holds := map[logtypes.Shard][]shard.CollectionHold{}
	return holds, each(c.allShards(), shardsAtOnce, func(_ int, s logtypes.Shard) error {
		if skip(s) {
			return nil
		}
		var q shard.AskRoutes
		if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
			return err
		}
		if q.Unreconciled {
			return shard.ErrUnreconciled
		}
		mu.Lock()
		defer mu.Unlock()
		holds[s] = q.Holds
		return nil
	})
}

// GivenUp returns those of a shard's held blobs that no record names, or ever can.
func (c *Cluster) GivenUp(ctx context.Context, s logtypes.Shard, held []shard.BlobID) ([]shard.BlobID, error) {
	var q shard.AskCatalog // which a shard does not answer while it may yet salvage some
	if _, err := shard.Ask(ctx, c.Log, s, &q); err != nil {
		return nil, err
	}
	catalog, err := shard.LoadCatalog(c.Layout, s, q.Encoded, q.Digest)
	if err != nil {
		return nil, err
	}
	return catalog.Orphans(held), nil
}
