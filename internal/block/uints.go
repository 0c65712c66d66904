package block

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// A stream of unsigned integers starts with one byte: its width in bits, or
// one of the markers below followed by more.
const (
	// Differences from the integer before, after the first.
	markDeltas = 0xfe
	// One plane for each byte of the width, lowest first.
	markPlanes = 0xfd

	// A packed integer must lie within one unaligned 64-bit load.
	maxPackedWidth = 56
	// Below these counts a trick costs more than it saves.
	minDeltas = 16
	minCoded  = 256
)

// A plane is cut into chunks, each in one of these forms.
const (
	chunkRaw = iota
	chunkRepeat
	chunkHuffman

	chunkBytes = 1 << 16
)

// putUints writes vals minus base, which are at most span. Nothing is written
// if that is zero.
func putUints[T int64 | uint32](e *encoder, vals []T, base T, span uint64) {
	if span == 0 {
		return
	}
	if len(vals) >= minDeltas && len(vals) <= maxCopiedValues && ascends(vals) {
		e.deltas = resize(e.deltas, len(vals)-1)
		var all uint64
		for i := range e.deltas {
			e.deltas[i] = int64(vals[i+1] - vals[i])
			all |= uint64(e.deltas[i])
		}
		e.body = binary.AppendUvarint(append(e.body, markDeltas), uint64(vals[0]-base))
		putWidth(e, e.deltas, 0, bits.Len64(all))
		return
	}
	putWidth(e, vals, base, bits.Len64(span))
}

func ascends[T int64 | Uint](vals []T) bool {
	for i := 1; i < len(vals); i++ {
		if vals[i] < vals[i-1] {
			return false
		}
	}
	return true
}

func putWidth[T int64 | uint32](e *encoder, vals []T, base T, width int) {
	if width > maxPackedWidth {
		width = 64
	}
	start, packedBytes := len(e.body), (len(vals)*width+7)/8
	if len(vals) >= minCoded && width > 1 && (e.effort == Small || hasOutliers(vals, width)) {
		e.body = append(e.body, markPlanes, byte(width))
		e.plane = resize(e.plane, len(vals))
		plane := e.plane
		for shift := 0; shift < width; shift += 8 {
			for i, v := range vals {
				plane[i] = byte(uint64(v-base) >> (shift & 63))
			}
			e.putPlane(plane, Small)
		}
		// Packed bits are quicker to read, so planes must win clearly.
		if len(e.body)-start < packedBytes-packedBytes/16 {
			return
		}
		e.body = e.body[:start]
	}
	e.body = append(e.body, byte(width))
	pack(e.extend(packedBytes+8), vals, base, uint(width))
	e.body = e.body[:len(e.body)-8]
}

// hasOutliers reports whether most values lie much closer together than their width
// suggests, as times do when a few events are late. Planes then save enough bytes
// to pay for themselves even in a block that lives for seconds.
func hasOutliers[T int64 | uint32](vals []T, width int) bool {
	const leastSpareBits, leastValues = 7, 1024
	if width <= leastSpareBits || len(vals) < leastValues {
		return false
	}
	var sample [16]T
	for i := range sample {
		sample[i] = vals[i*len(vals)/len(sample)]
	}
	slices.Sort(sample[:])
	return width-bits.Len64(uint64(sample[12]-sample[3])) >= max(leastSpareBits, width/2)
}

func (e *encoder) putPlane(plane []byte, effort Effort) {
	for len(plane) > 0 {
		chunk := plane[:min(len(plane), chunkBytes)]
		plane = plane[len(chunk):]
		if effort == Small && len(chunk) >= minCoded {
			e.huffman.Reuse = huff0.ReusePolicyNone
			e.huffman.WantLogLess = 5
			coded, _, err := huff0.Compress4X(chunk, &e.huffman)
			if err == nil {
				e.body = binary.AppendUvarint(append(e.body, chunkHuffman), uint64(len(coded)))
				e.body = append(e.body, coded...)
				continue
			}
			if errors.Is(err, huff0.ErrUseRLE) {
				e.body = append(e.body, chunkRepeat, chunk[0])
				continue
			}
		}
		e.body = append(append(e.body, chunkRaw), chunk...)
	}
}

// uints reads n integers of at most span into the narrowest type.
func (d *decoder) uints(n int, span uint64) Uints {
	switch {
	case span < 1<<8:
		return Uints{U8: readUints[uint8](d, n, span)}
	case span < 1<<16:
		return Uints{U16: readUints[uint16](d, n, span)}
	case span < 1<<32:
		return Uints{U32: readUints[uint32](d, n, span)}
	}
	return Uints{U64: readUints[uint64](d, n, span)}
}

func readUints[T Uint](d *decoder, n int, span uint64) []T {
	out := allocate[T](d.arena, n)
	fillUints(d, out, span)
	return out
}

// fillUints fills out, which must be zeroed, or fails if an integer is above span.
func fillUints[T Uint](d *decoder, out []T, span uint64) {
	if span == 0 {
		return
	}
	mark := d.byte()
	if mark != markDeltas {
		if width := readWidth(d, out, mark); 1<<width-1 > span && exceeds(out, T(span)) {
			d.fail("code out of range")
		}
		return
	}
	sum := d.uvarint()
	out[0] = T(sum)
	readWidth(d, out[1:], d.byte())
	var overflow, carry uint64
	for i := 1; i < len(out); i++ {
		sum, carry = bits.Add64(sum, uint64(out[i]), 0)
		overflow |= carry
		out[i] = T(sum)
	}
	if overflow != 0 || sum > span {
		d.fail("code out of range")
	}
}

// readWidth fills out, which must be zeroed, and returns the integers' width.
func readWidth[T Uint](d *decoder, out []T, mark byte) uint {
	width := uint(mark)
	if mark == markPlanes {
		width = uint(d.byte())
	}
	if width > uint(bits.Len64(uint64(^T(0)))) || width > maxPackedWidth && width != 64 {
		d.fail("bad width")
		return 0
	}
	if mark != markPlanes {
		if in := d.take((len(out)*int(width) + 7) / 8); len(in) > 0 {
			unpack(out, in, width)
		}
		return width
	}
	if single, ok := any(out).([]uint8); ok && width > 0 {
		d.readPlane(single)
		return 8
	}
	if words, ok := any(out).([]uint32); ok && width > 16 {
		d.readWords(words, width)
		return (width + 7) &^ 7
	}
	// Planes go two at a time, which halves the passes over out.
	d.plane = resize(d.plane, 2*len(out))
	low, high := d.plane[:len(out)], d.plane[len(out):][:len(out)]
	for shift := uint(0); shift < width; shift += 16 {
		if d.readPlane(low); shift+8 < width {
			d.readPlane(high)
		} else {
			clear(high)
		}
		for i := range out {
			out[i] |= T((uint64(low[i]) | uint64(high[i])<<8) << (shift & 63))
		}
	}
	return (width + 7) &^ 7
}

// readWords reads three or four planes, and writes out in one pass.
func (d *decoder) readWords(out []uint32, width uint) {
	n := len(out)
	d.plane = resize(d.plane, 4*n)
	p0, p1, p2, p3 := d.plane[:n], d.plane[n:][:n], d.plane[2*n:][:n], d.plane[3*n:][:n]
	d.readPlane(p0)
	d.readPlane(p1)
	if d.readPlane(p2); width > 24 {
		d.readPlane(p3)
	} else {
		clear(p3)
	}
	// Eight integers at a time are transposed: bytes into pairs, then pairs into words.
	const bytes, pairs = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff
	le, i := binary.LittleEndian, 0
	for ; i+8 <= n; i += 8 {
		a, b, c, e := le.Uint64(p0[i:i+8:n]), le.Uint64(p1[i:i+8:n]), le.Uint64(p2[i:i+8:n]), le.Uint64(p3[i:i+8:n])
		o := (*[8]uint32)(out[i : i+8 : n])
		low, high := a&bytes|b&bytes<<8, c&bytes|e&bytes<<8
		v, w := low&pairs|high&pairs<<16, low>>16&pairs|high&^pairs
		o[0], o[4], o[2], o[6] = uint32(v), uint32(v>>32), uint32(w), uint32(w>>32)
		low, high = a>>8&bytes|b&^bytes, c>>8&bytes|e&^bytes
		v, w = low&pairs|high&pairs<<16, low>>16&pairs|high&^pairs
		o[1], o[5], o[3], o[7] = uint32(v), uint32(v>>32), uint32(w), uint32(w>>32)
	}
	for ; i < n; i++ {
		out[i] = uint32(p0[i]) | uint32(p1[i])<<8 | uint32(p2[i])<<16 | uint32(p3[i])<<24
	}
}

func (d *decoder) readPlane(plane []byte) {
	for len(plane) > 0 && !d.failed() {
		n := min(len(plane), chunkBytes)
		chunk := plane[:n:n]
		plane = plane[n:]
		switch d.byte() {
		case chunkRaw:
			copy(chunk, d.take(n))
		case chunkRepeat:
			b := d.byte()
			for i := range chunk {
				chunk[i] = b
			}
		case chunkHuffman:
			d.readHuffman(chunk, d.take(d.count(n)))
		default:
			d.fail("bad chunk")
		}
	}
}

func (d *decoder) readHuffman(chunk, coded []byte) {
	table, coded, err := huff0.ReadTable(coded, &d.huffman)
	if err != nil {
		d.fail("bad Huffman table")
		return
	}
	// The capacity tells the library how many bytes to expect.
	out, err := table.Decoder().Decompress4X(chunk[:0], coded)
	if err != nil || len(out) != len(chunk) {
		d.fail("bad Huffman data")
	}
}
