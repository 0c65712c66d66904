package rollback

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Aftermath is what rollbacks have left that an operator must know of, or end.
type Aftermath struct {
	// Retentions has those that are held.
	Retentions map[shard.DatasetID]time.Duration
	// Epoch is set while any shard is in its replay period.
	Epoch shard.Epoch
	// GivenUp has the shards that hold given-up blocks.
	GivenUp map[logtypes.Shard][]shard.CollectionHold
	// Keyless has the datasets to which the latest salvages brought batches without their keys, each with the time of the last.
	Keyless map[shard.DatasetID]logtypes.Time
	// Tenants has all of which some shard has a dataset. The control log may have lost some.
	Tenants map[shard.TenantID]bool
}

// Aftermath asks every shard.
func (c *Cluster) Aftermath(ctx context.Context) (Aftermath, error) {
	shards, datasets, err := c.survey(ctx)
	a := Aftermath{Retentions: map[shard.DatasetID]time.Duration{}, GivenUp: map[logtypes.Shard][]shard.CollectionHold{}, Keyless: map[shard.DatasetID]logtypes.Time{}}
	a.Tenants = map[shard.TenantID]bool{}
	for _, d := range datasets {
		a.Tenants[d.ID.Tenant] = true
		if d.Home.Exists && d.Home.Settings.RetentionHeld {
			a.Retentions[d.ID] = d.Home.Settings.Retention
		}
	}
	for s, q := range shards {
		if q.Guard.Active {
			a.Epoch = q.Guard.Epoch
		}
		if len(q.Holds) > 0 {
			a.GivenUp[logtypes.Shard(s)] = q.Holds
		}
		for _, salvaged := range q.Salvaged {
			if salvaged.KeylessUntil != 0 && salvaged.At > q.LastLoss().Kept {
				a.Keyless[salvaged.Dataset] = max(a.Keyless[salvaged.Dataset], salvaged.KeylessUntil)
			}
		}
	}
	return a, err
}

// LostReplacements returns the datasets that have given up events for a replacement which their home has lost, and could not salvage.
func (c *Cluster) LostReplacements(ctx context.Context) (map[shard.DatasetID]bool, error) {
	lost := map[shard.DatasetID]bool{}
	return lost, c.eachCatalog(ctx, func(catalog *shard.Catalog) {
		for _, id := range catalog.Datasets() {
			if d := catalog.Dataset(id); d.LacksReplacement() {
				lost[id] = true
			}
		}
	})
}

// eachCatalog visits one at a time.
func (c *Cluster) eachCatalog(ctx context.Context, visit func(*shard.Catalog)) error {
	var mu sync.Mutex
	return each(c.allShards(), salvagesAtOnce, func(_ int, s logtypes.Shard) error {
		catalog, err := c.catalog(ctx, s)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			visit(catalog)
		}
		return err
	})
}

// EndReplays ends an epoch's replay period in every shard.
func (c *Cluster) EndReplays(ctx context.Context, e shard.Epoch) error {
	now, err := c.now(ctx)
	if err == nil {
		err = c.appendToAll(ctx, c.allShards(), &shard.EndReplays{Epoch: e, Now: now})
	}
	// The operator's next request must be known to have arrived after the end.
	if err == nil && !beat.Sleep(ctx, idempotency.RepeatAfter) {
		return ctx.Err()
	}
	return err
}

// DiscardGivenUp lifts a shard's holds, which must be in order. The next search for orphans then collects their blobs.
func (c *Cluster) DiscardGivenUp(ctx context.Context, s logtypes.Shard, holds []shard.CollectionHold) error {
	return c.append(ctx, s, &shard.DiscardGivenUp{Through: holds[len(holds)-1].Placed})
}
