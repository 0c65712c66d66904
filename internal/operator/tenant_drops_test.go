package operator

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// shardsAfterALoss have purged some tenants.
type shardsAfterALoss struct {
	Reconciler
	purged map[shard.TenantID]logtypes.Time
}

func (s shardsAfterALoss) PurgedTenants(context.Context) (map[shard.TenantID]logtypes.Time, error) {
	return s.purged, nil
}

func makeTenant(t *testing.T, o *Operator, name string) shard.TenantID {
	tenant, err := o.admin.PutTenant(t.Context(), name, nil)
	if err != nil {
		t.Fatal(err)
	}
	return tenant.ID
}

// ADM1 and ADM8.
func TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants(t *testing.T) {
	afterARemoval(t, func(t *testing.T, o *Operator, _ *notingShards, _ logtypes.Position) {
		const forgotten = 99
		dropped, namesake, now := makeTenant(t, o, "dropped"), makeTenant(t, o, "with_an_old_id"), logtypes.TimeOf(time.Now())
		o.Reconciler = shardsAfterALoss{purged: map[shard.TenantID]logtypes.Time{dropped: now.Add(time.Hour), namesake: now.Add(-time.Hour)}}
		if names, err := o.unfinishedTenantDrops(t.Context()); err != nil || len(names) != 1 || names[0] != "dropped" {
			t.Errorf("the unfinished drops are %v: %v", names, err)
		}
		if err := o.finishTenantDrops(t.Context()); err != nil || !o.View.Dropped(dropped) {
			t.Errorf("the drop is not finished: %v", err)
		}
		for _, discard := range []bool{false, true} {
			left, err := o.reviewTenants(t.Context(), map[shard.TenantID]bool{dropped: true, namesake: true, forgotten: true}, discard)
			if err != nil || (left == 1) == discard || o.View.Dropped(forgotten) != discard {
				t.Errorf("with discard %v, %d are left: %v", discard, left, err)
			}
		}
		if left := o.View.Tenants(); len(left) != 1 || left[0].ID != namesake {
			t.Errorf("the tenants are %v", left)
		}
	})
}
