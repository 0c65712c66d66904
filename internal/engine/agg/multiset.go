package agg

import (
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// multiset counts each group's values. It is mode, and what string_agg, array_agg
// and their like are worked out from. It keeps no order of arrival, so nothing
// depends on how rows are stored.
type multiset struct {
	env       *Env
	agg       *sql.Agg
	counts    []map[value.Value]uint64
	heapBytes int
}

// emptyMapBytes is about what a map takes before it has to grow.
const emptyMapBytes = 400

func (m *multiset) Grow(n int) { m.counts = Extend(m.counts, n) }
func (m *multiset) Size() int  { return 8*len(m.counts) + m.heapBytes }

func (m *multiset) Reset() {
	clear(m.counts)
	m.counts, m.heapBytes = m.counts[:0], 0
}

func (m *multiset) addValue(g uint32, v value.Value) bool {
	m.addTimes(g, v, 1)
	return true
}

func (m *multiset) addTimes(g uint32, v value.Value, times uint64) {
	if m.counts[g] == nil {
		m.counts[g] = map[value.Value]uint64{}
		m.heapBytes += emptyMapBytes
	}
	before := m.counts[g][v]
	if before == 0 {
		m.heapBytes += v.Size() + 2*value.Null.Size()
		if v.Size() > vector.ShortStringBytes {
			_ = m.env.NoteBuilt(v.Size(), 0) // The environment keeps the error.
		}
	}
	if m.env.Err == nil {
		m.counts[g][Detach(v)] = before + times // Assigning replaces the key too.
	}
}

func (m *multiset) addColumn(*vector.Scanner, vector.Located, []uint32) bool { return false }

func (m *multiset) Append(dst []byte, how Encoding) []byte {
	for g := range how.Groups(len(m.counts)) {
		dst = wire.AppendUvarint(dst, len(m.counts[g]))
		for v, times := range m.counts[g] {
			dst = wire.AppendUvarint(value.AppendBinary(dst, v), times)
		}
	}
	return dst
}

func (m *multiset) Merge(in *Input, ids []uint32) {
	added := 0
	for _, g := range ids {
		for range in.Count(3) {
			v, times := in.value(), in.Uvarint()
			added++
			if v.IsNull() || times == 0 || added%4096 == 0 && !m.env.Charge(0) {
				in.Fail()
				return
			}
			m.addTimes(g, v, times)
		}
	}
}

func (m *multiset) Result(g uint32, _ *sql.Warnings) (value.Value, error) {
	counts := m.counts[g]
	if m.agg.Func == sql.AggMode {
		return sql.MostFrequent(counts, m.agg.Arg.Collation(), m.agg.Desc), nil
	}
	return sql.PackCollection(counts), nil
}

func (m *multiset) SubtractFrom(*Cut) bool { return false }
