package scan

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// task is one piece to merge, or else some work on one block: scanning a gap, or
// finding its losses.
type task struct {
	view  *View
	piece *shelf.Piece
	shelf.Gap
	losses []*loss

	// The rest is set by prepare.
	entry *cache.Block
	// reader is for the whole block, and narrowed, once that is open, for the gap.
	reader, narrowed cache.Reader
	hidden           *hiddenRows
	// pending are the deletes that hidden does not cover yet.
	pending []shard.Predicate
	// missed is those of them that are known to match no row.
	missed []order.Position
	// absent has a string that the plan needs and the block lacks, if one is known.
	absent []engine.Needle
	// readAhead is what was reserved for fetching the block.
	readAhead int64
}

// rowsToRead guesses how many rows scanning a task's gap goes through. A few
// stray events stretch a fresh block's times, which then say nothing of that.
func (t *task) rowsToRead() int64 {
	if h := t.reader.Header(); t.Block.Level == 0 && (h == nil || !h.Sorted) {
		return int64(t.Block.Rows)
	}
	return t.Rows()
}

// cover splits a view's rows in the plan's range between the shelf and scanning.
func (r *run) cover(v *View) *shelf.Cover {
	return shelf.NewCover(r.Shelf.Get(v.Shard), r.shared.Fingerprint(), &v.Dataset, r.Plan.Range)
}

// appendTasks lists what there is to do for a cover.
func appendTasks(tasks []task, v *View, c *shelf.Cover) []task {
	for _, p := range c.Pieces {
		tasks = append(tasks, task{view: v, piece: p})
	}
	for gap := range c.Gaps() {
		tasks = append(tasks, task{view: v, Gap: gap})
	}
	return tasks
}

// prepare finds out what the cache has for a task, and reports whether that is
// all that it is likely to need.
func (r *run) prepare(t *task) (ready bool) {
	if t.piece != nil {
		return true
	}
	if scope := (cache.Scope{Dataset: r.Dataset, Shard: t.view.Shard}); r.group == nil || r.group.Scope != scope {
		r.group = r.cache.Group(scope)
	}
	t.entry = r.group.Block(t.Block, t.view.Position)
	t.hidden, t.pending = knownHidden(t.entry, t.view.DeletesFor(t.Block))
	t.reader = t.entry.Reader()
	if t.reader.Header() == nil {
		return false
	}
	if t.narrow(); t.reader.Whole() {
		return true
	}
	return hasAll(&t.reader, r.deleteColumns(t)) && hasAll(&t.narrowed, r.gapColumns(t))
}

func (t *task) narrow() { t.narrowed = t.reader.Within(t.Within.Min, t.Within.Max) }

func hasAll(reader *cache.Reader, columns []int) bool {
	return !slices.ContainsFunc(columns, func(i int) bool { return !reader.Has(i) })
}

// deleteColumns lists what the pending deletes read, which they read whole.
func (r *run) deleteColumns(t *task) (columns []int) {
	header := t.reader.Header()
	for _, d := range t.pending {
		c, err := r.condition(d)
		if err != nil || !c.Range.Overlaps(header.MinTime, header.MaxTime) || slices.Contains(t.missed, d.Position) {
			continue
		}
		if !c.Range.Covers(header.MinTime, header.MaxTime) {
			columns = append(columns, block.TimeColumn)
		}
		columns = appendColumns(columns, header, c.Fields)
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// gapColumns lists what scanning the gap is likely to read. Anything else, such as
// the fields of a *, is fetched when the engine asks for it.
func (r *run) gapColumns(t *task) []int {
	if t.losses != nil || t.absent != nil {
		return nil
	}
	return engine.AppendColumns(nil, r.Plan, engine.Block{Header: t.reader.Header()}, t.Within)
}

func appendColumns(columns []int, header *block.Header, fields []string) []int {
	for _, name := range fields {
		for i, end := header.Find(name); i < end; i++ {
			columns = append(columns, i)
		}
	}
	return columns
}
