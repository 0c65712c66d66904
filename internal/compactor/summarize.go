package compactor

import (
	"cmp"
	"context"
	"errors"
	"slices"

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

// errCramped ends a job that left too little memory for the others of its pass. It is planned again.
var errCramped = errors.New("the summaries of one pass take too much memory together")

// A summaryOrder is a job, and the tables of its set.
type summaryOrder struct {
	*plan.SummaryJob
	tables summary.Set
}

// building is a summary that is being made.
type building struct {
	*task
	job     *plan.SummaryJob
	made    shard.Summary
	builder *summary.Builder
	// removed has the rows that the sources' tables count and deletes hide.
	removed []block.MergeInput
	// err is set once the job has failed, and builder is then nil.
	err error
}

func (b *building) note(err error) {
	if err != nil && b.err == nil {
		b.err, b.builder = err, nil
	}
}

// summarize does some sets' jobs for one cell in one pass over their blocks, and saves the summaries. Their sources must
// await the same deletes. Each job fails for itself.
func (t *task) summarize(ctx context.Context, orders []summaryOrder) []error {
	through := t.snap.Position
	if sources := orders[0].Sources; len(sources) > 0 {
		// The blocks are read as the sources saw them, and the result is corrected for later deletes as a whole.
		if later := t.snap.DeletesAfter(sources[0]); len(later) > 0 {
			through, t.snap.Deletes = later[0].Position-1, t.snap.Deletes[:len(t.snap.Deletes)-len(later)]
		}
	}
	var all []*building
	var blocks []*shard.Block
	for _, order := range orders {
		b := t.newBuilding(order, through)
		for i := 0; i < len(order.Sources) && b.err == nil; i++ {
			b.note(b.addSource(ctx, order.Sources[i], b.made.Rows <= maxRereadRows))
		}
		all, blocks = append(all, b), append(blocks, order.Blocks...)
		t.makeRoomAmong(all)
	}
	slices.SortFunc(blocks, func(a, b *shard.Block) int { return cmp.Compare(a.ID, b.ID) })
	for _, listed := range slices.Compact(blocks) {
		var readers []blockReader
		for _, b := range all {
			if b.err == nil && b.job.Lists(listed) {
				readers = append(readers, b.list(listed))
			}
		}
		t.addBlock(ctx, listed, readers...)
		t.makeRoomAmong(all)
	}
	return sql.Map(all, func(b *building) error {
		if b.err == nil {
			b.note(b.finish(ctx))
		}
		if writer.IsLoss(b.err) && t.isOutdated(b.job.Blocks, t.snap.Position) {
			return errRemoved // It was collected, rightly.
		}
		return b.err
	})
}

func (t *task) newBuilding(order summaryOrder, through logtypes.Position) *building {
	b := &building{
		task: t, job: order.SummaryJob, made: shard.Summary{Set: order.Set.ID, Times: order.Times, Position: through, Through: through},
		builder: summary.NewBuilder(order.tables, rangeOf(order.Times), int64(order.ExpectedRows), t.cfg.Hurry),
	}
	b.builder.MostBytes, b.builder.MostMemory = order.MostBytes, t.keeper.jobBytes
	for _, s := range order.Sources {
		b.made.Rows += s.Rows
		if len(s.Removed) > 0 {
			b.made.Position = min(b.made.Position, s.Position)
		}
	}
	return b
}

// makeRoomAmong ends the later jobs of a pass, rather than have any give up a table that it would have room for alone.
func (t *task) makeRoomAmong(all []*building) {
	taken := 0
	for _, b := range all {
		switch {
		case b.err != nil:
		case taken > 0 && taken+b.builder.Memory() > t.keeper.jobBytes:
			b.note(errCramped)
		default:
			taken += b.builder.Memory()
		}
	}
}

// list adds a block to the summary's, and returns what must be read of it.
func (b *building) list(listed *shard.Block) blockReader {
	parts := b.job.Unsummarized(listed)
	for _, part := range parts {
		rows := plan.RowsIn(listed, part)
		b.made.Rows += rows
		b.metrics.summarizedRows.Add(float64(rows))
	}
	b.made.Blocks = append(b.made.Blocks, listed.ID)
	return blockReader{b, parts, b.builder.AddBlock}
}

func (b *building) finish(ctx context.Context) error {
	var data []byte
	var removed *block.Block
	err := b.yielding(ctx, 0, func() (err error) {
		var headerBytes int
		data, headerBytes, err = b.builder.Finish()
		b.made.Bytes, b.made.HeaderBytes = uint32(len(data)), uint32(headerBytes)
		if err == nil {
			removed, err = joinRows(b.removed)
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.saveSummary(ctx, b.job, b.made, data, removed)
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
		b.addBlock(ctx, b.snap.Block(id), blockReader{b, []shard.Interval{s.Times}, b.builder.AddLacking})
		if b.err != nil {
			return b.err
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

// A blockReader gives add a block's visible rows in some parts of its cell.
type blockReader struct {
	*building
	parts []shard.Interval
	add   func(context.Context, engine.Block, sql.Range) error
}

// addBlock fetches and decodes each column once for all readers, and notes their failures.
func (t *task) addBlock(ctx context.Context, listed *shard.Block, readers ...blockReader) {
	readers = slices.DeleteFunc(readers, func(r blockReader) bool { return len(r.parts) == 0 })
	if len(readers) == 0 {
		return
	}
	var fields []string
	for _, r := range readers {
		fields = append(fields, r.job.Set.Fields...)
	}
	var scratch block.Scratch // Builders keep nothing of a column.
	defer scratch.Release()
	in, textBytes, err := t.openVisible(ctx, listed, fields, &scratch)
	if err == nil {
		err = t.yielding(ctx, textBytes, func() error {
			for n, r := range readers {
				for i := 0; i < len(r.parts) && r.err == nil; i++ {
					if n > 0 {
						t.metrics.sharedRows.Add(float64(plan.RowsIn(listed, r.parts[i])))
					}
					r.note(catchPanic(func() error { return r.add(ctx, in, rangeOf(r.parts[i])) }))
				}
			}
			return nil
		})
	}
	for _, r := range readers {
		r.note(err)
	}
}

// openVisible fetches some fields of a block, and finds its hidden rows.
func (t *task) openVisible(ctx context.Context, b *shard.Block, fields []string, scratch *block.Scratch) (in engine.Block, textBytes int64, _ error) {
	source, err := replay.OpenBlock(ctx, t.cfg.Blobs, t.shard, b)
	if err != nil {
		return in, 0, err
	}
	hidden, err := t.hidden(ctx, b, source.Header, source)
	delete(t.hiddenRows, b.ID)
	if err != nil {
		return in, 0, err
	}
	columns := columnsFor(source.Header, fields)
	source.Scratch = scratch
	source, err = source.Prefetch(columns)
	in = t.columnsOf(source.Header, source)
	in.Hidden = hidden
	return in, textBytesOf(source.Header, columns), err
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
