// Package sketch has the two estimates that SQL offers by name: percentiles and
// distinct counts. A sketch's state is a function of the values that went in,
// so neither their order nor how sketches were merged can change an estimate.
package sketch

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/wire"
)

const (
	// A histogram rounds each number to seven significant bits, which moves it by
	// at most 1/128. Whole numbers up to 128 stay as they are.
	bucketBits  = 6
	dropped     = 52 - bucketBits
	pageBuckets = 1 << bucketBits
	// Subnormal numbers are scaled up before they are rounded, and have the
	// pages up to subnormalShift.
	subnormalShift = 64
	firstNormal    = subnormalShift * pageBuckets
	maxPages       = subnormalShift + 0x800
)

// Histogram estimates percentiles to within 1%. The zero value is empty.
type Histogram struct {
	positive, negative magnitudes
	zeros              uint64
}

// page counts the buckets from one power of two up to the next.
type page struct {
	used   uint64 // a bit for each count that is not zero
	counts [pageBuckets]uint64
}

// magnitudes has the pages from first on. Those with no counts are nil.
type magnitudes struct {
	first int
	pages []*page
}

func bucketOf(magnitude float64) uint {
	offset := uint(firstNormal)
	if magnitude < 0x1p-1022 {
		magnitude, offset = magnitude*(1<<subnormalShift), 0
	}
	return uint((math.Float64bits(magnitude)+1<<(dropped-1))>>dropped) + offset
}

func magnitudeOf(bucket int) float64 {
	if bucket < firstNormal+pageBuckets {
		return math.Float64frombits(uint64(bucket)<<dropped) / (1 << subnormalShift)
	}
	return min(math.Float64frombits(uint64(bucket-firstNormal)<<dropped), math.MaxFloat64)
}

// page returns page n, and by how many bytes m grew to have it.
func (m *magnitudes) page(n int) (p *page, grown int) {
	const margin = 4 // Most values are within a few powers of two of the first.
	before := len(m.pages)
	switch {
	case before == 0:
		m.first, m.pages = max(n-2*margin, 0), make([]*page, 4*margin)
	case n < m.first:
		first := max(n-margin, 0)
		m.first, m.pages = first, slices.Concat(make([]*page, m.first-first), m.pages)
	case n >= m.first+before:
		m.pages = append(m.pages, make([]*page, n+margin-m.first-before)...)
	}
	grown = 8 * (len(m.pages) - before)
	if m.pages[n-m.first] == nil {
		m.pages[n-m.first] = new(page)
		grown += int(unsafe.Sizeof(page{}))
	}
	return m.pages[n-m.first], grown
}

func (p *page) add(bucket uint) {
	p.used |= 1 << (bucket % pageBuckets)
	p.counts[bucket%pageBuckets]++
}

// Add counts a finite x, and returns by how many bytes the histogram grew.
func (h *Histogram) Add(x float64) int {
	m := &h.positive
	switch {
	case x == 0:
		h.zeros++
		return 0
	case x < 0:
		m, x = &h.negative, -x
	}
	bucket := bucketOf(x)
	p, grown := m.page(int(bucket / pageBuckets))
	p.add(bucket)
	return grown
}

// AddAll adds values[i] to all[groups[i]], or to all[0] if groups is nil, and
// returns by how many bytes they grew.
func AddAll(all []Histogram, groups []uint32, values []float64) (grown int) {
	var g uint32
	for i, x := range values {
		if groups != nil {
			g = groups[i]
		}
		m, bucket := &all[g].positive, bucketOf(x)
		if n := bucket/pageBuckets - uint(m.first); x > 0 && n < uint(len(m.pages)) && m.pages[n] != nil {
			m.pages[n].add(bucket)
		} else {
			grown += all[g].Add(x)
		}
	}
	return grown
}

// each yields the buckets in use and their counts, ascending.
func (m *magnitudes) each(yield func(bucket int, count uint64) bool) {
	for n, p := range m.pages {
		if p == nil {
			continue
		}
		for used := p.used; used != 0; used &= used - 1 {
			if i := bits.TrailingZeros64(used); !yield((m.first+n)*pageBuckets+i, p.counts[i]) {
				return
			}
		}
	}
}

func (m *magnitudes) count() (n uint64) {
	for _, count := range m.each {
		n += count
	}
	return n
}

func (m *magnitudes) at(index uint64) float64 {
	for bucket, count := range m.each {
		if index < count {
			return magnitudeOf(bucket)
		}
		index -= count
	}
	return 0
}

// Count is how many numbers were added.
func (h *Histogram) Count() uint64 { return h.negative.count() + h.zeros + h.positive.count() }

// At estimates the number that would be at index, which must be below Count, if
// all were sorted.
func (h *Histogram) At(index uint64) float64 {
	switch negatives := h.negative.count(); {
	case index < negatives:
		return -h.negative.at(negatives - 1 - index)
	case index-negatives < h.zeros:
		return 0
	default:
		return h.positive.at(index - negatives - h.zeros)
	}
}

// Append encodes the histogram.
func (h *Histogram) Append(dst []byte) []byte {
	return h.negative.append(h.positive.append(wire.AppendUvarint(dst, h.zeros)))
}

// Merge adds a histogram that Append wrote, and returns by how many bytes h grew.
func (h *Histogram) Merge(r *wire.Reader) int {
	h.zeros += r.Uvarint()
	return h.positive.merge(r) + h.negative.merge(r)
}

// append writes each page's number plus one, its bits and its counts, and then a zero.
func (m *magnitudes) append(dst []byte) []byte {
	for n, p := range m.pages {
		if p == nil {
			continue
		}
		dst = wire.AppendUint64(wire.AppendUvarint(dst, m.first+n+1), p.used)
		for used := p.used; used != 0; used &= used - 1 {
			dst = wire.AppendUvarint(dst, p.counts[bits.TrailingZeros64(used)])
		}
	}
	return append(dst, 0)
}

func (m *magnitudes) merge(r *wire.Reader) (grown int) {
	for n := r.Uvarint(); n != 0; n = r.Uvarint() {
		if n > maxPages {
			r.Fail()
			break
		}
		p, more := m.page(int(n - 1))
		grown += more
		used := r.Uint64()
		for p.used |= used; used != 0; used &= used - 1 {
			p.counts[bits.TrailingZeros64(used)%pageBuckets] += r.Uvarint()
		}
	}
	return grown
}
