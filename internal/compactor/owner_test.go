package compactor

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// NZ2. If its record is lost, the name is all that keeps other datasets' erasures away from it.
func TestACompactedBlocksNameTellsItsDataset(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const inputs = 3
		layout, store, id := shard.Layout{Shards: 1}, blobtest.NewStore(), shard.DatasetID{Tenant: 1, Name: "d"}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		data, err := block.Build([]block.Row{{Time: 1, Fields: map[string]any{"a": "b"}}}, block.Fast)
		header, _ := block.HeaderBytes(data)
		for i := 0; i < inputs && err == nil; i++ {
			upload := shard.Upload{Rows: 1, HeaderBytes: uint32(header), MinTime: 1, MaxTime: 1}
			_, err = client.Save(ctx, id, 0, writer.Block{Bytes: data, Upload: upload, Batches: make([]shard.Batch, 1)})
		}
		if err != nil {
			t.Fatal(err)
		}
		n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout, Hurry: true}, slog.New(slog.DiscardHandler), nil)
		running.Go(func() { n.Run(ctx) })
		time.Sleep(time.Minute)
		if len(store.Names()) <= inputs {
			t.Error("nothing was compacted")
		}
		for _, name := range store.Names() {
			if _, b, _ := shard.ParseBlobName(name); b.Owner() != shard.OwnerOf(id) {
				t.Errorf("%s lacks %x", name, shard.OwnerOf(id))
			}
		}
	})
}
