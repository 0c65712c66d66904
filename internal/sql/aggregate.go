package sql

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// FirstByTime returns the event's time if a is the least of entries that are sorted
// by that first, with sign -1 if it descends. The entries must be of plain fields, so
// that a scan which packs only those that may win raises no fewer warnings.
func (a *Agg) FirstByTime() (time *Expr, sign int64) {
	if a.Func != AggMin || !a.Arg.IsCall("entry") || !onlyPacks(a.Arg) {
		return nil, 0
	}
	first := a.Arg.Args[0]
	for first.IsCall("sort_key") && first.Args[0].IsCall("sort_key") {
		first = first.Args[0]
	}
	// A constant key that came before would have been folded into Args[0], and changes no order.
	if !first.IsCall("sort_key") || !first.Args[1].IsTime() && !first.Args[1].IsShownTime() {
		return nil, 0
	}
	if SortOrder(first.Args[2].Value.Int())&SortDescending != 0 {
		return first.Args[1], -1
	}
	return first.Args[1], 1
}

func onlyPacks(e *Expr) bool {
	packs := e.Op == OpCoalesce || e.IsCall("entry") || e.IsCall("sort_key") || e.IsCall("to_json") || e.IsShownTime()
	return len(e.Args) == 0 || packs && !slices.ContainsFunc(e.Args, func(arg *Expr) bool { return !onlyPacks(arg) })
}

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

func (t *Total) Add(v value.Value) {
	t.Count++
	switch {
	case ScaleOf(v) != DoubleScale:
		t.Decimal = t.Decimal.Add(AsExact(v))
	case t.Doubles == nil:
		t.Doubles = v.Rat()
	default:
		t.Doubles.Add(t.Doubles, v.Rat())
	}
}

// ErrSumOverflows is for a sum that has no float64.
var ErrSumOverflows = apierr.New(apierr.NumericOverflow, "a sum is too large for a float64")

// OfFloats reports whether the aggregate's argument is a double precision even where it is whole.
func (a *Agg) OfFloats() bool { return a.Arg.Declared.IsFloat() }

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
		if v.Kind() == value.KindBig && a.OfFloats() {
			v = value.Float(v.Float())
		}
	default:
		v = value.Numeric(t.Decimal)
	}
	if v.IsNull() {
		return v, ErrSumOverflows
	}
	return v, nil
}

// DoubleScale stands for the scale of a double precision. It is greater than any numeric's,
// so the greatest scale among some numbers tells the type of their sum.
const DoubleScale = numeric.MaxScale + 1

// ScaleOf returns a number's scale, or DoubleScale.
func ScaleOf(v value.Value) int {
	if v.IsDouble() && !v.IsLongInteger() {
		return DoubleScale
	}
	return v.Scale()
}

// PartialSumFunction is the aggregate by which a scan below a join sends a sum
// that has not been rounded, so that the sum of such sums is rounded only once.
const PartialSumFunction = "partial_sum"

// PartialStateFunction wraps the call of an aggregate to get its AggState. It has
// WITHIN GROUP without an order, so only a fragment can call it, and no text.
const PartialStateFunction = "partial_state"

// UnpackSum reads a result of PartialSumFunction. scale is the greatest ScaleOf its numbers.
func UnpackSum(packed value.Value) (count int64, sum *big.Rat, scale int) {
	parts := strings.Fields(packed.Str())
	scale, _ = strconv.Atoi(parts[0])
	count, _ = strconv.ParseInt(parts[1], 10, 64)
	sum, _ = new(big.Rat).SetString(parts[2])
	return count, sum, scale
}

// AggFunc names an aggregate function.
type AggFunc uint8

// The aggregates. Sum, Avg, PercentileCont and ApproxPercentile take only
// numbers, as does PercentileDisc in a group that has any; the others take values
// of every type. All skip NULLs. The order matters: callers compare ranges of these constants.
const (
	AggCountRows AggFunc = iota // count(*)
	AggCount
	AggCountDistinct
	AggSum
	AggAvg
	AggMin
	AggMax
	AggPercentileDisc
	AggPercentileCont
	AggApproxPercentile
	AggApproxCountDistinct
	AggMode

	// The rest give packed values (pack.go), from which the result part works out other aggregates.

	AggMoments     // of numbers: PackMoments
	AggPairMoments // of packed pairs: PackMoments
	AggCollect     // of packed entries: PackCollection
	AggState       // the engine's state of the aggregate Of, which is finished above a join
)

var aggNames = [...]string{"count", "count", "count_distinct", "sum", "avg", "min", "max",
	"percentile_disc", "percentile_cont", "approx_percentile", "approx_count_distinct", "mode", "moments", "pair_moments", "collect", "state"}

func (f AggFunc) String() string { return aggNames[f] }

// Agg is one aggregate. No two in a plan are the same.
type Agg struct {
	Func   AggFunc
	Of     AggFunc // see AggState
	Arg    *Expr   // nil for AggCountRows
	Filter *Expr   // FILTER (WHERE ...), or nil
	// Weight, unless it is nil, gives how many times each row counts: an integer from 1 on.
	Weight *Expr

	Fraction float64 // of a percentile, from 0 to 1
	Desc     bool    // WITHIN GROUP (ORDER BY x DESC)

	// Warn is raised when the aggregate skips a value of the wrong type.
	Warn Warnings
}

// String returns a in the canonical form of Expr.String, without its weight. An AggState looks like what it is the state of.
func (a *Agg) String() string {
	arg, name := "*", cmp.Or(a.Of, a.Func)
	if a.Arg != nil {
		arg = a.Arg.String()
	}
	if a.Desc {
		arg += " DESC"
	}
	if a.Func >= AggPercentileDisc && a.Func <= AggApproxPercentile {
		arg += fmt.Sprint(", ", a.Fraction)
	}
	if a.Filter != nil {
		return fmt.Sprintf("%s(%s) FILTER (WHERE %s)", name, arg, a.Filter)
	}
	return fmt.Sprintf("%s(%s)", name, arg)
}
