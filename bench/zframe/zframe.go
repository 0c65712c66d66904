// Package zframe writes Zstandard frames (RFC 8878) for a caller that already
// knows where its text repeats.
//
// Most of a compressor's time goes into finding repeats. A generator of events
// knows them, so it names literals and matches itself and never builds the text.
// The entropy coding is what a real compressor uses (Huffman literals and FSE
// sequences with new tables in each block), so decoding costs about the same.
package zframe

import (
	"encoding/binary"
	"math/bits"

	"github.com/klauspost/compress/huff0"
)

const (
	maxBlock = 128 << 10
	// MaxRun is the most text that may be added between two calls of Boundary.
	MaxRun = 8 << 10
	// MinMatch is the shortest match that the format can express.
	MinMatch = 3

	headerSize      = 10
	minHuffmanBytes = 256
)

// A Writer builds one frame at a time, and keeps its buffers between frames.
type Writer struct {
	out        []byte
	pos        int // bytes of text in the frame
	blockStart int // pos at which the open block began
	literals   []byte
	spoken     int // literals that already belong to a match
	matches    []match
	matchEnd   int // pos just after the last match of the open block
	matchDist  int // that match's distance
	lastDist   uint32
	sequences  sequenceCoder
	huffman    huff0.Scratch
}

// A match copies length bytes from dist bytes back, after some literals.
type match struct{ literals, length, dist uint32 }

// Reset starts a frame, which will be built in buf's memory.
func (w *Writer) Reset(buf []byte) {
	w.out = append(buf[:0], make([]byte, headerSize)...)
	w.pos = 0
	w.lastDist = 1 // the format's initial repeat offset
	w.openBlock()
}

func (w *Writer) openBlock() {
	w.blockStart, w.matchEnd, w.spoken = w.pos, -1, 0
	w.literals, w.matches = w.literals[:0], w.matches[:0]
}

// Pos returns the length of the text so far.
func (w *Writer) Pos() int { return w.pos }

// Literal adds text as it is.
func (w *Writer) Literal(text []byte) {
	w.literals = append(w.literals, text...)
	w.pos += len(text)
}

// Match adds a copy of the n >= MinMatch bytes at the earlier position from.
func (w *Writer) Match(from, n int) {
	dist := w.pos - from
	if (w.matchEnd^w.pos)|(w.matchDist^dist) == 0 {
		w.matches[len(w.matches)-1].length += uint32(n)
	} else {
		w.matches = append(w.matches, match{uint32(len(w.literals) - w.spoken), uint32(n), uint32(dist)})
		w.spoken, w.matchDist = len(w.literals), dist
	}
	w.pos += n
	w.matchEnd = w.pos
}

// Boundary marks a place where a block may end.
func (w *Writer) Boundary() {
	if w.pos-w.blockStart > maxBlock-MaxRun {
		w.closeBlock(0)
	}
}

// Finish returns the frame. It has no checksum, since the text never existed.
func (w *Writer) Finish() []byte {
	w.closeBlock(1)
	binary.LittleEndian.PutUint32(w.out, 0xFD2FB528)
	w.out[4] = 2 << 6 // a four-byte content size follows the window
	windowLog := max(bits.Len(uint(w.pos)), 17)
	w.out[5] = byte(windowLog-10) << 3
	binary.LittleEndian.PutUint32(w.out[6:], uint32(w.pos))
	frame := w.out
	w.out = nil
	return frame
}

func (w *Writer) closeBlock(last int) {
	start := len(w.out)
	w.out = append(w.out, 0, 0, 0)
	w.appendLiterals()
	w.out, w.lastDist = w.sequences.append(w.out, w.matches, w.lastDist)
	size := len(w.out) - start - 3
	if size > maxBlock || w.pos-w.blockStart > maxBlock {
		panic("zframe: block too large: call Boundary more often")
	}
	const compressed = 2
	header := last | compressed<<1 | size<<3
	w.out[start], w.out[start+1], w.out[start+2] = byte(header), byte(header>>8), byte(header>>16)
	w.openBlock()
}

func (w *Writer) appendLiterals() {
	n := uint64(len(w.literals))
	const raw, huffman, widestSizes = 0, 2, 3 << 2
	if n >= minHuffmanBytes {
		w.huffman.Reuse = huff0.ReusePolicyNone
		// An error only says that Huffman coding would not pay.
		if coded, _, err := huff0.Compress4X(w.literals, &w.huffman); err == nil {
			header := huffman | widestSizes | n<<4 | uint64(len(coded))<<22
			w.out = binary.LittleEndian.AppendUint32(w.out, uint32(header))
			w.out = append(append(w.out, byte(header>>32)), coded...)
			return
		}
	}
	header := raw | widestSizes | n<<4
	w.out = append(append(w.out, byte(header), byte(header>>8), byte(header>>16)), w.literals...)
}
