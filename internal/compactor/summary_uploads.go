package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// joinRows returns one block of the inputs' rows, or nil if there are none.
func joinRows(inputs []block.MergeInput) (*block.Block, error) {
	if len(inputs) == 0 {
		return nil, nil
	}
	merge, err := block.NewMerge(inputs)
	if err != nil {
		return nil, err
	}
	defer merge.Release()
	written, err := merge.Write(nil, block.MaxRows, block.Fast)
	switch {
	case err != nil || len(written) == 0:
		return nil, err
	case len(written) > 1:
		return nil, block.ErrTooLarge
	}
	return written[0], nil
}

// uploads are blobs that one record will name.
type uploads struct {
	*task
	names []shard.BlobID
	data  [][]byte
}

func (u *uploads) add(ctx context.Context, data []byte) (shard.BlobID, error) {
	name, err := u.client.NewBlock(ctx, u.dataset, u.shard, uploadLead)
	u.names, u.data = append(u.names, name), append(u.data, data)
	return name, err
}

// addRemoval takes a block of removed rows, or nil.
func (u *uploads) addRemoval(ctx context.Context, rows *block.Block) (r shard.Removal, err error) {
	if rows != nil {
		r.Rows, r.Bytes = uint32(rows.Rows), uint32(rows.Bytes)
		r.Blob, err = u.add(ctx, rows.Data())
	}
	return r, err
}

// commit stores the blobs and appends the record, and reports whether that took effect.
func (u *uploads) commit(ctx context.Context, record shard.Record) (bool, error) {
	if err := u.store(ctx); err != nil {
		return false, err
	}
	return u.name(ctx, record)
}

func (u *uploads) store(ctx context.Context) error {
	g, uploading := errgroup.WithContext(ctx)
	g.SetLimit(fetchers)
	for i, name := range u.names {
		g.Go(func() error { return u.cfg.Blobs.Put(uploading, name.Name(u.shard), u.data[i]) })
	}
	if err := g.Wait(); err != nil {
		u.client.DiscardRefused(ctx, u.shard, err, u.names...)
		return fmt.Errorf("storing summaries: %w", err)
	}
	return nil
}

// name is commit for blobs that have been stored.
func (u *uploads) name(ctx context.Context, record shard.Record) (bool, error) {
	verdict, err := u.append(ctx, record)
	if err == nil && verdict.Outcome.Abandoned() && len(u.names) > 0 {
		u.client.Discard(ctx, u.shard, u.names...)
	}
	if err == nil && verdict.Outcome == shard.OverQuota {
		err = errors.New("the dataset has as many summaries as it may")
	}
	return err == nil && verdict.Outcome == shard.Applied, err
}

// isOutdated reports whether what the job has read may have been erased since, and left the disks.
// Its blobs would only put that back there until their record was judged void.
func (t *task) isOutdated(blocks []*shard.Block, position logtypes.Position) bool {
	now, _ := t.current()
	return now.HasRetiredAfter(position) || slices.ContainsFunc(blocks, func(b *shard.Block) bool { return now.Block(b.ID) == nil })
}

func (t *task) saveSummary(ctx context.Context, job *plan.SummaryJob, made shard.Summary, data []byte, removed *block.Block) (err error) {
	counted := t.snap.Position
	if removed != nil {
		counted = made.Position
	}
	if t.isOutdated(job.Blocks, counted) {
		t.metrics.summaries.WithLabelValues(voided).Inc()
		return nil
	}
	out := uploads{task: t}
	made.Blob, err = out.add(ctx, data)
	if err != nil {
		return err
	}
	if removed != nil {
		made.Removed = make([]shard.Removal, 1)
		made.Removed[0], err = out.addRemoval(ctx, removed)
		if err != nil {
			return err
		}
	}
	saved, err := out.commit(ctx, &shard.SaveSummary{Dataset: t.dataset, Summary: made, Replaces: blobsOf(job.Replaces)})
	switch {
	case saved && len(job.Sources) > 0:
		t.metrics.summaries.WithLabelValues(merged).Inc()
	case saved:
		t.metrics.summaries.WithLabelValues(built).Inc()
	case err == nil:
		t.metrics.summaries.WithLabelValues(voided).Inc()
	}
	t.metrics.summaryBytesWritten.Add(float64(len(data)))
	return err
}

func blobsOf(summaries []*shard.Summary) (blobs []shard.BlobID) {
	for _, s := range summaries {
		blobs = append(blobs, s.Blob)
	}
	return blobs
}

func (t *task) dropSummaries(ctx context.Context, summaries ...*shard.Summary) error {
	_, err := t.append(ctx, &shard.DropSummaries{Dataset: t.dataset, Blobs: blobsOf(summaries)})
	return err
}
