package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// shardsAfterALoss are in a replay period, and have purged some tenants.
type shardsAfterALoss struct {
	Reconciler
	purged map[shard.TenantID]logtypes.Time
}

func (s shardsAfterALoss) PurgedTenants(context.Context) (map[shard.TenantID]logtypes.Time, error) {
	return s.purged, nil
}

func (shardsAfterALoss) Inspect(_ context.Context, _ logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	m := shard.NewMachine(shard.Layout{Shards: 1}, 0)
	m.StartHistory(1, 7, time.Hour)
	answer, err := m.Inspect(question)
	return answer, 1, err
}

type noLaterEvents struct{ Writes }

func (noLaterEvents) CheckTenantDrop(context.Context, shard.TenantID, shard.ReplayGuard) error {
	return nil
}

func makeTenant(t *testing.T, s *server, name string) shard.TenantID {
	tenant, err := s.admin.PutTenant(t.Context(), name, nil)
	if err != nil {
		t.Fatal(err)
	}
	return tenant.ID
}

// ADM2.
func TestATenantsDropNeedsTheEpoch(t *testing.T) {
	afterARemoval(t, func(t *testing.T, s *server, _ *notingShards, _ logtypes.Position) {
		s.Log, s.Writes, s.Cluster.Shards = shardsAfterALoss{}, noLaterEvents{}, 1
		id, r := makeTenant(t, s, "acme"), httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		r.SetPathValue("tenant", "acme")
		if _, err := s.dropTenant(r); !apierr.Is(err, apierr.EpochRequired) || s.View.Dropped(id) {
			t.Errorf("without the epoch, got %v", err)
		}
		if err := s.checkReplay(writer.WithEpoch(t.Context(), 7), "acme", idempotency.Date{}); err != nil {
			t.Errorf("with it, got %v", err)
		}
	})
}

// ADM1 and ADM8.
func TestARecoveryGivesUpJustThePurgedAndTheForgottenTenants(t *testing.T) {
	afterARemoval(t, func(t *testing.T, s *server, _ *notingShards, _ logtypes.Position) {
		if err := s.admin.RaiseClusterVersion(t.Context(), version.V3); err != nil {
			t.Fatal(err)
		}
		const forgotten = 99
		dropped, namesake, now := makeTenant(t, s, "dropped"), makeTenant(t, s, "with_an_old_id"), logtypes.TimeOf(time.Now())
		s.Reconciler = shardsAfterALoss{purged: map[shard.TenantID]logtypes.Time{dropped: now.Add(time.Hour), namesake: now.Add(-time.Hour)}}
		if names, err := s.unfinishedTenantDrops(t.Context()); err != nil || len(names) != 1 || names[0] != "dropped" {
			t.Errorf("the unfinished drops are %v: %v", names, err)
		}
		if err := s.finishTenantDrops(t.Context()); err != nil || !s.View.Dropped(dropped) {
			t.Errorf("the drop is not finished: %v", err)
		}
		for _, discard := range []bool{false, true} {
			left, err := s.reviewTenants(t.Context(), map[shard.TenantID]bool{dropped: true, namesake: true, forgotten: true}, discard)
			if err != nil || (left == 1) == discard || s.View.Dropped(forgotten) != discard {
				t.Errorf("with discard %v, %d are left: %v", discard, left, err)
			}
		}
		if left := s.View.Tenants(); len(left) != 1 || left[0].ID != namesake {
			t.Errorf("the tenants are %v", left)
		}
	})
}

func TestAConditionHasItsMemoryFromVersion3On(t *testing.T) {
	afterARemoval(t, func(t *testing.T, s *server, _ *notingShards, _ logtypes.Position) {
		s.MemoryBytes, s.Ready = 1, func() error { return nil }
		before, _ := s.condition(nil)
		if err := s.admin.RaiseClusterVersion(t.Context(), version.V3); err != nil || s.View.Sync(t.Context()) != nil {
			t.Fatal(err)
		}
		if after, _ := s.condition(nil); before.(Condition).MemoryBytes != 0 || after.(Condition).MemoryBytes != 1 {
			t.Errorf("it was %+v, and is %+v", before, after)
		}
	})
}
