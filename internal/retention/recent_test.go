package retention

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// orphanBound is what the shortest erase_within leaves after the blob service's erasure, and a minute for the search.
const orphanBound = shard.MinEraseWithin - 5*time.Minute - time.Minute

// Its events may be deleted as soon as they have been sent again.
func TestAnUploadThatNeverCommittedGoesInTimeForTheShortestErasure(t *testing.T) {
	for name, c := range map[string]struct{ uptime, age time.Duration }{
		"under a new worker":            {0, 0},
		"just after a search":           {10*time.Minute + time.Second, 0},
		"in a shard that is at rest":    {3*time.Hour + 55*time.Second, 0},
		"from a node that was paused":   {time.Hour + time.Second, 20 * time.Minute},
		"from before the cluster's end": {0, 5 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				s := newOneShard(t, nil)
				live := s.mustSave(10, 0)
				defer s.startWorker()()
				time.Sleep(c.uptime)
				orphan := shard.BlobID{Era: shard.EraOf(logtypes.TimeOf(time.Now().Add(-c.age))), Unique: [12]byte{1}}.Name(0)
				if err := s.store.Put(t.Context(), orphan, []byte("SLB")); err != nil {
					t.Fatal(err)
				}
				s.mustCollect(orphan, orphanBound)
				if !slices.Contains(s.store.Names(), live) {
					t.Error("the live block has gone")
				}
			})
		})
	}
}

type countedLists struct {
	blob.Store
	pages int
}

func (s *countedLists) List(ctx context.Context, prefix, after string, limit int) (blob.Listing, error) {
	s.pages++
	return s.Store.List(ctx, prefix, after, min(limit, 10))
}

func TestTheSearchForRecentOrphansSkipsOtherEras(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout, store := shard.Layout{Shards: 4}, blobtest.NewStore()
		logs, lists := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }), &countedLists{Store: store}
		n := New(Config{Name: "r", Log: logs, Blobs: lists, Layout: layout}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		defer n.worker.Reader.Close()
		now := shard.EraOf(logtypes.TimeOf(time.Now()))
		var kept []string
		for s := range logtypes.Shard(layout.Shards) {
			for era, count := range map[shard.Era]int{now - 5000: 100, now - 500: 15, now: 100} {
				for i := range count {
					b := shard.BlobID{Era: era}
					binary.BigEndian.PutUint32(b.Unique[:], uint32(i))
					if err := store.Put(t.Context(), b.Name(s), []byte("SLB")); err != nil {
						t.Fatal(err)
					}
					if era != now-500 {
						kept = append(kept, b.Name(s))
					}
				}
			}
		}
		err := n.searchEras(t.Context(), now-1000)
		slices.Sort(kept)
		if left := slices.Sorted(slices.Values(store.Names())); err != nil || !slices.Equal(left, kept) || lists.pages > 3*int(layout.Shards) {
			t.Errorf("%d pages left %d blobs, want %d: %v", lists.pages, len(left), len(kept), err)
		}
	})
}

func TestTheSearchForRecentOrphansLeavesGivenUpBlocks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, layout, store := t.Context(), shard.Layout{Shards: 1}, blobtest.NewStore()
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		n := New(Config{Name: "r", Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		defer n.worker.Reader.Close()
		write := func(r shard.Record) error {
			_, err := n.client.Append(ctx, 0, r)
			return err
		}
		upload := func() shard.BlobID {
			b, err := n.client.NewBlob(ctx, 0, 0)
			if err := cmp.Or(err, store.Put(ctx, b.Name(0), []byte("SLB"))); err != nil {
				t.Fatal(err)
			}
			return b
		}
		givenUp := upload()
		err := cmp.Or(write(&shard.Mark{}),
			write(&shard.Data{Dataset: shard.DatasetID{Tenant: 1, Name: "d"}, Batches: []shard.Batch{{}}, Block: shard.Upload{Blob: givenUp, Rows: 1}, KeyWindow: time.Hour}),
			logs.Lose(0, 1))
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(orphanBound)
		if err := n.searchEras(ctx, 0); err == nil || len(store.Names()) != 1 {
			t.Fatalf("before the recovery has ended, the store has %v: %v", store.Names(), err)
		}

		if err := clusterOf(n.client.Client).Reconcile(ctx); err != nil {
			t.Fatal(err)
		}
		time.Sleep(orphanBound)
		upload()
		time.Sleep(orphanBound)
		if err := n.searchEras(ctx, 0); err != nil || !slices.Equal(store.Names(), []string{givenUp.Name(0)}) {
			t.Errorf("after it, the store has %v: %v", store.Names(), err)
		}
	})
}
