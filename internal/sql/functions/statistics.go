package functions

import (
	"math/big"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// Moments are a group's count and exact sums. Every statistic is a quotient of
// their products, or the root of one, so it is exact until it is rounded at the end.
type Moments struct {
	n, x, xx, y, yy, xy *big.Rat
	Scale               int // the greatest ScaleOf any x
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
func (m Moments) sxx() *big.Rat { return difference(m.xx, quotient(product(m.x, m.x), m.n)) }
func (m Moments) syy() *big.Rat { return difference(m.yy, quotient(product(m.y, m.y), m.n)) }
func (m Moments) sxy() *big.Rat { return difference(m.xy, quotient(product(m.x, m.y), m.n)) }

func (m Moments) freedom() *big.Rat            { return difference(m.n, big.NewRat(1, 1)) }
func (m Moments) sampleVariance() *big.Rat     { return quotient(m.sxx(), m.freedom()) }
func (m Moments) populationVariance() *big.Rat { return quotient(m.sxx(), m.n) }
func (m Moments) slope() *big.Rat              { return quotient(m.sxy(), m.sxx()) }

func (m Moments) determination() *big.Rat {
	return quotient(product(m.sxy(), m.sxy()), product(m.sxx(), m.syy()))
}

var Statistics = map[string]func(Moments) *big.Rat{
	"var_samp":    Moments.sampleVariance,
	"var_pop":     Moments.populationVariance,
	"stddev_samp": func(m Moments) *big.Rat { return squareRoot(m.sampleVariance()) },
	"stddev_pop":  func(m Moments) *big.Rat { return squareRoot(m.populationVariance()) },
}

// Spread is one of statistics for integers and numerics, where that is defined. PostgreSQL
// rounds the variance as it does any quotient, and gives its root as many places.
func (m Moments) Spread(name string) numeric.Decimal {
	n, x, xx := numeric.FromRat(m.n, 0), numeric.FromRat(m.x, m.Scale), numeric.FromRat(m.xx, 2*m.Scale)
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

// PairStatistics are written f(y, x).
var PairStatistics = map[string]func(Moments) *big.Rat{
	"covar_samp":     func(m Moments) *big.Rat { return quotient(m.sxy(), m.freedom()) },
	"covar_pop":      func(m Moments) *big.Rat { return quotient(m.sxy(), m.n) },
	"regr_count":     func(m Moments) *big.Rat { return m.n },
	"regr_avgx":      func(m Moments) *big.Rat { return quotient(m.x, m.n) },
	"regr_avgy":      func(m Moments) *big.Rat { return quotient(m.y, m.n) },
	"regr_sxx":       Moments.sxx,
	"regr_syy":       Moments.syy,
	"regr_sxy":       Moments.sxy,
	"regr_slope":     Moments.slope,
	"regr_intercept": func(m Moments) *big.Rat { return quotient(difference(m.y, product(m.slope(), m.x)), m.n) },
	"regr_r2": func(m Moments) *big.Rat {
		if m.slope() != nil && m.syy().Sign() == 0 {
			return big.NewRat(1, 1)
		}
		return m.determination()
	},
	"corr": func(m Moments) *big.Rat {
		r := squareRoot(m.determination())
		if r != nil && m.sxy().Sign() < 0 {
			r.Neg(r)
		}
		return r
	},
}

var IntervalShare = &sql.Function{Params: takes(tInterval, tNumber, tNumber), Result: tInterval, Eval: func(unit, total, rows value.Value) value.Value {
	share := sql.ScaleBy(unit, quotient(total.Rat(), rows.Rat()))
	if unit.Nanos() == 1 {
		return share
	}
	return toMicroseconds(share)
}}

// AsPreciseAs rounds a mean to microseconds if the total that it came from is whole ones.
var AsPreciseAs = &sql.Function{Params: takes(tInterval, tNumber), Result: tInterval, Eval: func(mean, nanos, _ value.Value) value.Value {
	if sql.Arithmetic(sql.OpMod, nanos, value.Int(1000)) != value.Int(0) {
		return mean
	}
	return toMicroseconds(mean)
}}
