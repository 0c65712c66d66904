package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// shardsAfterALoss are in a replay period.
type shardsAfterALoss struct{}

func (shardsAfterALoss) Inspect(_ context.Context, _ logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	m := shard.NewMachine(shard.Layout{Shards: 1}, 0)
	m.StartHistory(1, shard.Restoration{Epoch: 7, KeyWindow: time.Hour})
	answer, err := m.Inspect(question)
	return answer, 1, err
}

type noLaterEvents struct{ Writes }

func (noLaterEvents) CheckTenantDrop(context.Context, logtypes.Shard, shard.ReplayGuard) error {
	return nil
}

// ADM2.
func TestATenantsDropNeedsTheEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := control.NewView(logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), nil, slog.New(slog.DiscardHandler))
		go view.Run(t.Context(), control.Watchers{})
		cfg := Config{Cluster: &cluster.File{Shards: 1}, View: view, Log: shardsAfterALoss{}, Writes: noLaterEvents{}}
		s := &server{Config: cfg, admin: control.NewAdmin(view, 1)}
		tenant, err := s.admin.PutTenant(t.Context(), "acme", nil)
		if err != nil {
			t.Fatal(err)
		}
		r := httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil)
		r.SetPathValue("tenant", "acme")
		if _, err := s.dropTenant(r); !apierr.Is(err, apierr.EpochRequired) || s.View.Dropped(tenant.ID) {
			t.Errorf("without the epoch, got %v", err)
		}
		if err := s.checkReplay(writer.WithEpoch(t.Context(), 7), "acme", idempotency.Date{}); err != nil {
			t.Errorf("with it, got %v", err)
		}
	})
}
