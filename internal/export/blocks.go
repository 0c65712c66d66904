package export

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// A row group is whole blocks, up to about this many rows, or bytes as they are stored.
	groupRows  = 512 << 10
	groupBytes = 16 << 20

	concurrentFetches = 8
	fetchTimeout      = time.Minute
	// maxDeleteBytes bounds the parsed conditions that are kept from block to block.
	maxDeleteBytes = 8 << 20
)

// source is a block of a snapshot.
type source struct {
	*shard.Block
	shard    logtypes.Shard
	snapshot *replay.Snapshot
	// piece, unless it is empty, is the rows that are read, as a block of their own.
	piece block.Span
}

// openBlock is a block in memory, and which of its rows are exported.
type openBlock struct {
	*block.Block
	// A row is exported if it is not hidden, and matches. All match if there is no condition.
	hidden, matching engine.RowSet
	filtered         bool
	// Only the rows from first up to but not including end are wanted just now, and count is of those.
	first, end, count int
	// vector is nil if the block has none, or it could not be read. That only means more to search.
	vector replay.Matches
}

func (b *openBlock) rows() iter.Seq[int] {
	return func(yield func(int) bool) {
		for row := b.first; row < b.end; row++ {
			if !b.hidden.Has(row) && (!b.filtered || b.matching.Has(row)) && !yield(row) {
				return
			}
		}
	}
}

// groupLength returns how many of the blocks make the next row group.
func (e *Export) groupLength(blocks []source) int {
	mostBytes := min(groupBytes, e.memory.Limit()/bufferShare)
	var rows, bytes int64
	for i, b := range blocks {
		rows, bytes = rows+int64(b.Rows), bytes+int64(b.Bytes)
		if i > 0 && (blocks[0].isPiece() || b.isPiece() || rows > groupRows || bytes > mostBytes) {
			return i
		}
	}
	return len(blocks)
}

func (e *Export) rowGroups() (n int64) {
	for rest := e.blocks; len(rest) > 0; rest = rest[e.groupLength(rest):] {
		n++
	}
	return n
}

// openAll fetches a group's blocks and selects their rows. It returns with the processor held.
func (e *Export) openAll(ctx context.Context, g group, memory *budget.Account) ([]*openBlock, error) {
	const rowSets, rowsPerByte = 2, 8
	sources := g.blocks
	for _, s := range sources {
		bytes := rowSets * int64(s.Rows) / rowsPerByte
		if !s.isPiece() {
			bytes += int64(s.Bytes)
		}
		if err := memory.Grow(bytes); err != nil {
			return nil, err
		}
	}
	blocks := make([]*openBlock, len(sources))
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(concurrentFetches)
	for i, s := range sources {
		fetches.Go(func() error {
			if s.isPiece() { // The vector numbers the whole block's rows, so it is of no use.
				b, err := e.fetchPiece(fetching, s, memory)
				if err != nil {
					return unreadable(s.shard, err)
				}
				blocks[i] = &openBlock{Block: b, first: g.first, end: min(g.end, b.Rows)}
				return nil
			}
			b, err := e.fetch(fetching, s)
			if err != nil {
				return unreadable(s.shard, err)
			}
			reading, cancel := context.WithTimeout(fetching, fetchTimeout)
			defer cancel()
			blocks[i] = &openBlock{Block: b, first: g.first, end: min(g.end, b.Rows)}
			blocks[i].vector, _ = replay.ReadVector(reading, e.exporter.Blobs, s.shard, s.Block)
			return nil
		})
	}
	if err := fetches.Wait(); err != nil {
		return nil, err
	}
	for i, s := range sources {
		if err := e.slot.Yield(ctx); err != nil {
			return nil, err
		}
		if err := e.selectRows(e.slot.Polite(ctx), s, blocks[i], memory); err != nil {
			return nil, unreadable(s.shard, err)
		}
	}
	return blocks, nil
}

func (e *Export) fetch(ctx context.Context, s source) (*block.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	data, err := e.exporter.Blobs.Get(ctx, s.Blob.Name(s.shard), 0, blob.ToEnd)
	if err != nil {
		return nil, err
	}
	b, err := block.Open(data)
	if err != nil {
		return nil, err
	}
	return b, replay.CheckHeader(b.Header, s.Block)
}

// selectRows applies retention, the deletes and the export's own condition.
func (e *Export) selectRows(ctx context.Context, s source, b *openBlock, memory *budget.Account) (err error) {
	columns := &decodedColumns{from: b.Block, memory: memory.Part()}
	defer columns.memory.Close()
	in := engine.Block{Header: b.Header, Columns: columns}
	if s.snapshot.ExpiredIn(s.Block) {
		expired := &sql.Condition{Range: sql.Range{Max: int64(s.snapshot.Expiry.Before) - 1}}
		in.Hidden, err = engine.Hide(ctx, in, expired)
		if err != nil {
			return err
		}
	}
	listed := *s.Block
	listed.Rows = uint32(b.Rows) // It may be a piece.
	hider := replay.Hider{Block: &listed, Vector: b.vector, Criterion: func(d shard.Predicate) (*engine.Criterion, error) {
		return e.criterion(s.shard, d)
	}}
	in.Hidden, err = hider.Hide(ctx, in, s.snapshot.DeletesFor(s.Block), nil)
	if err != nil {
		return err
	}
	in.Hidden = e.withRepeats(s, in.Hidden)
	b.hidden, b.filtered = in.Hidden, e.where != nil
	if b.filtered {
		b.matching, err = engine.Hide(ctx, in, e.where)
		if err != nil {
			return err
		}
	}
	for range b.rows() {
		b.count++
	}
	return nil
}

type deleteKey struct {
	shard    logtypes.Shard
	position logtypes.Position
}

func (e *Export) criterion(s logtypes.Shard, d shard.Predicate) (*engine.Criterion, error) {
	key := deleteKey{s, d.Position}
	if condition := e.deletes[key]; condition != nil {
		return condition, nil
	}
	condition, err := replay.Criterion(d)
	if err != nil {
		return nil, err
	}
	if e.deletes == nil || e.deleteBytes > maxDeleteBytes {
		e.deletes, e.deleteBytes = map[deleteKey]*engine.Criterion{}, 0
	}
	e.deletes[key] = condition
	e.deleteBytes += condition.Bytes()
	return condition, nil
}

// decodedColumns decodes a column once, however many conditions name it.
type decodedColumns struct {
	from    *block.Block
	memory  *budget.Account
	decoded map[int]*block.Column
}

func (d *decodedColumns) Column(i int) (*block.Column, error) {
	if column := d.decoded[i]; column != nil {
		return column, nil
	}
	column, _, err := decode(d.from, i, d.memory)
	if d.decoded == nil {
		d.decoded = map[int]*block.Column{}
	}
	d.decoded[i] = column
	return column, err
}

// survey finds the blocks that have rows to export, and the types of those rows' fields.
func (e *Export) survey(ctx context.Context) error {
	var candidates []source
	for i, snapshot := range e.snapshots {
		for _, b := range snapshot.Blocks {
			if e.where == nil || e.where.Range.Overlaps(int64(b.MinTime), int64(b.MaxTime)) {
				candidates = append(candidates, source{Block: b, shard: e.shards[i], snapshot: snapshot})
			}
		}
	}
	for len(candidates) > 0 {
		blocks := candidates[:e.groupLength(candidates)]
		candidates = candidates[len(blocks):]
		err := e.withinMemory(ctx, wholeBlocks(blocks), group.pieces, func(g group, memory *budget.Account) error {
			return e.surveyGroup(ctx, g, memory)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// surveyGroup counts no block until it can't fail any more, so that it may be repeated.
func (e *Export) surveyGroup(ctx context.Context, g group, memory *budget.Account) error {
	if g.blocks[0].isPiece() { // It will be read again beside the file's buffers, and the bounds of the row groups before it.
		const spareShare = 16
		if err := memory.Grow(memory.Limit()/spareShare + e.boundsBytes + int64((len(e.fields)+1)*e.pageBytes())); err != nil {
			return err
		}
	}
	blocks, err := e.openAll(ctx, g, memory)
	if err != nil {
		return err
	}
	lengths := map[string]int{}
	for i, b := range blocks {
		if b.count == 0 {
			continue
		}
		if err := noteLengths(lengths, b, g.blocks[i].isPiece(), memory); err != nil {
			return unreadable(g.blocks[i].shard, err)
		}
		if err := e.noteTypes(ctx, b, memory); err != nil {
			return unreadable(g.blocks[i].shard, err)
		}
	}
	for i, b := range blocks {
		if b.count > 0 {
			e.blocks, e.Rows = append(e.blocks, g.blocks[i]), e.Rows+int64(b.count)
		}
	}
	for _, length := range lengths {
		e.boundsBytes += 2 * int64(length)
	}
	return nil
}

// noteLengths raises each field's length to that of its longest string. Unless it must be exact, the average stands in for that.
func noteLengths(lengths map[string]int, b *openBlock, exact bool, memory *budget.Account) error {
	for i := range b.NumColumns() {
		info := b.Info(i)
		if !exact || info.Kind != block.String {
			if info.Entries > 0 {
				lengths[info.Name] = max(lengths[info.Name], info.TextBytes/info.Entries)
			}
			continue
		}
		column, bytes, err := decode(b.Block, i, memory)
		if err != nil {
			return err
		}
		for row := range b.rows() {
			if at, present := column.Index(row); present {
				lengths[info.Name] = max(lengths[info.Name], len(valueAt(column, at).Str()))
			}
		}
		_ = memory.Grow(-bytes) // Shrinking cannot fail.
	}
	return nil
}

// fieldTypes is what a field's exported values have been.
type fieldTypes struct {
	booleans, strings bool
	// integers are within int64, and floats are the other numbers.
	integers, floats bool
	// wideIntegers are those that a float64 cannot hold.
	wideIntegers bool
}

func (e *Export) noteTypes(ctx context.Context, b *openBlock, memory *budget.Account) error {
	room := memory.Limit() - memory.Limit()/bufferShare
	for i := range b.NumColumns() {
		info := b.Info(i)
		if i == block.TimeColumn {
			continue
		}
		// Find now a column that can't be decoded later, while the block can still be cut, or the client told why.
		if int64(b.Bytes)+int64(info.TextBytes) > room {
			return budget.ErrTooLarge
		}
		seen := e.fields[info.Name]
		if seen == nil {
			seen = new(fieldTypes)
		}
		switch {
		case info.Kind == block.String && (seen.strings || b.count == b.Rows):
			seen.strings = true
		case info.Kind == block.Bool && (seen.booleans || b.count == b.Rows):
			seen.booleans = true
		default:
			if err := e.slot.Yield(ctx); err != nil {
				return err
			}
			column, bytes, err := decode(b.Block, i, memory)
			if err != nil {
				return err
			}
			seen.note(b, column)
			_ = memory.Grow(-bytes) // Shrinking cannot fail.
		}
		if *seen != (fieldTypes{}) {
			e.fields[info.Name] = seen
		}
	}
	return nil
}

func (t *fieldTypes) note(b *openBlock, column *block.Column) {
	for row := range b.rows() {
		i, present := column.Index(row)
		if !present {
			continue
		}
		switch v := column.Value(i).(type) {
		case bool:
			t.booleans = true
			return
		case string:
			t.strings = true
			return
		case float64:
			t.floats = true
		case int64:
			t.integers = true
			t.wideIntegers = t.wideIntegers || float64(v) >= 1<<63 || int64(float64(v)) != v
		}
	}
}
