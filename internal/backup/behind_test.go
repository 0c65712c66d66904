package backup

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// CK6. A dataset is dropped between the snapshots of its two shards, in either order.
func TestAShardThatIsBehindADropIsReadAgain(t *testing.T) {
	for late := range logtypes.Shard(2) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			layout, id := shard.Layout{Shards: 2}, shard.DatasetID{Tenant: 1, Name: "d"}
			logs := logtest.New(func(s logtypes.Shard) log.Machine {
				if s == logtypes.Control {
					return control.NewMachine()
				}
				return shard.NewMachine(layout, s)
			})
			c := writer.New(writer.Config{Log: logs, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour})
			if _, err := dataset.New(c).Configure(ctx, id, dataset.Change{Partitions: new(shard.Width(2))}); err != nil {
				t.Fatal(err)
			}
			first := make(chan struct{}, 1)
			first <- struct{}{}
			logs.SetHook(func(_ context.Context, call logtest.Call) error {
				if call.Shard != late {
					return nil
				}
				select {
				case <-first:
					time.Sleep(100 * time.Millisecond)
					return dataset.New(c).Drop(ctx, id, "")
				default:
					return nil
				}
			})
			view := control.NewView(logs, nil, slog.New(slog.DiscardHandler))
			go view.Run(ctx, control.Watchers{})
			to := &Destination{folder(t.TempDir())}
			result, err := Run(ctx, Source{File: &cluster.File{ID: "id", Shards: 2}, Log: logs, View: view}, to, Options{Keep: 1, Progress: func(int64) func(int64) { return nil }})
			if err != nil {
				t.Fatal(err)
			}
			for s := range logtypes.Shard(2) {
				m, err := to.Machine(ctx, result.Manifest, s)
				if err != nil {
					t.Fatal(err)
				}
				if m.Parts()[0].Metadata.Settings.LastDrop == 0 {
					t.Errorf("shard %d is from before the drop, and shard %d from after it", s, late)
				}
			}
		})
	}
}
