package functions

import (
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

var InterpolatedDays = &sql.Caveat{
	Name:      "maybe_days",
	OnlyWarns: true,
	Applies:   func(v, _ value.Value) bool { return sql.Magnitude(v.Nanos()) >= value.Day },
	Sentence:  "%s is written in hours, where PostgreSQL may write days. Use justify_hours",
}

// LongTotal is for a part of a sum of intervals, beside whether the whole is out of range.
var LongTotal = &sql.Caveat{
	Name:     "maybe_too_long",
	Applies:  func(_, isOutOfRange value.Value) bool { return isOutOfRange.Bool() },
	Sentence: "an interval holds 292 years of days and hours, and the total around %s is longer. Add up seconds instead, as in sum(extract(epoch FROM ...))",
}

// joinCollected joins the payloads of a collection, which are strings.
func joinCollected(collection value.Value, distinct bool, open, separator, end string) (value.Value, sql.Problem) {
	var out strings.Builder
	out.WriteString(open)
	between := ""
	for v := range Collected(collection, distinct) {
		out.WriteString(between)
		out.WriteString(v.Str())
		if out.Len() > jsontext.MaxBytes {
			return value.Null, sql.PastLimit
		}
		between = separator
	}
	out.WriteString(end)
	return value.String(out.String()), sql.NoProblem
}

var CollectedArray = Limited(takes(tString, tBool), tString, nil, func(collection, distinct, _ value.Value) (value.Value, sql.Problem) {
	return joinCollected(collection, distinct.Bool(), "[", ", ", "]")
})

var CollectedString = Limited(takes(tString, tBool, tString), tString, nil, func(collection, distinct, separator value.Value) (value.Value, sql.Problem) {
	onlyEmpty := true
	for v := range Collected(collection, true) {
		onlyEmpty = onlyEmpty && v.Str() == ""
	}
	if separator.Str() == "" && onlyEmpty {
		return value.String(""), sql.NoProblem // No limit on the length would end a loop over these.
	}
	return joinCollected(collection, distinct.Bool(), "", separator.Str(), "")
})

var CollectedObject = Limited(OneString, tString, nil, func(collection, _, _ value.Value) (value.Value, sql.Problem) {
	var members []jsontext.Pair
	for pair := range CollectedCounts(collection) {
		if pair.IsNull() {
			return value.Null, sql.UnsuitableValue
		}
		members = append(members, membersOf(pair.Str())...)
	}
	return foundText(jsontext.ObjectOf(members))
})

var FirstAsArray = &sql.Function{Params: OneString, Result: tString, Eval: func(entry, _, _ value.Value) value.Value {
	return value.String("[" + sql.PayloadOf(entry.Str()).Str() + "]")
}}

var PickTotal = &sql.Function{Params: takes(tNumber, tNumber), Result: tNumber, Declares: LikeArgument, AcceptsNull: true, OnNull: sql.NullIsPlain,
	Eval: func(total, ofFloats, _ value.Value) value.Value {
		if total.IsDouble() && ofFloats.IsNumber() {
			return value.Double(ofFloats.Float())
		}
		return total
	}}
