package scan

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/query/shelf"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// conditionBytes bounds the text of the delete conditions that are kept parsed.
	conditionBytes = 1 << 20
	// With more deletes than these to apply to a block, it is cheaper to decode
	// their column once, and to fetch it without asking its filter.
	maxSearches = 4
	maxProbes   = 8
)

type conditionKey struct {
	tenant shard.TenantID
	where  string
}

// hiddenRows is the rows of a block that deletes up to a position hide. It is
// immutable. Expiry has no part in it, as that only narrows the time range.
type hiddenRows struct {
	through order.Position
	count   uint32
	// few lists the rows by the first delete that hid them, so a list for an
	// earlier position is the start of this one. many is in its place once they
	// are more than maxFew.
	few  []uint32
	many engine.RowSet
}

var noneHidden = &hiddenRows{}

// maxFew is where a list gets larger than a set, and about where scanning the
// other rows again is as quick as taking these out of results.
func maxFew(b *shard.Block) uint32 { return max(b.Rows/32, 64) }

func (h *hiddenRows) set(b *shard.Block) engine.RowSet {
	return h.many.With(int(b.Rows), h.few)
}

// member describes what is left of a gap's rows.
func (h *hiddenRows) member(g shelf.Gap) shelf.Member {
	return shelf.Member{ID: g.Block.ID, Within: g.Within, Whole: g.Whole(), Through: h.through, Rows: g.Block.Rows, Hidden: h.count}
}

// hiddenTag has a zero digest, which no other tag has.
func hiddenTag(through order.Position) cache.Tag { return cache.Tag{Serial: uint64(through)} }

// knownHidden returns the cached rows for the longest run of deletes that has
// them, and the deletes after that run.
func knownHidden(entry *cache.Block, deletes []shard.Predicate) (*hiddenRows, []shard.Predicate) {
	for i, d := range slices.Backward(deletes) {
		if h, ok := entry.Derived(hiddenTag(d.Position)).(*hiddenRows); ok {
			return h, deletes[i+1:]
		}
	}
	return noneHidden, deletes
}

// applyPending brings t.hidden up to the view's position.
func (w *worker) applyPending(ctx context.Context, t *task) error {
	// Panels come in bunches, so another may have done it since prepare looked.
	if t.hidden, t.pending = knownHidden(t.entry, t.view.DeletesFor(t.Block)); len(t.pending) == 0 {
		return nil
	}
	h, set := *t.hidden, t.hidden.set(t.Block)
	h.few = slices.Clip(h.few)
	for _, d := range t.pending {
		before := set
		var err error
		if set, err = w.hide(ctx, t, before, d); err != nil {
			return err
		}
		switch count := uint32(set.Count()); {
		case count > maxFew(t.Block):
			h.count, h.few, h.many = count, nil, set
		case count > h.count:
			h.count, h.few = count, appendAdded(h.few, before, set)
		}
		h.through = d.Position
	}
	t.entry.Keep(hiddenTag(h.through), &h, 4*cap(h.few)+8*len(h.many))
	if t.hidden.through != 0 {
		t.entry.Forget(hiddenTag(t.hidden.through))
	}
	t.hidden, t.pending = &h, nil
	return nil
}

// hide returns the rows that are hidden, with those that a delete matches.
func (w *worker) hide(ctx context.Context, t *task, hidden engine.RowSet, d shard.Predicate) (engine.RowSet, error) {
	c, err := w.condition(d)
	if err != nil || slices.Contains(t.missed, d.Position) {
		return hidden, err
	}
	// A small block's columns are decoded for its queries anyway.
	if needle, ok := engine.SoleNeedle(c, t.reader.Header()); ok && len(t.pending) <= maxSearches+len(t.missed) && !t.reader.Whole() {
		rows, err := w.source.find(needle)
		return hidden.With(int(t.Block.Rows), rows), err
	}
	return engine.Hide(ctx, w.source.block(hidden), c)
}

// probeDeletes lets the delete of a rare string pass over a block without fetching any column.
func (w *wave) probeDeletes(ctx context.Context, t *task) error {
	for _, d := range t.pending[:min(len(t.pending), maxProbes)] {
		c, err := w.condition(d)
		if err != nil {
			continue
		}
		needle, ok := engine.SoleNeedle(c, t.reader.Header())
		if !ok || t.reader.Has(needle.Column) {
			continue
		}
		lacks, err := t.reader.Lacks(ctx, w.store, needle.Column, needle.Text)
		if err != nil {
			return err
		}
		if lacks {
			t.missed = append(t.missed, d.Position)
		}
	}
	return nil
}

// appendAdded appends the rows that after has and before lacks, in order.
func appendAdded(rows []uint32, before, after engine.RowSet) []uint32 {
	for i, word := range after {
		if before != nil {
			word &^= before[i]
		}
		for ; word != 0; word &= word - 1 {
			rows = append(rows, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return rows
}

func (r *run) condition(d shard.Predicate) (*sql.Condition, error) {
	key := conditionKey{r.Dataset.Tenant, d.Where}
	if c, ok := r.conditions.Get(key); ok {
		return c, nil
	}
	c, err := sql.ParseCondition(d.Where)
	if err != nil {
		// Not %w: this must not pass for a mistake in the query.
		return nil, unreadable{fmt.Errorf("the delete at position %d cannot be applied: %v", d.Position, err)}
	}
	r.conditions.Put(key, c, len(d.Where)+32)
	return c, nil
}
