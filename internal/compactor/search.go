package compactor

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Query nodes help with the searches of a shard that has helpedRows, which would take this node over a second. Such
// jobs mostly wait, so maxHelped of them run at once, however few processors there are.
const helpedRows, hurriedHelpedRows, maxHelped = 1 << 28, 1 << 17, 8

// maxVectorBytes ends a search job early, which only deletes of very many rows can.
const maxVectorBytes = 16 << 20

// saveVectors brings the blocks' deletion vectors up to the snapshot. Like erase, it
// leaves the remaining blocks to another job after a while.
func (t *task) saveVectors(ctx context.Context, blocks []*shard.Block, helped bool) error {
	out := replay.VectorWriter{Record: shard.Searched{Dataset: t.dataset, Through: t.snap.Position}}
	blocks = slices.DeleteFunc(blocks, func(b *shard.Block) bool { return b.SearchedThrough() >= t.snap.Position })
	blocks = slices.DeleteFunc(blocks, func(b *shard.Block) bool {
		missed := t.isMissed(ctx, b)
		if missed {
			out.Add(b, replay.SearchResult{})
			t.metrics.missed.Inc()
		}
		return missed
	})
	if helped && len(blocks) > 0 {
		found := t.cfg.Helpers.Search(ctx, t.dataset, t.shard, &t.snap.Dataset, blocks)
		blocks = slices.DeleteFunc(blocks, func(b *shard.Block) bool {
			next, answered := found[b.ID]
			if answered {
				out.Add(b, next)
			}
			return answered
		})
		t.metrics.helped.Add(float64(len(found)))
	}
	var failure error
	began := time.Now()
	for _, b := range blocks {
		if len(out.Record.Blocks) > 0 && time.Since(began) > t.policy.Fresh/2 || len(out.Blob) > maxVectorBytes || needsReplanning(failure) {
			break
		}
		failure = cmp.Or(failure, t.setAside(b, t.searchBlock(ctx, b, &out)))
	}
	if len(out.Record.Blocks) == 0 {
		return failure
	}
	return cmp.Or(t.commitVectors(ctx, &out), failure)
}

func (t *task) searchBlock(ctx context.Context, b *shard.Block, out *replay.VectorWriter) error {
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
	if err != nil {
		return err
	}
	hider := t.hider(ctx, b)
	return t.metered(ctx, b, source.Header, func(ctx context.Context) error {
		next, err := hider.Search(ctx, t.columnsOf(source.Header, source), &t.snap.Dataset)
		if err == nil {
			out.Add(b, next)
		}
		return err
	})
}

func (t *task) commitVectors(ctx context.Context, out *replay.VectorWriter) (err error) {
	record := &out.Record
	if len(out.Blob) > 0 {
		record.Blob, err = t.client.NewBlob(ctx, t.shard, uploadLead)
		if err != nil {
			return err
		}
		if err := t.cfg.Blobs.Put(ctx, record.Blob.Name(t.shard), out.Blob); err != nil {
			t.client.DiscardRefused(ctx, t.shard, err, record.Blob)
			return fmt.Errorf("storing deletion vectors: %w", err)
		}
	}
	verdict, err := t.append(ctx, record)
	switch {
	case err != nil:
		return err
	case verdict.Outcome == shard.Applied:
		t.metrics.searched.Add(float64(len(record.Blocks)))
	case verdict.Outcome.Abandoned() && len(out.Blob) > 0:
		t.client.Discard(ctx, t.shard, record.Blob)
	}
	return nil
}
