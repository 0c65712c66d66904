package engine

import (
	"cmp"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/dict"
	"github.com/lanternwatch/shardlog/internal/engine/topk"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// compareRows orders two rows by their values for keys, and then by any further
// values, ascending.
func compareRows(keys []sql.SortKey, a, b []value.Value) int {
	for i := range a {
		collation := sql.ByText
		if i < len(keys) && a[i].Kind() == value.KindString {
			collation = keys[i].Expr.Collation()
		}
		c := collation.Order(a[i], b[i])
		if c == 0 {
			continue
		}
		if i < len(keys) {
			if a[i].Kind() == value.KindInterval {
				if order, ok := value.Compare(a[i], b[i]); ok && order == 0 {
					continue // '1 month' ties with '30 days', and so the next key decides.
				}
			}
			// Order puts NULL last.
			reverse := keys[i].Desc
			if a[i].IsNull() || b[i].IsNull() {
				reverse = keys[i].NullsFirst
			}
			if reverse {
				return -c
			}
		}
		return c
	}
	return 0
}

// groupRow is one group's keys and aggregates, each worked out when first needed.
type groupRow struct {
	groups *groups
	group  uint32
	values []value.Value
	// hasKeys and hasAggregate say which values are the current group's.
	hasKeys      bool
	hasAggregate []bool
	err          error
}

func (g *groups) newRow() groupRow {
	return groupRow{groups: g, values: make([]value.Value, len(g.partial.plan.Keys)+len(g.partial.plan.Aggs))}
}

func (r *groupRow) moveTo(group uint32) {
	r.group, r.hasKeys = group, false
	r.hasAggregate = append(r.hasAggregate[:0], make([]bool, len(r.groups.partial.plan.Aggs))...)
}

func (r *groupRow) keys() []value.Value {
	keys := r.values[:len(r.values)-len(r.hasAggregate)]
	if !r.hasKeys && len(keys) > 0 {
		b := r.groups.table.Key(r.group)
		for i := range keys {
			keys[i], b, _ = dict.ReadValue(b) // It was checked on its way in.
		}
		r.hasKeys = true
	}
	return keys
}

func (r *groupRow) eval(e *sql.Expr, w *sql.Warnings) value.Value {
	for _, slot := range e.Slots {
		switch i := slot - (len(r.values) - len(r.hasAggregate)); {
		case i < 0:
			r.keys()
		case !r.hasAggregate[i] && r.err == nil:
			r.values[slot], r.err = r.groups.aggregates[i].Result(r.group, w)
			r.hasAggregate[i] = true
		}
	}
	if e.Op == sql.OpSlot {
		return r.values[e.Slot]
	}
	v := r.groups.partial.evalOutput(e, r.values, w)
	r.err = cmp.Or(r.err, r.groups.env.Err)
	return v
}

// rankedGroup is a group with its values for ORDER BY and then its keys, which
// break ties and order the groups of a query that does not say how.
type rankedGroup struct {
	group uint32
	order []value.Value
}

// topGroups keeps the groups that sort first. It gathers twice as many as are
// needed and then drops the later half, whose best is a threshold for all to come.
type topGroups struct {
	env       *agg.Env
	orderBy   []sql.SortKey
	needed    int
	width     int
	kept      []rankedGroup
	threshold []value.Value
	next      []value.Value
	spare     []value.Value // room for the values of groups to come
}

func newTopGroups(plan *sql.Plan, env *agg.Env) *topGroups {
	t := &topGroups{env: env, orderBy: plan.OrderBy, needed: topk.RowsNeeded(plan), width: len(plan.OrderBy) + len(plan.Keys)}
	if plan.Distinct {
		t.needed = math.MaxInt / 4 // Any number of the first may turn out to be repeats.
	}
	return t
}

func (t *topGroups) size() int { return len(t.kept) * (t.width + 1) * value.Null.Size() }

// hopeless is a shortcut for a top N by an aggregate: it reports whether that
// alone puts a group behind the threshold.
func (t *topGroups) hopeless(g *groups, group uint32, w *sql.Warnings) bool {
	if t.threshold == nil || len(t.orderBy) == 0 {
		return false
	}
	first := t.orderBy[0].Expr
	i := first.Slot - len(g.partial.plan.Keys)
	if first.Op != sql.OpSlot || i < 0 {
		return false
	}
	v, err := g.aggregates[i].Result(group, w)
	c, comparable := first.Collation().Compare(v, t.threshold[0])
	return err == nil && comparable && c != 0 && c < 0 == t.orderBy[0].Desc
}

func (t *topGroups) offer(row *groupRow, w *sql.Warnings) {
	t.next = t.next[:0]
	for _, key := range t.orderBy {
		t.next = append(t.next, row.eval(key.Expr, w))
	}
	if t.threshold != nil && compareRows(t.orderBy, t.next, t.threshold) > 0 {
		return
	}
	t.next = append(t.next, row.keys()...)
	if t.threshold != nil && compareRows(t.orderBy, t.next, t.threshold) > 0 {
		return
	}
	if len(t.spare) < t.width {
		t.spare = make([]value.Value, t.width*min(len(t.kept)+4, 256))
	}
	copy(t.spare, t.next)
	t.kept, t.spare = append(t.kept, rankedGroup{row.group, t.spare[:t.width]}), t.spare[t.width:]
	if len(t.kept) >= 2*t.needed+32 {
		t.sorted()
	}
}

func (t *topGroups) sorted() []rankedGroup {
	agg.Sort(t.env, t.kept, func(a, b rankedGroup) int { return compareRows(t.orderBy, a.order, b.order) })
	if len(t.kept) > t.needed {
		t.threshold, t.kept = t.kept[t.needed].order, t.kept[:t.needed]
	}
	return t.kept
}
