package retention

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
)

// The worker's calls wait for the silent shard, so they are the first to reach it once the loss is accepted.
// A Release among them would close the eras that the recovery is about to spare. Only log.WatchHistory keeps it out.
func TestGivenUpBlocksOutlastAWorkerThatWaitedForTheRecovery(t *testing.T) {
	for outage := 10 * time.Minute; outage < 11*time.Minute; outage += 7 * time.Second {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			logs := s.config.Log.(*logtest.Log)
			s.mustSave(10, 0)
			s.config.Log = log.WatchHistory(logs, 1, func(logtypes.Shard) {})
			stop := s.startWorker()
			time.Sleep(5 * time.Second)
			kept, err := logs.Committed(t.Context(), 0)
			givenUp := s.mustSave(10, 0)

			back := make(chan struct{})
			logs.SetHook(func(ctx context.Context, _ logtest.Call) error {
				select {
				case <-back:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
			time.Sleep(outage)
			err = cmp.Or(err, logs.Lose(0, kept))
			close(back)
			time.Sleep(5 * time.Second)
			stop() // as a node does that sees another history
			s.config.Log = log.WatchHistory(logs, 1, func(logtypes.Shard) {})
			defer s.startWorker()()
			time.Sleep(3 * time.Minute)
			if err := cmp.Or(err, clusterOf(s.writer).Reconcile(t.Context())); err != nil {
				t.Fatal(err)
			}
			time.Sleep(15 * time.Minute)
			if !slices.Contains(s.store.Names(), givenUp) {
				t.Errorf("after an outage of %v, the given-up block was not spared", outage)
			}
		})
	}
}

func (s *oneShard) mustOrphan(age time.Duration) string {
	name := shard.BlobID{Era: shard.EraOf(logtypes.TimeOf(time.Now().Add(-age))), Unique: [12]byte{1}}.Name(0)
	if err := s.store.Put(s.Context(), name, []byte("SLB")); err != nil {
		s.Fatal(err)
	}
	return name
}

// SO1. The host whose death leaves an orphan may have had the first worker too.
func TestAStandByCollectsAnOrphanInTimeForTheShortestErasure(t *testing.T) {
	members := []worker.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for _, survivor := range members {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			s.config.Name, s.config.Members = survivor.Name, members
			s.mustSave(10, 0)
			defer s.startWorker()()
			time.Sleep(3*time.Minute + 55*time.Second)
			s.mustCollect(s.mustOrphan(0), orphanBound)
		})
	}
}

// CM8. Its node was paused, or its only copy was on a blob node that was away.
func TestAnUploadThatTurnsUpAnHourLateGoesInTimeForTheShortestErasure(t *testing.T) {
	members := []worker.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	for _, survivor := range members {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			s.config.Name, s.config.Members = survivor.Name, members
			live := s.mustSave(10, 0)
			defer s.startWorker()()
			time.Sleep(time.Hour + 5*time.Second)
			s.mustCollect(s.mustOrphan(time.Hour), orphanBound)
			s.mustCollect(s.mustOrphan(1000*time.Hour), orphanBound)
			if !slices.Contains(s.store.Names(), live) {
				t.Error("the live block has gone")
			}
		})
	}
}

// CM8. Pages of ten names stand for a large store.
func TestALateUploadInALargeStoreGoesInTimeForTheShortestErasure(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := newOneShard(t, nil)
		for range 20 {
			s.mustSave(10, 0)
		}
		s.config.Blobs = shortPages{s.store}
		n := New(s.config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		defer (&afterALoss{T: t}).run(n)()
		time.Sleep(time.Hour + 5*time.Second)
		s.mustCollect(s.mustOrphan(time.Hour), orphanBound)
	})
}

type shortPages struct{ blob.Store }

func (s shortPages) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	return s.Store.List(ctx, prefix, after, min(limit, 10))
}

// withANodeAway lists nothing while away is set. It counts the pages of whole searches.
type withANodeAway struct {
	blob.Store
	away     atomic.Bool
	searches atomic.Int64
}

func (s *withANodeAway) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	if s.away.Load() {
		return blob.Listing{Partial: true}, nil
	}
	if after != "" && shard.EraOfName(after) <= 1 {
		s.searches.Add(1)
	}
	return s.Store.List(ctx, prefix, after, limit)
}

// CM8. A search of the whole store stands for one that takes too long, so only a worker that knows no better may begin one.
func TestTheOrphanOfANodeThatWasAwayForDaysGoesInTime(t *testing.T) {
	for _, restart := range []bool{false, true} {
		simtime.Test(t, func(t *testing.T) {
			s := newOneShard(t, nil)
			store := &withANodeAway{Store: s.store}
			s.config.Blobs = store
			s.mustSave(10, 0)
			n := New(s.config, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
			n.timing.orphans = 1000 * time.Hour
			store.away.Store(restart)
			defer (&afterALoss{T: t}).run(n)()
			time.Sleep(5 * time.Minute)
			store.away.Store(true)
			orphan := s.mustOrphan(map[bool]time.Duration{true: 48 * time.Hour}[restart])
			time.Sleep(time.Hour)
			store.away.Store(false)
			s.mustCollect(orphan, orphanBound)
			if searches := store.searches.Load(); searches > 0 && !restart {
				t.Errorf("the whole store was searched %d times", searches)
			}
		})
	}
}
