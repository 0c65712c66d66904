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

// AppendRows appends the rows in [from, to) that have a value. Their values are
// consecutive, starting at Index(from).
func (p *Presence) AppendRows(dst []uint32, from, to int) []uint32 {
	if from >= to {
		return dst
	}
	lo, _ := p.Index(from)
	hi, _ := p.Index(to)
	if p.Bits == nil {
		return append(dst, p.List[lo:hi]...)
	}
	start := len(dst)
	dst = slices.Grow(dst, hi-lo)[:start+hi-lo]
	out := dst[start:]
	w := from >> 6
	word := p.Bits[w] &^ (1<<(from&63) - 1)
	for i := range out {
		for word == 0 {
			w++
			word = p.Bits[w]
		}
		out[i] = uint32(w<<6 + bits.TrailingZeros64(word))
		word &= word - 1
	}
	return dst
}

// Or sets the bit of each row that has a value. dst covers the whole block.
func (p *Presence) Or(dst []uint64) {
	for w, word := range p.Bits {
		dst[w] |= word
	}
	for _, row := range p.List {
		dst[row>>6] |= 1 << (row & 63)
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

func (e *encoder) putPresence(rows []uint32, count int) {
	switch {
	case count == e.rows:
	case isListed(count, e.rows):
		putUints(e, rows, 0, uint64(e.rows-1))
	default:
		e.plane = resize(e.plane, (e.rows+7)/8)
		bitmap := e.plane
		clear(bitmap)
		for _, row := range rows {
			bitmap[row>>3] |= 1 << (row & 7)
		}
		e.putPlane(bitmap, e.effort)
	}
}

func (d *decoder) presence(count, rows int) *Presence {
	if count == rows {
		return nil
	}
	if isListed(count, rows) {
		list := readUints[uint32](d, count, uint64(rows-1))
		for i := 1; i < len(list); i++ {
			if list[i] <= list[i-1] {
				d.fail("rows out of order")
			}
		}
		return &Presence{List: list}
	}
	words := (rows + 63) / 64
	d.plane = resize(d.plane, 8*words)
	clear(d.plane[8*words-8:])
	d.readPlane(d.plane[:(rows+7)/8])
	p := &Presence{Bits: allocate[uint64](d.arena, words), ranks: allocate[uint32](d.arena, words+1)}
	for w := range p.Bits {
		p.Bits[w] = binary.LittleEndian.Uint64(d.plane[8*w:])
		p.ranks[w+1] = p.ranks[w] + uint32(bits.OnesCount64(p.Bits[w]))
	}
	if int(p.ranks[words]) != count || bits.Len64(p.Bits[words-1]) > rows-64*(words-1) {
		d.fail("wrong rows marked present")
	}
	return p
}
