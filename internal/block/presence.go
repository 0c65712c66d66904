package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"
)

// Presence is the rows in which a column has a value. Exactly one of Bits and
// List is set: List when the rows are so few that it is the smaller.
type Presence struct {
	// Bits has bit row%64 of word row/64 set, and none past the last row.
	Bits []uint64
	// List ascends, so List[i] is the row of value i.
	List []uint32
	// ranks[w] counts the bits before word w, and has one entry more than Bits.
	ranks []uint32
}

// Index returns how many values lie in the rows below row, which may be one
// past the last, and whether row has one itself.
func (p *Presence) Index(row int) (i int, ok bool) {
	if p.Bits == nil {
		return slices.BinarySearch(p.List, uint32(row))
	}
	w, bit := row>>6, uint64(1)<<(row&63)
	if w == len(p.Bits) {
		return int(p.ranks[w]), false
	}
	return int(p.ranks[w]) + bits.OnesCount64(p.Bits[w]&(bit-1)), p.Bits[w]&bit != 0
}

// rowsOf turns the ascending numbers of values into their rows.
func (p *Presence) rowsOf(values []uint32) {
	w := 0
	for i, value := range values {
		switch {
		case p == nil:
			return
		case p.Bits == nil:
			values[i] = p.List[value]
		default:
			for p.ranks[w+1] <= value {
				w++
			}
			word := p.Bits[w]
			for range value - p.ranks[w] {
				word &= word - 1
			}
			values[i] = uint32(w<<6 + bits.TrailingZeros64(word))
		}
	}
}

func (p *Presence) size() int {
	if p == nil {
		return 0
	}
	return int(unsafe.Sizeof(*p)) + 8*cap(p.Bits) + 4*cap(p.List) + 4*cap(p.ranks)
}

// isListed decides between the two forms, on disk and in memory alike. A listed
// row takes 32 bits of memory, and a bitmap with its ranks 1.5 for every row.
func isListed(count, rows int) bool { return count < rows/21 }

// putPresence writes which of n rows, from first on, have a value.
func (e *encoder) putPresence(column *entry, rows []uint32, first, n int) {
	switch {
	case column.count == e.rows || len(rows) == 0:
	case isListed(column.count, e.rows):
		putUints(e, rows, uint32(first), uint64(n-1))
	default:
		e.plane = resize(e.plane, (n+7)/8)
		bitmap := e.plane
		clear(bitmap)
		for _, row := range rows {
			bitmap[(row-uint32(first))>>3] |= 1 << (row & 7)
		}
		e.putPlane(bitmap, e.effort)
	}
}

// newPresence makes room for c's, which is a piece of a column with count values in so many rows.
func (d *decoder) newPresence(c *Column, count, rows int) *Presence {
	switch {
	case count == rows || c.Rows == 0:
		return nil
	case isListed(count, rows):
		return &Presence{List: allocate[uint32](d.arena, c.Count)}
	}
	words := (c.Rows + 63) / 64
	p := &Presence{Bits: allocate[uint64](d.arena, words), ranks: allocate[uint32](d.arena, words+1)}
	p.ranks[0] = 0
	return p
}

// presence reads a page's, given the rows and values that come before it.
func (d *decoder) presence(p *Presence, row, value int, in page) {
	if p.Bits == nil {
		list := p.List[value:][:in.count]
		if len(list) == 0 {
			return
		}
		if fillWords(d, list, &d.highs, uint64(in.rows-1)); !rises(list) {
			d.fail("rows out of order")
		}
		for i := 0; row > 0 && i < len(list); i++ {
			list[i] += uint32(row)
		}
		return
	}
	words := (in.rows + 63) / 64
	if d.plane = resize(d.plane, 8*words); in.count == 0 {
		clear(d.plane)
	} else {
		clear(d.plane[8*words-8:])
		d.readPlane(d.plane[:(in.rows+7)/8])
	}
	set, ranks, rank := p.Bits[row/64:][:words], p.ranks[row/64+1:][:words], uint32(value)
	for w := range set {
		set[w] = binary.LittleEndian.Uint64(d.plane[8*w:])
		rank += uint32(bits.OnesCount64(set[w]))
		ranks[w] = rank
	}
	if int(rank) != value+in.count || bits.Len64(set[words-1]) > in.rows-64*(words-1) {
		d.fail("wrong rows marked present")
	}
}
