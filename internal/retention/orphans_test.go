package retention

import (
	"cmp"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// No checkpoint is left to say that the orphan was merged from the block that has gone.
func TestOrphansAreKeptWhileAShardThatWentBackLacksABlock(t *testing.T) {
	ctx, layout, store := t.Context(), shard.Layout{Shards: 1}, blobtest.NewStore()
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	n := New(Config{Name: "retention-1", Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	defer n.worker.Reader.Close()
	write := func(r shard.Record) error {
		_, err := n.client.Append(ctx, 0, r)
		return err
	}
	id, gone, orphan := shard.DatasetID{Tenant: 1, Name: "d"}, shard.BlobID{Era: 1}, shard.BlobID{Era: 2}
	err := cmp.Or(
		write(&shard.Data{Dataset: id, Batches: []shard.Batch{{}}, Block: shard.Upload{Blob: gone, Rows: 1}, KeyWindow: time.Hour}),
		store.Put(ctx, orphan.Name(0), []byte("SLB")), logs.Lose(0, 1<<20), clusterOf(n.client.Client).Reconcile(ctx), write(&shard.Release{}),
		write(&shard.DiscardGivenUp{Through: logtypes.StartOfHistory(2)}), n.collectOrphans(ctx, 0, []shard.BlobID{orphan}))
	if err != nil || len(store.Names()) != 1 {
		t.Fatalf("the store has %v: %v", store.Names(), err)
	}

	after, err := clusterOf(n.client.Client).Aftermath(ctx)
	err = cmp.Or(err,
		write(&shard.Delete{Dataset: id, Epoch: after.Epoch, Where: "true", Covers: shard.Always, KeyWindow: time.Hour}),
		n.collectOrphans(ctx, 0, []shard.BlobID{orphan}))
	if err != nil || len(store.Names()) != 0 {
		t.Errorf("once the range is deleted, the store has %v: %v", store.Names(), err)
	}
}

// The node that has the lost record may return, and keeps it. That is of no use without the block.
func TestBlocksThatOnlyGivenUpRecordsNameAreKept(t *testing.T) {
	ctx, layout, store := t.Context(), shard.Layout{Shards: 1}, blobtest.NewStore()
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	n := New(Config{Name: "retention-1", Log: logs, Blobs: store, Layout: layout}, slog.New(slog.DiscardHandler), prometheus.NewRegistry())
	defer n.worker.Reader.Close()
	write := func(r shard.Record) error {
		_, err := n.client.Append(ctx, 0, r)
		return err
	}
	id, block := shard.DatasetID{Tenant: 1, Name: "d"}, shard.BlobID{Era: 1}
	err := cmp.Or(
		write(&shard.Mark{}), store.Put(ctx, block.Name(0), []byte("SLB")),
		write(&shard.Data{Dataset: id, Batches: []shard.Batch{{}}, Block: shard.Upload{Blob: block, Rows: 1}, KeyWindow: time.Hour}),
		logs.Lose(0, 1), clusterOf(n.client.Client).Reconcile(ctx), write(&shard.Release{}), n.collectOrphans(ctx, 0, []shard.BlobID{block}))
	if err != nil || len(store.Names()) != 1 {
		t.Errorf("the store has %v: %v", store.Names(), err)
	}
}
