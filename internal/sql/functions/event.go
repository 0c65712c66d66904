package functions

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// These are for JSON that was made from an event: see jsontext/dotted.go.

var (
	// RegroupForKey and RegroupForPath precede an operator that takes the same second operand.
	RegroupForKey = Limited(takes(tString, tAny), tString, LikeArgument, func(v, key, _ value.Value) (value.Value, sql.Problem) {
		if key.Kind() != value.KindString {
			return v, sql.NoProblem
		}
		return value.String(jsontext.Regroup(v.Str(), []string{key.Str()})), sql.NoProblem
	})
	RegroupForPath = Limited(TwoStrings, tString, LikeArgument, func(v, path, _ value.Value) (value.Value, sql.Problem) {
		var steps []string
		for step := range jsontext.Elements(path.Str()) {
			steps = append(steps, JSONToText(step).Str())
		}
		return value.String(jsontext.Regroup(v.Str(), steps)), sql.NoProblem
	})

	// The keys of these two may overlap, so that no one grouping suits them all.
	DottedContains    = containment(jsontext.DottedContains)
	DottedWithoutKeys = Limited(TwoStrings, tString, alwaysJSONB, func(whole, keys, _ value.Value) (value.Value, sql.Problem) {
		text := whole.Str()
		if jsontext.KindOf(text) != jsontext.Object {
			return JSONWithoutKeys.EvalChecked(whole, keys, value.Null)
		}
		if len(text)*jsontext.Length(keys.Str()) > maxItemPairs {
			return value.Null, sql.PastLimit
		}
		for key := range jsontext.Elements(keys.Str()) {
			if name := JSONToText(key); jsontext.KindOf(key) == jsontext.String {
				text = withoutChild(jsontext.Regroup(text, []string{name.Str()}), name)
			}
		}
		return foundText(text)
	})
)
