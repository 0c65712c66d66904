package compactor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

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

// Deletes come before the regrouping and after it, to a compactor that knows the buckets and to one that must read them.
func TestDeletesFindAllTheirRowsInRegroupedBlocks(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		const users, rowsEach = 200, 50
		layout, store, id := shard.Layout{Shards: 1}, blobtest.NewStore(), shard.DatasetID{Tenant: 1, Name: "d"}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		start := func() (n *Node, stop func()) {
			n = New(Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), nil)
			n.policy.Search.ShardRows, n.policy.Regroup.BucketRows = 1, 1000
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { n.Run(ctx) })
			return n, func() { cancel(); running.Wait() }
		}
		hour, rows := time.Now().Add(-5*time.Hour).Truncate(time.Hour), make([]block.Row, users*rowsEach)
		for i := range rows {
			user := i % users
			rows[i] = block.Row{Time: hour.UnixNano() + int64(i)*1e8, Fields: map[string]any{"who": []any{user, fmt.Sprint(user), float64(user)}[i%3]}}
		}
		data, err := block.Build(rows, block.Fast)
		must(err)
		header, _ := block.HeaderBytes(data)
		upload := shard.Upload{Rows: uint32(len(rows)), HeaderBytes: uint32(header), MinTime: logtypes.Time(rows[0].Time), MaxTime: logtypes.Time(rows[len(rows)-1].Time)}
		_, err = client.Save(t.Context(), id, 0, writer.Block{Bytes: data, Upload: upload, Batches: make([]shard.Batch, 1)})
		must(err)

		deleted := 0
		for range 2 {
			n, stop := start()
			for range 12 {
				time.Sleep(time.Minute)
				_, err := dataset.New(client).Delete(t.Context(), id, dataset.Deletion{Where: fmt.Sprintf("who = '%d'", deleted), Force: true})
				must(err)
				deleted++
			}
			time.Sleep(time.Minute)
			view, _ := n.worker.View(0)
			stop()
			visible, blocks := 0, view.Datasets[0].Blocks
			for _, b := range blocks {
				visible += int(b.Rows - b.Vector.Rows)
			}
			if want := (users - deleted) * rowsEach; visible != want || len(blocks) != 8 {
				t.Errorf("%d rows are left in %d blocks, want %d in 8", visible, len(blocks), want)
			}
			var metric dto.Metric
			must(n.metrics.missed.Write(&metric))
			if missed := metric.GetCounter().GetValue(); missed < 4*6 {
				t.Errorf("searches passed over only %v blocks", missed)
			}
		}
	})
}

func TestOneDeleteRegroupsByAFieldOnlyIfThatHasManyValues(t *testing.T) {
	for where, want := range map[string]int{"who = 'user-7'": 8, "level = 'odd'": 1} {
		simtime.Test(t, func(t *testing.T) {
			s := newSummarized(t, 1)
			s.cfg.Hurry = false
			n := New(s.cfg, slog.New(slog.DiscardHandler), nil)
			n.policy.Search.ShardRows, n.policy.Regroup.BucketRows = 1, 500
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _ = n.Run(ctx) })
			s.node = n
			defer running.Wait()
			defer cancel()

			hour, rows := time.Now().Add(-5*time.Hour).Truncate(time.Hour), make([]block.Row, 5000)
			for i := range rows {
				level := []string{"odd", "usual"}[min(i%1000, 1)]
				rows[i] = block.Row{Time: hour.UnixNano() + int64(i)*1e8, Fields: map[string]any{"who": fmt.Sprint("user-", i%1000), "level": level}}
			}
			s.save(rows)
			time.Sleep(time.Minute)
			_, err := s.client.Delete(t.Context(), summarizedID, dataset.Deletion{Where: where, Force: true})
			s.must(err)
			time.Sleep(time.Minute)
			d, visible := s.dataset(), 0
			for _, b := range d.Blocks {
				visible += int(b.Rows - cmp.Or(b.Vector, new(shard.Vector)).Rows)
			}
			if len(d.Blocks) != want || visible != len(rows)-5 {
				t.Errorf("after %s, %d blocks have %d rows", where, len(d.Blocks), visible)
			}
		})
	}
}
