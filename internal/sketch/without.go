package sketch

import (
	"math"
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/wire"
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
				left[i] -= m.pages[at][bits.TrailingZeros64(rest)]
				if left[i] == 0 {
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

// SkipDistinct passes over a Distinct. counted says that AppendCounted wrote it.
func SkipDistinct(r *wire.Reader, counted bool) {
	n := r.Uvarint32()
	if int(n) > mostTokens(counted) {
		readCells(r, counted)
		return
	}
	for range n {
		readTally(r)
	}
}

// AppendWithout appends a sketch as it would be had d's hashes not gone into it,
// which they must have, or reports that there is no telling.
func (d *Distinct) AppendWithout(dst []byte, r *wire.Reader, counted bool) (_ []byte, ok bool) {
	n := r.Uvarint32()
	if d.hasRegisters() {
		return dst, false
	}
	if int(n) > mostTokens(counted) {
		return d.appendRegistersWithout(wire.AppendUvarint(dst, n), r, counted)
	}
	left := make([]tally, 0, n)
	for range n {
		t := readTally(r)
		if gone := d.find(t.token); gone != nil && gone.token != 0 {
			if t.times == math.MaxUint32 || t.times < gone.times {
				return dst, false
			}
			t.times -= gone.times
		}
		if t.times > 0 {
			left = append(left, t)
		}
	}
	dst = wire.AppendUvarint(dst, len(left))
	for _, t := range left {
		dst = t.append(dst)
	}
	return dst, true
}

func (d *Distinct) appendRegistersWithout(dst []byte, r *wire.Reader, counted bool) (_ []byte, ok bool) {
	start, after := len(dst), *r
	readCells(&after, counted)
	dst = append(dst, r.Raw(r.Len()-after.Len())...)
	left, ok := readCells(wire.NewReader(dst[start:]), counted)
	for _, t := range d.tokens {
		ok = ok && (t.token == 0 || left.remove(t))
	}
	return dst, ok && (d.count == 0 || left.showsManyTokens())
}
