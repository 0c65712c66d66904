package functions

import (
	"strings"
	"unicode/utf8"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

func AnyValue(_, _ value.Value) bool { return true }

var PaddedCharacters = &sql.Caveat{
	Name: "unpadded",
	Applies: func(v, width value.Value) bool {
		return strings.HasSuffix(v.Str(), " ") || int64(utf8.RuneCountInString(v.Str())) < width.Int()
	},
	Sentence: "%s is cast to char(n), which here neither pads with spaces nor ignores them. Cast to text or varchar(n)",
}

var ArrayBesideLiteral = &sql.Caveat{
	Name:      "maybe_array",
	OnlyWarns: true,
	Applies:   func(v, _ value.Value) bool { return sql.HoldsArray(v) },
	Sentence:  "in %s " + sql.ArrayAsStringAdvice,
}

var JoinedArrays = &sql.Caveat{
	Name: "maybe_joined_array",
	Applies: func(v, other value.Value) bool {
		if !sql.HoldsArray(v) {
			return false
		}
		_, isLiteral := sql.ArrayElements(other.Str())
		return isLiteral || sql.HoldsArray(other)
	},
	Sentence: "%s is an array, and || would join its JSON text to another's. Cast the field to text[] or to jsonb, or to text",
}

var ComparedArray = &sql.Caveat{Name: "maybe_compared_array", Applies: ArrayBesideLiteral.Applies, Sentence: ArrayWrittenOtherwise.Sentence}

var ArrayWrittenOtherwise = &sql.Caveat{
	Name: "maybe_same_array",
	Applies: func(v, literal value.Value) bool {
		if v == literal || !sql.HoldsArray(v) {
			return false
		}
		text, _ := jsontext.Canonical(v.Str())
		other, _ := jsontext.Canonical(jsontext.Trim(literal.Str()))
		return jsontext.Reduced(text) == jsontext.Reduced(other)
	},
	Sentence: `%s is an array, which is kept as its JSON text. Cast the field to text[] or to jsonb, or write that text, as in '[]' or '["a","b"]'`,
}

var SubscriptedField = &sql.Caveat{
	Name:      "any_subscript",
	OnlyWarns: true,
	Applies:   func(v, _ value.Value) bool { return !v.IsNull() },
	Sentence: "the elements of %s were counted from 1, as PostgreSQL does for an array column. For a jsonb column it counts from 0. " +
		"Cast the field to text[], or use ->>",
}

// Groups and DISTINCT tell values apart by how they are written. GROUP BY and count(DISTINCT)
// therefore go by a canonical form. Elsewhere these two caveats pass exactly one of all the equal
// ways to write an interval or a JSON value, so no answer can count one value as two.

var OtherInterval = &sql.Caveat{
	Name: "maybe_same_interval",
	Applies: func(v, _ value.Value) bool {
		if v.Kind() != value.KindInterval {
			return false
		}
		return v.Months() != 0 || v.Days() != v.Nanos()/value.Day
	},
	Sentence: "intervals in %s that are equal but written differently, such as '1 day' and '24 hours', count as different here. " +
		"Use extract(epoch FROM ...) or justify_hours",
}

var OtherJSON = &sql.Caveat{
	Name:     "maybe_same_json",
	Applies:  func(v, _ value.Value) bool { return jsontext.Reduced(v.Str()) != v.Str() },
	Sentence: "numbers in %s that are equal but written differently, such as 1 and 1.0, count as different here. Take them out and cast them to numeric",
}

var ReducedJSON = Writing(tString, func(v value.Value) string { return jsontext.Reduced(v.Str()) })

// IntervalByLength has every 30 days as a month, as value.Compare counts them, and less than a month left over.
var IntervalByLength = &sql.Function{Params: takes(tAny), Result: tAny, Eval: func(v, _, _ value.Value) value.Value {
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

// RewrittenNumber is for a value of type json, beside the text that it was read from.
var RewrittenNumber = &sql.Caveat{
	Name: "maybe_exponent",
	Applies: func(_, text value.Value) bool {
		return text.Kind() == value.KindString && jsontext.HasRewrittenNumber(text.Str())
	},
	Sentence: "a number in %s lost its exponent or the sign of its zero, as in jsonb. PostgreSQL's json keeps them. Use jsonb",
}
