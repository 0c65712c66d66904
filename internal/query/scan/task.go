package scan

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// task is one block to evaluate, or one bundle to merge.
type task struct {
	view  *View
	meta  *shard.Block
	entry *cache.Block
	// window is the plan's range, less what has expired in this block.
	window sql.Range
	// rest is set if a bundle has the block's other rows.
	rest bool
	// bundled is how many blocks known stands for, if it is a bundle's result.
	bundled int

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

// tasks lists what there is to do for the rows in the plan's range.
func (r *run) tasks(views []View) (tasks []task) {
	for i := range views {
		v := &views[i]
		picked, taken := r.pick(v, r.Shelf.get(v.Shard).bundles)
		for _, b := range picked {
			tasks = append(tasks, task{view: v, meta: v.Block(b.members[0].id), known: &b.result, bundled: len(b.members)})
		}
		tasks = r.appendBlocks(tasks, v, taken)
	}
	return tasks
}

// appendBlocks adds tasks for the rows in range that bundles have not taken.
func (r *run) appendBlocks(tasks []task, v *View, taken []*member) []task {
	var group *cache.Group
	add := func(b *shard.Block, window sql.Range, rest bool) {
		if !window.Overlaps(int64(b.MinTime), int64(b.MaxTime)) {
			return
		}
		if group == nil {
			group = r.group(v)
		}
		tasks = append(tasks, task{view: v, meta: b, entry: group.Block(b, v.Position), window: window, rest: rest})
	}
	for i, b := range v.Blocks {
		window := windowIn(v, b, r.Plan.Range)
		if taken == nil || taken[i] == nil {
			add(b, window, false)
			continue
		}
		for _, part := range taken[i].outside(window) {
			add(b, part, true)
		}
	}
	return tasks
}

func (r *run) group(v *View) *cache.Group {
	return r.cache.Group(cache.Scope{Dataset: r.Dataset, Shard: v.Shard})
}

// prepare finds out what the cache has for a task, and reports whether that is
// all that it is likely to need.
func (r *run) prepare(t *task) (ready bool) {
	if t.bundled > 0 {
		return true
	}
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
