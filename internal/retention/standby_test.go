package retention

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// sickStore is the blob store as a half-connected host sees it.
type sickStore struct {
	blob.Store
	put, delete func(context.Context) error
}

func (s sickStore) Put(ctx context.Context, name string, data []byte) error {
	if s.put != nil {
		return s.put(ctx)
	}
	return s.Store.Put(ctx, name, data)
}

func (s sickStore) Delete(ctx context.Context, _ []string) error { return s.delete(ctx) }

func TestAStandbyStepsInForAWorkerThatCannotReachTheStore(t *testing.T) {
	refuse := func(context.Context) error { return blob.ErrUnavailable }
	hang := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
	for name, sick := range map[string]sickStore{
		"refused": {put: refuse, delete: refuse}, "silent": {put: hang, delete: hang}, "only deletes fail": {delete: refuse},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				layout, store := shard.Layout{Shards: 1}, blobtest.NewStore()
				logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
				members := []worker.Member{{Name: "a"}, {Name: "b"}}
				ctx, stop := context.WithCancel(t.Context())
				var running sync.WaitGroup
				defer running.Wait()
				defer stop()
				sick.Store = store
				for i, m := range place.NewTable(members).Rank(0) {
					cfg := Config{Name: m.Name, Members: members, Log: logs, Blobs: []blob.Store{sick, store}[i], Layout: layout}
					n := New(cfg, slog.New(slog.DiscardHandler), nil)
					n.timing.orphans = time.Hour // that search would delete the block too
					running.Go(func() { n.Run(ctx) })
				}

				client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
				save := func(name string) {
					block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: make([]shard.Batch, 1)}
					if _, err := client.Save(ctx, shard.DatasetID{Tenant: 1, Name: name}, 0, block); err != nil {
						t.Fatal(err)
					}
				}
				save("doomed")
				doomed := store.Names()[0]
				if _, err := client.Append(ctx, 0, &shard.Purge{Dataset: shard.DatasetID{Tenant: 1, Name: "doomed"}}); err != nil {
					t.Fatal(err)
				}
				for began := time.Now(); slices.Contains(store.Names(), doomed); time.Sleep(100 * time.Millisecond) {
					if time.Since(began) > 4*time.Minute {
						t.Fatal("a removed block was never collected")
					}
					save("busy")
				}
			})
		})
	}
}
