package scan

import (
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// task is one block to evaluate.
type task struct {
	view  *View
	meta  *shard.Block
	entry *cache.Block
	// window is the plan's range, less what has expired in this block.
	window sql.Range

	// The rest is set by prepare.
	reader cache.Reader
	hidden hiddenRows
	// pending are the deletes that hidden does not cover yet.
	pending []shard.Predicate
	// known is the block's cached result under hidden, if there is one.
	known *engine.Frozen
	// absent has a string that the plan needs and the block lacks, if one is known.
	absent []engine.Needle
	// readAhead is what was reserved for fetching the block.
	readAhead int64
}

// tasks lists the blocks that may have rows in the plan's range.
func (r *run) tasks(views []View) (tasks []task) {
	for i := range views {
		v := &views[i]
		var group *cache.Group
		for _, b := range v.Blocks {
			window := r.Plan.Range
			if v.ExpiredIn(b) {
				window = window.Intersect(sql.Range{Min: int64(v.Expiry.Before), Max: math.MaxInt64})
			}
			if !window.Overlaps(int64(b.MinTime), int64(b.MaxTime)) {
				continue
			}
			if group == nil {
				group = r.cache.Group(cache.Scope{Dataset: r.Dataset, Shard: v.Shard})
			}
			tasks = append(tasks, task{view: v, meta: b, entry: group.Block(b, v.Position), window: window})
		}
	}
	return tasks
}

// prepare finds out what the cache has for a task, and reports whether that is
// all that it is likely to need.
func (r *run) prepare(t *task) (ready bool) {
	t.hidden, t.pending = knownHidden(t.entry, t.view.DeletesFor(t.meta))
	t.known, _ = r.lookUp(t, whole(t))
	if t.known != nil && len(t.pending) == 0 {
		return true
	}
	t.reader = t.entry.Reader()
	if t.reader.Header() == nil {
		return false
	}
	return t.reader.Whole() || !slices.ContainsFunc(r.columns(t), func(i int) bool { return !t.reader.Has(i) })
}

// columns lists what a task is likely to read. Anything else, such as the
// fields of a *, is fetched when the engine asks for it.
func (r *run) columns(t *task) (columns []int) {
	header := t.reader.Header()
	for _, d := range t.pending {
		c, err := r.condition(d)
		if err != nil || !c.Range.Overlaps(header.MinTime, header.MaxTime) {
			continue
		}
		if !c.Range.Covers(header.MinTime, header.MaxTime) {
			columns = append(columns, block.TimeColumn)
		}
		for _, name := range c.Fields {
			for i, end := header.Find(name); i < end; i++ {
				columns = append(columns, i)
			}
		}
	}
	// Most deletes miss most blocks, which leaves a known result good.
	if t.known == nil && t.absent == nil {
		columns = engine.AppendColumns(columns, r.Plan, engine.Block{Header: header}, t.window)
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}
