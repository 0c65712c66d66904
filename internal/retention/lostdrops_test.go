package retention

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/control/controltest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// BAK3.
func TestAWorkerFinishesADropThatTheControlLogLost(t *testing.T) {
	for _, lost := range []bool{true, false} {
		if got := isDroppedAfterAPurge(t, lost); got != lost {
			t.Errorf("lost: %v, dropped: %v", lost, got)
		}
	}
}

// isDroppedAfterAPurge has a shard purge a tenant that the control log has as live.
func isDroppedAfterAPurge(t *testing.T, lost bool) (dropped bool) {
	synctest.Test(t, func(t *testing.T) {
		ok := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		s, ctx := newOneShard(t, nil), t.Context()
		controlLog := logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() })
		var atV3 atomic.Bool
		atV3.Store(true)
		view := control.NewView(controltest.Log{Log: controlLog, AtV3: &atV3}, nil, slog.New(slog.DiscardHandler))
		var running sync.WaitGroup
		running.Go(func() { view.Run(ctx, control.Watchers{}) })
		t.Cleanup(running.Wait)
		admin := control.NewAdmin(view, 1)
		ok(nil, admin.RaiseClusterVersion(ctx, version.V3))
		ok(admin.PutTenant(ctx, "purged", nil))
		ok(admin.PutTenant(ctx, "other", nil))
		atV3.Store(false)
		s.mustSave(1, 0)
		time.Sleep(time.Minute)
		ok(s.writer.Append(ctx, 0, &shard.Purge{Dataset: s.id, Noted: true}))
		if lost {
			ok(nil, controlLog.Lose(logtypes.Control, view.Position()))
		}
		synctest.Wait()
		reader := replay.New(replay.Config{Log: s.config.Log, Blobs: s.config.Blobs, Layout: s.config.Layout, Name: "query", HasLostDrop: view.HasLostDrop})
		ok(nil, view.Sync(ctx))
		if _, err := reader.Fresh(ctx, 0, s.id); (err != nil) != lost {
			t.Errorf("lost: %v, and a read of the purged shard gets %v", lost, err)
		}
		ok(reader.Fresh(ctx, 0, shard.DatasetID{Tenant: s.id.Tenant + 1}))
		reader.Close()
		s.config.Dropped, s.config.HasLostDrop, s.config.FinishDrops = view.Dropped, view.HasLostDrop, admin.GiveUpTenants
		defer s.startWorker()()
		time.Sleep(time.Minute)
		dropped = view.Dropped(s.id.Tenant)
		if view.Dropped(s.id.Tenant + 1) {
			t.Error("another tenant was dropped")
		}
	})
	return dropped
}
