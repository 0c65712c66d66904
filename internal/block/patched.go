package block

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Skewed integers are patched, as in PFOR: each has its low bits packed, and the exceptions,
// which have more, say where they are and what the rest is. That comes within
// about a bit of Huffman coding, and decodes eight integers at a time.
//
// An offset is first taken off each, modulo their width, so that the common values
// need not be the least.

// placesInBitmap is a width of gaps that says that the exceptions are in a bitmap instead.
const placesInBitmap = 0xff

// choosePatching goes by a sample. It returns a low of width if patches would not pay.
func choosePatching[T integer](vals []T, base T, width int) (offset uint64, low int) {
	var sample [minCoded]uint64
	for i := range sample {
		sample[i] = uint64(vals[i*len(vals)/len(sample)] - base)
	}
	var few [16]uint64
	for i := range few {
		few[i] = sample[i*len(sample)/len(few)]
	}
	slices.Sort(few[:])
	// Plain packed bits are quicker still, so patches must win clearly.
	best, low := len(sample)*width*15/16, width
	offsets := []uint64{0, few[1] - min(few[1], (few[14]-few[1])/4), few[8]}
	for _, try := range slices.Compact(offsets) {
		var lengths [65]int
		for _, v := range sample {
			lengths[bits.Len64((v-try)&lowBits(width))]++
		}
		for keep, exceptions := width-1, 0; keep >= 0 && exceptions < len(sample)*3/4; keep-- {
			exceptions += lengths[keep+1]
			places := min(len(sample), exceptions*(bits.Len(uint(len(sample)/(exceptions+1)))+3))
			if cost := len(sample)*keep + exceptions*(width-keep) + places; cost < best && keep <= maxPackedWidth {
				best, offset, low = cost, try, keep
			}
		}
	}
	return offset, low
}

func lowBits(n int) uint64 { return 1<<n - 1 }

// putPatched writes vals minus base, at least minCoded of them, if patches pay.
func putPatched[T integer](e *encoder, scratch *integerScratch[T], vals []T, base T, width int) bool {
	offset, low := choosePatching(vals, base, width)
	if low == width {
		return false
	}
	base += T(offset)
	scratch.highs, e.patched = resize(scratch.highs, len(vals)), resize(e.patched, (len(vals)+63)/64)
	n, allHighs := splitBits(e.patched, scratch.highs, vals, base, lowBits(width), low)

	start := len(e.body)
	e.body = binary.AppendUvarint(append(e.body, markPatched, byte(width)), offset)
	e.body = binary.AppendUvarint(e.body, uint64(n))
	putPacked(e, vals, base, low)
	if n > 0 {
		putPacked(e, scratch.highs[:n], 0, packedWidth(bits.Len64(allHighs)))
		e.putPlaces(n, len(vals))
	}
	if len(e.body)-start > len(vals)*width/8 { // The sample misled.
		e.body = e.body[:start]
		return false
	}
	return true
}

// putPlaces writes the count of n places that patched marks, as gaps or as a bitmap.
func (e *encoder) putPlaces(count, n int) {
	if count >= n/7 {
		e.body = append(e.body, placesInBitmap)
		end := len(e.body) + (n+7)/8
		for _, word := range e.patched {
			e.body = binary.LittleEndian.AppendUint64(e.body, word)
		}
		e.body = e.body[:end]
		return
	}
	e.exceptions, e.gaps = listBits(e.exceptions, e.patched, count), resize(e.gaps, count)
	e.gaps[0] = e.exceptions[0] + 1
	differences(e.gaps[1:], e.exceptions)
	_, widest := boundsOf(e.gaps)
	putPacked(e, e.gaps, 1, bits.Len32(widest-1))
}

func readPatched[W word](d *decoder, out []W, scratch *[]W) {
	width, offset, n := int(d.byte()), W(d.uvarint()), d.count(len(out))
	if low := readPacked(d, out, d.byte()); n > 0 {
		// Vectors are loaded from up to the last of the highs, and so past it.
		*scratch = resize(*scratch, n+8)
		highs := (*scratch)[:n]
		readPacked(d, highs, d.byte())
		if mark := d.byte(); mark == placesInBitmap {
			patchByBitmap(d, out, highs, low)
		} else {
			d.places = resize(d.places, n)
			readPacked(d, d.places, mark)
			patchByGaps(d, out, highs, low)
		}
	}
	if mask := W(lowBits(width)); offset != 0 {
		for i := range out {
			out[i] = (out[i] + offset) & mask
		}
	}
}

func patchByGaps[W word](d *decoder, out, highs []W, low uint) {
	at := uint64(0)
	for i, gap := range d.places[:len(highs)] {
		at += uint64(gap)
		if at >= uint64(len(out)) {
			d.fail("patch out of range")
			return
		}
		out[at] |= highs[i] << (low & 63)
		at++
	}
}

func patchByBitmap[W word](d *decoder, out, highs []W, low uint) {
	bitmap := d.take((len(out) + 7) / 8)
	if d.failed() || countBits(bitmap) != len(highs) || bits.Len8(bitmap[len(bitmap)-1]) > len(out)-8*(len(bitmap)-1) {
		d.fail("patches do not add up")
		return
	}
	if narrow, ok := any(out).([]uint32); ok {
		n, used := patchVectors(narrow, any(highs).([]uint32), bitmap, low)
		out, highs, bitmap = out[n:], highs[used:], bitmap[n/8:]
	}
	used := 0
	for i, set := range bitmap {
		for ; set != 0; set &= set - 1 {
			out[8*i+bits.TrailingZeros8(set)] |= highs[used] << (low & 63)
			used++
		}
	}
}

func countBits(bitmap []byte) (n int) {
	for ; len(bitmap) >= 8; bitmap = bitmap[8:] {
		n += bits.OnesCount64(binary.LittleEndian.Uint64(bitmap))
	}
	for _, b := range bitmap {
		n += bits.OnesCount8(b)
	}
	return n
}
