package relational

import (
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/numeric"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// moments holds the exact sums from which stddev, corr and their like are worked out.
type moments struct {
	argument
	count  int64
	scales scales
	// decimals has the sums of x and x² for the numerics. Pairs are double precision, and have none.
	decimals [2]numeric.Decimal
	sums     []exact.ProductSum // in the order of sql.PackMoments
}

func newMoments(in argument) *moments {
	m := &moments{argument: in, sums: make([]exact.ProductSum, 2)}
	if in.agg.Func == sql.AggPairMoments {
		m.sums = make([]exact.ProductSum, 5)
	}
	m.memory.grow(len(m.sums) * exact.ProductSumSize)
	return m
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
	x, one := exact.NumberFactor(first), exact.IntFactor(1)
	grown := m.sums[0].AddTimes(x, one, count) + m.sums[1].AddTimes(x, x, count)
	if second.IsNumber() {
		y := exact.NumberFactor(second)
		grown += m.sums[2].AddTimes(y, one, count) + m.sums[3].AddTimes(y, y, count) + m.sums[4].AddTimes(x, y, count)
	}
	m.memory.grow(grown)
}

func (m *moments) result() value.Value {
	sums := make([]*big.Rat, len(m.sums))
	for i := range sums {
		sums[i] = m.sums[i].Rat()
	}
	for i, d := range m.decimals {
		if d.Sign() != 0 {
			sums[i].Add(sums[i], d.Rat())
		}
	}
	return sql.PackMoments(m.scales.greatest(), uint64(m.count), sums)
}
