package operator

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An accepted loss may undo the drop of a tenant whose events some shard has already purged. So after a loss of the control log,
// tenants' tokens are refused until the shards have been asked for their purges: see control.View.AwaitsPurges.

const (
	lookForLossEvery = 500 * time.Millisecond
	maxReadmitPause  = 10 * time.Second
	readmitTimeout   = time.Minute
)

// ReadmitTenants runs until ctx ends. It ends the refusal of tokens once every log serves, in case 'recover' was cut off.
func (o *Operator) ReadmitTenants(ctx context.Context) error {
	for pause := lookForLossEvery; beat.Sleep(ctx, pause/2+rand.N(pause)); {
		if !o.View.AwaitsPurges() {
			pause = lookForLossEvery
			continue
		}
		surveys, seen := o.surveyLogs(ctx, o.activeNodes(cluster.Log))
		if plan := recovery.NewPlan(surveys, o.Cluster.Shards, o.Cluster.Replicas, seen, time.Now()); len(plan.Waiting) == 0 {
			_, _ = o.readmitTenants(ctx, plan) // or else in the next round
		}
		pause = min(2*pause, maxReadmitPause)
	}
	return nil
}

// readmitTenants ends the refusal of tokens, unless some log is about to resume. It skips and returns the shards that wait for a disk
// or for an operator, since one of those would lock every tenant out. A retention node reads their purges when they return.
func (o *Operator) readmitTenants(ctx context.Context, plan *recovery.Plan) (skipped []logtypes.Shard, err error) {
	for _, g := range plan.Waiting {
		if g.Control || g.Need == recovery.NeedsTime || g.Vouched {
			return nil, nil
		}
		if g.Need != recovery.NeedsReconciling {
			skipped = append(skipped, g.Shards...)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readmitTimeout)
	defer cancel()
	if err := o.View.Sync(ctx); err != nil || !o.View.AwaitsPurges() {
		return nil, err
	}
	if err := o.finishTenantDrops(ctx, skipped); err != nil {
		return nil, apierr.New(apierr.Unavailable, "cannot ask the shards which tenants were dropped, so try again: %v", err)
	}
	slices.Sort(skipped)
	return skipped, nil
}

// finishTenantDrops drops the tenants that the control log has, and some shard has purged.
func (o *Operator) finishTenantDrops(ctx context.Context, skip []logtypes.Shard) error {
	return o.admin.FinishLostDrops(ctx, func(ctx context.Context) (map[shard.TenantID]logtypes.Time, error) {
		return o.Reconciler.PurgedTenants(ctx, skip)
	})
}

// unfinishedTenantDrops names the tenants that finishTenantDrops would drop.
func (o *Operator) unfinishedTenantDrops(ctx context.Context) ([]string, error) {
	purged, err := o.Reconciler.PurgedTenants(ctx, nil)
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
