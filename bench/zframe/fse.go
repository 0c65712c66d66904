package zframe

import (
	"math/bits"
	"slices"
)

const (
	tableLog  = 8
	tableSize = 1 << tableLog
)

// An fseTable is a finite-state entropy coder for one kind of symbol (RFC 8878, 4.1).
// States run from tableSize to 2*tableSize-1.
type fseTable struct {
	count   [64]int32 // occurrences; build scales them to add up to tableSize
	next    [tableSize]uint16
	symbols [64]struct{ widthBias, firstState int32 }
}

func (t *fseTable) normalize() {
	// The format wants at least two symbols in a described table.
	t.count[0]++
	t.count[1]++
	var total, scaled int32
	for _, n := range t.count {
		total += n
	}
	for s, n := range t.count {
		if n > 0 {
			t.count[s] = max(1, n*tableSize/total)
			scaled += t.count[s]
		}
	}
	for scaled != tableSize {
		commonest := slices.Index(t.count[:], slices.Max(t.count[:]))
		change := max(tableSize-scaled, -t.count[commonest]/2)
		t.count[commonest] += change
		scaled += change
	}
}

func (t *fseTable) build() {
	t.normalize()
	var owner [tableSize]uint8
	var first [64]int32
	var slot, total int32
	for s, n := range t.count {
		if n == 0 {
			continue
		}
		for range n {
			owner[slot] = uint8(s)
			slot = (slot + tableSize/2 + tableSize/8 + 3) % tableSize
		}
		width := int32(tableLog - max(0, bits.Len32(uint32(n-1))-1))
		t.symbols[s].widthBias = width<<16 - n<<width
		t.symbols[s].firstState = total - n
		first[s] = total
		total += n
	}
	for slot, s := range owner {
		t.next[first[s]] = uint16(tableSize + slot)
		first[s]++
	}
}

// start returns a state that stands for symbol.
func (t *fseTable) start(symbol uint8) uint32 {
	state, _ := t.step(tableSize, symbol)
	return state
}

// step returns the state after symbol, and how many low bits of the old state to write.
func (t *fseTable) step(state uint32, symbol uint8) (uint32, uint8) {
	s := t.symbols[symbol&63]
	width := uint8((int32(state) + s.widthBias) >> 16)
	return uint32(t.next[uint8(int32(state>>(width&31))+s.firstState)]), width
}

// describe appends the scaled counts, from which a decoder builds the same table.
func (t *fseTable) describe(out []byte) []byte {
	const maxDescription = 128
	out = slices.Grow(out, maxDescription)
	buf := out[:cap(out)]
	w := bitWriter{at: len(out)}.put(tableLog-5, 4)
	for s, left := 0, int32(tableSize); left > 0; s++ {
		// The value is at most left+1. Codes beyond that are spent on
		// making the smallest values one bit shorter.
		value, width := t.count[s]+1, uint8(bits.Len32(uint32(left+1)))
		short := int32(1)<<width - 1 - (left + 1)
		switch {
		case value < short:
			width--
		case value >= 1<<(width-1):
			value += short
		}
		w = w.put(uint64(value), width).flush(buf)
		left -= t.count[s]
		if t.count[s] == 0 {
			zeros := 0
			for ; t.count[s+1] == 0; s++ {
				zeros++
			}
			for ; zeros >= 3; zeros -= 3 {
				w = w.put(3, 2)
			}
			w = w.put(uint64(zeros), 2).flush(buf)
		}
	}
	return buf[:w.end()]
}
