package bind

import (
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/functions"
)

func init() {
	for name, of := range functions.Statistics {
		composedAggregates[name] = func(t *Binder, c aggregateCall) *sql.Expr {
			t.expectArguments(c, 1)
			arg := t.Coerce(c.args[0], tNumber, name)
			return t.statistic(name, of, declaredOfMean(arg.DeclaredType()), t.Aggregated(sql.AggMoments, arg, c.filter))
		}
	}
	for name, of := range functions.PairStatistics {
		result := sql.Declared{Kind: sql.Float}
		if name == "regr_count" {
			result.Kind = sql.Integer
		}
		composedAggregates[name] = func(t *Binder, c aggregateCall) *sql.Expr {
			t.expectArguments(c, 2)
			return t.statistic(name, of, result, t.Aggregated(sql.AggPairMoments, t.call("pair", functions.PackPair, c.args[1], c.args[0]), c.filter))
		}
	}
}

func (b *builder) statistic(name string, of func(functions.Moments) *big.Rat, result sql.Declared, packed *sql.Expr) *sql.Expr {
	eval := func(packed, _, _ value.Value) (value.Value, sql.Problem) {
		m := functions.UnpackMoments(packed)
		exact := of(m)
		if exact == nil {
			return value.Null, sql.NoProblem
		}
		rounded, _ := exact.Float64()
		v := value.Double(rounded)
		if result.Kind == sql.Integer {
			v = v.AsStored()
		} else if result.MayBeNumeric() && m.Scale != sql.DoubleScale {
			v = value.Numeric(m.Spread(name))
		}
		if v.IsNull() {
			return v, sql.UnsuitableValue
		}
		return v, sql.NoProblem
	}
	return b.call(name, &sql.Function{Params: functions.OneString, Result: tNumber, Declares: sql.Always(result), EvalChecked: eval}, packed)
}

// totalOfIntervals is sum or avg of intervals, which are added up in their three parts.
func (b *builder) totalOfIntervals(span, filter *sql.Expr, mean bool) *sql.Expr {
	rows := b.constant(value.Int(1))
	if mean {
		rows = b.Aggregated(sql.AggCount, span, filter)
	}
	total := func(name string, part func(value.Value) int64) *sql.Expr {
		measure := functions.PartOfInterval(func(v value.Value) value.Value { return value.Int(part(v)) })
		return b.Aggregated(sql.AggSum, b.call("interval_"+name, measure, span), filter)
	}
	share := func(total *sql.Expr, unit value.Value) *sql.Expr {
		return b.call("interval_share", functions.IntervalShare, b.constant(unit), total, rows)
	}
	months := share(total("months", func(v value.Value) int64 { return int64(v.Months()) }), value.Interval(1, 0))
	days := share(total("days", value.Value.Days), value.Interval(0, value.Day))
	nanos := total("clock", value.Value.Clock)
	whole := b.arithmetic(sql.OpAdd, b.arithmetic(sql.OpAdd, months, days), share(nanos, value.Interval(0, 1)))
	return b.call("as_precise_as", functions.AsPreciseAs, whole, b.withCaveat(nanos, functions.LongTotal, b.isNull(whole)))
}
