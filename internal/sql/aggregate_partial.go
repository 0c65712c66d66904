package sql

import (
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// PartialSumFunction is the aggregate by which a scan below a join sends a sum
// that has not been rounded, so that the sum of such sums is rounded only once.
const PartialSumFunction = "partial_sum"

func init() {
	composedAggregates[PartialSumFunction] = func(t *translator, c aggregateCall) *Expr {
		t.expectArguments(c, 1)
		arg := t.coerce(c.args[0], tNumber, "sum")
		anyFloat := t.aggregated(AggMax, t.call("is_float", isFloat, arg), c.filter)
		sizes := t.constant(value.Int(0))
		if arg.Declared.mayHaveFraction() {
			sizes = t.aggregated(AggMoments, t.call("size_of", sizeOfTerm, arg), c.filter)
		}
		return t.call("pack_sum", packSum, t.aggregated(AggMoments, arg, c.filter), anyFloat, sizes)
	}
}

var isFloat = &function{params: takes(tAny), result: tBool, eval: func(v, _, _ value.Value) value.Value {
	return value.Bool(v.Kind() == value.KindFloat)
}}

var packSum = &function{params: takes(tString, tBool, tAny), result: tString, eval: func(packed, anyFloat, sizes value.Value) value.Value {
	m := unpackMoments(packed)
	text := m.n.RatString() + " " + m.x.RatString() + " " + anyFloat.String()
	if sizes.Kind() == value.KindString {
		text += " " + unpackMoments(sizes).x.RatString()
	}
	return value.String(text)
}}

// UnpackSum reads a result of PartialSumFunction that is not NULL. whole says that all the numbers were integers.
// For an aggregate that adds up the sizes of those numbers, it returns that sum.
func UnpackSum(packed value.Value, into *Agg) (count int64, sum *big.Rat, whole bool) {
	parts := strings.Fields(packed.Str())
	if into.Arg.fn == sizeOfTerm && len(parts) > 3 {
		parts[1], parts[2] = parts[3], "true"
	}
	n, _ := new(big.Int).SetString(parts[0], 10)
	sum, _ = new(big.Rat).SetString(parts[1])
	return n.Int64(), sum, parts[2] == "false"
}
