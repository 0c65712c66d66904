package vector

import (
	"encoding/binary"

	"github.com/lanternwatch/shardlog/internal/block"
)

// This file lets one scan of a block's rows leave its selections to another. The sets count rows as the block's columns do.

// Mark adds some rows of the current chunk to a set.
func (s *Scanner) Mark(set RowSet, rows Selection) {
	var flags [ChunkRows]uint8
	var words [ChunkRows / 64]uint64
	for _, r := range rows {
		flags[r%ChunkRows] = 1
	}
	for i := range ChunkRows / 8 {
		const gather = 0x0102040810204080 // moves the low bit of each byte into the top one
		words[i/8] |= binary.LittleEndian.Uint64(flags[8*i:]) * gather >> 56 << (8 * (i % 8))
	}
	to, shift := set[s.Base/64:], uint(s.Base%64)
	for i, word := range words[:rows[len(rows)-1]/64+1] {
		to[i] |= word << shift
		if spilled := word >> (64 - shift); spilled != 0 {
			to[i+1] |= spilled
		}
	}
}

// marked returns the rows of the current chunk that are in a set.
func (s *Scanner) marked(set RowSet) Selection {
	return presentRows(s.Buffer(), &block.Presence{Bits: set}, 0, s.Base, min(ChunkRows, s.to-s.Base))
}

// Among returns those of some rows that are in a set.
func (s *Scanner) Among(set RowSet, rows Selection) Selection {
	if len(rows) == min(ChunkRows, s.to-s.Base) {
		return s.marked(set)
	}
	kept := s.Buffer()
	return kept[:(&block.Presence{Bits: set}).Keep(kept[:], s.Base, rows)]
}

// Among passes the rows of a set. That must have only rows which the scan would select without it.
type Among RowSet

// Bind implements Predicate.
func (Among) Bind(*Scanner) Outlook { return Outlook{quiet: true} }

// Keep implements Predicate.
func (a Among) Keep(s *Scanner, _ Selection) Selection { return s.marked(RowSet(a)) }
