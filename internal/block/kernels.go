package block

import (
	"math"
	"math/bits"
)

// These are the loops that writers run over every value. Each lets the processor's
// vectors do what they can of 32-bit integers, and does the rest itself.

// integer is the types in which values are encoded.
type integer interface{ int64 | uint32 }

// pick sets dst[i] to table[at[i]]. dst may be at.
func pick[T any](dst, table []T, at []uint32) {
	done := 0
	if narrow, ok := any(dst).([]uint32); ok {
		done = pickVectors(narrow, any(table).([]uint32), at, false)
	}
	for i := done; i < len(at); i++ {
		dst[i] = table[at[i]]
	}
}

// addTo wraps.
func addTo(vals []uint32, n uint32) {
	if n == 0 {
		return
	}
	for i := addToVectors(vals, n); i < len(vals); i++ {
		vals[i] += n
	}
}

// boundsOf takes at least one value.
func boundsOf[T integer](vals []T) (lo, hi T) {
	lo, hi = vals[0], vals[0]
	if narrow, ok := any(vals).([]uint32); ok {
		if done, least, most := boundsOfVectors(narrow); done > 0 {
			vals, lo, hi = vals[done:], T(least), T(most)
		}
	}
	for _, v := range vals {
		lo, hi = min(lo, v), max(hi, v)
	}
	return lo, hi
}

// differences sets dst[i] to vals[i+1] - vals[i], and returns all the bits that those have. It gives up if one is negative.
func differences[T integer](dst, vals []T) (all T, ascending bool) {
	done := 0
	if narrow, ok := any(dst).([]uint32); ok {
		n, some := differencesOfVectors(narrow, any(vals).([]uint32))
		done, all = n, T(some)
	}
	for i := done; i < len(dst); i++ {
		if vals[i+1] < vals[i] {
			return 0, false
		}
		dst[i] = vals[i+1] - vals[i]
		all |= dst[i]
	}
	return all, true
}

// splitBits finds the values that, less base and within mask, have more than low bits. It marks
// them in a bitmap, and lists those high bits. It returns how many they are, and all the bits that they have.
func splitBits[T integer](marked []uint64, highs, vals []T, base T, mask uint64, low int) (n int, all uint64) {
	clear(marked)
	done := 0
	if narrow, ok := any(vals).([]uint32); ok {
		done, n, all = splitVectors(marked, any(highs).([]uint32), narrow, uint32(base), uint32(mask), low)
	}
	for i := done; i < len(vals); i++ {
		high := uint64(vals[i]-base) & mask >> (low & 63)
		has := (high | -high) >> 63
		highs[n] = T(high)
		marked[i>>6] |= has << (i & 63)
		n, all = n+int(has), all|high
	}
	return n, all
}

// unnumbered is what firstUses' table has for an entry that has not been met.
const unnumbered = math.MaxUint32

// firstUses numbers the entries that picks name in the order of their first use, and turns
// picks into those numbers. It returns the entries in that order, reusing used.
// numbers has unnumbered for each entry, before and after.
func firstUses(used, picks, numbers []uint32) []uint32 {
	used = resize(used, min(len(picks), len(numbers))+1)
	n, step := uint32(0), 16
	if len(numbers) > len(picks)/32 {
		step = len(picks) // few vectors would be without a new entry
	}
	for len(picks) > 0 {
		step = min(step, len(picks))
		n, picks = numberEach(used, picks[:step], numbers, n), picks[step:]
		picks = picks[pickVectors(picks, numbers, picks, true):]
	}
	for _, entry := range used[:n] {
		numbers[entry] = unnumbered
	}
	return used[:n]
}

// numberEach has no branch, which among many entries would be mispredicted.
//
//go:noinline
func numberEach(used, picks, numbers []uint32, n uint32) uint32 {
	for i, entry := range picks {
		had := numbers[entry]
		number := had - had>>31*^n // n, if it had none
		used[n], numbers[entry], picks[i] = entry, number, number
		n += had >> 31
	}
	return n
}

// listBits reuses dst for the numbers of the set bits, of which there are at most n.
func listBits(dst []uint32, words []uint64, n int) []uint32 {
	dst = resize(dst, n+8)
	if n, ok := listVectors(dst, words); ok {
		return dst[:n]
	}
	// Four are written at a time, wanted or not, since a loop that stopped at a word's last bit would be mispredicted for every word.
	n = 0
	for i, word := range words {
		first, end := uint32(i<<6), n+bits.OnesCount64(word)
		for {
			out := (*[4]uint32)(dst[n : n+4])
			out[0], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[1], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[2], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			out[3], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
			n += 4
			if word == 0 {
				break
			}
		}
		n = end
	}
	return dst[:n]
}
