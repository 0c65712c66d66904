package bind

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// isSilent reports whether a delete's condition is being built as it is stored, with no checks whose only result is a warning.
func (b *builder) isSilent() bool { return b.inDelete && !b.warns }

// withCaveat returns e's values unchanged, and raises its warning bit when c applies to one.
func (b *builder) withCaveat(e *sql.Expr, c *sql.Caveat, other ...*sql.Expr) *sql.Expr {
	if b.isSilent() {
		b.refuseCaveatInDelete(e, c, other)
		return e
	}
	return b.checking(e, c, other)
}

func (b *builder) checking(e *sql.Expr, c *sql.Caveat, other []*sql.Expr) *sql.Expr {
	check := func(v, other, _ value.Value) (value.Value, sql.Problem) {
		if c.Applies(v, other) {
			return v, sql.UnsuitableValue
		}
		return v, sql.NoProblem
	}
	args := append([]*sql.Expr{e}, other...)
	f := &sql.Function{Params: make([]value.Type, len(args)), Result: e.Type, EvalChecked: check, Declares: functions.LikeArgument, Caveat: c, KeepsIntegers: len(args) <= 2}
	if b.inGuard {
		f.EvalChecked, f.Eval = nil, func(v, _, _ value.Value) value.Value { return v }
		f.Check = func(v, other, _ value.Value) sql.Warnings { return sql.NoResult.When(c.Applies(v, other)) }
	}
	return b.call(c.Name, f, args...)
}

// refuseCaveatInDelete fails unless c is sure not to apply, since a delete can't be refused once it meets its events.
func (b *builder) refuseCaveatInDelete(e *sql.Expr, c *sql.Caveat, other []*sql.Expr) {
	if b.earlier || c.OnlyWarns {
		return
	}
	beside := b.null(tAny)
	if len(other) > 0 {
		beside = other[0]
	}
	if !e.IsConst() || !beside.IsConst() || !e.IsNull() && c.Applies(e.Value, beside.Value) {
		b.Fail("a delete must be exact for any event, and for some "+c.Sentence, sql.Abbreviate(e.String()))
	}
}

var otherTypeNames = &sql.Caveat{
	Name:     "own_type",
	Applies:  functions.AnyValue,
	Sentence: "pg_typeof(%s) is not supported, since fields have no declared type. typeof names the type of each value",
}

// callOnText is call for a function that writes its first two arguments as text.
func (b *builder) callOnText(name string, f *sql.Function, args ...*sql.Expr) *sql.Expr {
	first, second := args[0].MayHoldArray(), len(args) > 1 && args[1].MayHoldArray()
	if b.isSilent() || !first && !second {
		return b.call(name, f, args...)
	}
	checked := *b.definition(name, f)
	checked.Check = func(a, b, _ value.Value) sql.Warnings {
		return sql.ArrayAsString.When(first && sql.HoldsArray(a) || second && sql.HoldsArray(b))
	}
	return b.call(name, &checked, args...)
}

// spellsArray reports whether e is a quoted literal that PostgreSQL could read as an array or as a JSON array.
func spellsArray(e *sql.Expr) bool {
	return e.Quoted && (IsArrayLiteral(e) || sql.HoldsArray(value.String(jsontext.Trim(e.Value.Str()))))
}

// besideArrayLiteral returns e for a comparison with other.
func (b *builder) besideArrayLiteral(op sql.Op, e, other *sql.Expr) *sql.Expr {
	switch {
	case !e.MayHoldArray() || !spellsArray(other):
		return e
	case (op == sql.OpEq || op == sql.OpNe) && !IsArrayLiteral(other):
		return b.withQueryCaveat(e, functions.ArrayWrittenOtherwise, other)
	}
	return b.withQueryCaveat(e, functions.ComparedArray)
}

// besideArrayLiterals returns the alternatives of a choice, such as coalesce(tags, '{}').
func (b *builder) besideArrayLiterals(results []*sql.Expr) []*sql.Expr {
	if !slices.ContainsFunc(results, IsArrayLiteral) {
		return results
	}
	results = slices.Clone(results)
	for i, e := range results {
		if e.MayHoldArray() {
			results[i] = b.withCaveat(e, functions.ArrayBesideLiteral)
		}
	}
	return results
}

// otherIntervals is for an array of them.
var otherIntervals = &sql.Caveat{Name: "maybe_same_intervals", Applies: functions.AnyValue, Sentence: functions.OtherInterval.Sentence}

// BeforeGrouping returns e for a place where equal values should count as one.
func (b *builder) BeforeGrouping(e *sql.Expr) *sql.Expr {
	switch {
	case e.IsConst() || e.Declared.Kind == sql.TimeOfDay:
		return e
	case e.Declared.ElementType == tInterval:
		return b.withCaveat(e, otherIntervals)
	case e.IsStructured():
		return b.withCaveat(e, functions.OtherJSON)
	case e.Type == tInterval || e.Type == tAny && e.Temporal:
		return b.withCaveat(e, functions.OtherInterval)
	}
	return e
}

// CanonicalFunction gives equal values of an expression that HasSpellings the same text.
const CanonicalFunction = "canonical_form"

func init() {
	define(CanonicalFunction, 1, 1, nil, func(t *Binder, args []*sql.Expr) *sql.Expr {
		t.refuseInDelete(CanonicalFunction)
		return t.Canonical(args[0])
	})
}

// Canonical returns e with one spelling for all the values that are equal.
func (b *builder) Canonical(e *sql.Expr) *sql.Expr {
	switch {
	case e.IsConst() || e.Declared.Kind == sql.TimeOfDay:
	case e.Declared.ElementType == tInterval:
		return b.withCaveat(e, otherIntervals)
	case e.IsStructured():
		return b.call("reduced_json", functions.ReducedJSON, e)
	case e.Type == tInterval || e.Type == tAny && e.Temporal:
		return b.call("interval_by_length", functions.IntervalByLength, e)
	case hasForms(e):
		return b.call("canonical_number", functions.CanonicalNumber, e)
	}
	return e
}

var rebuiltObject = &sql.Caveat{
	Name:      "any_object",
	OnlyWarns: true,
	Applies:   functions.AnyValue,
	Sentence: "%s is an object that was put together from dotted fields. It lacks any null or {} that the event had, " +
		"and a key with a dot in it has become two levels",
}
