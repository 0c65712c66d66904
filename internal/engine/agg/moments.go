package agg

import (
	"math/big"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/exact"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// moments is the count and the exact sums from which the result part works out
// stddev, corr and their like. Nothing is rounded until then, so the results have
// the same bits however the rows were grouped.
type moments struct {
	counter
	// sums has, for each group, those of x and x², and for pairs then y, y² and xy.
	sums      []exact.ProductSum
	perGroup  int
	heapBytes int
	// decimals has the sums of x and x² for the numbers that are no int64 or float64. Pairs are double precision, and have none.
	decimals [2]decimalSums
	// doubles counts the x that are double precision.
	doubles counter
}

func newMoments(agg *sql.Agg) *moments {
	if agg.Func == sql.AggPairMoments {
		return &moments{perGroup: 5}
	}
	return &moments{perGroup: 2}
}

func (m *moments) of(g uint32) []exact.ProductSum { return m.sums[int(g)*m.perGroup:][:m.perGroup] }

func (m *moments) Grow(n int) {
	m.counter.Grow(n)
	m.doubles.Grow(n)
	m.sums = Extend(m.sums, n*m.perGroup)
}

func (m *moments) Reset() {
	m.counter.Reset()
	m.doubles.Reset()
	m.decimals[0].reset()
	m.decimals[1].reset()
	clear(m.sums)
	m.sums, m.heapBytes = m.sums[:0], 0
}

func (m *moments) Size() int {
	return 2*m.counter.Size() + m.decimals[0].size() + m.decimals[1].size() + len(m.sums)*exact.ProductSumSize + m.heapBytes
}

var one = exact.IntFactor(1)

func (m *moments) addNumber(g uint32, x exact.Factor) {
	sums := m.of(g)
	m.Counts[g]++
	m.heapBytes += sums[0].Add(x, one) + sums[1].Add(x, x)
}

func (m *moments) addValue(g uint32, v value.Value) bool {
	if m.perGroup == 2 {
		if v.IsNumeric() || v.Kind() == value.KindBig {
			x := v.Decimal()
			m.decimals[0].add(g, x, 1)
			m.decimals[1].add(g, x.Mul(x), 1)
		} else if v.IsNumber() {
			m.addNumber(g, exact.NumberFactor(v))
			m.doubles.Counts[g] += uint64(vector.OneIf(sql.ScaleOf(v) == sql.DoubleScale))
		}
		return v.IsNumber()
	}
	first, second := sql.UnpackPair(v)
	x, y, sums := exact.NumberFactor(first), exact.NumberFactor(second), m.of(g)
	m.addNumber(g, x)
	m.heapBytes += sums[2].Add(y, one) + sums[3].Add(y, y) + sums[4].Add(x, y)
	return true
}

func (m *moments) addColumn(s *vector.Scanner, l vector.Located, groups []uint32) bool {
	switch l.Column.Kind {
	case block.Int:
		for i, n := range s.IntsOf(l) {
			m.addNumber(vector.GroupAt(groups, i), exact.IntFactor(n))
		}
	case block.Float:
		for i, x := range s.FloatsOf(l) {
			g := vector.GroupAt(groups, i)
			m.addNumber(g, exact.FloatFactor(x))
			m.doubles.Counts[g] += uint64(vector.OneIf(sql.ScaleOf(value.Float(x)) == sql.DoubleScale))
		}
	default:
		return false
	}
	return true
}

func (m *moments) Append(dst []byte, how Encoding) []byte {
	dst = m.doubles.Append(m.counter.Append(dst, how), how)
	dst = m.decimals[1].append(m.decimals[0].append(dst, how), how)
	for g := range how.Groups(len(m.Counts)) {
		for i := range m.perGroup {
			dst = m.of(g)[i].Append(dst)
		}
	}
	return dst
}

func (m *moments) Merge(in *Input, ids []uint32) {
	m.counter.Merge(in, ids)
	m.doubles.Merge(in, ids)
	m.decimals[0].merge(in, ids)
	m.decimals[1].merge(in, ids)
	for _, g := range ids {
		for i := range m.perGroup {
			m.heapBytes += m.of(g)[i].Merge(&in.Reader)
		}
	}
}

func (m *moments) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	sums := make([]*big.Rat, m.perGroup)
	for i := range sums {
		sums[i] = m.of(g)[i].Rat()
	}
	decimals := m.decimals[0].of(g)
	if decimals.count > 0 {
		sums[0].Add(sums[0], decimals.total.Rat())
		sums[1].Add(sums[1], m.decimals[1].of(g).total.Rat())
	}
	scale := decimals.total.Scale()
	if m.doubles.Counts[g] > 0 {
		scale = sql.DoubleScale
	}
	return sql.PackMoments(scale, m.Counts[g]+decimals.count, sums), nil
}

func (m *moments) SubtractFrom(*Cut) bool { return false }
