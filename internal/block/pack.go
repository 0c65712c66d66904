package block

import "encoding/binary"

// Integers are packed lowest bit first, with nothing between them.

// pack writes the low bits of vals minus base. It needs eight spare bytes at the end of out.
func pack[T integer](out []byte, vals []T, base T, width uint) {
	if width == 64 {
		for i, v := range vals {
			binary.LittleEndian.PutUint64(out[8*i:], uint64(v-base))
		}
		return
	}
	if narrow, ok := any(vals).([]uint32); ok {
		n := packVectors(out, narrow, uint32(base), width)
		out, vals = out[n/8*int(width):], vals[n:]
	}
	var pending uint64
	var held, at uint
	mask := lowBits(int(width))
	for _, v := range vals {
		pending |= uint64(v-base) & mask << (held & 63)
		held += width
		binary.LittleEndian.PutUint64(out[at:at+8], pending)
		at += held >> 3
		pending >>= held & 56
		held &= 7
	}
}

// unpack ignores what in has beyond the integers.
func unpack[T word](out []T, in []byte, width uint) {
	if narrow, ok := any(out).([]uint32); ok {
		n := unpackVectors(narrow, in, width)
		out, in = out[n:], in[n/8*int(width):]
	}
	mask := uint64(1)<<width - 1
	var bit uint
	var tail [24]byte
	for len(out) > 0 {
		// Take the integers whose loads stay inside in, then pad what is left.
		n := len(out)
		if len(in) < 16 {
			copy(tail[:], in)
			in = tail[:]
		} else {
			n = min(n, int(uint(len(in)-8)*8/width)+1)
		}
		for i := range out[:n] {
			at := bit >> 3
			out[i] = T(binary.LittleEndian.Uint64(in[at:at+8]) >> (bit & 7) & mask)
			bit += width
		}
		out, in, bit = out[n:], in[bit>>3:], bit&7
	}
}

func greatest[T word](vals []T) (most T) {
	if narrow, ok := any(vals).([]uint32); ok {
		n, m := greatestOfVectors(narrow)
		vals, most = vals[n:], T(m)
	}
	for _, v := range vals {
		most = max(most, v)
	}
	return most
}

func narrowTo8(out []uint8, in []uint32) {
	for i := narrowVectorsTo8(out, in); i < len(out); i++ {
		out[i] = uint8(in[i])
	}
}

func narrowTo16(out []uint16, in []uint32) {
	for i := narrowVectorsTo16(out, in); i < len(out); i++ {
		out[i] = uint16(in[i])
	}
}
