package sql

import (
	"math"
	"math/big"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/value"
)

// exactlyWhole returns the int64 that text spells, as 9007199254740993.0 and 1e18 do, or else v,
// which is the float64 nearest to it.
func exactlyWhole(text string, v value.Value) value.Value {
	size := math.Abs(v.Float())
	if !v.IsNumber() || size < largestExact || size > 0x1p63 {
		return v
	}
	// Programs write a large float with an exponent and just enough digits, as they did in its event.
	mantissa, _, hasExponent := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	if hasExponent && strings.HasPrefix(strconv.FormatFloat(v.Float(), 'e', -1, 64), mantissa+"e") {
		return v
	}
	written, ok := new(big.Rat).SetString(strings.TrimSpace(text))
	if ok && written.IsInt() && written.Num().IsInt64() {
		return value.Int(written.Num().Int64())
	}
	return v
}

// refuseRounding fails if a literal would be taken for an integer that it is not. Beside a field of
// ids, that selects and deletes another's events.
func (b *builder) refuseRounding(text string, v value.Value) {
	if !b.earlier && v.Kind() == value.KindInt && losesDigits(text, v) {
		b.fail("%s has more digits than a float64 keeps, and would be taken for the integer %s: write a whole number within int64, or fewer digits",
			abbreviate(text), v)
	}
}

var isFraction = &function{params: takes(tAny), result: tBool,
	eval: func(v, _, _ value.Value) value.Value { return value.Bool(v.Kind() == value.KindFloat) }}

// readsFractions returns a condition that is true if e, which is NumericOrFloat, was computed from
// a field's value that is not whole. The field is then no integer column, and so e is double precision.
// It returns nil if that can't be seen from here.
func (b *builder) readsFractions(e *Expr) *Expr {
	b.work(nodeWeight)
	switch kind := e.declared().Kind; {
	case e.isConst() || !mayBeNumber(e) || kind == Integer || kind == Numeric:
		return b.constant(value.Bool(false))
	case kind != NumericOrFloat:
		return b.call("is_fraction", isFraction, e)
	case e.Op == OpSlot || e.isCall(RoundedNumber):
		return nil
	case e.Op == opAggregate:
		ofRow := b.readsFractions(e.agg.Arg)
		if ofRow == nil || ofRow.isConst() {
			return ofRow
		}
		return b.aggregated(AggMax, ofRow, e.agg.Filter)
	}
	ofArgs := make([]*Expr, len(e.Args))
	for i, arg := range e.Args {
		ofArgs[i] = b.readsFractions(arg)
		if ofArgs[i] == nil {
			return nil
		}
	}
	return b.logic(OpOr, ofArgs...)
}
