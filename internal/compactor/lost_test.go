package compactor

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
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
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestLostBlocksHoldUpNoOthers(t *testing.T) {
	for _, lost := range []int{1, 100} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) { simtime.Test(t, func(t *testing.T) { testLostBlocks(t, lost) }) })
	}
}

func testLostBlocks(t *testing.T, lost int) {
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
	save := func(at time.Time, who string) {
		data, err := block.Build([]block.Row{{Time: at.UnixNano(), Fields: map[string]any{"who": who}}}, block.Fast)
		must(err)
		header, _ := block.HeaderBytes(data)
		upload := shard.Upload{Rows: 1, HeaderBytes: uint32(header), MinTime: logtypes.TimeOf(at), MaxTime: logtypes.TimeOf(at)}
		_, err = client.Save(ctx, id, 0, writer.Block{Bytes: data, Upload: upload, Batches: make([]shard.Batch, 1)})
		must(err)
	}
	remove := func(where string) error {
		_, err := dataset.New(client).Delete(ctx, id, dataset.Deletion{Where: where, Force: true, Limits: quota.Limits{quota.PendingDeletes: 2}})
		return err
	}
	longAgo := time.Now().Add(-time.Hour)
	for range lost {
		save(longAgo, "lost")
	}
	must(store.Delete(ctx, store.Names()))
	save(time.Now(), "leaver")
	for range 50 {
		save(time.Now(), "other")
	}
	must(remove("who = 'leaver'"))
	must(remove("who = 'nobody'"))

	n := New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout, Hurry: true}, slog.New(slog.DiscardHandler), nil)
	running.Go(func() { n.Run(ctx) })
	time.Sleep(time.Minute)
	view, _ := n.worker.View(0)
	if d := view.Datasets[0]; len(d.Blocks) != lost+1 || d.Rows() != uint64(lost+50) {
		t.Errorf("there are %d blocks with %d rows, want the lost ones, and one with the 50 rows that were not deleted", len(d.Blocks), d.Rows())
	}
	if err := n.Problem(); err == nil || !strings.Contains(err.Error(), "can't be read") {
		t.Errorf("the problem is %v", err)
	}

	if remove("who = 'another'") == nil {
		t.Error("a delete passed the limit")
	}
	must(remove(fmt.Sprintf("time <= '%s'", longAgo.UTC().Format(time.RFC3339))))
	time.Sleep(time.Minute)
	view, _ = n.worker.View(0)
	if d := view.Datasets[0]; len(d.Blocks) != 1 || len(d.Deletes) != 0 {
		t.Errorf("with the lost blocks given up, there are %d blocks and %d pending deletes", len(d.Blocks), len(d.Deletes))
	}
}
