package compactor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/summary"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// maxRereadRows bounds the rows that a merge reads again, for the tables that its sources were too small to keep.
const maxRereadRows = 1 << 28

// unreadableSummary is the error of a job that has met a summary with a lost or damaged blob. The summary is dropped, and then made anew.
type unreadableSummary struct {
	summary *shard.Summary
	err     error
}

func (u *unreadableSummary) Error() string { return "a summary can't be read: " + u.err.Error() }

// readOf reads one of a summary's blobs.
func (t *task) readOf(ctx context.Context, s *shard.Summary, id shard.BlobID) ([]byte, error) {
	data, err := t.cfg.Blobs.Get(ctx, id.Name(t.shard), 0, blob.ToEnd)
	if writer.IsLoss(err) {
		err = &unreadableSummary{s, err}
	}
	return data, err
}

// removedBy opens some of a summary's removals.
func (t *task) removedBy(ctx context.Context, s *shard.Summary, removals []shard.Removal) (blocks []*block.Block, _ error) {
	for _, r := range removals {
		data, err := t.readOf(ctx, s, r.Blob)
		if err != nil {
			return nil, err
		}
		b, err := block.Open(data)
		if err == nil && b.Rows != int(r.Rows) {
			err = block.ErrDamaged
		}
		if err != nil {
			return nil, &unreadableSummary{s, err}
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

func rangeOf(times shard.Interval) sql.Range {
	return sql.Range{Min: int64(times.From), Max: int64(times.To) - 1}
}

// building is a summary that is being made.
type building struct {
	*task
	job     *plan.SummaryJob
	builder *summary.Builder
	// removed has the rows that the sources' tables count and deletes hide.
	removed []block.MergeInput
}

// summarize does a job, and saves its summary.
func (t *task) summarize(ctx context.Context, job *plan.SummaryJob, tables summary.Set) error {
	err := t.build(ctx, job, tables)
	if writer.IsLoss(err) && t.isOutdated(job.Blocks, t.snap.Position) {
		return errRemoved // It was collected, rightly.
	}
	return err
}

func (t *task) build(ctx context.Context, job *plan.SummaryJob, tables summary.Set) error {
	made := shard.Summary{Set: job.Set.ID, Times: job.Times, Through: t.snap.Position}
	if len(job.Sources) > 0 {
		// The blocks are read as the sources saw them, and the result is corrected for later deletes as a whole.
		if later := t.snap.DeletesAfter(job.Sources[0]); len(later) > 0 {
			made.Through, t.snap.Deletes = later[0].Position-1, t.snap.Deletes[:len(t.snap.Deletes)-len(later)]
		}
	}
	made.Position = made.Through
	for _, s := range job.Sources {
		made.Rows += s.Rows
		if len(s.Removed) > 0 {
			made.Position = min(made.Position, s.Position)
		}
	}
	b := building{
		task: t, job: job,
		builder: summary.NewBuilder(tables, rangeOf(job.Times), int64(job.ExpectedRows), t.cfg.Hurry),
	}
	b.builder.MostBytes, b.builder.MostMemory = job.MostBytes, t.keeper.jobBytes
	for _, s := range job.Sources {
		if err := b.addSource(ctx, s, made.Rows <= maxRereadRows); err != nil {
			return err
		}
	}
	for _, listed := range job.Blocks {
		parts := job.Unsummarized(listed)
		if err := b.addBlock(ctx, listed, parts, b.builder.AddBlock); err != nil {
			return err
		}
		for _, part := range parts {
			rows := plan.RowsIn(listed, part)
			made.Rows += rows
			t.metrics.summarizedRows.Add(float64(rows))
		}
		made.Blocks = append(made.Blocks, listed.ID)
	}
	var data []byte
	var removed *block.Block
	err := t.yielding(ctx, 0, func() (err error) {
		var headerBytes int
		data, headerBytes, err = b.builder.Finish()
		made.Bytes, made.HeaderBytes = uint32(len(data)), uint32(headerBytes)
		if err == nil {
			removed, err = joinRows(b.removed)
		}
		return err
	})
	if err != nil {
		return err
	}
	return t.saveSummary(ctx, job, made, data, removed)
}

// addSource merges a summary. If that lacks a table, its rows may be read again for it.
func (b *building) addSource(ctx context.Context, s *shard.Summary, mayReread bool) error {
	data, err := b.readOf(ctx, s, s.Blob)
	if err != nil {
		return err
	}
	removed, err := b.removedBy(ctx, s, s.Removed)
	if err != nil {
		return err
	}
	for _, rows := range removed {
		b.removed = append(b.removed, block.MergeInput{Block: rows})
	}
	var complete bool
	err = b.yielding(ctx, 0, func() (err error) {
		complete, err = b.builder.AddSummary(ctx, data)
		if err != nil && ctx.Err() == nil {
			return &unreadableSummary{s, err}
		}
		return err
	})
	if err != nil || complete || !mayReread {
		return err
	}
	b.metrics.rereadRows.Add(float64(s.Rows))
	for _, id := range s.Blocks {
		if err := b.addBlock(ctx, b.snap.Block(id), []shard.Interval{s.Times}, b.builder.AddLacking); err != nil {
			return err
		}
	}
	for _, rows := range removed {
		in := engine.Block{Header: rows.Header, Columns: rows}
		if err := b.yielding(ctx, 0, func() error { return b.builder.AddLacking(ctx, in, rangeOf(s.Times)) }); err != nil {
			return err
		}
	}
	b.builder.Supplied()
	return nil
}

// addBlock gives add a block's visible rows in some parts of the cell.
func (b *building) addBlock(ctx context.Context, listed *shard.Block, parts []shard.Interval, add func(context.Context, engine.Block, sql.Range) error) error {
	if len(parts) == 0 {
		return nil
	}
	source, err := replay.OpenBlock(ctx, b.cfg.Blobs, b.shard, listed)
	if err != nil {
		return err
	}
	hidden, err := b.hidden(ctx, listed, source.Header, source)
	delete(b.hiddenRows, listed.ID)
	if err != nil {
		return err
	}
	columns := columnsFor(source.Header, b.job.Set.Fields)
	source, err = source.Prefetch(columns)
	if err != nil {
		return err
	}
	in := b.columnsOf(source.Header, source)
	in.Hidden = hidden
	return b.yielding(ctx, textBytesOf(source.Header, columns), func() (err error) {
		for _, part := range parts {
			err = cmp.Or(err, add(ctx, in, rangeOf(part)))
		}
		return err
	})
}

// columnsFor returns time and the columns of some fields, ascending.
func columnsFor(h *block.Header, fields []string) []int {
	columns := []int{block.TimeColumn}
	for _, field := range fields {
		for first, end := h.Match(field); first < end; first++ {
			columns = append(columns, first)
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

func textBytesOf(h *block.Header, columns []int) (bytes int64) {
	for _, i := range columns {
		bytes += int64(h.Info(i).TextBytes)
	}
	return bytes
}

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
	g, uploading := errgroup.WithContext(ctx)
	g.SetLimit(fetchers)
	for i, name := range u.names {
		g.Go(func() error { return u.cfg.Blobs.Put(uploading, name.Name(u.shard), u.data[i]) })
	}
	if err := g.Wait(); err != nil {
		u.client.DiscardRefused(ctx, u.shard, err, u.names...)
		return false, fmt.Errorf("storing summaries: %w", err)
	}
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
