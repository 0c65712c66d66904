package bind

import (
	"cmp"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

// These aggregates depend on an order. Each row becomes an entry: its ORDER BY
// keys, then its value as one more key, which settles ties, then the value itself.
// The least entry is then the first row, and all of them sorted are the list.

func init() {
	composedAggregates["string_agg"] = (*Binder).stringAgg
	composedAggregates["array_agg"] = func(t *Binder, c aggregateCall) *sql.Expr {
		t.expectListArguments(c, 1)
		item := t.Typed(c.args[0])
		array := t.declare(t.listOf(c, item, t.elementJSON(item)), arrayDeclared(item))
		if t.items == nil {
			t.items = map[*sql.Expr]*sql.Expr{}
		}
		t.items[array] = item
		return array
	}
	for prefix, kind := range map[string]sql.DeclaredKind{"json": sql.JSON, "jsonb": sql.JSONB} {
		composedAggregates[prefix+"_agg"] = func(t *Binder, c aggregateCall) *sql.Expr {
			t.expectListArguments(c, 1)
			return t.DeclareAs(t.listOf(c, c.args[0], t.toJSON(c.args[0])), kind)
		}
		composedAggregates[prefix+"_object_agg"] = func(t *Binder, c aggregateCall) *sql.Expr {
			t.expectListArguments(c, 2)
			entries := t.Aggregated(sql.AggCollect, t.entry(c.order, c.args[1], 0, t.pair(c.args[0], c.args[1])), c.filter)
			return t.DeclareAs(t.call("collected_object", functions.CollectedObject, entries), kind)
		}
	}
	for name, order := range map[string]sql.SortOrder{"min_by": sql.SortNoNulls, "max_by": sql.SortNoNulls | sql.SortDescending} {
		composedAggregates[name] = func(t *Binder, c aggregateCall) *sql.Expr {
			t.expectArguments(c, 2)
			return t.firstInOrder(c, []orderKey{{c.args[1], order}})
		}
	}
	for name, op := range map[string]string{"bit_and": "bitand", "bit_or": "bitor", "bit_xor": "bitxor"} {
		composedAggregates[name] = func(t *Binder, c aggregateCall) *sql.Expr { return t.bitAggregate(c, functions.Math[op]) }
	}
	composedAggregates[FirstValueFunction] = func(t *Binder, c aggregateCall) *sql.Expr {
		t.expectArguments(c, 1)
		return t.firstInOrder(c, c.order)
	}
}

// FirstValueFunction is the aggregate by which a scan does DISTINCT ON: f(x ORDER BY ...) is x of the first row.
const FirstValueFunction = "first_in_order"

func (b *builder) firstInOrder(c aggregateCall, keys []orderKey) *sql.Expr {
	item := b.Usable(b.Typed(c.args[0]))
	least := b.Aggregated(sql.AggMin, b.entry(keys, item, 0, item), c.filter)
	f := &sql.Function{Params: functions.OneString, Result: item.Type, ResultVaries: true, PassesOn: item, Declares: sql.Always(item.DeclaredType()), OnNull: sql.NullIsPlain,
		Eval: func(entry, _, _ value.Value) value.Value { return sql.PayloadOf(entry.Str()) }}
	return b.call("payload", f, least)
}

// orderKey is one item of an aggregate's ORDER BY.
type orderKey struct {
	expr  *sql.Expr
	order sql.SortOrder
}

// entry packs a row for sorting. itemOrder says whether a NULL item leaves the row out.
func (b *builder) entry(keys []orderKey, item *sql.Expr, itemOrder sql.SortOrder, payload *sql.Expr) *sql.Expr {
	entry := b.constant(value.String(""))
	for i, key := range append(keys[:len(keys):len(keys)], orderKey{item, itemOrder}) {
		// A flattened object is read only as JSON, which the payload then is.
		if key.expr == item && item.IsField() && payload.IsJSON() && b.objects[item.Name] {
			key.expr = b.toJSON(item)
		}
		if i < len(keys) && key.expr.Collation() == sql.ByContent { // The item's own key tells its spellings apart.
			key.order |= sql.SortByContent
		}
		entry = b.call("sort_key", functions.WithSortKey, entry, b.Sortable(key.expr), b.constant(value.Int(int64(key.order))))
	}
	return b.call("entry", functions.WithPayload, entry, payload)
}

// expectListArguments checks the call of an aggregate that takes DISTINCT and ORDER BY.
func (b *builder) expectListArguments(c aggregateCall, n int) {
	if len(c.args) != n {
		b.Fail("%s takes %d arguments", c.name, n)
	}
	for _, key := range c.order {
		if c.distinct && key.expr != c.args[0] {
			b.Fail("with DISTINCT, %s can be ordered only by its argument", c.name)
		}
	}
}

// listOf returns the JSON array of each row's element.
func (b *builder) listOf(c aggregateCall, item, element *sql.Expr) *sql.Expr {
	entries := b.Aggregated(sql.AggCollect, b.entry(c.order, item, 0, b.orJSONNull(element)), c.filter)
	return b.call("collected_array", functions.CollectedArray, entries, b.constant(value.Bool(c.distinct)))
}

// firstCollected spares (array_agg(x ORDER BY t))[1] its array, of which it returns
// one with just the first element. It returns nil for any other array or index.
func (b *builder) firstCollected(array, index *sql.Expr) *sql.Expr {
	if !array.IsCall("collected_array") || array.Args[0].Op != sql.OpAggregate || !index.IsConst() || index.Value != value.Int(1) {
		return nil
	}
	all := array.Args[0].Agg
	return b.declare(b.call("first_as_array", functions.FirstAsArray, b.Aggregated(sql.AggMin, all.Arg, all.Filter)), array.Declared)
}

func (t *Binder) stringAgg(c aggregateCall) *sql.Expr {
	t.expectListArguments(c, 2)
	separator := t.coalesce(t.Only(c.args[1], tString, c.name), t.constant(value.String("")))
	if !separator.IsConst() {
		t.Fail("string_agg needs a constant separator")
	}
	item := t.Only(c.args[0], tString, c.name)
	entries := t.Aggregated(sql.AggCollect, t.entry(c.order, item, sql.SortNoNulls, item), c.filter)
	return t.call("collected_string", functions.CollectedString, entries, t.constant(value.Bool(c.distinct)), separator)
}

// totalOfDistinct is sum(DISTINCT x) or avg(DISTINCT x).
func (b *builder) totalOfDistinct(c aggregateCall, mean bool) *sql.Expr {
	item := b.Only(c.args[0], tNumber, c.name)
	plain := &sql.Agg{Func: sql.AggSum, Arg: item}
	if mean {
		plain.Func = sql.AggAvg
	}
	result := declaredOfAggregate(plain)
	eval := func(collection, _, _ value.Value) value.Value {
		var total sql.Total
		for v := range functions.Collected(collection, true) {
			total.Add(plain.Input(v))
		}
		v, _ := plain.ResultOf(total) // Out of range it is NULL, with a warning.
		return v
	}
	entries := b.Aggregated(sql.AggCollect, b.entry(nil, item, sql.SortNoNulls, item), c.filter)
	return b.call(c.name+"_of_distinct", &sql.Function{Params: functions.OneString, Result: tNumber, Declares: sql.Always(result), Eval: eval}, entries)
}

// bitAggregate folds the values with a bitwise operator, which must be one whose order does not matter.
func (b *builder) bitAggregate(c aggregateCall, operator *sql.Function) *sql.Expr {
	b.expectArguments(c, 1)
	item := b.call("whole_number", functions.WholeNumber, c.args[0])
	if c.name == "bit_xor" && b.weight != nil {
		item, b.Weighted = b.call("repeated_xor", functions.RepeatedXor, item, b.weight()), true
	}
	eval := func(collection, _, _ value.Value) (result value.Value) {
		for v, count := range functions.CollectedCounts(collection) {
			switch {
			case c.name == "bit_xor" && count%2 == 0:
				result = cmp.Or(result, value.Int(0))
			case result.IsNull():
				result = v.Canonical()
			default:
				result = operator.Eval(result, v, value.Null)
			}
		}
		return result
	}
	entries := b.Aggregated(sql.AggCollect, b.entry(nil, item, sql.SortNoNulls, item), c.filter)
	return b.call(c.name, &sql.Function{Params: functions.OneString, Result: tNumber, Declares: functions.AlwaysInteger, Eval: eval}, entries)
}

// Sortable returns what to sort by in place of e, whose text would sort wrongly if it is JSON or an array.
func (b *builder) Sortable(e *sql.Expr) *sql.Expr {
	switch {
	case e.IsJSON():
		return b.call("json_sort_key", functions.JSONSortKey, e)
	case e.Declared.Kind == sql.Array:
		return b.overArray("array_sort_key", sql.Function{Params: functions.OneString, Result: tString}, functions.ArraySortKey, e)
	}
	return e
}
