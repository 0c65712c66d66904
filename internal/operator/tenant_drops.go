package operator

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// finishTenantDrops follows an accepted loss. The control log may have lost a drop for which some shard has given up events.
func (o *Operator) finishTenantDrops(ctx context.Context) error {
	purged, err := o.Reconciler.PurgedTenants(ctx)
	if err != nil {
		return err
	}
	return o.admin.GiveUpTenants(ctx, purged)
}

// unfinishedTenantDrops names the tenants that finishTenantDrops would drop.
func (o *Operator) unfinishedTenantDrops(ctx context.Context) ([]string, error) {
	purged, err := o.Reconciler.PurgedTenants(ctx)
	if err == nil {
		err = o.View.Sync(ctx)
	}
	return o.View.LostDrops(purged), err
}

// reviewTenants counts, or gives up, those that shards have and the control log has forgotten. The shards must have been read first.
func (o *Operator) reviewTenants(ctx context.Context, inShards map[shard.TenantID]bool, discard bool) (int, error) {
	if err := o.View.Sync(ctx); err != nil {
		return 0, err
	}
	forgotten := map[shard.TenantID]logtypes.Time{}
	for id := range inShards {
		if !o.View.Dropped(id) {
			forgotten[id] = 0
		}
	}
	for _, tenant := range o.View.Tenants() {
		delete(forgotten, tenant.ID)
	}
	if discard {
		return 0, o.admin.GiveUpTenants(ctx, forgotten)
	}
	return len(forgotten), nil
}
