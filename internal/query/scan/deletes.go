package scan

import (
	"context"
	"fmt"
	"slices"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/query/cache"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// conditionBytes bounds the text of the delete conditions that are kept parsed.
const conditionBytes = 1 << 20

type conditionKey struct {
	tenant shard.TenantID
	where  string
}

// hiddenRows is the rows of a block that deletes up to a position hide. It is
// immutable. Expiry has no part in it, as that only narrows the time range.
type hiddenRows struct {
	through order.Position
	rows    engine.RowSet
	count   int
}

// hiddenTag has a zero digest, which no fingerprint is.
func hiddenTag(through order.Position) cache.Tag { return cache.Tag{Serial: uint64(through)} }

// knownHidden returns the cached rows for the longest run of deletes that has
// them, and the deletes after that run.
func knownHidden(entry *cache.Block, deletes []shard.Predicate) (hiddenRows, []shard.Predicate) {
	for i, d := range slices.Backward(deletes) {
		if h, ok := entry.Derived(hiddenTag(d.Position)).(hiddenRows); ok {
			return h, deletes[i+1:]
		}
	}
	return hiddenRows{}, deletes
}

// applyPending brings t.hidden up to the view's position.
func (w *worker) applyPending(ctx context.Context, t *task) error {
	// Panels come in bunches, so another may have done it since prepare looked.
	if t.hidden, t.pending = knownHidden(t.entry, t.view.DeletesFor(t.meta)); len(t.pending) == 0 {
		return nil
	}
	rows := t.hidden.rows
	for _, d := range t.pending {
		c, err := w.condition(d)
		if err == nil {
			rows, err = engine.Hide(ctx, w.source.block(rows), c)
		}
		if err != nil {
			return err
		}
	}
	h := hiddenRows{t.pending[len(t.pending)-1].Position, rows, rows.Count()}
	t.entry.Keep(hiddenTag(h.through), h, 8*len(h.rows))
	if t.hidden.through != 0 {
		t.entry.Forget(hiddenTag(t.hidden.through))
	}
	t.hidden, t.pending = h, nil
	return nil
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
