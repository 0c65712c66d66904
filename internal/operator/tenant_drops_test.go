package operator

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/log/recovery"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// shardsAfterALoss have purged some tenants.
type shardsAfterALoss struct {
	Reconciler
	purged map[shard.TenantID]logtypes.Time
}

func (s shardsAfterALoss) PurgedTenants(context.Context, []logtypes.Shard) (map[shard.TenantID]logtypes.Time, error) {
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
		if err := o.finishTenantDrops(t.Context(), nil); err != nil || !o.View.Dropped(dropped) {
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

// purgesOf answers for the shards, unless it is asked for one that is down.
type purgesOf struct {
	Reconciler
	tenant shard.TenantID
	down   []logtypes.Shard
}

func (p purgesOf) PurgedTenants(_ context.Context, skip []logtypes.Shard) (map[shard.TenantID]logtypes.Time, error) {
	if !slices.Equal(skip, p.down) {
		return nil, log.ErrUnavailable
	}
	return map[shard.TenantID]logtypes.Time{p.tenant: 1}, nil
}

// BAK3.
func TestAShardWithoutACopyLocksNoTenantOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logs := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() })
		view := control.NewView(logs, nil, slog.New(slog.DiscardHandler))
		view.FoundedAt = version.V4
		go view.Run(t.Context(), control.Watchers{})
		o := New(Config{View: view}, control.NewAdmin(view, 1))
		id, down := makeTenant(t, o, "dropped"), []logtypes.Shard{3}
		o.Reconciler = purgesOf{tenant: id, down: down}
		if err := cmp.Or(logs.Lose(logtypes.Control, view.Position()), view.Sync(t.Context())); err != nil {
			t.Fatal(err)
		}
		for _, need := range []recovery.Need{recovery.NeedsTime, recovery.NeedsReconciling, recovery.NeedsDisk} {
			skipped, err := o.readmitTenants(t.Context(), &recovery.Plan{Waiting: []recovery.Group{{Need: need, Shards: down}}})
			synctest.Wait()
			if admits := need == recovery.NeedsDisk; view.AwaitsPurges() == admits || view.Dropped(id) != admits || slices.Equal(skipped, down) != admits {
				t.Errorf("while a shard needs %s, tokens wait: %v, and %v are skipped: %v", need, view.AwaitsPurges(), skipped, err)
			}
		}
	})
}
