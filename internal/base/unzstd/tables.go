package unzstd

import (
	"encoding/binary"
	"math/bits"
)

// A sequence is three symbols, each with a finite state entropy code of its own. These index them.
const literalLength, offset, matchLength = 0, 1, 2

const maxTableLog = 9

// entry is a state. From its lowest byte on it has:
//
//	1  how many bits are added to the next state's base
//	1  those and the value's extra bits together
//	2  that base
//	1  how many extra bits the value has
//	3  what those are added to, unless the value is an offset
type entry uint64

// These are the places of those bytes.
const entryStateBits, entryAllBits, entryNext, entryValue = 0, 1, 2, 4

func (e entry) byteAt(place int) uint8 { return uint8(e >> (8 * place)) }

// An entry is the sum of its symbol's part and of a transition.
func symbolPart(base, extraBits entry) entry {
	return (base<<8|extraBits)<<(8*entryValue) | extraBits<<(8*entryAllBits)
}

// transitions[log][n] is for a symbol's first state if it has n of them, and those that follow for its later ones.
var transitions = func() (all [maxTableLog + 1][2 << maxTableLog]entry) {
	for log := range all {
		for n := 1; n < 2<<log; n++ {
			width := log + 1 - bits.Len(uint(n))
			all[log][n] = entry(width<<(8*entryStateBits) | width<<(8*entryAllBits) | (n<<width-1<<log)<<(8*entryNext))
		}
	}
	return all
}()

type table struct {
	entries [1 << maxTableLog]entry
	log     uint
	isSet   bool
}

// alphabet is what the format fixes of one kind of symbol.
type alphabet struct {
	values     []entry // each symbol's part
	maxLog     uint
	predefined *table
}

var alphabets = [...]alphabet{
	literalLength: newAlphabet(9, lengths(0, 16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16),
		6, 4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1),
	offset: newAlphabet(8, offsets(),
		5, 1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1),
	matchLength: newAlphabet(9, lengths(3, 32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16),
		6, 1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1),
}

// lengths begins with so many plain symbols, which have no extra bits.
func lengths(least entry, plain int, extraBits ...entry) (values []entry) {
	for _, extra := range append(make([]entry, plain), extraBits...) {
		values, least = append(values, symbolPart(least, extra)), least+1<<extra
	}
	return values
}

func offsets() (values []entry) {
	for extra := range entry(32) {
		values = append(values, symbolPart(0, extra))
	}
	return values
}

func newAlphabet(maxLog uint, values []entry, predefinedLog uint, predefinedCounts ...int16) alphabet {
	a := alphabet{values, maxLog, new(table)}
	a.predefined.build(predefinedLog, predefinedCounts, values)
	return a
}

// read sets the table as a block's mode for it says, and returns how many bytes that took, or -1.
func (t *table) read(a *alphabet, mode byte, src []byte) int {
	const predefined, oneSymbol, described = 0, 1, 2
	switch mode {
	case predefined:
		copy(t.entries[:1<<a.predefined.log], a.predefined.entries[:])
		t.log, t.isSet = a.predefined.log, true
	case oneSymbol:
		if len(src) == 0 || int(src[0]) >= len(a.values) {
			return -1
		}
		t.entries[0], t.log, t.isSet = a.values[src[0]], 0, true
		return 1
	case described:
		return t.readCounts(a, src)
	}
	if !t.isSet {
		return -1
	}
	return 0
}

func (t *table) readCounts(a *alphabet, src []byte) int {
	var padded [128]byte // more than the longest description
	copy(padded[:], src)
	read := 0
	peek := func(n int) int { return int(binary.LittleEndian.Uint32(padded[read/8:])>>(read&7)) & (1<<(n&31) - 1) }
	log := uint(peek(4)) + 5
	read += 4
	if log > a.maxLog {
		return -1
	}
	var counts [64]int16
	symbols := 0
	for left := 1 << log; left > 0; {
		if symbols >= len(a.values) {
			return -1
		}
		// The value is at most left+1. The codes beyond that are spent on making the smallest a bit shorter.
		width := bits.Len(uint(left + 1))
		short, value := 1<<width-1-(left+1), peek(width)
		if low := value & (1<<(width-1) - 1); low < short {
			value, width = low, width-1
		} else if value != low {
			value -= short
		}
		read += width
		count := value - 1
		counts[symbols], left = int16(count), left-max(count, -count)
		symbols++
		for zeros := 3; count == 0 && zeros == 3 && symbols < len(a.values); read += 2 {
			zeros = peek(2)
			symbols += zeros
		}
	}
	if read > 8*len(src) {
		return -1
	}
	t.build(log, counts[:symbols], a.values)
	return (read + 7) / 8
}

// build needs counts that add up to 1<<log. A count of -1 stands for a rare symbol, which gets one state.
func (t *table) build(log uint, counts []int16, values []entry) {
	var spread spread
	var symbols [64]struct{ part, next entry }
	for s, count := range counts {
		symbols[s].part, symbols[s].next = values[s], entry(max(count, -count))
	}
	spread.deal(log, counts)
	entries, transitions := t.entries[:1<<log], &transitions[log]
	for i, s := range spread[:len(entries)] {
		symbol := &symbols[s%64]
		entries[i] = symbol.part + transitions[symbol.next%entry(len(transitions))]
		symbol.next++
	}
	t.log, t.isSet = log, true
}

// spread has each state's symbol.
type spread [1 << maxTableLog]uint8

func (to *spread) deal(log uint, counts []int16) {
	const most = uint(len(to))
	var inOrder [most + 16]uint8
	size, common := uint(1)<<log, uint(0)
	for s, count := range counts {
		eight := uint64(s) * 0x0101010101010101
		for i := 0; i == 0 || i < int(count); i += 16 {
			sixteen := (*[16]uint8)(inOrder[common+uint(i):])
			binary.LittleEndian.PutUint64(sixteen[:], eight)
			binary.LittleEndian.PutUint64(sixteen[8:], eight)
		}
		common += uint(max(count, 0))
	}
	// The states from common on are for the rare symbols. One that is dealt there is dealt again.
	step, mask, dealt := size/2+size/8+3, (size-1)%most, uint(0)
	for at := uint(0); at != size*step; at += step {
		to[at&mask] = inOrder[dealt%most]
		dealt += (at&mask - common) >> (bits.UintSize - 1)
	}
	for s := 0; size > common; s++ {
		if counts[s] < 0 {
			size--
			to[size] = uint8(s)
		}
	}
}
