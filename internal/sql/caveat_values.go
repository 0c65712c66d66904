package sql

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// Groups and DISTINCT tell values apart by how they are written. GROUP BY and count(DISTINCT)
// therefore go by a canonical form. Elsewhere these two caveats pass exactly one of all the equal
// ways to write an interval or a JSON value, so no answer can count one value as two.

var otherInterval = &caveat{
	name: "maybe_same_interval",
	applies: func(v, _ value.Value) bool {
		if v.Kind() != value.KindInterval {
			return false
		}
		return v.Months() != 0 || v.Days() != v.Nanos()/value.Day
	},
	sentence: "intervals in %s that are equal but written differently, such as '1 day' and '24 hours', count as different here. " +
		"Use extract(epoch FROM ...) or justify_hours",
}

// otherIntervals is for an array of them.
var otherIntervals = &caveat{name: "maybe_same_intervals", applies: anyValue, sentence: otherInterval.sentence}

var otherJSON = &caveat{
	name:     "maybe_same_json",
	applies:  func(v, _ value.Value) bool { return jsontext.Reduced(v.Str()) != v.Str() },
	sentence: "numbers in %s that are equal but written differently, such as 1 and 1.0, count as different here. Take them out and cast them to numeric",
}

// beforeGrouping returns e for a place where equal values should count as one.
func (b *builder) beforeGrouping(e *Expr) *Expr {
	switch {
	case e.isConst() || e.Declared.Kind == TimeOfDay:
		return e
	case e.Declared.ElementType == tInterval:
		return b.withCaveat(e, otherIntervals)
	case e.isStructured():
		return b.withCaveat(e, otherJSON)
	case e.Type == tInterval || e.Type == tAny && e.temporal:
		return b.withCaveat(e, otherInterval)
	}
	return e
}

// CanonicalFunction gives equal values of an expression that HasSpellings the same text.
const CanonicalFunction = "canonical_form"

func init() {
	define(CanonicalFunction, 1, 1, nil, func(t *translator, args []*Expr) *Expr {
		t.refuseInDelete(CanonicalFunction)
		return t.canonical(args[0])
	})
}

// HasSpellings reports whether e is of a type whose equal values may be written differently.
func (e *Expr) HasSpellings() bool { return e.isStructured() || e.Type == tInterval }

// canonical returns e with one spelling for all the values that are equal.
func (b *builder) canonical(e *Expr) *Expr {
	switch {
	case e.isConst() || e.Declared.Kind == TimeOfDay:
	case e.Declared.ElementType == tInterval:
		return b.withCaveat(e, otherIntervals)
	case e.isStructured():
		return b.call("reduced_json", reducedJSON, e)
	case e.Type == tInterval || e.Type == tAny && e.temporal:
		return b.call("interval_by_length", intervalByLength, e)
	case e.hasForms():
		return b.call("canonical_number", canonicalNumber, e)
	}
	return e
}

var reducedJSON = writing(tString, func(v value.Value) string { return jsontext.Reduced(v.Str()) })

// intervalByLength has every 30 days as a month, as value.Compare counts them, and less than a month left over.
var intervalByLength = &function{params: takes(tAny), result: tAny, eval: func(v, _, _ value.Value) value.Value {
	if v.Kind() != value.KindInterval {
		return v.Canonical()
	}
	const month = 30 * value.Day
	months, rest := int64(v.Months())+v.Nanos()/month, v.Nanos()%month
	if rest < 0 {
		months, rest = months-1, rest+month
	}
	if months != int64(int32(months)) {
		return v
	}
	return value.Interval(int32(months), rest)
}}

// rewrittenNumber is for a value of type json, beside the text that it was read from.
var rewrittenNumber = &caveat{
	name: "maybe_exponent",
	applies: func(_, text value.Value) bool {
		return text.Kind() == value.KindString && jsontext.HasRewrittenNumber(text.Str())
	},
	sentence: "a number in %s lost its exponent or the sign of its zero, as in jsonb. PostgreSQL's json keeps them. Use jsonb",
}

var rebuiltObject = &caveat{
	name:      "any_object",
	onlyWarns: true,
	applies:   anyValue,
	sentence: "%s is an object that was put together from dotted fields. It lacks any null or {} that the event had, " +
		"and a key with a dot in it has become two levels",
}
