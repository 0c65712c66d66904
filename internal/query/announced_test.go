package query

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/query/spread"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// announce does what a writer and a compactor do ahead of a delete. An earlier one gives the dialect.
func (h *longHistory) announce(where string) {
	ctx := h.Context()
	_, err := h.writer.Append(ctx, h.shard, &shard.Announce{Dataset: h.id, Where: where, Meaning: h.snapshot(h.shard).Deletes[0].Meaning})
	h.must(err)
	snap := h.snapshot(h.shard)
	out := replay.VectorWriter{Record: shard.Searched{Dataset: h.id, Through: snap.Position}}
	for _, b := range snap.Blocks {
		source, err := replay.OpenBlock(ctx, h.blobs, h.shard, b)
		h.must(err)
		hider := replay.Hider{Block: b, Criterion: replay.Criterion}
		hider.Vector, err = replay.ReadVector(ctx, h.blobs, h.shard, b)
		h.must(err)
		found, err := hider.Search(ctx, engine.Block{Header: source.Header, Columns: source}, &snap.Dataset)
		h.must(err)
		out.Add(b, found)
	}
	out.Record.Blob, err = h.writer.NewBlob(ctx, h.shard, 0)
	h.must(err)
	h.must(h.blobs.Put(ctx, out.Record.Blob.Name(h.shard), out.Blob))
	_, err = h.writer.Append(ctx, h.shard, &out.Record)
	h.must(err)
}

// newLargeBlocks returns one node with blocks that are too large to be cached whole.
func newLargeBlocks(t *testing.T, reads *atomic.Int64) *longHistory {
	h := &longHistory{cluster: newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(context.Context, string) error { reads.Add(1); return nil }}
	})}
	list := make([]event, 160_000)
	for i := range list {
		list[i] = event{int64(time.Hour) + int64(i)*second/10_000, int64(i * 7 % 997), int64(rand.NewPCG(uint64(i), 1).Uint64() >> 4)}
	}
	h.send(list)
	_, err := h.compactInto(h.shard, 2)
	h.must(err)
	h.owner = h.nodes[0]
	h.delete("k = 1")
	return h
}

func TestViewsLoseExactlyTheRowsOfTheDeleteThatFollowsAnAnnouncement(t *testing.T) {
	t.Parallel()
	h := newLargeBlocks(t, new(atomic.Int64))
	compare := func(text string) {
		want := h.ask(tenant, text)
		h.eventually("a view serves "+text, func() bool {
			got, err := h.owner.Query(t.Context(), tenant, Request{SQL: text, Timeout: MaxTimeout})
			h.must(err)
			got.Release()
			h.wantSame(text, got, want)
			return got.Stats.BlocksCached > 0
		})
	}
	const first, wider = "SELECT count(*), sum(k) FROM d", "SELECT count(*), sum(v % 1000) FROM d"
	compare(first)
	for _, step := range []struct{ announced, deleted string }{{"k = 2", "k = 2"}, {"k IN (2, 3)", "k IN (2, 3)"}, {"k = 4", "k IN (4, 5)"}} {
		before := h.owner.views.Count(tally.FetchedAhead)
		h.announce(step.announced)
		h.eventually("the rows are fetched ahead", func() bool { return h.owner.views.Count(tally.FetchedAhead) > before })
		compare(wider) // At first its field is not among those that were fetched.
		h.delete(step.deleted)
		compare(first)
		compare(wider)
	}
}

func TestRowsThatWereFetchedAheadTakeNoReads(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	h := newLargeBlocks(t, &reads)
	h.announce("k = 2")
	at := []scan.Snapshot{scan.SnapshotOf(h.shard, h.snapshot(h.shard))}
	at[0].Deletes = nil
	h.must(h.owner.attempt(t.Context(), leaf.Request{Dataset: h.id, MemoryBytes: h.owner.queryMemory}, nil, func(e *execution) error {
		job, fields := &scan.Job{Dataset: h.id, CPU: e.cpu, Memory: e.memory, ReadTimeout: time.Minute}, []string{"v"}
		h.must(h.owner.scanner.FetchAnnounced(t.Context(), job, spread.Parts(at), fields))
		h.delete("k = 2")
		at[0].Deletes = h.snapshot(h.shard).Deletes
		before, rows := reads.Load(), 0
		found, err := h.owner.newlyHidden(t.Context(), job, spread.Parts(at), fields)
		for _, in := range found {
			rows += in.Rows.Rows
		}
		if n := reads.Load() - before; n > 0 || rows != 160 {
			t.Errorf("%d reads found %d rows, want none for 160", n, rows)
		}
		return err
	}))
}
