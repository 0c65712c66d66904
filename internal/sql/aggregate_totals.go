package sql

import (
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// Input returns a value of the aggregate's argument as its state is to take it.
func (a *Agg) Input(v value.Value) value.Value {
	switch {
	case a.Func == AggPercentileCont && (v.Kind() == value.KindNumeric || v.Kind() == value.KindBig):
		return value.Float(v.Float())
	case a.Func == AggPercentileCont && v.Kind() == value.KindInt:
		return v.Canonical()
	case a.Arg.Declared.Kind != NumericOrFloat:
		// A whole a + b counts as an integer, as a whole field does. So a scan need not follow which it is.
		return v.AsStored()
	}
	return v
}

// Total is the exact sum of some numbers.
type Total struct {
	Count int64
	// Decimal is the sum of the integers and numerics. Doubles is that of the others, or nil if there are none.
	Decimal numeric.Decimal
	Doubles *big.Rat
}

func (t *Total) add(v value.Value) {
	t.Count++
	switch {
	case !v.IsDouble():
		t.Decimal = t.Decimal.Add(v.Decimal())
	case t.Doubles == nil:
		t.Doubles = v.Rat()
	default:
		t.Doubles.Add(t.Doubles, v.Rat())
	}
}

// ErrSumOverflows is for a sum that has no float64.
var ErrSumOverflows = apierr.New(apierr.NumericOverflow, "a sum is too large for a float64")

// OfFloats reports whether the aggregate's argument is a double precision even where it is whole.
func (a *Agg) OfFloats() bool { return a.Arg.Declared.isFloat() }

// ResultOf returns the result of a sum or an avg. One double precision among its numbers makes it one too, rounded once.
func (a *Agg) ResultOf(t Total) (v value.Value, err error) {
	switch mean := a.Func == AggAvg; {
	case t.Count == 0:
		return value.Null, nil
	case t.Doubles != nil || mean && a.OfFloats():
		sum := t.Decimal.Rat()
		if t.Doubles != nil {
			sum.Add(sum, t.Doubles)
		}
		if mean {
			sum.Quo(sum, big.NewRat(t.Count, 1))
		}
		rounded, _ := sum.Float64()
		v = value.Double(rounded)
	case mean:
		v = value.Numeric(t.Decimal.Quo(numeric.New(t.Count, 0)))
	case t.Decimal.Scale() == 0:
		v = integerOf(t.Decimal)
	default:
		v = value.Numeric(t.Decimal)
	}
	if v.IsNull() {
		return v, ErrSumOverflows
	}
	return v, nil
}

// totalByType is a sum or an avg of terms that are numerics where their fields are whole. If they are
// arithmetic over one field, a fraction in the group shows that the field is a double precision. Then
// all terms are floats, whole values' too, so that sum(price * 1.1) has the bits of a sum of floats.
func (b *builder) totalByType(f AggFunc, arg, filter *Expr) *Expr {
	total := b.aggregated(f, arg, filter)
	if floats := b.asFloats(arg, new(string)); floats != nil {
		return b.call("total_by_type", pickTotal, total, b.aggregated(f, floats, filter))
	}
	return total
}

var pickTotal = &function{params: takes(tNumber, tNumber), result: tNumber, declares: likeArgument, acceptsNull: true, onNull: justNull,
	eval: func(total, ofFloats, _ value.Value) value.Value {
		if total.IsDouble() && ofFloats.IsNumber() {
			return value.Double(ofFloats.Float())
		}
		return total
	}}

// asFloats returns e computed in double precision, or nil unless it is + - * and / over constants and one field, which it names.
func (b *builder) asFloats(e *Expr, field *string) *Expr {
	switch {
	case e.Value.IsNumber():
		return b.widened(e)
	case e.isField() && (*field == "" || *field == e.Name):
		*field = e.Name
		return e
	case e.Op < OpAdd || e.Op > OpDiv:
		return nil
	}
	args := []*Expr{b.asFloats(e.Args[0], field), b.asFloats(e.Args[1], field)}
	if slices.Contains(args, nil) {
		return nil
	}
	return b.intern(Expr{Op: e.Op, Name: inDoubles, Type: tNumber, Declared: Declared{Kind: Float}, Args: args})
}

// DoubleScale stands for the scale of a double precision. It is greater than any numeric's,
// so the greatest scale among some numbers tells the type of their sum.
const DoubleScale = numeric.MaxScale + 1

// ScaleOf returns a number's scale, or DoubleScale.
func ScaleOf(v value.Value) int {
	if v.IsDouble() {
		return DoubleScale
	}
	return v.Scale()
}

// PartialSumFunction is the aggregate by which a scan below a join sends a sum
// that has not been rounded, so that the sum of such sums is rounded only once.
const PartialSumFunction = "partial_sum"

func init() {
	composedAggregates[PartialSumFunction] = func(t *translator, c aggregateCall) *Expr {
		t.expectArguments(c, 1)
		return t.aggregated(AggMoments, t.coerce(c.args[0], tNumber, "sum"), c.filter)
	}
}

// UnpackSum reads a result of PartialSumFunction. scale is the greatest ScaleOf its numbers.
func UnpackSum(packed value.Value) (count int64, sum *big.Rat, scale int) {
	parts := strings.Fields(packed.Str())
	scale, _ = strconv.Atoi(parts[0])
	count, _ = strconv.ParseInt(parts[1], 10, 64)
	sum, _ = new(big.Rat).SetString(parts[2])
	return count, sum, scale
}
