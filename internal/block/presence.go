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

// Keep copies those of some rows, counted from base, that have a value to kept, and
// returns how many they are. kept must be as long as rows, and p a bitmap.
//
//go:noinline
func (p *Presence) Keep(kept []uint16, base int, rows []uint16) (n int) {
	words := p.Bits
	for _, r := range rows {
		row := uint(base) + uint(r)
		kept[n] = r
		n += int(words[row/64] >> (row % 64) & 1)
	}
	return n
}

// Number sets numbers to Index, less first, of each row from base. p must be a bitmap.
//
//go:noinline
func (p *Presence) Number(numbers []uint16, base int, rows []uint16, first int) {
	words, ranks := p.Bits, p.ranks
	for i, r := range rows[:len(numbers)] {
		row := uint(base) + uint(r)
		numbers[i] = uint16(int(ranks[row/64]) + bits.OnesCount64(words[row/64]&(1<<(row%64)-1)) - first)
	}
}

// RowsOf turns the ascending numbers of values into their rows.
func (p *Presence) RowsOf(values []uint32) {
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

// writtenPresence is where in the body a column's pages say which rows have a value.
type writtenPresence struct {
	rowsID int
	shift  uint8
	pages  []Span
}

// putPresence writes which of n rows, from first on, have a value. If the column before had the same, it copies that.
func (e *encoder) putPresence(column *entry, rows []uint32, first, n int) {
	last, page, start := &e.lastPresence, first>>column.shift, len(e.body)
	if e.rowsID == 0 {
		e.encodePresence(column, rows, first, n)
		return
	}
	if last.rowsID != e.rowsID || last.shift != column.shift {
		*last = writtenPresence{e.rowsID, column.shift, last.pages[:0]}
	}
	if page < len(last.pages) {
		e.body = append(e.body, e.body[last.pages[page].From:last.pages[page].To]...)
		return
	}
	e.encodePresence(column, rows, first, n)
	last.pages = append(last.pages, Span{start, len(e.body)})
}

func (e *encoder) encodePresence(column *entry, rows []uint32, first, n int) {
	switch {
	case column.count == e.rows || len(rows) == 0:
	case isListed(column.count, e.rows):
		putUints(e, rows, uint32(first), uint64(n-1))
	default:
		e.plane = resize(e.plane, (n+63)/64*8)
		e.fillBitmap(e.plane, rows, uint32(first))
		e.putPlane(e.plane[:(n+7)/8], e.effort)
	}
}

// maxFlags is the most places for which a byte each stays in the processor's cache.
const maxFlags = 1 << 17

// fillBitmap first gives each place a byte, if vectors can then gather those. A place so costs only a store.
func (e *encoder) fillBitmap(bitmap []byte, places []uint32, first uint32) {
	n := 8 * len(bitmap)
	if !hasVectors || n > maxFlags {
		fillBitmap(bitmap, places, first)
		return
	}
	if len(e.flags) < n {
		e.flags = make([]byte, max(n, 2*len(e.flags)))
	}
	flags := e.flags
	e.flags = nil // so that a panic leaves none set
	for _, place := range places {
		flags[:n][place-first] = 1 << 7
	}
	collectVectors(bitmap, flags[:n])
	e.flags = flags
}

// fillBitmap sets the bits of ascending places, less first, and clears the others. The bitmap is whole words.
// It keeps the current word in a register, since reading back what was just stored would stall each step.
//
//go:noinline
func fillBitmap(bitmap []byte, places []uint32, first uint32) {
	clear(bitmap)
	var word uint64
	var last uint32
	for _, place := range places {
		place -= first
		at := place >> 6 << 3
		if at != last {
			word = 0
		}
		word |= 1 << (place & 63)
		binary.LittleEndian.PutUint64(bitmap[at:at+8], word)
		last = at
	}
}

// newPresence makes room for c's, which is a page run of a column with count values in so many rows.
func (d *decoder) newPresence(c *Column, count, rows int) *Presence {
	switch {
	case count == rows || c.Rows == 0:
		return nil
	case isListed(count, rows):
		return d.arena.hold(Presence{List: allocate[uint32](d.arena, c.Count)})
	}
	words := (c.Rows + 63) / 64
	p := d.arena.hold(Presence{Bits: allocate[uint64](d.arena, words), ranks: allocate[uint32](d.arena, words+1)})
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
		fillWords(d, list, &d.highs, uint64(in.rows-1))
		if !rises(list) {
			d.fail("rows out of order")
		}
		for i := 0; row > 0 && i < len(list); i++ {
			list[i] += uint32(row)
		}
		return
	}
	words := (in.rows + 63) / 64
	d.plane = resize(d.plane, 8*words)
	if in.count == 0 {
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
