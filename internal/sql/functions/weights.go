package functions

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// maxWeight keeps a weight from being one that a float64 has rounded.
const maxWeight = 1 << 53

func weightOf(v value.Value) (weight int64, valid bool) {
	if v.Kind() == value.KindString {
		number := sql.ParseNumber(v.Str())
		if number.IsNull() {
			return 1, v.Str() == ""
		}
		v = number
	}
	if !v.IsNumber() || v.Float() < 1 || v.Float() > maxWeight {
		return 1, v.IsNull()
	}
	if whole := v.Canonical(); whole.Kind() == value.KindInt {
		return whole.Int(), true
	}
	return 1, false
}

var BadWeight = &sql.Caveat{
	Name:    "as_weight",
	Applies: func(v, _ value.Value) bool { _, valid := weightOf(v); return !valid },
	Sentence: "the weight of some events, %s, is not a whole number from 1 to 2^53. Leave them out, turn weights off, " +
		"or name a derived field as the weight, such as greatest(round(rate::numeric), 1), or round(1 / share) for a probability",
}

// Weight is how many times an event counts.
var Weight = &sql.Function{Params: takes(tAny), Result: tNumber, Declares: AlwaysInteger, AcceptsNull: true, OnNull: sql.NullIsPlain, KeepsIntegers: true,
	Eval: func(v, _, _ value.Value) value.Value {
		weight, _ := weightOf(v)
		return value.Int(weight)
	}}

// WeightedCount takes a sum of weights.
var WeightedCount = &sql.Function{Params: takes(tNumber), Result: tNumber, Declares: AlwaysInteger, AcceptsNull: true,
	EvalChecked: func(sum, _, _ value.Value) (value.Value, sql.Problem) {
		switch whole := sum.Canonical(); {
		case sum.IsNull():
			return value.Int(0), sql.NoProblem
		case whole.Kind() == value.KindInt:
			return whole, sql.NoProblem
		}
		return value.Null, sql.UnsuitableValue
	}}

// RepeatedXor takes a whole number and a weight, and gives the exclusive or of that many copies.
var RepeatedXor = overInts(func(v, weight int64) int64 { return v * (weight % 2) })
