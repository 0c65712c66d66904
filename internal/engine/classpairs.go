package engine

import (
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/engine/agg"
	"github.com/lanternwatch/shardlog/internal/engine/vector"
)

// A pairTable numbers the pairs of a parent and a code, as they come. Each is a class.
type pairTable struct {
	// pairs has each class's parent, and 32 bits lower its code. All parents so far are below parents.
	pairs   []uint64
	parents int
	// rows counts all that have been paired.
	rows int
	// direct has one more than each pair's class, or zero, at the parent shifted left by codeBits plus the code.
	// Once that would have over maxDirect entries, slots is an open hash table of the pairs instead.
	direct   []uint32
	codeBits uint
	slots    []classSlot
}

const maxDirect = 1 << 21

type classSlot struct {
	pair uint64
	// class is one more than the pair's, or zero in an empty slot.
	class uint32
}

// size is the table's memory in bytes.
func (t *pairTable) size() int {
	const perClass, perSlot = 16, 16
	return perClass*len(t.pairs) + perSlot*len(t.slots) + 4*cap(t.direct)
}

// pair gives each row the class of its parent, which is below a bound, and its code.
func (t *pairTable) pair(classes *vector.PerRow, rows vector.Selection, parents *vector.PerRow, bound int, coder *keyCoder) {
	codes := coder.codes
	t.parents, t.rows = max(t.parents, bound), t.rows+len(rows)
	if !t.fitDirect(coder.len(), len(rows)) {
		t.pairByHash(classes, rows, parents, codes)
		return
	}
	var room [vector.ChunkRows]uint16
	for _, r := range pairKnown(classes, parents, codes, rows, t.direct, 1<<t.codeBits, &room) {
		class := &t.direct[parents[r]<<t.codeBits+codes[r]]
		if *class == 0 {
			t.pairs = append(t.pairs, uint64(parents[r])<<32|uint64(codes[r]))
			*class = uint32(len(t.pairs))
		}
		classes[r] = *class - 1
	}
}

// pairKnown looks the rows up, and returns those whose classes are new. With no branch on that, its cache misses overlap.
//
//go:noinline
func pairKnown(classes, parents, codes *vector.PerRow, rows vector.Selection, direct []uint32, stride uint32, room *[vector.ChunkRows]uint16) vector.Selection {
	_, _, _ = *classes, *parents, *codes
	var borrows uint64
	rest := rows
	if len(rows) > 0 && int(rows[len(rows)-1]) == len(rows)-1 { // None is left out, so four go at once.
		n := len(rows) &^ 3
		for r := 0; r < n && r <= vector.ChunkRows-4; r += 4 {
			a, b := uint64(direct[parents[r]*stride+codes[r]])-1, uint64(direct[parents[r+1]*stride+codes[r+1]])-1
			c, d := uint64(direct[parents[r+2]*stride+codes[r+2]])-1, uint64(direct[parents[r+3]*stride+codes[r+3]])-1
			classes[r], classes[r+1], classes[r+2], classes[r+3], borrows = uint32(a), uint32(b), uint32(c), uint32(d), borrows|a|b|c|d
		}
		rest = rows[n:]
	}
	for _, r := range rest {
		r %= vector.ChunkRows
		class := uint64(direct[parents[r]*stride+codes[r]]) - 1
		classes[r], borrows = uint32(class), borrows|class
	}
	if int64(borrows) >= 0 {
		return nil
	}
	n := 0
	for _, r := range rows {
		room[n%vector.ChunkRows] = r
		n += vector.OneIf(classes[r%vector.ChunkRows] == math.MaxUint32)
	}
	return room[:n]
}

// fitDirect makes room for all parents and codes so far, or reports that there are too many.
func (t *pairTable) fitDirect(codes, rows int) bool {
	codeBits := uint(bits.Len(uint(codes - 1)))
	size := t.parents << codeBits
	if codeBits == t.codeBits && size <= len(t.direct) {
		return true
	}
	// Clearing a large table for a few rows, such as a merge has, would cost more than hashing them.
	if size > min(maxDirect, 256*(len(t.pairs)+rows), 16*t.rows) {
		t.direct = nil
		return false
	}
	if codeBits == t.codeBits && t.direct != nil {
		t.direct = agg.Extend(t.direct, size)
		return true
	}
	t.direct, t.codeBits, t.slots = agg.Extend(t.direct[:0], size), codeBits, nil
	for class, pair := range t.pairs {
		t.direct[uint32(pair>>32)<<codeBits+uint32(pair)] = uint32(class + 1)
	}
	return true
}

func (t *pairTable) pairByHash(classes *vector.PerRow, rows vector.Selection, parents, codes *vector.PerRow) {
	t.reserve(len(t.pairs) + len(rows))
	slots, mask, shift := t.slots, uint64(len(t.slots)-1), uint(64-bits.Len(uint(len(t.slots)-1)))%64
	for _, r := range rows {
		pair := uint64(parents[r%vector.ChunkRows])<<32 | uint64(codes[r%vector.ChunkRows])
		at := pair * pairMixer >> shift
		for slots[at].pair != pair && slots[at].class != 0 {
			at = (at + 1) & mask
		}
		slot := &slots[at]
		if slot.class == 0 {
			t.pairs = append(t.pairs, pair)
			*slot = classSlot{pair, uint32(len(t.pairs))}
		}
		classes[r%vector.ChunkRows] = slot.class - 1
	}
}

const pairMixer = 0x9e3779b97f4a7c15

// reserve keeps the table at most half full with so many classes.
func (t *pairTable) reserve(classes int) {
	if 2*classes < len(t.slots) {
		return
	}
	width := bits.Len(uint(classes)) + 1
	t.slots = make([]classSlot, 1<<width)
	for class, pair := range t.pairs {
		at := pair * pairMixer >> (64 - width)
		for t.slots[at].class != 0 {
			at = (at + 1) % uint64(len(t.slots))
		}
		t.slots[at] = classSlot{pair, uint32(class + 1)}
	}
}
