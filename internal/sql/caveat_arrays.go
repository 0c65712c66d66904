package sql

import (
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// An event's array is kept as its JSON text. An operator for arrays reads that as
// an array, but one that takes any type, such as = or ||, takes it for a string.
// The checks here warn when that has happened.

// holdsArray reports whether v is the text of a JSON array.
func holdsArray(v value.Value) bool {
	text := v.Str()
	return v.Kind() == value.KindString && strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") && jsontext.Valid(text)
}

// ArrayWarning returns the warning, if any, for a field's value that has been sorted as a string.
func ArrayWarning(v value.Value) Warnings { return arrayAsString.when(holdsArray(v)) }

// MayHoldArray reports whether e passes on a field's values, of which nothing is known.
func (e *Expr) MayHoldArray() bool {
	return e.Type == tAny && e.Declared.Kind == Undeclared && !e.isConst()
}

// callOnText is call for a function that writes its first two arguments as text.
func (b *builder) callOnText(name string, f *function, args ...*Expr) *Expr {
	first, second := args[0].MayHoldArray(), len(args) > 1 && args[1].MayHoldArray()
	if b.inDelete || !first && !second {
		return b.call(name, f, args...)
	}
	checked := *f
	checked.check = func(a, b, _ value.Value) Warnings {
		return arrayAsString.when(first && holdsArray(a) || second && holdsArray(b))
	}
	return b.call(name, &checked, args...)
}

// spellsArray reports whether e is a quoted literal that PostgreSQL could read as an array or as a JSON array.
func spellsArray(e *Expr) bool {
	return e.quoted && (isArrayLiteral(e) || holdsArray(value.String(jsontext.Trim(e.Value.Str()))))
}

const arrayAsStringAdvice = "an array is kept as its JSON text, and was taken for that string. Cast the field to text[] or to jsonb"

var arrayBesideLiteral = &caveat{
	name:      "maybe_array",
	onlyWarns: true,
	applies:   func(v, _ value.Value) bool { return holdsArray(v) },
	sentence:  "in %s " + arrayAsStringAdvice,
}

var arrayWrittenOtherwise = &caveat{
	name:      "maybe_same_array",
	onlyWarns: true,
	applies: func(v, literal value.Value) bool {
		if v == literal || !holdsArray(v) {
			return false
		}
		text, _ := jsontext.Canonical(v.Str())
		other, _ := jsontext.Canonical(jsontext.Trim(literal.Str()))
		return jsontext.Reduced(text) == jsontext.Reduced(other)
	},
	sentence: arrayBesideLiteral.sentence,
}

var subscriptedField = &caveat{
	name:      "any_subscript",
	onlyWarns: true,
	applies:   func(v, _ value.Value) bool { return !v.IsNull() },
	sentence: "the elements of %s were counted from 1, as PostgreSQL does for an array column. For a jsonb column it counts from 0. " +
		"Cast the field to text[], or use ->>",
}

// besideArrayLiteral returns e for a comparison with other.
func (b *builder) besideArrayLiteral(op Op, e, other *Expr) *Expr {
	switch {
	case !e.MayHoldArray() || !spellsArray(other):
		return e
	case (op == OpEq || op == OpNe) && !isArrayLiteral(other):
		return b.withCaveat(e, arrayWrittenOtherwise, other)
	}
	return b.withCaveat(e, arrayBesideLiteral)
}

// besideArrayLiterals returns the alternatives of a choice, such as coalesce(tags, '{}').
func (b *builder) besideArrayLiterals(results []*Expr) []*Expr {
	if !slices.ContainsFunc(results, isArrayLiteral) {
		return results
	}
	results = slices.Clone(results)
	for i, e := range results {
		if e.MayHoldArray() {
			results[i] = b.withCaveat(e, arrayBesideLiteral)
		}
	}
	return results
}

// sortedFields returns the slots of a plan's result part that hold what a sort, a min or a max of a field has picked.
func sortedFields(p *Plan) (slots []*Expr) {
	for _, key := range p.OrderBy {
		_, isKey := key.Expr.source.(*Expr)
		if isKey && key.Expr.MayHoldArray() {
			slots = append(slots, key.Expr)
		}
	}
	for i, agg := range p.Aggs {
		if (agg.Func == AggMin || agg.Func == AggMax) && agg.Arg.MayHoldArray() {
			slot := len(p.Keys) + i
			slots = append(slots, &Expr{Op: OpSlot, Slot: slot, Slots: []int{slot}, source: agg})
		}
	}
	return slots
}
