package block

import (
	"encoding/binary"
	"math/bits"
)

// In a clustered block time ascends within each run of a key, and so do the codes of the keys.
// Each ascent gives its length and its first integer, and the rest are differences.

// minAscent is the least mean length at which that pays.
const minAscent = 8

// putAscents writes vals minus base, if they seldom fall.
func putAscents[T integer](e *encoder, scratch *integerScratch[T], vals []T, base T) bool {
	const sample, mostFalls = 128, 2
	if len(vals) < minCoded || len(vals) > maxCopiedValues {
		return false
	}
	for k, falls := 0, 0; k < sample && !e.inRuns; k++ {
		if i := k * (len(vals) - 1) / sample; vals[i+1] < vals[i] {
			falls++
		}
		if falls > mostFalls {
			return false
		}
	}
	scratch.deltas = resize(scratch.deltas, len(vals))
	starts, all := falls(e.exceptions[:0], scratch.deltas, vals)
	e.exceptions = starts
	if len(starts) > len(vals)/minAscent {
		return false
	}
	e.body = binary.AppendUvarint(append(e.body, markAscents), uint64(len(starts)))
	for i, start := range starts {
		end := uint32(len(vals))
		if i+1 < len(starts) {
			end = starts[i+1]
		}
		e.body = binary.AppendUvarint(binary.AppendUvarint(e.body, uint64(end-start-1)), uint64(vals[start]-base))
	}
	putWords(e, scratch, scratch.deltas, 0, uint64(all))
	return true
}

// falls appends where each ascent starts. It sets the other places of deltas to their differences, and returns all the bits that those have.
//
//go:noinline
func falls[T integer](starts []uint32, deltas, vals []T) (_ []uint32, all T) {
	starts, deltas[0] = append(starts, 0), 0
	deltas, before := deltas[:len(vals)], vals[0]
	for i, v := range vals {
		delta := v - before
		if v < before {
			starts, delta = append(starts, uint32(i)), 0
		}
		deltas[i], all, before = delta, all|delta, v
	}
	return starts, all
}

func readAscents[W word](d *decoder, out []W, scratch *[]W, span uint64) {
	n := d.count(len(out))
	heads := d.cursor
	for range 2 * n {
		d.uvarint()
	}
	readValues(d, out, scratch, d.byte())
	for ; n > 0 && len(out) > 0 && !d.failed(); n-- {
		length := heads.count(len(out)-1) + 1
		addUp(d, out[:length], heads.uvarint(), span)
		out = out[length:]
	}
	if n > 0 || len(out) > 0 || heads.failed() {
		d.fail("ascents do not add up")
	}
}

// putWrapped writes vals minus base, if they are wide and mostly repeat the one before, as the codes of a trace's events do.
func putWrapped[T integer](e *encoder, scratch *integerScratch[T], vals []T, base T, span uint64) bool {
	const sample, leastWidth = 32, 10
	width, repeats := bits.Len64(span), 0
	if len(vals) < minCoded || len(vals) > maxCopiedValues || width < leastWidth || width > maxPackedWidth {
		return false
	}
	for k := range sample {
		if i := k * (len(vals) - 1) / sample; vals[i+1] == vals[i] {
			repeats++
		}
	}
	if repeats < sample/3 {
		return false
	}
	scratch.deltas = resize(scratch.deltas, len(vals))
	for i, v := range vals {
		scratch.deltas[i], base = (v-base)&T(lowBits(width)), v
	}
	e.body = append(e.body, markWrapped)
	putWords(e, scratch, scratch.deltas, 0, lowBits(width))
	return true
}

func readWrapped[W word](d *decoder, out []W, scratch *[]W, span uint64) {
	readValues(d, out, scratch, d.byte())
	sum, mask := W(0), W(lowBits(bits.Len64(span)))
	for i, delta := range out {
		sum = (sum + delta) & mask
		out[i] = sum
	}
	if uint64(greatest(out)) > span {
		d.fail("code out of range")
	}
}
