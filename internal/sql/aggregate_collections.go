package sql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// These aggregates depend on an order. Each row becomes an entry: its ORDER BY
// keys, then its value as one more key, which settles ties, then the value itself.
// The least entry is then the first row, and all of them sorted are the list.

func init() {
	composedAggregates["string_agg"] = (*translator).stringAgg
	composedAggregates["array_agg"] = func(t *translator, c aggregateCall) *Expr {
		t.expectListArguments(c, 1)
		item := t.typed(c.args[0])
		array := t.declare(t.listOf(c, item, t.elementJSON(item)), arrayDeclared(item))
		if t.items == nil {
			t.items = map[*Expr]*Expr{}
		}
		t.items[array] = item
		return array
	}
	for prefix, kind := range map[string]DeclaredKind{"json": JSON, "jsonb": JSONB} {
		composedAggregates[prefix+"_agg"] = func(t *translator, c aggregateCall) *Expr {
			t.expectListArguments(c, 1)
			return t.declareAs(t.listOf(c, c.args[0], t.toJSON(c.args[0])), kind)
		}
		composedAggregates[prefix+"_object_agg"] = func(t *translator, c aggregateCall) *Expr {
			t.expectListArguments(c, 2)
			entries := t.aggregated(AggCollect, t.entry(c.order, c.args[1], 0, t.pair(c.args[0], c.args[1])), c.filter)
			return t.declareAs(t.call("collected_object", collectedObject, entries), kind)
		}
	}
	for name, order := range map[string]sortOrder{"min_by": sortNoNulls, "max_by": sortNoNulls | sortDescending} {
		composedAggregates[name] = func(t *translator, c aggregateCall) *Expr {
			t.expectArguments(c, 2)
			return t.firstInOrder(c, []orderKey{{c.args[1], order}})
		}
	}
	for name, op := range map[string]string{"bit_and": "bitand", "bit_or": "bitor", "bit_xor": "bitxor"} {
		composedAggregates[name] = func(t *translator, c aggregateCall) *Expr { return t.bitAggregate(c, mathFunctions[op]) }
	}
	composedAggregates[FirstValueFunction] = func(t *translator, c aggregateCall) *Expr {
		t.expectArguments(c, 1)
		return t.firstInOrder(c, c.order)
	}
}

// FirstValueFunction is the aggregate by which a scan does DISTINCT ON: f(x ORDER BY ...) is x of the first row.
const FirstValueFunction = "first_in_order"

func (b *builder) firstInOrder(c aggregateCall, keys []orderKey) *Expr {
	item := b.usable(b.typed(c.args[0]))
	least := b.aggregated(AggMin, b.entry(keys, item, 0, item), c.filter)
	f := &function{params: oneString, result: item.Type, resultVaries: true, passesOn: item, declares: always(item.declared()), onNull: justNull,
		eval: func(entry, _, _ value.Value) value.Value { return payloadOf(entry.Str()) }}
	return b.call("payload", f, least)
}

// orderKey is one item of an aggregate's ORDER BY.
type orderKey struct {
	expr  *Expr
	order sortOrder
}

// entry packs a row for sorting. itemOrder says whether a NULL item leaves the row out.
func (b *builder) entry(keys []orderKey, item *Expr, itemOrder sortOrder, payload *Expr) *Expr {
	entry := b.constant(value.String(""))
	for _, key := range append(keys[:len(keys):len(keys)], orderKey{item, itemOrder}) {
		// A flattened object is read only as JSON, which the payload then is.
		if key.expr == item && item.isField() && payload.isJSON() && b.objects[item.Name] {
			key.expr = b.toJSON(item)
		}
		entry = b.call("sort_key", withSortKey, entry, b.sortable(key.expr), b.constant(value.Int(int64(key.order))))
	}
	return b.call("entry", withPayload, entry, payload)
}

// FirstByTime returns the event's time if a is the least of entries that are sorted
// by that first, with sign -1 if it descends. The entries must be of plain fields, so
// that a scan which packs only those that may win raises no fewer warnings.
func (a *Agg) FirstByTime() (time *Expr, sign int64) {
	if a.Func != AggMin || !a.Arg.isCall("entry") || !onlyPacks(a.Arg) {
		return nil, 0
	}
	first := a.Arg.Args[0]
	for first.isCall("sort_key") && first.Args[0].isCall("sort_key") {
		first = first.Args[0]
	}
	// A constant key that came before would have been folded into Args[0], and changes no order.
	if !first.isCall("sort_key") || !first.Args[1].IsTime() {
		return nil, 0
	}
	if sortOrder(first.Args[2].Value.Int())&sortDescending != 0 {
		return first.Args[1], -1
	}
	return first.Args[1], 1
}

func onlyPacks(e *Expr) bool {
	packs := e.Op == OpCoalesce || e.isCall("entry") || e.isCall("sort_key") || e.isCall("to_json")
	return len(e.Args) == 0 || packs && !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !onlyPacks(arg) })
}

// expectListArguments checks the call of an aggregate that takes DISTINCT and ORDER BY.
func (b *builder) expectListArguments(c aggregateCall, n int) {
	if len(c.args) != n {
		b.fail("%s takes %d arguments", c.name, n)
	}
	for _, key := range c.order {
		if c.distinct && key.expr != c.args[0] {
			b.fail("with DISTINCT, %s can be ordered only by its argument", c.name)
		}
	}
}

// joinCollected joins the payloads of a collection, which are strings.
func joinCollected(collection value.Value, distinct bool, open, separator, end string) (value.Value, problem) {
	var out strings.Builder
	out.WriteString(open)
	between := ""
	for v := range collected(collection, distinct) {
		out.WriteString(between)
		out.WriteString(v.Str())
		if out.Len() > jsontext.MaxBytes {
			return value.Null, pastLimit
		}
		between = separator
	}
	out.WriteString(end)
	return value.String(out.String()), noProblem
}

var collectedArray = limited(takes(tString, tBool), tString, nil, func(collection, distinct, _ value.Value) (value.Value, problem) {
	return joinCollected(collection, distinct.Bool(), "[", ", ", "]")
})

var collectedString = limited(takes(tString, tBool, tString), tString, nil, func(collection, distinct, separator value.Value) (value.Value, problem) {
	onlyEmpty := true
	for v := range collected(collection, true) {
		onlyEmpty = onlyEmpty && v.Str() == ""
	}
	if separator.Str() == "" && onlyEmpty {
		return value.String(""), noProblem // No limit on the length would end a loop over these.
	}
	return joinCollected(collection, distinct.Bool(), "", separator.Str(), "")
})

var collectedObject = limited(oneString, tString, nil, func(collection, _, _ value.Value) (value.Value, problem) {
	var members []jsontext.Pair
	for pair := range collectedCounts(collection) {
		if pair.IsNull() {
			return value.Null, unsuitableValue
		}
		members = append(members, membersOf(pair.Str())...)
	}
	return foundText(jsontext.ObjectOf(members))
})

// listOf returns the JSON array of each row's element.
func (b *builder) listOf(c aggregateCall, item, element *Expr) *Expr {
	entries := b.aggregated(AggCollect, b.entry(c.order, item, 0, b.orJSONNull(element)), c.filter)
	return b.call("collected_array", collectedArray, entries, b.constant(value.Bool(c.distinct)))
}

var firstAsArray = &function{params: oneString, result: tString, eval: func(entry, _, _ value.Value) value.Value {
	return value.String("[" + payloadOf(entry.Str()).Str() + "]")
}}

// firstCollected spares (array_agg(x ORDER BY t))[1] its array, of which it returns
// one with just the first element. It returns nil for any other array or index.
func (b *builder) firstCollected(array, index *Expr) *Expr {
	if !array.isCall("collected_array") || array.Args[0].Op != opAggregate || !index.isConst() || index.Value != value.Int(1) {
		return nil
	}
	all := array.Args[0].agg
	return b.declare(b.call("first_as_array", firstAsArray, b.aggregated(AggMin, all.Arg, all.Filter)), array.Declared)
}

func (t *translator) stringAgg(c aggregateCall) *Expr {
	t.expectListArguments(c, 2)
	separator := t.coalesce(t.only(c.args[1], tString, c.name), t.constant(value.String("")))
	if !separator.isConst() {
		t.fail("string_agg needs a constant separator")
	}
	item := t.only(c.args[0], tString, c.name)
	entries := t.aggregated(AggCollect, t.entry(c.order, item, sortNoNulls, item), c.filter)
	return t.call("collected_string", collectedString, entries, t.constant(value.Bool(c.distinct)), separator)
}

// totalOfDistinct is sum(DISTINCT x) or avg(DISTINCT x).
func (b *builder) totalOfDistinct(c aggregateCall, mean bool) *Expr {
	item := b.only(c.args[0], tNumber, c.name)
	plain := &Agg{Func: AggSum, Arg: item}
	if mean {
		plain.Func = AggAvg
	}
	result := declaredOfAggregate(plain)
	eval := func(collection, _, _ value.Value) value.Value {
		var total Total
		for v := range collected(collection, true) {
			total.add(plain.Input(v))
		}
		v, _ := plain.ResultOf(total) // Out of range it is NULL, with a warning.
		return v
	}
	entries := b.aggregated(AggCollect, b.entry(nil, item, sortNoNulls, item), c.filter)
	return b.call(c.name+"_of_distinct", &function{params: oneString, result: tNumber, declares: always(result), eval: eval}, entries)
}

// bitAggregate folds the values with a bitwise operator, which must be one whose order does not matter.
func (b *builder) bitAggregate(c aggregateCall, operator *function) *Expr {
	b.expectArguments(c, 1)
	item := b.call("whole_number", wholeNumber, c.args[0])
	eval := func(collection, _, _ value.Value) (result value.Value) {
		for v, count := range collectedCounts(collection) {
			switch {
			case c.name == "bit_xor" && count%2 == 0:
				result = cmp.Or(result, value.Int(0))
			case result.IsNull():
				result = v.Canonical()
			default:
				result = operator.eval(result, v, value.Null)
			}
		}
		return result
	}
	entries := b.aggregated(AggCollect, b.entry(nil, item, sortNoNulls, item), c.filter)
	return b.call(c.name, &function{params: oneString, result: tNumber, declares: alwaysInteger, eval: eval}, entries)
}
