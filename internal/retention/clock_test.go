package retention

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// timedShard is one shard with a dataset that keeps its events for a minute.
type timedShard struct {
	*dataset.Client
	t    *testing.T
	id   shard.DatasetID
	logs *logtest.Log
}

func newTimedShard(t *testing.T) *timedShard {
	layout := shard.Layout{Shards: 1}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	client := dataset.New(writer.New(writer.Config{Log: logs, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour}))
	s := &timedShard{client, t, shard.DatasetID{Tenant: 1, Name: "d"}, logs}
	if _, err := s.Configure(t.Context(), s.id, dataset.Change{Retention: new(time.Minute)}); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *timedShard) startWorker(cfg Config) {
	cfg.Name, cfg.Members, cfg.Log, cfg.Blobs, cfg.Layout = "r", []worker.Member{{Name: "r"}}, s.logs, s.Blobs, s.Layout
	var running sync.WaitGroup
	running.Go(func() { _ = New(cfg, slog.New(slog.DiscardHandler), nil).Run(s.t.Context()) })
	s.t.Cleanup(running.Wait)
}

func (s *timedShard) write() {
	now := logtypes.TimeOf(time.Now())
	block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1, MinTime: now, MaxTime: now}, Batches: []shard.Batch{{}}}
	if _, err := s.Save(s.t.Context(), s.id, 0, block); err != nil {
		s.t.Fatal(err)
	}
}

func (s *timedShard) wantEmptyAfter(wait time.Duration) shard.Metadata {
	s.t.Helper()
	time.Sleep(wait)
	q := shard.AskMetadata{Dataset: s.id}
	if _, err := shard.Ask(s.t.Context(), s.logs, 0, &q); err != nil || q.Blocks > 0 {
		s.t.Fatalf("%d blocks are left: %v", q.Blocks, err)
	}
	return q.Metadata
}

// S6.
func TestWorkGoesOnAfterTheClockIsSetBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newTimedShard(t)
		var ahead atomic.Int64
		ahead.Store(int64(5 * time.Hour))
		s.startWorker(Config{Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }})
		for range 2 {
			s.write()
			s.wantEmptyAfter(10 * time.Minute)
			ahead.Store(0)
		}
	})
}

// C4.
func TestAWorkerRestsWhileStampsTrailAndThenCatchesUp(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, stuck := newTimedShard(t), time.Now()
		if _, err := s.Configure(t.Context(), s.id, dataset.Change{Retention: new(30 * time.Minute)}); err != nil {
			t.Fatal(err)
		}
		s.write()
		s.logs.SetClock(func() time.Time { return stuck })
		time.Sleep(time.Hour)
		var appends atomic.Int32
		s.logs.SetHook(func(_ context.Context, c logtest.Call) error {
			if c.Method == "Append" && c.Done {
				appends.Add(1)
			}
			return nil
		})
		s.startWorker(Config{Clock: clocktest.Run(t, 0)})
		time.Sleep(5 * time.Minute)
		if appends.Load() > 300 {
			t.Errorf("the worker has written %d records that did nothing", appends.Load())
		}
		s.logs.SetClock(time.Now)
		s.wantEmptyAfter(15 * time.Second)
	})
}

// S7.
func TestAWorkerFinishesADrop(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newTimedShard(t)
		s.write()
		begun := shard.Settings{Version: 2, Requested: 1, LastDrop: 2, Dropping: true}
		for _, r := range []shard.Record{&shard.Configure{Dataset: s.id, Settings: begun, Width: 1}, &shard.Converge{Dataset: s.id, Version: 2}} {
			if _, err := s.Append(t.Context(), 0, r); err != nil {
				t.Fatal(err)
			}
		}
		s.startWorker(Config{})
		if left := s.wantEmptyAfter(10 * time.Second); left.Exists {
			t.Errorf("it still exists: %+v", left)
		}
	})
}

// S6, for what a worker remembers. Most clocks were ahead when it first saw the dataset.
func TestADropIsFinishedAfterTheAgreedTimeGoesBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newTimedShard(t)
		s.write()
		begun := shard.Settings{Version: 2, Requested: 1, LastDrop: 2, Dropping: true}
		if _, err := s.Append(t.Context(), 0, &shard.Configure{Dataset: s.id, Settings: begun, Width: 1}); err != nil {
			t.Fatal(err)
		}
		setRight := time.Now().Add(2 * time.Second)
		agreed := clock.New(time.Now, func(context.Context) (logtypes.Time, error) {
			if time.Now().Before(setRight) {
				return logtypes.TimeOf(time.Now().Add(5 * time.Hour)), nil
			}
			return logtypes.TimeOf(time.Now()), nil
		})
		go agreed.Run(t.Context())
		s.startWorker(Config{Clock: agreed})
		s.wantEmptyAfter(time.Minute)
	})
}

// K3. The stamps and the agreed time have followed clocks that stay a year ahead.
func TestNothingExpiresEarlyUnderAMajorityThatStaysWrong(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newTimedShard(t)
		if _, err := s.Configure(t.Context(), s.id, dataset.Change{Retention: new(time.Hour)}); err != nil {
			t.Fatal(err)
		}
		s.write()
		wrong := func() time.Time { return time.Now().Add(365 * 24 * time.Hour) }
		agreed := clock.New(wrong, func(context.Context) (logtypes.Time, error) { return logtypes.TimeOf(wrong()), nil })
		agreed.Witness.Note(logtypes.TimeOf(time.Now()))
		s.logs.SetClock(wrong)
		go agreed.Run(t.Context())
		s.startWorker(Config{Clock: agreed})
		wantKeptFor := func(wait time.Duration) {
			t.Helper()
			time.Sleep(wait)
			q := shard.AskMetadata{Dataset: s.id}
			if at, err := shard.Ask(t.Context(), s.logs, 0, &q); err != nil || q.Blocks != 1 || at > 1000 {
				t.Fatalf("%d blocks are left at position %d: %v", q.Blocks, at, err)
			}
		}
		wantKeptFor(time.Hour - time.Second)
		s.wantEmptyAfter(time.Minute) // retention has not stopped

		s.write()
		wantKeptFor(30 * time.Minute)
		agreed.Witness.Note(logtypes.TimeOf(wrong())) // an operator confirms the time
		s.wantEmptyAfter(15 * time.Second)
	})
}
