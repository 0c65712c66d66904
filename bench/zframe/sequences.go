package zframe

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A lengthCode splits a length into a symbol and extra bits (RFC 8878, 3.1.1.3.2.1.1).
type lengthCode struct {
	small  [128]uint8 // the symbol of each short length
	base   [64]uint32
	extra  [64]uint8
	bigGap int // a longer length's symbol is its bit length plus this
}

var (
	literalLengths = newLengthCode(16, 18, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	matchLengths   = newLengthCode(32, 35, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
)

// newLengthCode makes a code whose first plain symbols have no extra bits.
func newLengthCode(plain, bigGap int, extra ...uint8) *lengthCode {
	c := &lengthCode{bigGap: bigGap}
	copy(c.extra[plain:], extra)
	next := uint32(0)
	for s := range plain + len(extra) {
		c.base[s] = next
		next += 1 << c.extra[s]
		for n := c.base[s]; n < min(next, uint32(len(c.small))); n++ {
			c.small[n] = uint8(s)
		}
	}
	return c
}

func (c *lengthCode) symbol(n uint32) uint8 {
	if n < uint32(len(c.small)) {
		return c.small[n] & 63
	}
	return uint8(bits.Len32(n)+c.bigGap) & 63
}

// A sequence is a match as three symbols and their extra bits.
type sequence struct {
	extra                     uint64
	width, ll, offset, length uint8
}

// A sequenceCoder writes the sequences section of a block.
type sequenceCoder struct {
	seqs               []sequence
	ll, offset, length fseTable
}

// append codes matches, and carries the repeat offset from block to block.
func (c *sequenceCoder) append(out []byte, matches []match, lastDist uint32) ([]byte, uint32) {
	switch n := len(matches); {
	case n == 0:
		return append(out, 0), lastDist
	case n < 128:
		out = append(out, byte(n))
	case n < 0x7F00:
		out = append(out, byte(n>>8)+128, byte(n))
	default:
		out = binary.LittleEndian.AppendUint16(append(out, 255), uint16(n-0x7F00))
	}
	lastDist = c.split(matches, lastDist)
	const ownTables = 2<<6 | 2<<4 | 2<<2
	out = append(out, ownTables)
	for _, t := range []*fseTable{&c.ll, &c.offset, &c.length} {
		t.build()
		out = t.describe(out)
	}
	return c.appendStream(out), lastDist
}

func (c *sequenceCoder) split(matches []match, lastDist uint32) uint32 {
	c.ll.count, c.offset.count, c.length.count = [64]int32{}, [64]int32{}, [64]int32{}
	c.seqs = slices.Grow(c.seqs[:0], len(matches))[:len(matches)]
	seqs, lls, mls := c.seqs, literalLengths, matchLengths
	for i, m := range matches {
		value := m.dist + 3
		if m.dist == lastDist && m.literals > 0 {
			value = 1 // "the same distance again"
		}
		lastDist = m.dist
		ll, ml := lls.symbol(m.literals), mls.symbol(m.length-MinMatch)
		of := uint8(bits.Len32(value)-1) & 31
		llBits, mlBits := lls.extra[ll]&31, mls.extra[ml]&31
		extra := uint64(value &^ (1 << of))
		extra = extra<<mlBits | uint64(m.length-MinMatch-mls.base[ml])
		extra = extra<<llBits | uint64(m.literals-lls.base[ll])
		s := &seqs[i]
		s.extra, s.width, s.ll, s.offset, s.length = extra, llBits+mlBits+of, ll, of, ml
		c.ll.count[ll]++
		c.offset.count[of]++
		c.length.count[ml]++
	}
	return lastDist
}

// appendStream writes the sequences last first, because a decoder reads backwards.
func (c *sequenceCoder) appendStream(out []byte) []byte {
	const maxSequenceBytes = 10
	out = slices.Grow(out, (len(c.seqs)+3)*maxSequenceBytes)
	buf, w := out[:cap(out)], bitWriter{at: len(out)}
	s := c.seqs[len(c.seqs)-1]
	ll, of, ml := c.ll.start(s.ll), c.offset.start(s.offset), c.length.start(s.length)
	w = w.put(s.extra, s.width).flush(buf)
	for i := len(c.seqs) - 2; i >= 0; i-- {
		s := &c.seqs[i]
		var n uint8
		was := of
		of, n = c.offset.step(was, s.offset)
		w = w.putLow(was, n)
		was = ml
		ml, n = c.length.step(was, s.length)
		w = w.putLow(was, n)
		was = ll
		ll, n = c.ll.step(was, s.ll)
		w = w.putLow(was, n).flush(buf)
		w = w.put(s.extra, s.width).flush(buf)
	}
	w = w.putLow(ml, tableLog).putLow(of, tableLog).putLow(ll, tableLog)
	return buf[:w.put(1, 1).flush(buf).end()]
}

// A bitWriter is passed by value so that it stays in registers.
type bitWriter struct {
	pending uint64
	n       uint8
	at      int
}

func (w bitWriter) put(v uint64, n uint8) bitWriter {
	return bitWriter{w.pending | v<<(w.n&63), w.n + n, w.at}
}

func (w bitWriter) putLow(v uint32, n uint8) bitWriter {
	return w.put(uint64(v&(1<<(n&31)-1)), n)
}

// flush stores the pending bits in buf, which needs eight spare bytes.
func (w bitWriter) flush(buf []byte) bitWriter {
	binary.LittleEndian.PutUint64(buf[w.at:], w.pending)
	return bitWriter{w.pending >> (w.n & 56), w.n & 7, w.at + int(w.n>>3)}
}

// end returns the length in use after a flush.
func (w bitWriter) end() int { return w.at + int(w.n+7)/8 }
