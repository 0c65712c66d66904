package rollback

import (
	"context"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// PurgedTenants returns the tenants for whose drop some shard has given up a dataset, and when one last did.
// It fails unless every shard answers, apart from those that it is to skip.
func (c *Cluster) PurgedTenants(ctx context.Context, skip []logtypes.Shard) (map[shard.TenantID]logtypes.Time, error) {
	var mu sync.Mutex
	purged := map[shard.TenantID]logtypes.Time{}
	asked := slices.DeleteFunc(c.allShards(), func(s logtypes.Shard) bool { return slices.Contains(skip, s) })
	return purged, each(asked, salvagesAtOnce, func(_ int, s logtypes.Shard) error {
		catalog, err := c.catalog(ctx, s)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		for tenant, at := range catalog.PurgedTenants() {
			purged[tenant] = max(purged[tenant], at)
		}
		return nil
	})
}
