package sql

import (
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
)

// moments are a group's count and exact sums. Every statistic is a quotient of
// their products, or the root of one, so it is exact until it is rounded at the end.
type moments struct {
	n, x, xx, y, yy, xy *big.Rat
	scale               int // the greatest ScaleOf any x
}

// These return nil where a statistic is not defined.

func product(a, b *big.Rat) *big.Rat {
	if a == nil || b == nil {
		return nil
	}
	return new(big.Rat).Mul(a, b)
}

func difference(a, b *big.Rat) *big.Rat {
	if a == nil || b == nil {
		return nil
	}
	return new(big.Rat).Sub(a, b)
}

func quotient(a, b *big.Rat) *big.Rat {
	if a == nil || b == nil || b.Sign() == 0 {
		return nil
	}
	return new(big.Rat).Quo(a, b)
}

func squareRoot(r *big.Rat) *big.Rat {
	if r == nil {
		return nil
	}
	const precision = 128 // bits, which leaves float64's 53 all but never in doubt
	f := new(big.Float).SetPrec(precision).SetRat(r)
	root, _ := f.Sqrt(f).Rat(nil)
	return root
}

// sxx, syy and sxy are the sums of the products of deviations from the means.
func (m moments) sxx() *big.Rat { return difference(m.xx, quotient(product(m.x, m.x), m.n)) }
func (m moments) syy() *big.Rat { return difference(m.yy, quotient(product(m.y, m.y), m.n)) }
func (m moments) sxy() *big.Rat { return difference(m.xy, quotient(product(m.x, m.y), m.n)) }

func (m moments) freedom() *big.Rat            { return difference(m.n, big.NewRat(1, 1)) }
func (m moments) sampleVariance() *big.Rat     { return quotient(m.sxx(), m.freedom()) }
func (m moments) populationVariance() *big.Rat { return quotient(m.sxx(), m.n) }
func (m moments) slope() *big.Rat              { return quotient(m.sxy(), m.sxx()) }

func (m moments) determination() *big.Rat {
	return quotient(product(m.sxy(), m.sxy()), product(m.sxx(), m.syy()))
}

var statistics = map[string]func(moments) *big.Rat{
	"var_samp":    moments.sampleVariance,
	"var_pop":     moments.populationVariance,
	"stddev_samp": func(m moments) *big.Rat { return squareRoot(m.sampleVariance()) },
	"stddev_pop":  func(m moments) *big.Rat { return squareRoot(m.populationVariance()) },
}

// spread is one of statistics for integers and numerics, where that is defined. PostgreSQL
// rounds the variance as it does any quotient, and gives its root as many places.
func (m moments) spread(name string) numeric.Decimal {
	n, x, xx := numeric.FromRat(m.n, 0), numeric.FromRat(m.x, m.scale), numeric.FromRat(m.xx, 2*m.scale)
	above, below := n.Mul(xx).Sub(x.Mul(x)), n.Mul(n)
	if above.Sign() == 0 {
		return numeric.Decimal{}
	}
	if strings.HasSuffix(name, "_samp") {
		below = below.Sub(n)
	}
	variance := above.Quo(below)
	if strings.HasPrefix(name, "stddev") {
		return variance.SqrtTo(variance.Scale())
	}
	return variance
}

// pairStatistics are written f(y, x).
var pairStatistics = map[string]func(moments) *big.Rat{
	"covar_samp":     func(m moments) *big.Rat { return quotient(m.sxy(), m.freedom()) },
	"covar_pop":      func(m moments) *big.Rat { return quotient(m.sxy(), m.n) },
	"regr_count":     func(m moments) *big.Rat { return m.n },
	"regr_avgx":      func(m moments) *big.Rat { return quotient(m.x, m.n) },
	"regr_avgy":      func(m moments) *big.Rat { return quotient(m.y, m.n) },
	"regr_sxx":       moments.sxx,
	"regr_syy":       moments.syy,
	"regr_sxy":       moments.sxy,
	"regr_slope":     moments.slope,
	"regr_intercept": func(m moments) *big.Rat { return quotient(difference(m.y, product(m.slope(), m.x)), m.n) },
	"regr_r2": func(m moments) *big.Rat {
		if m.slope() != nil && m.syy().Sign() == 0 {
			return big.NewRat(1, 1)
		}
		return m.determination()
	},
	"corr": func(m moments) *big.Rat {
		r := squareRoot(m.determination())
		if r != nil && m.sxy().Sign() < 0 {
			r.Neg(r)
		}
		return r
	},
}

func init() {
	for name, of := range statistics {
		composedAggregates[name] = func(t *translator, c aggregateCall) *Expr {
			t.expectArguments(c, 1)
			arg := t.coerce(c.args[0], tNumber, name)
			return t.statistic(name, of, declaredOfMean(arg.declared()), t.aggregated(AggMoments, arg, c.filter))
		}
	}
	for name, of := range pairStatistics {
		result := Declared{Kind: Float}
		if name == "regr_count" {
			result.Kind = Integer
		}
		composedAggregates[name] = func(t *translator, c aggregateCall) *Expr {
			t.expectArguments(c, 2)
			return t.statistic(name, of, result, t.aggregated(AggPairMoments, t.call("pair", packPair, c.args[1], c.args[0]), c.filter))
		}
	}
}

func (b *builder) statistic(name string, of func(moments) *big.Rat, result Declared, packed *Expr) *Expr {
	eval := func(packed, _, _ value.Value) (value.Value, problem) {
		m := unpackMoments(packed)
		exact := of(m)
		if exact == nil {
			return value.Null, noProblem
		}
		rounded, _ := exact.Float64()
		v := value.Double(rounded)
		if result.Kind == Integer {
			v = v.AsStored()
		} else if result.MayBeNumeric() && m.scale != DoubleScale {
			v = value.Numeric(m.spread(name))
		}
		if v.IsNull() {
			return v, unsuitableValue
		}
		return v, noProblem
	}
	return b.call(name, &function{params: oneString, result: tNumber, declares: always(result), evalChecked: eval}, packed)
}

// totalOfIntervals is sum or avg of intervals, which are added up in their three parts.
func (b *builder) totalOfIntervals(span, filter *Expr, mean bool) *Expr {
	rows := b.constant(value.Int(1))
	if mean {
		rows = b.aggregated(AggCount, span, filter)
	}
	total := func(name string, part func(value.Value) int64) *Expr {
		measure := partOfInterval(func(v value.Value) value.Value { return value.Int(part(v)) })
		return b.aggregated(AggSum, b.call("interval_"+name, measure, span), filter)
	}
	share := func(total *Expr, unit value.Value) *Expr {
		return b.call("interval_share", intervalShare, b.constant(unit), total, rows)
	}
	months := share(total("months", func(v value.Value) int64 { return int64(v.Months()) }), value.Interval(1, 0))
	days := share(total("days", value.Value.Days), value.Interval(0, value.Day))
	nanos := total("clock", value.Value.Clock)
	whole := b.arithmetic(OpAdd, b.arithmetic(OpAdd, months, days), share(nanos, value.Interval(0, 1)))
	return b.call("as_precise_as", asPreciseAs, whole, nanos)
}

var intervalShare = &function{params: takes(tInterval, tNumber, tNumber), result: tInterval, eval: func(unit, total, rows value.Value) value.Value {
	share := scaleBy(unit, quotient(total.Rat(), rows.Rat()))
	if unit.Nanos() == 1 {
		return share
	}
	return toMicroseconds(share)
}}

// asPreciseAs rounds a mean to microseconds if the total that it came from is whole ones.
var asPreciseAs = &function{params: takes(tInterval, tNumber), result: tInterval, eval: func(mean, nanos, _ value.Value) value.Value {
	if arithmetic(OpMod, nanos, value.Int(1000)) != value.Int(0) {
		return mean
	}
	return toMicroseconds(mean)
}}
