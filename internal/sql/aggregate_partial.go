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
		return t.call("pack_sum", packSum, t.aggregated(AggMoments, arg, c.filter), anyFloat)
	}
}

var isFloat = &function{params: takes(tAny), result: tBool, eval: func(v, _, _ value.Value) value.Value {
	return value.Bool(v.Kind() == value.KindFloat)
}}

var packSum = &function{params: takes(tString, tBool), result: tString, eval: func(packed, anyFloat, _ value.Value) value.Value {
	m := unpackMoments(packed)
	return value.String(m.n.RatString() + " " + m.x.RatString() + " " + anyFloat.String())
}}

// UnpackSum reads a result of PartialSumFunction that is not NULL. whole says that all the numbers were integers.
func UnpackSum(packed value.Value) (count int64, sum *big.Rat, whole bool) {
	parts := strings.Fields(packed.Str())
	n, _ := new(big.Int).SetString(parts[0], 10)
	sum, _ = new(big.Rat).SetString(parts[1])
	return n.Int64(), sum, parts[2] == "false"
}
