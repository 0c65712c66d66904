package sketch

import (
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/wire"
)

// The functions here take values out of encoded sketches, which must be this
// process's own. Each reads one sketch from r.

// SkipHistogram passes over a histogram.
func SkipHistogram(r *wire.Reader) {
	var counts [pageBuckets]uint64
	r.Uvarint()
	for range 2 {
		for r.Uvarint() != 0 {
			r.Uvarints(counts[:bits.OnesCount64(r.Uint64())])
		}
	}
}

// AppendWithout appends a histogram less the numbers of group g, which it must have.
func (h *Histograms) AppendWithout(dst []byte, r *wire.Reader, g uint32) []byte {
	gone := &h.groups[g]
	dst = wire.AppendUvarint(dst, r.Uvarint()-gone.zeros)
	return gone.negative.appendWithout(gone.positive.appendWithout(dst, r), r)
}

func (m *magnitudes) appendWithout(dst []byte, r *wire.Reader) []byte {
	var counts [pageBuckets]uint64
	for n := r.Uvarint(); n != 0; n = r.Uvarint() {
		used := r.Uint64()
		left := counts[:bits.OnesCount64(used)]
		r.Uvarints(left)
		if at := int(n-1) - m.first; at >= 0 && at < len(m.pages) && m.pages[at] != nil {
			for i, rest := 0, used; rest != 0; i, rest = i+1, rest&(rest-1) {
				if left[i] -= m.pages[at].counts[bits.TrailingZeros64(rest)]; left[i] == 0 {
					used &^= rest & -rest
				}
			}
		}
		if used != 0 {
			dst = wire.AppendUint64(wire.AppendUvarint(dst, n), used)
		}
		for _, count := range left {
			if count != 0 {
				dst = wire.AppendUvarint(dst, count)
			}
		}
	}
	return append(dst, 0)
}

// SkipDistinct passes over a Distinct.
func SkipDistinct(r *wire.Reader) { readRanks(r) }

// readRanks returns a sketch's registers, or nil if it has tokens.
func readRanks(r *wire.Reader) []byte {
	if n := int(r.Uvarint32()); n <= maxTokens {
		r.Raw(4 * n)
		return nil
	}
	return r.Raw(registers)
}

// LeftNoMark reports whether a sketch would be the same had none of d's hashes gone into it.
func (d *Distinct) LeftNoMark(r *wire.Reader) bool {
	ranks := readRanks(r)
	if d.ranks != nil || ranks == nil {
		return d.ranks == nil && d.count == 0
	}
	for _, token := range d.tokens {
		if token != 0 && uint8(token%(1<<rankBits)) >= ranks[token>>(tokenBits-indexBits)%registers] {
			return false
		}
	}
	// The others must be enough to have made it turn to registers.
	others := 0
	for i := 0; i < len(ranks) && others <= maxTokens; i++ {
		others += int(min(ranks[i], 1))
	}
	return others > maxTokens
}
