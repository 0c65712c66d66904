package scan

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Compaction rewrites blocks, and deleting one user touches nearly every large
// one. This file carries pieces through both without scanning their rows again.

// maxHeirs bounds the rewritten blocks that are remembered. A compaction of more
// than maxHeirInputs is of fresh blocks, which have no pieces of their own.
const (
	maxHeirs      = 1 << 16
	maxHeirInputs = 64
)

type heirKey struct {
	shard order.Shard
	id    shard.BlockID
}

// NoteHeir remembers which block a compaction wrote, if that is the record that has
// just changed a shard's catalog.
func (s *Scanner) NoteHeir(id order.Shard, c *shard.Catalog, record shard.Record) {
	r, ok := record.(*shard.Compaction)
	if !ok || len(r.Outputs) != 1 || len(r.Inputs) > maxHeirInputs {
		return
	}
	if blocks := c.Dataset(r.Dataset).Blocks; len(blocks) > 0 {
		if b := blocks[len(blocks)-1]; b.Blob == r.Outputs[0].Blob {
			for _, input := range r.Inputs {
				s.heirs.Put(heirKey{id, input}, shelf.Heir{Block: b, Stamp: r.Stamp, Inputs: len(r.Inputs)}, 1)
			}
		}
	}
}

// inherit returns the piece with heirs in place of its blocks that have gone, or
// nil if one has none.
func (s *Scanner) inherit(v *View, p *shelf.Piece) *shelf.Piece {
	members := slices.Clone(p.Members)
	for i, m := range members {
		for v.Block(m.ID) == nil {
			heir, ok := s.heirs.Get(heirKey{v.Shard, m.ID})
			if !ok {
				return nil
			}
			if m, ok = heir.Inherit(m); !ok {
				return nil
			}
		}
		members[i] = m
	}
	return p.With(members, p.Result)
}

// reunite merges the pieces of blocks that were merged, where each of those has one.
// It returns the others of the stale pieces, followed by the new ones, which it shelves.
func (r *run) reunite(ctx context.Context, v *View, stale []*shelf.Piece) ([]*shelf.Piece, error) {
	families := map[shelf.Heir][]*shelf.Piece{}
	for _, p := range stale {
		if m := p.Members[0]; len(p.Members) == 1 && m.Whole && v.Block(m.ID) == nil {
			if heir, ok := r.heirs.Get(heirKey{v.Shard, m.ID}); ok && heir.Inputs > 1 {
				families[heir] = append(families[heir], p)
			}
		}
	}
	for heir, family := range families {
		members := make([]shelf.Member, len(family))
		for i, p := range family {
			members[i] = p.Members[0]
		}
		m, ok := heir.Inherit(members...)
		if !ok || !r.Plan.Range.Covers(m.Within.Min, m.Within.Max) {
			continue
		}
		p, err := r.merge(ctx, family)
		if err != nil {
			return nil, err
		}
		p.Members, p.Level, p.Rank, p.Final = []shelf.Member{m}, heir.Level, 0, false
		r.Shelf.Change(v.Shard, family, []*shelf.Piece{p})
		stale = append(slices.DeleteFunc(slices.Clone(stale), func(p *shelf.Piece) bool { return slices.Contains(family, p) }), p)
	}
	return stale, nil
}

// A loss is what deletes have taken from a member.
type loss struct {
	was shelf.Member
	// The rest is set, with found, if the rows are few enough to take out.
	found bool
	is    shelf.Member
	gone  *engine.Frozen // nil if no row went
}

// mend replaces pieces with ones that are current in the view, where it can. It
// returns those that it could not, and leaves them on the shelf.
func (r *run) mend(ctx context.Context, v *View, stale []*shelf.Piece) (spoiled []*shelf.Piece, err error) {
	if stale, err = r.reunite(ctx, v, stale); err != nil {
		return nil, err
	}
	var old, mended, behind, successors []*shelf.Piece
	for _, p := range stale {
		next := r.inherit(v, p)
		if next == nil {
			spoiled = append(spoiled, p)
			continue
		}
		switch shelf.FitOf(next, &v.Dataset, sql.AllTime) {
		case shelf.Current:
			old, mended = append(old, p), append(mended, next)
		case shelf.Behind:
			behind, successors = append(behind, p), append(successors, next)
		default:
			spoiled = append(spoiled, p)
		}
	}
	defer func() {
		r.Shelf.Change(v.Shard, old, mended)
		r.kept = r.kept || len(mended) > 0
		r.mended.Add(int64(len(mended)))
	}()
	if len(behind) == 0 {
		return spoiled, nil
	}
	losses, err := r.findLosses(ctx, v, successors)
	if err != nil {
		return nil, err
	}
	slot, gone := r.CPU.Slot(), r.shared.NewPartial(r.Memory)
	defer slot.Release()
	defer gone.Release()
	for i, p := range successors {
		if err := slot.Yield(ctx); err != nil {
			return nil, err
		}
		if next := r.without(v, p, losses, gone); next != nil {
			old, mended = append(old, behind[i]), append(mended, next)
		} else {
			spoiled = append(spoiled, behind[i])
		}
		gone.Reset()
	}
	return spoiled, nil
}

// findLosses has an entry for each member that is behind the view.
func (r *run) findLosses(ctx context.Context, v *View, pieces []*shelf.Piece) (map[shelf.Member]*loss, error) {
	losses, byBlock := map[shelf.Member]*loss{}, map[*shard.Block][]*loss{}
	for _, p := range pieces {
		for _, m := range p.Members {
			if b := v.Block(m.ID); shelf.LastDelete(&v.Dataset, b) > m.Through && losses[m] == nil {
				losses[m] = &loss{was: m}
				byBlock[b] = append(byBlock[b], losses[m])
			}
		}
	}
	var tasks []task
	for _, b := range slices.SortedFunc(maps.Keys(byBlock), func(a, b *shard.Block) int { return cmp.Compare(b.ID, a.ID) }) {
		tasks = append(tasks, task{view: v, Gap: shelf.Gap{Block: b, Within: shelf.Times(b)}, losses: byBlock[b]})
	}
	// A block that cannot be read leaves its losses unfound, and is met again as a gap.
	side := r.aside(stocking)
	return losses, side.do(ctx, tasks)
}

// without returns the piece less its members' losses, or nil if there is no telling.
func (r *run) without(v *View, p *shelf.Piece, losses map[shelf.Member]*loss, gone *engine.Partial) *shelf.Piece {
	members := slices.Clone(p.Members)
	// Deletes after both of these are new to the piece, and apply to all of its blocks.
	seen, stamp := members[0].Through, order.Position(0)
	for i, m := range members {
		seen, stamp = min(seen, m.Through), max(stamp, v.Block(m.ID).Stamp)
		if l := losses[m]; l != nil {
			if !l.found || l.gone != nil && gone.MergeFrozen(*l.gone) != nil {
				return nil
			}
			members[i] = l.is
		}
	}
	var deletes []*sql.Condition
	for _, d := range v.Deletes {
		if d.Position > max(seen, stamp) {
			if c, err := r.condition(d); err == nil {
				deletes = append(deletes, c)
			}
		}
	}
	result, ok := r.shared.Without(p.Result, gone, deletes, p.Span())
	if !ok {
		return nil
	}
	return p.With(members, result)
}

// weighLosses fills in a task's losses. Its deletes must have been applied.
func (w *worker) weighLosses(ctx context.Context, t *task) error {
	for _, l := range t.losses {
		if t.hidden.count > l.was.Hidden {
			if t.hidden.many != nil {
				continue
			}
			rows, err := w.newlyHidden(ctx, t, l.was.Hidden)
			if err != nil {
				return err
			}
			gone, err := w.resultOf(ctx, engine.Block{Header: rows.Header, Columns: rows}, shelf.Gap{Within: l.was.Within})
			if err != nil {
				return err
			}
			l.gone = &gone
		}
		l.found, l.is = true, t.hidden.member(shelf.Gap{Block: t.Block, Within: l.was.Within})
	}
	return nil
}

// hiddenCopy is some fields of the rows that the latest deletes hid in a block.
type hiddenCopy struct {
	fields []string // sorted
	rows   *block.Block
}

// newlyHidden returns the task's hidden rows, after so many, as a block of their own.
// The first of a party to want them copies them for all.
func (w *worker) newlyHidden(ctx context.Context, t *task, after uint32) (*block.Block, error) {
	tag := cache.Tag{Digest: sha256.Sum256(fmt.Append(nil, "hidden rows ", after)), Serial: uint64(t.hidden.count)}
	fields := append(slices.Clone(w.Plan.Fields), w.company...)
	if c, ok := t.entry.Derived(tag).(*hiddenCopy); ok {
		lacked := func(name string) bool { _, has := slices.BinarySearch(c.fields, name); return !has }
		if !slices.ContainsFunc(w.Plan.Fields, lacked) {
			return c.rows, nil
		}
		if w.company != nil {
			t.entry.Forget(tag)
		}
	}
	slices.Sort(fields)
	fields = slices.Compact(fields)
	w.slot.Release()
	picking, err := t.reader.FetchRows(w.source.ctx, w.store,
		slices.Sorted(slices.Values(t.hidden.few[after:])), appendColumns(nil, t.reader.Header(), fields))
	if err := w.slot.Acquire(ctx); err != nil {
		return nil, err
	}
	var rows *block.Block
	if err == nil {
		rows, err = picking.Block()
	}
	if err != nil {
		return nil, unreadable{err}
	}
	const perField, perValue = 256, 16
	t.entry.Keep(tag, &hiddenCopy{fields, rows}, len(fields)*(perField+perValue*rows.Header.Rows)+int(rows.Header.Bytes))
	return rows, nil
}
