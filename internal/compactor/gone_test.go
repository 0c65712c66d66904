package compactor

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A job can wait for minutes on a busy machine. Its dataset is removed meanwhile.
func TestASlowJobHoldsUpNoCollection(t *testing.T) {
	for _, waitsIn := range []string{"its merge", "its reads"} {
		t.Run(waitsIn, func(t *testing.T) { simtime.Test(t, func(t *testing.T) { testSlowJob(t, waitsIn == "its merge") }) })
	}
}

func testSlowJob(t *testing.T, inMerge bool) {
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
	waiting, goOn := make(chan struct{}, 3), make(chan struct{})
	release := sync.OnceFunc(func() { close(goOn) })
	defer release()
	wait := func() {
		waiting <- struct{}{}
		<-goOn
	}
	cfg := Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout, Hurry: true}
	if inMerge {
		cfg.Yield = func(int) { wait() }
	}
	store.SetHook(func(_ context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get && !inMerge {
			wait()
		}
		if op == blobtest.Put {
			t.Error("removed events were stored again")
		}
		return nil
	})
	n := New(cfg, slog.New(slog.DiscardHandler), nil)
	running.Go(func() { n.Run(ctx) })
	<-waiting

	purged, err := client.Append(ctx, 0, &shard.Purge{Dataset: id})
	must(err)
	for range 3 { // rounds of upkeep
		image, err := n.worker.Reader.Mark(ctx, 0)
		must(err)
		record := shard.Checkpoint{At: image.At, Digest: image.Digest, Records: image.Records}
		record.Blob, err = client.NewBlob(ctx, 0, 0)
		must(err)
		record.Blob = record.Blob.Unstored()
		_, err = client.Append(ctx, 0, &record)
		must(err)
		time.Sleep(3 * time.Second)
	}
	view, _ := n.worker.View(0)
	held := func(g shard.Garbage) bool { return g.Removed > view.Reachable() }
	if view.Reachable() < purged.Position || slices.ContainsFunc(view.Garbage, held) {
		t.Fatalf("the floor can reach %d, and the garbage is %v", view.Reachable(), view.Garbage)
	}

	_, err = client.Append(ctx, 0, &shard.Release{Grace: time.Hour})
	must(err)
	time.Sleep(time.Second)
	must(store.Delete(ctx, store.Names()))
	release()
	time.Sleep(time.Second)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.busy) > 0 {
		t.Errorf("%d blocks that were collected are set aside as lost", len(n.busy))
	}
}

// V2. The search stands for a costly delete, which would run until its job timed out.
func TestADropEndsTheSearchOfItsBlocks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout, store, id := shard.Layout{Shards: 1}, blobtest.NewStore(), shard.DatasetID{Tenant: 1, Name: "d"}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), nil)
		defer n.worker.Reader.Close()
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		_, err := client.Save(t.Context(), id, 0, writer.Block{Bytes: []byte("b"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: make([]shard.Batch, 1)})
		time.Sleep(time.Second)
		snap, snapErr := n.worker.Reader.AtLeast(t.Context(), 0, id, 0)
		if err != nil || snapErr != nil {
			t.Fatal(err, snapErr)
		}
		snap.Release()
		const droppedAfter = 10 * time.Second
		time.AfterFunc(droppedAfter, func() { _, _ = n.client.Append(t.Context(), 0, &shard.Purge{Dataset: id}) })
		ctx, cancel := context.WithTimeout(t.Context(), jobTimeout)
		defer cancel()
		job, began := task{Node: n, dataset: id, snap: snap, slow: true}, time.Now()
		_ = job.metered(ctx, snap.Blocks[0], new(block.Header), func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
		if took := time.Since(began); took < droppedAfter || took > droppedAfter+2*time.Second {
			t.Errorf("the search ended after %v", took)
		}
	})
}

// S13. A shard keeps a dropped dataset for ever, and each look at the shard would copy it.
func TestACompactorDoesNotLookAtDroppedDatasets(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout, store := shard.Layout{Shards: 1}, blobtest.NewStore()
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), nil)
		defer n.worker.Reader.Close()
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		kept, dropped := shard.DatasetID{Tenant: 1, Name: "kept"}, shard.DatasetID{Tenant: 1, Name: "dropped"}
		for _, id := range []shard.DatasetID{kept, dropped} {
			block := writer.Block{Bytes: []byte("b"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: make([]shard.Batch, 1)}
			if _, err := client.Save(t.Context(), id, 0, block); err != nil {
				t.Fatal(err)
			}
		}
		if err := dataset.New(client).Drop(t.Context(), dropped, ""); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if view, _ := n.worker.View(0); len(view.Datasets) != 1 || view.Datasets[0].ID != kept {
			t.Errorf("it looks at %+v", view.Datasets)
		}
	})
}
