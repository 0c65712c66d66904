package block

import (
	"encoding/binary"
	"unsafe"
)

// Integers are packed lowest bit first, with nothing between them.

// pack needs eight spare bytes at the end of out.
func pack[T int64 | uint32](out []byte, vals []T, base T, width uint) {
	if width == 64 {
		for i, v := range vals {
			binary.LittleEndian.PutUint64(out[8*i:], uint64(v-base))
		}
		return
	}
	var pending uint64
	var held, at uint
	put := func(v uint64, width uint) {
		pending |= v << (held & 63)
		held += width
		binary.LittleEndian.PutUint64(out[at:at+8], pending)
		at += held >> 3
		pending >>= held & 56
		held &= 7
	}
	// Multiplying is cheaper here than shifting by a variable.
	for step := uint64(1) << width; 4*width <= maxPackedWidth && len(vals) >= 4; vals = vals[4:] {
		put(((uint64(vals[3]-base)*step+uint64(vals[2]-base))*step+uint64(vals[1]-base))*step+uint64(vals[0]-base), 4*width)
	}
	for _, v := range vals {
		put(uint64(v-base), width)
	}
}

func unpack[T Uint](out []T, in []byte, width uint) {
	if narrow, ok := any(out).([]uint8); ok {
		n := unpackBytes(narrow, in, width)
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

// unpackBytes spreads eight integers at a time over a word, by halves. It stops
// short of the end, and returns how many it did.
func unpackBytes(out, in []byte, width uint) (n int) {
	fours := uint64(1)<<(4*width) - 1
	twos := (uint64(1)<<(2*width) - 1) * 0x0000000100000001
	ones := (uint64(1)<<width - 1) * 0x0001000100010001
	for at := 0; n+8 <= len(out) && at+8 <= len(in); n, at = n+8, at+int(width) {
		v := binary.LittleEndian.Uint64(in[at : at+8])
		v = v&fours | v>>(4*width&63)&fours<<32
		v = v&twos | v>>(2*width&63)&twos<<16
		v = v&ones | v>>(width&63)&ones<<8
		binary.LittleEndian.PutUint64(out[n:n+8], v)
	}
	return n
}

// exceeds reports whether an integer is above limit. It adds the limit's
// complement to a word of them at a time, and looks for a carry out of any.
func exceeds[T Uint](vals []T, limit T) bool {
	size := int(unsafe.Sizeof(limit))
	lanes := ^uint64(0) / uint64(^T(0))
	highs, add := lanes<<(8*size-1), lanes*uint64(^limit)
	raw := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(vals))), len(vals)*size)
	var carries uint64
	for ; len(raw) >= 8; raw = raw[8:] {
		v := binary.NativeEndian.Uint64(raw)
		carries |= v&add | (v|add)&(v&^highs+add&^highs)
	}
	for _, v := range vals[len(vals)-len(raw)/size:] {
		if v > limit {
			return true
		}
	}
	return carries&highs != 0
}
