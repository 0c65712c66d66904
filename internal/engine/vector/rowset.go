package vector

import (
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/block"
)

// RowSet is some of a block's rows: row r is bit r%64 of word r/64. It is either
// nil, for no rows, or long enough for the whole block.
type RowSet []uint64

// Has reports whether row is in the set.
func (s RowSet) Has(row int) bool { return s != nil && s[row>>6]>>(row&63)&1 != 0 }

// Count is the number of rows in the set.
func (s RowSet) Count() int {
	n := 0
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// With returns the set, of a block of so many rows, with some more. It does not change s.
func (s RowSet) With(rows int, more []uint32) RowSet {
	if len(more) == 0 {
		return s
	}
	with := make(RowSet, (rows+63)/64)
	copy(with, s)
	for _, row := range more {
		with[row>>6] |= 1 << (row & 63)
	}
	return with
}

// within counts from the first of some rows, which is a multiple of 64.
func (s RowSet) within(rows block.Span) RowSet {
	if s == nil {
		return nil
	}
	return s[rows.From/64 : (rows.To+63)/64]
}

// Clone returns a copy that can be added to, for a block of so many rows.
func (s RowSet) Clone(rows int) RowSet {
	clone := make(RowSet, (rows+63)/64)
	copy(clone, s)
	return clone
}

// Add puts rows in the set, and appends to dst those that were not there yet.
func (s RowSet) Add(dst, rows []uint32) []uint32 {
	for _, row := range rows {
		if !s.Has(int(row)) {
			s[row>>6] |= 1 << (row & 63)
			dst = append(dst, row)
		}
	}
	return dst
}
