package scan

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This file reads rows for a caller that has many plans to run over them. Its jobs need no
// Plan, and its fields are as block.Gather takes them.

// decoded is some of a block's columns, by index.
type decoded struct {
	indexes []int
	columns []*block.Column
}

func (d *decoded) Column(i int) (*block.Column, error) {
	at, loaded := slices.BinarySearch(d.indexes, i)
	if !loaded {
		return nil, errors.New("a column was wanted that had not been loaded")
	}
	return d.columns[at], nil
}

// matching returns the columns of time and of some fields, ascending.
func matching(h *block.Header, fields []string) []int {
	columns := []int{block.TimeColumn}
	for _, field := range fields {
		for i, end := h.Match(field); i < end; i++ {
			columns = append(columns, i)
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// Load returns each part's block with time and some fields decoded, and with its hidden
// rows. Its columns may hold rows outside the part. They stay charged to the job's memory.
func (s *Scanner) Load(ctx context.Context, job *Job, parts []Part, fields []string) (blocks []engine.Block, bytes int64, err error) {
	blocks = make([]engine.Block, len(parts))
	var charged atomic.Int64
	err = s.newRun(job, nil).load(ctx, parts, fields, func(_ context.Context, part int, b engine.Block, size int64) error {
		blocks[part] = b
		charged.Add(size)
		return job.Memory.Grow(size)
	})
	return blocks, charged.Load(), err
}

// Each is Load for a caller that is done with one block before it needs the next. It calls visit for one part at a time, in any
// order, with a processor and a context that takes turns at it. The block's memory is then used again.
func (s *Scanner) Each(ctx context.Context, job *Job, parts []Part, fields []string, visit func(ctx context.Context, part int, b engine.Block) error) error {
	r := s.newRun(job, nil)
	r.workers, r.borrows = 1, true
	return r.load(ctx, parts, fields, func(ctx context.Context, part int, b engine.Block, size int64) error {
		defer func() { _ = job.Memory.Grow(-size) }() // Shrinking cannot fail.
		if err := job.Memory.Grow(size); err != nil {
			return err
		}
		return visit(ctx, part, b)
	})
}

func (r *run) load(ctx context.Context, parts []Part, fields []string, visit func(ctx context.Context, part int, b engine.Block, size int64) error) error {
	r.columns = func(t *task) []int { return matching(t.reader.Header(), fields) }
	r.visit = func(ctx context.Context, w *worker, t *task) error {
		indexes, size := r.columns(t), 0
		d := &decoded{indexes, make([]*block.Column, len(indexes))}
		for n, i := range indexes {
			c, err := w.source.Column(i)
			if err != nil {
				return err
			}
			d.columns[n], size = c, size+c.Size()
		}
		b := w.source.block(t.hidden.set(t.Block))
		b.Columns = d
		return visit(ctx, t.index, b, int64(size))
	}
	return r.visitAll(ctx, tasksOf(parts))
}

// Hidden is the rows of a block that some deletes hid.
type Hidden struct {
	Count int
	// Rows has time and the fields that were asked for. It is nil if there are none, or
	// if they are so many that scanning the others is about as quick as subtracting them.
	Rows *block.Block
}

// NewlyHidden returns, for each part, the rows of its whole block that are hidden by the deletes
// which its snapshot lists above its own position, and by none of the others.
func (s *Scanner) NewlyHidden(ctx context.Context, job *Job, parts []Part, fields []string) ([]Hidden, error) {
	found := make([]Hidden, len(parts))
	r := s.newRun(job, nil)
	r.columns = func(*task) []int { return nil }
	r.findsNewlyHidden = true
	r.visit = func(_ context.Context, w *worker, t *task) (err error) {
		h := &found[t.index]
		h.Count = len(t.newlyHidden)
		if !worthSubtracting(h.Count, t.Block) {
			return nil
		}
		slices.Sort(t.newlyHidden)
		columns := matching(t.reader.Header(), fields)
		h.Rows = t.takeAnnounced(t.newlyHidden, columns)
		if h.Rows == nil {
			h.Rows, err = w.source.pick(t.newlyHidden, columns)
		}
		return err
	}
	return found, r.visitAll(ctx, slices.DeleteFunc(tasksOf(parts), task.isMissed))
}

func worthSubtracting(rows int, from *shard.Block) bool {
	const most, always = 16, 4096
	return rows > 0 && rows <= max(int(from.Rows)/most, always)
}

// isMissed reports whether the log alone shows that no delete above the snapshot's position hides a row of the block.
func (t task) isMissed() bool {
	h := replay.Hider{Block: t.Block}
	return !slices.ContainsFunc(t.Snapshot.DeletesFor(t.Block), func(d shard.Predicate) bool {
		_, known := h.Saved(&d) // which without a vector means none
		return d.Position > t.Snapshot.Position && !known
	})
}

// visitAll runs the tasks, and returns any block's failure as an error.
func (r *run) visitAll(ctx context.Context, tasks []task) error {
	r.inPassing = true
	err := r.do(ctx, tasks)
	for s, f := range r.failures {
		err = errors.Join(err, &BlockError{s, f})
	}
	return err
}

// BlockError says which block of a shard could not be read.
type BlockError struct {
	Shard logtypes.Shard
	Failure
}

func (e *BlockError) Error() string { return e.Err.Error() }
func (e *BlockError) Unwrap() error { return e.Err }

// IsLasting reports whether an error of Load would most likely come again.
func IsLasting(err error) bool {
	return errors.Is(err, budget.ErrTooLarge) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, blob.ErrDamaged) || errors.Is(err, block.ErrDamaged)
}

// DropColumns takes the decoded columns of blocks that will seldom be read again out of the cache.
func (s *Scanner) DropColumns(id shard.DatasetID, parts []Part) {
	for _, p := range parts {
		s.cache.Group(blockcache.Scope{Dataset: id, Shard: p.Snapshot.Shard}).Block(p.Block, p.Snapshot.Position).DropDecoded()
	}
}
