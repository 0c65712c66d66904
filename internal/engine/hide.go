package engine

import (
	"context"
	"errors"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/sql"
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

// Hide returns b.Hidden plus the rows that match any of the conditions. It does
// not change b.Hidden, and returns that very set if no other row matches.
func Hide(ctx context.Context, b Block, conditions ...*sql.Condition) (RowSet, error) {
	if b.Rows != (block.Span{}) {
		return nil, errors.New("rows can be hidden only in a whole block")
	}
	copied := false
	for _, c := range conditions {
		if !c.Range.Overlaps(b.Header.MinTime, b.Header.MaxTime) {
			continue
		}
		s := newScanner(ctx, b, c.Fields, c.Range)
		s.each(compileFilter(c.Filter), false, func(rows selection) bool {
			if !copied {
				hidden := make(RowSet, (b.Header.Rows+63)/64)
				copy(hidden, b.Hidden)
				b.Hidden, copied = hidden, true
			}
			for _, r := range rows {
				row := s.base + int(r)
				b.Hidden[row>>6] |= 1 << (row & 63)
			}
			return true
		})
		// A delete is already in the log and cannot be refused any more, so a
		// string that grew too long counts as NULL here, on every node alike.
		err := s.err
		s.release()
		if err != nil {
			return nil, err
		}
	}
	return b.Hidden, nil
}
