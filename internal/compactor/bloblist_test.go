package compactor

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
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Its outputs may be on removed nodes alone, and their commit would have the inputs collected.
func TestACompactorWithAnOldListRetiresNoInput(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		layout, store, id := shard.Layout{Shards: 1}, blobtest.NewStore(), shard.DatasetID{Tenant: 1, Name: "d"}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		for range 3 {
			data, err := block.Build([]block.Row{{Time: 1, Fields: map[string]any{"a": "b"}}}, block.Fast)
			must(err)
			header, _ := block.HeaderBytes(data)
			upload := shard.Upload{Rows: 1, HeaderBytes: uint32(header), MinTime: 1, MaxTime: 1}
			_, err = client.Save(ctx, id, 0, writer.Block{Bytes: data, Upload: upload, Batches: make([]shard.Batch, 1)})
			must(err)
		}
		blocks := func() uint32 {
			q := shard.AskMetadata{Dataset: id}
			_, err := shard.Ask(ctx, logs, 0, &q)
			must(err)
			return q.Blocks
		}
		must(client.RequireList(ctx, 7))
		var puts atomic.Int32
		store.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
			if op == blobtest.Put {
				puts.Add(1)
			}
			return nil
		})
		n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout, Hurry: true}, slog.New(slog.DiscardHandler), nil)
		running.Go(func() { n.Run(ctx) })

		time.Sleep(time.Minute)
		if blocks() != 3 || puts.Load() == 0 || puts.Load() > 120 || n.Problem() == nil {
			t.Errorf("after %d puts there are %d blocks, and the compactor's problem is %v", puts.Load(), blocks(), n.Problem())
		}
		store.SetListVersion(7)
		time.Sleep(10 * time.Minute)
		if blocks() != 1 || n.Problem() != nil {
			t.Errorf("once it has heard there are %d blocks, and its problem is %v", blocks(), n.Problem())
		}
	})
}
