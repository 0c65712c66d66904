package highwater

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

func TestAHistoryThatWasSeenOutlivesAPowerCut(t *testing.T) {
	dir, cluster := disk.NewFake(rand.New(rand.NewPCG(1, 1))), log.Cluster{ID: "a", Shards: 2}
	logger := slog.New(slog.DiscardHandler)
	givenUp, resumed := logtest.New(logtest.NewChain), logtest.New(logtest.NewChain)
	if err := resumed.Lose(0, 0); err != nil {
		t.Fatal(err)
	}
	before := Open(resumed, dir, cluster, logger)
	before.Raise(map[logtypes.Shard]uint64{logtypes.Control: 3})
	if _, err := before.Append(t.Context(), 0, []byte("acknowledged")); err != nil {
		t.Fatal(err)
	}

	dir = dir.Crash()
	after := Open(givenUp, dir, cluster, logger)
	for shard, wantRefusal := range map[logtypes.Shard]bool{logtypes.Control: true, 0: true, 1: false} {
		_, err := after.Committed(t.Context(), shard)
		if errors.Is(err, log.ErrUnavailable) != wantRefusal {
			t.Errorf("log %d in its first history gave %v", shard, err)
		}
	}
	cluster.ID = "b"
	if got := Open(givenUp, dir, cluster, logger).Histories(); len(got) > 0 {
		t.Errorf("another cluster in the same folder starts with %v", got)
	}
}

func TestPositionsThatWereSeenOutliveAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, cluster := disk.NewFake(rand.New(rand.NewPCG(1, 1))), log.Cluster{ID: "a", Shards: 2}
		logs, logger := logtest.New(logtest.NewChain), slog.New(slog.DiscardHandler)
		before := Open(logs, dir, cluster, logger)
		appended, err := before.Append(t.Context(), 1, []byte("acknowledged"))
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := errors.Join(err, before.KeepPositions(ctx, 2*time.Second)); err != nil {
			t.Fatal(err)
		}
		if got := Open(logs, dir.Crash(), cluster, logger).Positions(); len(got) != 1 || got[1] != appended.Position {
			t.Errorf("got %v, want shard 1 at %d", got, appended.Position)
		}
	})
}

func TestDamageRaisesNoNumber(t *testing.T) {
	cluster, logger := log.Cluster{ID: "a", Shards: 2}, slog.New(slog.DiscardHandler)
	dir := disk.NewFake(rand.New(rand.NewPCG(1, 1)))
	Open(nil, dir, cluster, logger).Raise(map[logtypes.Shard]uint64{0: 2})
	for bit := range 8 * dir.Used() {
		damaged := dir.Clone()
		damaged.FlipBit(fileName, bit)
		if got := Open(nil, damaged, cluster, logger).Positions(); got[0] > logtypes.StartOfHistory(2) || got[1] > 0 {
			t.Fatalf("with bit %d flipped, the positions are %v", bit, got)
		}
	}
}

// OLD1. The client uses no log but the control log. Shard 1 is down at each loss, and each recovery then writes to it.
func TestAfterALossAClientKnowsTheEndOfEveryLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, logs := t.Context(), logtest.New(logtest.NewChain)
		h := Open(logs, disk.NewFake(rand.New(rand.NewPCG(1, 1))), log.Cluster{ID: "a", Shards: 2}, slog.New(slog.DiscardHandler))
		go h.Run(ctx)
		write := func(shard logtypes.Shard) logtypes.Position {
			appended, err := logs.Append(ctx, shard, []byte("another client's"))
			if err != nil {
				t.Fatal(err)
			}
			return appended.Position
		}
		for loss := range 2 {
			want := map[logtypes.Shard]logtypes.Position{0: write(0), 1: write(1)}
			logs.SetHook(func(_ context.Context, call logtest.Call) error {
				if call.Shard == 1 {
					return log.ErrUnavailable
				}
				return nil
			})
			err := logs.Lose(logtypes.Control, 0)
			if err == nil {
				want[logtypes.Control], err = h.Committed(ctx, logtypes.Control)
			}
			time.Sleep(time.Hour)
			logs.SetHook(nil)
			time.Sleep(maxAskPause + askTimeout)
			if got := h.Positions(); err != nil || !maps.Equal(got, want) {
				t.Fatalf("after loss %d, the client knows %v, want %v: %v", loss, got, want, err)
			}
			want[1] = write(1)
			h.Raise(h.Histories())
			synctest.Wait()
			if got := h.Positions(); !maps.Equal(got, want) {
				t.Fatalf("after recovery %d, the client knows %v, want %v", loss, got, want)
			}
		}
	})
}

func TestAPollConfirmsNothingFromAnotherHistory(t *testing.T) {
	ctx, logs, both := t.Context(), logtest.New(logtest.NewChain), []logtypes.Shard{0, 1}
	for _, shard := range both {
		if _, err := logs.Append(ctx, shard, []byte("record")); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(l log.Log, first bool) {
		t.Helper()
		if got := l.Poll(ctx, both); (got[0] != 0) != first || got[1] == 0 {
			t.Errorf("got %v", got)
		}
	}
	h := Open(logtest.Polling{Log: logs}, disk.NewFake(rand.New(rand.NewPCG(1, 1))), log.Cluster{ID: "a", Shards: 2}, slog.New(slog.DiscardHandler))
	watched := log.WatchHistory(logtest.Polling{Log: logs}, 2, func(logtypes.Shard) {})
	expect(h, true)
	expect(watched, true)
	h.Raise(map[logtypes.Shard]uint64{0: 1})
	expect(h, false)
	if err := logs.Lose(0, 0); err != nil {
		t.Fatal(err)
	}
	expect(watched, false)
}
