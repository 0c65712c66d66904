package inflate

import "math/bits"

const (
	longestCode  = 15
	longestMatch = 258
	// A code of up to so many bits is decoded by one look into a table. Longer ones are rare by their nature.
	symbolBits, distanceBits, lengthBits = 11, 10, 7
)

// entry says what a code stands for. From the lowest bit up it has: in 8 bits, how many bits the code and its
// extra bits take; in 6, the code's own length; two flags; and in 16, a literal, or the base that the extra bits are added to.
type entry uint32

const (
	// unusual is set for the end of a block, for a symbol that may not occur, and for a code that is not in the table.
	unusual   = 1 << 14
	isLiteral = 1 << 15

	notInTable entry = unusual
	endOfBlock entry = 1<<16 | unusual
	forbidden  entry = 2<<16 | unusual
)

func (e entry) bits() uint     { return uint(e & 63) }
func (e entry) codeBits() uint { return uint(e >> 8 & 63) }

// meaning leaves out the lengths.
func (e entry) meaning() entry { return e &^ (unusual - 1) }

// value takes bits that begin with the code.
func (e entry) value(bits uint64) int { return int(e>>16) + int(bits&(1<<e.bits()-1)>>e.codeBits()) }

func (e entry) withCode(length int) entry { return e + entry(length)*0x101 }

// The meanings of the symbols in RFC 1951's three alphabets.
var symbolMeanings, distanceMeanings, lengthMeanings = func() (symbols [288]entry, distances [32]entry, lengths [19]entry) {
	for i := range 256 {
		symbols[i] = entry(i)<<16 | isLiteral
	}
	for i, base := 0, 3; i < 28; i++ {
		extra := max(i/4-1, 0)
		symbols[257+i], base = entry(base<<16|extra), base+1<<extra
	}
	for i, base := 0, 1; i < 30; i++ {
		extra := max(i/2-1, 0)
		distances[i], base = entry(base<<16|extra), base+1<<extra
	}
	symbols[256], symbols[285], symbols[286], symbols[287] = endOfBlock, longestMatch<<16, forbidden, forbidden
	distances[30], distances[31] = forbidden, forbidden
	for i := range lengths {
		lengths[i] = entry(i) << 16
	}
	return symbols, distances, lengths
}()

// code is a canonical Huffman code.
type code struct {
	// table is indexed by the next bits of the input, under mask.
	table [1 << symbolBits]entry
	mask  uint64
	// sorted has the symbols in the order of their codes, and counts how many have each length.
	sorted [len(symbolMeanings)]entry
	counts [longestCode + 1]int
}

// build reports whether the lengths are those of a code. As in zlib, that must be complete unless it has at most one symbol.
func (c *code) build(lengths []uint8, meanings []entry, tableBits int) bool {
	c.counts, c.mask = [longestCode + 1]int{}, 1<<tableBits-1
	for _, n := range lengths {
		c.counts[n&longestCode]++
	}
	var next [longestCode + 1]int
	free, used := 1, 0
	for n := 1; n <= longestCode; n++ {
		next[n], used, free = used, used+c.counts[n], 2*free-c.counts[n]
		if free < 0 {
			return false
		}
	}
	if free > 0 && (used > 1 || used != c.counts[1]) {
		return false
	}
	for symbol, n := range lengths {
		if n > 0 {
			c.sorted[next[n]] = meanings[symbol].withCode(int(n))
			next[n]++
		}
	}
	// The table for codes of up to n bits is twice that for n-1, with the new codes put in.
	c.table[0] = notInTable
	sorted, word := c.sorted[:used], uint16(0)
	for n := 1; n <= tableBits; n++ {
		copy(c.table[1<<(n-1):], c.table[:1<<(n-1)])
		for _, e := range sorted[:c.counts[n]] {
			c.table[bits.Reverse16(word)] = e
			word += 1 << (16 - n)
		}
		sorted = sorted[c.counts[n]:]
	}
	return true
}

// find returns the entry for the code that bits begins with.
func (c *code) find(bits uint64) entry {
	if e := c.table[bits&c.mask]; e != notInTable {
		return e
	}
	return c.search(bits)
}

// search reads a code bit by bit. rank is its place among the words of n bits that no shorter code begins.
func (c *code) search(bits uint64) entry {
	rank, shorter := 0, 0
	for _, count := range c.counts[1:] {
		rank, bits = 2*rank+int(bits&1), bits>>1
		if rank < count {
			return c.sorted[shorter+rank]
		}
		rank, shorter = rank-count, shorter+count
	}
	return forbidden
}

// codes are those of one block.
type codes struct{ symbols, distances code }

var fixedCodes = func() *codes {
	var lengths []uint8
	for _, run := range [...]struct{ count, length uint8 }{{144, 8}, {112, 9}, {24, 7}, {8, 8}, {32, 5}} {
		for range run.count {
			lengths = append(lengths, run.length)
		}
	}
	c := new(codes)
	c.build(lengths, len(symbolMeanings))
	return c
}()

// build takes the lengths of so many symbols, and then those of the distances.
func (c *codes) build(lengths []uint8, symbols int) bool {
	return c.symbols.build(lengths[:symbols], symbolMeanings[:], symbolBits) && c.distances.build(lengths[symbols:], distanceMeanings[:], distanceBits)
}
