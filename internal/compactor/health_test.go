package compactor

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/worker"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// FNL1.
func TestABlockIsReportedOnlyWhileItIsTried(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n, j := &Node{failures: map[blockKey]*failure{}, busy: map[blockKey]bool{}}, jobOf(7, 0)
		key := blockKey{j.shard, j.Inputs[0].ID}
		for range 10 {
			n.noteOutcome(j, errors.New("cut off"))
			time.Sleep(restAfterFailure)
		}
		n.noteStart(j)
		n.busy[key] = true
		time.Sleep(jobTimeout)
		if n.Problem() == nil {
			t.Error("the block is not reported during a long retry")
		}

		n.noteOutcome(j, errors.New("cut off"))
		delete(n.busy, key)
		time.Sleep(20 * time.Second)
		failing := n.forgetFailures(0, func(shard.DatasetID, shard.BlockID) bool { return true })
		if err := n.Problem(); err != nil || !failing[j.dataset] {
			t.Errorf("the problem is %v, and the datasets that are erased first are %v", err, failing)
		}
	})
}

// FNL1. The compactor's view stands still, as behind a split, while its job's blocks are removed and collected.
func TestBlocksCollectedBehindAStaleViewAreNotCalledLost(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout, store, id := shard.Layout{Shards: 1}, blobtest.NewStore(), shard.DatasetID{Tenant: 1, Name: "d"}
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
		client := writer.New(writer.Config{Log: logs, Blobs: store, Layout: layout, KeyWindow: time.Hour})
		for range 2 {
			saved := writer.Block{Bytes: []byte("b"), Upload: shard.Upload{Rows: 1, HeaderBytes: 1}, Batches: make([]shard.Batch, 1)}
			if _, err := client.Save(t.Context(), id, 0, saved); err != nil {
				t.Fatal(err)
			}
		}
		cfg := Config{Name: "c", Members: []worker.Member{{Name: "c"}}, Log: logs, Blobs: store, Layout: layout}
		n := New(cfg, slog.New(slog.DiscardHandler), nil)
		defer n.worker.Reader.Close()
		snap, err := n.worker.Reader.Fresh(t.Context(), 0, id)
		if err != nil {
			t.Fatal(err)
		}
		snap.Release()

		healed := make(chan struct{})
		logs.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Method == "Read" {
				<-healed
			}
			return nil
		})
		time.Sleep(time.Second)
		_, err = client.Append(t.Context(), 0, &shard.Purge{Dataset: id})
		if err := errors.Join(err, store.Delete(t.Context(), store.Names())); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(5*time.Second, func() { close(healed) })
		err = n.work(t.Context(), job{Job: plan.Job{Kind: plan.Merge, Inputs: snap.Blocks}, dataset: id})
		<-healed
		if err != nil {
			t.Error(err)
		}
	})
}
