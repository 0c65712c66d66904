package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A stream of unsigned integers starts with one byte: its width in bits, or
// one of the markers below followed by more.
const (
	// Differences from the integer before, after the first.
	markDeltas = 0xfe
	// The low bits of all, and the high bits of those that have any.
	markPatched = 0xfd
	// Differences too, within runs that each start afresh.
	markAscents = 0xfc
	// Differences modulo the width.
	markWrapped = 0xfb

	// A packed integer must lie within one unaligned 64-bit load.
	maxPackedWidth = 56
	// Below these counts a trick costs more than it saves.
	minDeltas = 16
	minCoded  = 256
)

// integerScratch is scratch space for encoding one type of integer.
type integerScratch[T integer] struct{ copied, deltas, highs []T }

// putUints writes vals minus base, which are at most span. Nothing is written
// if that is zero.
func putUints[T integer](e *encoder, vals []T, base T, span uint64) {
	narrow, isNarrow := any(vals).([]uint32)
	switch {
	case span == 0:
	case isNarrow:
		putIntegers(e, &e.narrow, narrow, uint32(base), span)
	case span <= math.MaxUint32 && len(vals) >= minDeltas && len(vals) <= maxCopiedValues:
		e.narrow.copied = resize(e.narrow.copied, len(vals))
		narrow = e.narrow.copied
		for i, v := range vals[:len(narrow)] {
			narrow[i] = uint32(v - base)
		}
		putIntegers(e, &e.narrow, narrow, 0, span)
	default:
		putIntegers(e, &e.wide, any(vals).([]int64), int64(base), span)
	}
}

func putIntegers[T integer](e *encoder, scratch *integerScratch[T], vals []T, base T, span uint64) {
	if len(vals) >= minDeltas && len(vals) <= maxCopiedValues && vals[0] <= vals[len(vals)-1] {
		scratch.deltas = resize(scratch.deltas, len(vals)-1)
		if all, ascending := differences(scratch.deltas, vals); ascending {
			e.body = binary.AppendUvarint(append(e.body, markDeltas), uint64(vals[0]-base))
			putWords(e, scratch, scratch.deltas, 0, uint64(all))
			return
		}
	}
	start := len(e.body)
	if e.stripes == nil || !putAscents(e, scratch, vals, base) && !putWrapped(e, scratch, vals, base, span) {
		putWords(e, scratch, vals, base, span)
		return
	}
	// Values that are nearly all the same also ascend in runs, and are better patched.
	if middle := len(e.body); !e.inRuns && middle-start > len(vals)/256 {
		putWords(e, scratch, vals, base, span)
		if len(e.body)-middle < middle-start {
			middle = start + copy(e.body[start:], e.body[middle:])
		}
		e.body = e.body[:middle]
	}
}

func putWords[T integer](e *encoder, scratch *integerScratch[T], vals []T, base T, span uint64) {
	width := packedWidth(bits.Len64(span))
	if len(vals) >= minCoded && width > 0 && (e.effort == Small || hasOutliers(vals, width)) && putPatched(e, scratch, vals, base, width) {
		return
	}
	putPacked(e, vals, base, width)
}

func ascends[T int64 | Uint](vals []T) bool {
	for i := 1; i < len(vals); i++ {
		if vals[i] < vals[i-1] {
			return false
		}
	}
	return true
}

func packedWidth(width int) int {
	if width > maxPackedWidth {
		return 64
	}
	return width
}

// putPacked writes the low bits of vals minus base.
func putPacked[T integer](e *encoder, vals []T, base T, width int) {
	e.body = append(e.body, byte(width))
	if width > 0 {
		pack(e.extend((len(vals)*width+7)/8+8), vals, base, uint(width))
		e.body = e.body[:len(e.body)-8]
	}
}

// hasOutliers reports whether most values lie much closer together than their width
// suggests, as times do when a few events are late. Patches then save enough bytes
// to pay for themselves even in a block that lives for seconds.
func hasOutliers[T integer](vals []T, width int) bool {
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

// newUints makes room for n integers of at most span, in the narrowest type.
func newUints(a *arena, n int, span uint64) Uints {
	switch {
	case a != nil && a.codes != nil && span < 1<<32:
		return Uints{U32: a.codes[:n]}
	case span < 1<<8:
		return Uints{U8: allocate[uint8](a, n)}
	case span < 1<<16:
		return Uints{U16: allocate[uint16](a, n)}
	case span < 1<<32:
		return Uints{U32: allocate[uint32](a, n)}
	}
	return Uints{U64: allocate[uint64](a, n)}
}

// codes is fillWords for integers [from, to) of u, which newUints made.
func (d *decoder) codes(u *Uints, from, to int, span uint64) (ascending bool) {
	switch {
	case u.U64 != nil:
		return fillWords(d, u.U64[from:to], &d.wideHighs, span)
	case u.U32 != nil:
		return fillWords(d, u.U32[from:to], &d.highs, span)
	case span == 0:
		clear(u.U8[from:to])
		return true
	}
	d.work = resize(d.work, to-from)
	ascending = fillWords(d, d.work, &d.highs, span)
	if u.U8 != nil {
		narrowTo8(u.U8[from:to], d.work)
	} else {
		narrowTo16(u.U16[from:to], d.work)
	}
	return ascending
}

// word is the types in which integers are worked on.
type word interface{ uint32 | uint64 }

// fillWords reads at least one integer, and fails if any is above span. It reports
// whether their form shows that they ascend.
func fillWords[W word](d *decoder, out []W, scratch *[]W, span uint64) (ascending bool) {
	if span == 0 {
		clear(out)
		return true
	}
	mark := d.byte()
	if mark == markAscents {
		readAscents(d, out, scratch, span)
		return false
	}
	if mark == markWrapped {
		readWrapped(d, out, scratch, span)
		return false
	}
	if mark != markDeltas {
		if width := readValues(d, out, scratch, mark); 1<<width-1 > span && uint64(greatest(out)) > span {
			d.fail("code out of range")
		}
		return false
	}
	first := d.uvarint()
	readValues(d, out[1:], scratch, d.byte())
	addUp(d, out, first, span)
	return true
}

// addUp turns differences into integers. That of the first is ignored.
func addUp[W word](d *decoder, out []W, sum, span uint64) {
	out[0] = W(sum)
	var overflow, carry uint64
	rest := out[1:]
	// Sums of 32 bits can't overflow, unless the first is refused anyway.
	for narrow := uint64(^W(0)) == math.MaxUint32 && sum <= span; narrow && len(rest) >= 4; rest = rest[4:] {
		a, b, c, e := uint64(rest[0]), uint64(rest[1]), uint64(rest[2]), uint64(rest[3])
		rest[0], rest[1], rest[2] = W(sum+a), W(sum+(a+b)), W(sum+(a+b+c))
		sum += a + b + (c + e)
		rest[3] = W(sum)
	}
	for i, delta := range rest {
		sum, carry = bits.Add64(sum, uint64(delta), 0)
		overflow |= carry
		rest[i] = W(sum)
	}
	if overflow != 0 || sum > span {
		d.fail("code out of range")
	}
}

// readValues fills out, and returns a width that the integers are within.
func readValues[W word](d *decoder, out []W, scratch *[]W, mark byte) uint {
	if mark == markPatched {
		readPatched(d, out, scratch)
		return 64
	}
	return readPacked(d, out, mark)
}

func readPacked[W word](d *decoder, out []W, mark byte) uint {
	width := uint(mark)
	if width > uint(bits.Len64(uint64(^W(0)))) || width > maxPackedWidth && width != 64 {
		d.fail("bad width")
	}
	// What follows is passed too, so that whole words can be loaded up to the end.
	in := d.data[d.at:]
	d.take((len(out)*int(width) + 7) / 8)
	if d.failed() || width == 0 {
		clear(out)
		return 0
	}
	unpack(out, in, width)
	return width
}

// widen sets dst[i] to base + code i * step.
func (u *Uints) widen(dst []int64, base, step int64) { widenCodes(dst, u, base, step) }

func widenCodes[W int64 | uint64](dst []W, u *Uints, base, step W) {
	widen(dst, u.U8, base, step)
	widen(dst, u.U16, base, step)
	widen(dst, u.U32, base, step)
	widen(dst, u.U64, base, step)
}

func widen[W int64 | uint64, T Uint](dst []W, codes []T, base, step W) {
	dst = dst[:len(codes)]
	for i, code := range codes {
		dst[i] = base + W(code)*step
	}
}

func (u *Uints) ascend() bool {
	return ascends(u.U8) && ascends(u.U16) && ascends(u.U32) && ascends(u.U64)
}
