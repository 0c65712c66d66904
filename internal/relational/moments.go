package relational

import (
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/numeric"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// productBits is enough to hold any sum of products of two numbers without rounding.
const productBits = 2 * exactBits

// moments holds the exact sums from which stddev, corr and their like are worked out.
type moments struct {
	argument
	count  int64
	scales scales
	// decimals has the sums of x and x² for the numerics. Pairs are double precision, and have none.
	decimals [2]numeric.Decimal
	sums     []big.Float // in the order of sql.PackMoments
}

func newMoments(in argument) *moments {
	m := &moments{argument: in, sums: make([]big.Float, 2)}
	if in.agg.Func == sql.AggPairMoments {
		m.sums = make([]big.Float, 5)
	}
	for i := range m.sums {
		m.sums[i].SetPrec(productBits)
	}
	m.memory.grow(len(m.sums) * productBits / 8)
	return m
}

func exactFloat(v value.Value) *big.Float {
	f := new(big.Float).SetPrec(productBits)
	if v.Kind() != value.KindInt {
		return f.SetFloat64(v.Float())
	}
	return f.SetInt(v.Big())
}

func (m *moments) add(count int64) {
	first, second := m.value(), value.Null
	if m.agg.Func == sql.AggPairMoments && !first.IsNull() {
		first, second = sql.UnpackPair(first)
	}
	if !first.IsNumber() {
		if !first.IsNull() {
			m.skip(first)
		}
		return
	}
	m.count = plus(m.count, count)
	m.scales.add(sql.ScaleOf(first), count, m.memory)
	if second.IsNull() && (first.IsNumeric() || first.Kind() == value.KindBig) {
		x := first.Decimal()
		addTimes(&m.decimals[0], x, count, m.memory)
		addTimes(&m.decimals[1], x.Mul(x), count, m.memory)
		return
	}
	x, one, times := exactFloat(first), big.NewFloat(1), exactFloat(value.Int(count))
	factors := [][2]*big.Float{{x, one}, {x, x}}
	if second.IsNumber() {
		y := exactFloat(second)
		factors = append(factors, [][2]*big.Float{{y, one}, {y, y}, {x, y}}...)
	}
	term := new(big.Float).SetPrec(productBits)
	for i, pair := range factors {
		m.sums[i].Add(&m.sums[i], term.Mul(term.Mul(pair[0], pair[1]), times))
	}
}

func (m *moments) result() value.Value {
	sums := make([]*big.Rat, len(m.sums))
	for i := range sums {
		sums[i], _ = m.sums[i].Rat(nil)
	}
	for i, d := range m.decimals {
		if d.Sign() != 0 {
			sums[i].Add(sums[i], d.Rat())
		}
	}
	return sql.PackMoments(m.scales.greatest(), uint64(m.count), sums)
}
