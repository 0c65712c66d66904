package scan

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/replay"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

const (
	// conditionBytes bounds the delete conditions that are kept parsed.
	conditionBytes = 32 << 20
	// With more deletes than these to search a block for, their column is fetched without asking its filter.
	maxProbes = 8
)

// hiddenRows is the rows of a block that deletes up to a position hide. It is
// immutable. Expiry has no part in it, as that only narrows the time range.
type hiddenRows struct {
	through logtypes.Position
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

// hiddenTag has a zero digest, which no other tag has.
func hiddenTag(through logtypes.Position) blockcache.Tag {
	return blockcache.Tag{Serial: uint64(through)}
}

// recallHidden gives a task the cached rows for the longest run of its deletes that has them, and
// leaves the deletes after that run pending. A delete whose own rows are wanted is always left pending.
func (r *run) recallHidden(t *task) {
	deletes := t.Snapshot.DeletesFor(t.Block)
	for i, d := range slices.Backward(deletes) {
		if r.findsNewlyHidden && d.Position > t.Snapshot.Position {
			continue
		}
		if h, ok := t.entry.Derived(hiddenTag(d.Position)).(*hiddenRows); ok {
			t.hidden, t.pending = h, deletes[i+1:]
			return
		}
	}
	t.hidden, t.pending = noneHidden, deletes
}

// hider finds what the task's pending deletes hide.
func (r *run) hider(t *task) *replay.Hider {
	return &replay.Hider{Block: t.Block, Vector: t.vector, Criterion: func(d shard.Predicate) (*engine.Criterion, error) {
		if slices.Contains(t.missed, d.Position) {
			return nil, nil
		}
		return r.criterion(d)
	}}
}

// wantsVector reports whether the block's deletion vector should be fetched.
func (t *task) wantsVector() bool {
	return (&replay.Hider{Block: t.Block, Vector: t.vector}).WantsVector(t.pending)
}

// fetchVector ignores a failure, since the block can be searched instead. It asks the
// store directly, so that a missing vector does not pass for a store that is down.
func (w *wave) fetchVector(ctx context.Context, t *task) {
	if t.wantsVector() {
		ctx, cancel := context.WithTimeout(ctx, w.store.ReadTimeout(int64(t.Block.Vector.Length))/4)
		defer cancel()
		t.vector, _ = replay.ReadVector(ctx, w.store.store, t.Snapshot.Shard, t.Block)
	}
}

// unsearched yields the pending deletes that the block's columns must be searched for.
func (t *task) unsearched(yield func(shard.Predicate) bool) {
	h := replay.Hider{Block: t.Block, Vector: t.vector}
	for i := range t.pending {
		if _, saved := h.Saved(&t.pending[i]); !saved && !yield(t.pending[i]) {
			return
		}
	}
}

// applyPending brings t.hidden up to the snapshot's position.
func (w *worker) applyPending(ctx context.Context, t *task) error {
	// Panels come in bunches, so another may have done it since prepare looked.
	w.recallHidden(t)
	if len(t.pending) == 0 {
		return nil
	}
	h := *t.hidden
	h.few = slices.Clip(h.few)
	set, err := w.hider(t).Hide(ctx, w.source.block(h.set(t.Block)), t.pending, func(d *shard.Predicate, added []uint32) {
		h.through, h.count = d.Position, h.count+uint32(len(added))
		if h.count <= maxFew(t.Block) {
			h.few = append(h.few, added...)
		}
		if w.findsNewlyHidden && d.Position > t.Snapshot.Position {
			t.newlyHidden = append(t.newlyHidden, added...)
		}
	})
	if err != nil {
		return err
	}
	if h.count > maxFew(t.Block) {
		h.few, h.many = nil, set
	}
	t.entry.Keep(hiddenTag(h.through), &h, 4*cap(h.few)+8*len(h.many))
	if t.hidden.through != 0 {
		t.entry.Forget(hiddenTag(t.hidden.through))
	}
	t.hidden, t.pending = &h, nil
	return nil
}

// probeDeletes lets the delete of a rare string pass over a block without fetching any column.
func (w *wave) probeDeletes(ctx context.Context, t *task) error {
	probes := 0
	for d := range t.unsearched {
		probes++
		if probes > maxProbes {
			break
		}
		c, err := w.criterion(d)
		if err != nil || c.Condition == nil || !c.MayMatch(t.reader.Header()) {
			continue
		}
		needle, ok := engine.SoleNeedle(c.Condition, t.reader.Header())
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

func (r *run) criterion(d shard.Predicate) (*engine.Criterion, error) {
	return r.Criterion(r.Dataset.Tenant, d)
}

// Criterion returns a tenant's delete, ready for a search.
func (s *Scanner) Criterion(tenant shard.TenantID, d shard.Predicate) (*engine.Criterion, error) {
	c, err := s.criteria.Of(tenant, d)
	if err != nil {
		return nil, unreadable{err}
	}
	return c, nil
}

// Condition returns a tenant's delete, parsed. One with a long list is parsed again each time.
func (s *Scanner) Condition(tenant shard.TenantID, d shard.Predicate) (*sql.Condition, error) {
	c, err := s.Criterion(tenant, d)
	if err != nil {
		return nil, err
	}
	if c.Condition != nil {
		return c.Condition, nil
	}
	return replay.Condition(d)
}
