// Package sketch has the two estimates that SQL offers by name: percentiles and
// distinct counts. A sketch's state is a function of the values that went in,
// so neither their order nor how sketches were merged can change an estimate.
package sketch

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/wire"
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

// Histograms estimates percentiles to within 1%, for each of a number of groups.
// The zero value has none.
type Histograms struct {
	groups []histogram
	spare  []*page             // empty ones
	bytes  int                 // beyond groups itself
	counts [pageBuckets]uint64 // scratch for merge
}

type histogram struct {
	positive, negative magnitudes
	zeros              uint64
}

// page counts the buckets from one power of two up to the next.
type page [pageBuckets]uint64

// used has a bit for each count that is not zero.
func (p *page) used() (set uint64) {
	for i := pageBuckets - 4; i >= 0; i -= 4 {
		set = set<<4 | uint64(oneIf(p[i] != 0)+2*oneIf(p[i+1] != 0)+4*oneIf(p[i+2] != 0)+8*oneIf(p[i+3] != 0))
	}
	return set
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

// BucketOf is equal for finite numbers that a histogram does not tell apart.
func BucketOf(x float64) int64 {
	switch {
	case x == 0:
		return 0
	case x < 0:
		return -1 - int64(bucketOf(-x))
	}
	return 1 + int64(bucketOf(x))
}

func magnitudeOf(bucket int) float64 {
	if bucket < firstNormal+pageBuckets {
		return math.Float64frombits(uint64(bucket)<<dropped) / (1 << subnormalShift)
	}
	return min(math.Float64frombits(uint64(bucket-firstNormal)<<dropped), math.MaxFloat64)
}

// Grow adds empty histograms until there are n.
func (h *Histograms) Grow(n int) {
	if n > len(h.groups) {
		h.groups = slices.Grow(h.groups, n-len(h.groups))[:n] // Reset left the spare ones empty.
	}
}

// Reset drops all groups and keeps their memory.
func (h *Histograms) Reset() {
	for i := range h.groups {
		g := &h.groups[i]
		h.empty(&g.positive)
		h.empty(&g.negative)
		g.zeros = 0
	}
	h.groups, h.bytes = h.groups[:0], 0
}

func (h *Histograms) empty(m *magnitudes) {
	for i, p := range m.pages {
		if p == nil {
			continue
		}
		clear(p[:])
		h.spare, m.pages[i] = append(h.spare, p), nil
	}
	m.pages = m.pages[:0]
}

// Size is the memory in use, in bytes.
func (h *Histograms) Size() int { return len(h.groups)*int(unsafe.Sizeof(histogram{})) + h.bytes }

// page returns page n of m, adding it if need be.
func (h *Histograms) page(m *magnitudes, n int) *page {
	const margin = 4 // Most values are within a few powers of two of the first.
	before := len(m.pages)
	switch {
	case before == 0:
		m.first, m.pages = max(n-2*margin, 0), slices.Grow(m.pages, 4*margin)[:4*margin]
	case n < m.first:
		first := max(n-margin, 0)
		m.first, m.pages = first, slices.Concat(make([]*page, m.first-first), m.pages)
	case n >= m.first+before:
		m.pages = append(m.pages, make([]*page, n+margin-m.first-before)...)
	}
	h.bytes += 8 * (len(m.pages) - before)
	p := &m.pages[n-m.first]
	if *p != nil {
		return *p
	}
	if last := len(h.spare) - 1; last >= 0 {
		*p, h.spare = h.spare[last], h.spare[:last]
	} else {
		*p = new(page)
	}
	h.bytes += int(unsafe.Sizeof(page{}))
	return *p
}

func (p *page) add(bucket uint, times uint64) { p[bucket%pageBuckets] += times }

// Add counts a finite x in group g.
func (h *Histograms) Add(g uint32, x float64) { h.AddTimes(g, x, 1) }

// AddTimes is Add once or more.
func (h *Histograms) AddTimes(g uint32, x float64, times uint64) {
	m := &h.groups[g].positive
	switch {
	case x == 0:
		h.groups[g].zeros += times
		return
	case x < 0:
		m, x = &h.groups[g].negative, -x
	}
	bucket := bucketOf(x)
	h.page(m, int(bucket/pageBuckets)).add(bucket, times)
}

// AddAll adds values[i] to groups[i], or to group 0 if groups is nil.
func (h *Histograms) AddAll(groups []uint32, values []float64) {
	if groups != nil && h.bytes > cachedBytes {
		h.addScattered(groups, values)
		return
	}
	for i := addKnown(h.groups, groups, values, 0); i < len(values); i = addKnown(h.groups, groups, values, i+1) {
		if groups == nil {
			h.Add(0, values[i])
		} else {
			h.Add(groups[i], values[i])
		}
	}
}

// cachedBytes is the size up to which histograms are taken to be in a core's own cache.
const cachedBytes = 1 << 20

// addScattered finds a batch's counts before it touches any, so that their cache misses overlap.
func (h *Histograms) addScattered(groups []uint32, values []float64) {
	var counts [batchRows]*uint64
	found := 0
	for i, x := range values {
		if p, bucket := h.groups[groups[i]].positive.pageOf(x); p != nil {
			counts[found%batchRows], found = &p[bucket%pageBuckets], found+1
		} else {
			h.Add(groups[i], x)
		}
		if found == batchRows || i == len(values)-1 {
			for _, count := range counts[:found] {
				*count++
			}
			found = 0
		}
	}
}

// pageOf returns nil unless x is positive, normal and has a page.
func (m *magnitudes) pageOf(x float64) (_ *page, bucket uint) {
	raw := math.Float64bits(x)
	bucket = uint((raw+1<<(dropped-1))>>dropped) + firstNormal
	n := bucket/pageBuckets - uint(m.first)
	if int64(raw) < 1<<52 || n >= uint(len(m.pages)) {
		return nil, 0
	}
	return m.pages[n], bucket
}

// addKnown adds values from i on while they are positive, normal and have a
// page, and returns where it stopped. With no call in it, it stays in registers.
//
//go:noinline
func addKnown(all []histogram, groups []uint32, values []float64, i int) int {
	var g uint32
	for ; uint(i) < uint(len(values)); i++ {
		if i < len(groups) {
			g = groups[i]
		}
		p, bucket := all[g].positive.pageOf(values[i])
		if p == nil {
			break
		}
		p.add(bucket, 1)
	}
	return i
}

// each yields the buckets in use and their counts, ascending.
func (m *magnitudes) each(yield func(bucket int, count uint64) bool) {
	for n, p := range m.pages {
		if p == nil {
			continue
		}
		for used := p.used(); used != 0; used &= used - 1 {
			if i := bits.TrailingZeros64(used); !yield((m.first+n)*pageBuckets+i, p[i]) {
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

// Count is how many numbers were added to group g.
func (h *Histograms) Count(g uint32) uint64 {
	return h.groups[g].negative.count() + h.groups[g].zeros + h.groups[g].positive.count()
}

// At estimates the number that would be at index, which must be below Count, if
// group g were sorted.
func (h *Histograms) At(g uint32, index uint64) float64 {
	group := &h.groups[g]
	switch negatives := group.negative.count(); {
	case index < negatives:
		return -group.negative.at(negatives - 1 - index)
	case index-negatives < group.zeros:
		return 0
	default:
		return group.positive.at(index - negatives - group.zeros)
	}
}

// Append encodes group g.
func (h *Histograms) Append(dst []byte, g uint32) []byte {
	group := &h.groups[g]
	return group.negative.append(group.positive.append(wire.AppendUvarint(dst, group.zeros)))
}

// Merge adds a histogram that Append wrote to group g.
func (h *Histograms) Merge(g uint32, r *wire.Reader) {
	group := &h.groups[g]
	group.zeros += r.Uvarint()
	h.merge(&group.positive, r)
	h.merge(&group.negative, r)
}

// append writes each page's number plus one, its bits and its counts, and then a zero.
func (m *magnitudes) append(dst []byte) []byte {
	for n, p := range m.pages {
		if p == nil {
			continue
		}
		used := p.used()
		dst = wire.AppendUint64(wire.AppendUvarint(dst, m.first+n+1), used)
		for ; used != 0; used &= used - 1 {
			dst = wire.AppendUvarint(dst, p[bits.TrailingZeros64(used)])
		}
	}
	return append(dst, 0)
}

func (h *Histograms) merge(m *magnitudes, r *wire.Reader) {
	for n := r.Uvarint(); n != 0; n = r.Uvarint() {
		if n > maxPages {
			r.Fail()
			return
		}
		p, used := h.page(m, int(n-1)), r.Uint64()
		counts := h.counts[:bits.OnesCount64(used)]
		r.Uvarints(counts)
		for _, count := range counts {
			p[bits.TrailingZeros64(used)%pageBuckets] += count
			used &= used - 1
		}
	}
}
