package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// task is the work on one part.
type task struct {
	Part
	index int // among the run's parts

	// The rest is set by prepare.
	entry *blockcache.Block
	// reader is for the whole block, and narrowed, once that is open, for the part.
	reader, narrowed blockcache.Reader
	hidden           *hiddenRows
	// pending are the deletes that hidden does not cover yet.
	pending []shard.Predicate
	// newlyHidden has the rows that are first hidden by a delete above the snapshot's position.
	newlyHidden []uint32
	// vector is the block's deletion vector, once it has been fetched.
	vector replay.Matches
	// announced is nil unless rows were fetched ahead for the last of its deletes.
	announced *announcedRows
	// missed is the pending deletes that are known to match no row.
	missed []logtypes.Position
	aim
	// readAhead is what was reserved for fetching the block.
	readAhead int64
}

func tasksOf(parts []Part) []task {
	tasks := make([]task, len(parts))
	for i, p := range parts {
		tasks[i] = task{Part: p, index: i}
	}
	return tasks
}

// rowsToRead guesses how many rows scanning a task's part goes through.
func (t *task) rowsToRead() int64 {
	switch h := t.reader.Header(); {
	case t.chosen > 0:
		return min(int64(t.chosen), t.Rows())
	case h != nil && h.Sorted:
		return t.evenRows()
	}
	return t.Rows()
}

// prepare finds out what the cache has for a task, and reports whether that is
// all that it is likely to need.
func (r *run) prepare(ctx context.Context, t *task) (ready bool) {
	if scope := (blockcache.Scope{Dataset: r.Dataset, Shard: t.Snapshot.Shard}); r.group == nil || r.group.Scope != scope {
		r.group = r.cache.Group(scope)
	}
	t.entry = r.group.Block(t.Block, t.Snapshot.Position)
	r.recallHidden(t)
	if r.findsNewlyHidden {
		t.recallAnnounced()
	}
	t.reader = t.entry.Reader()
	t.reader.Reuse = r.reuse()
	if t.reader.Header() == nil || r.aim(ctx, t, nil) != nil || t.ruledOut || t.wantsVector() {
		return false
	}
	if t.reader.Whole() {
		return true
	}
	return hasAll(t.reader.Has, r.deleteColumns(t)) && hasAll(t.narrowed.Has, r.partColumns(t))
}

func (r *run) reuse() blockcache.Reuse {
	switch {
	case r.ReadOnce:
		return blockcache.Never
	case r.poured:
		return blockcache.Undecoded
	case r.inPassing:
		return blockcache.Briefly
	}
	return blockcache.Perhaps
}

// aim is task.narrow, for the rows that the run is after.
func (r *run) aim(ctx context.Context, t *task, store blockcache.Getter) error {
	if r.visit == nil {
		return t.narrow(ctx, r.Plan, store)
	}
	err := t.narrow(ctx, nil, store)
	t.ruledOut = r.findsNewlyHidden && !slices.ContainsFunc(t.pending, func(d shard.Predicate) bool {
		if d.Position <= t.Snapshot.Position {
			return false
		}
		c, err := r.criterion(d)
		return err != nil || c.MayMatch(t.reader.Header())
	})
	return err
}

func hasAll(has func(column int) bool, columns []int) bool {
	return !slices.ContainsFunc(columns, func(i int) bool { return !has(i) })
}

// deleteColumns lists what the pending deletes read, which they read whole.
func (r *run) deleteColumns(t *task) (columns []int) {
	header := t.reader.Header()
	for d := range t.unsearched {
		c, err := r.criterion(d)
		if err != nil || !c.MayMatch(header) || slices.Contains(t.missed, d.Position) {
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

// partColumns lists what scanning the part is likely to read. Anything else, such as
// the fields of a *, is fetched when the engine asks for it.
func (r *run) partColumns(t *task) []int {
	if r.columns != nil {
		return r.columns(t)
	}
	if t.absent != nil {
		return nil
	}
	return engine.AppendColumns(nil, r.Plan, engine.Block{Header: t.reader.Header(), Hits: t.hits}, t.Within)
}

func appendColumns(columns []int, header *block.Header, fields []string) []int {
	for _, name := range fields {
		columns = (&engine.Block{Header: header}).AppendFieldColumns(columns, name)
	}
	return columns
}
