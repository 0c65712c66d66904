package block

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Most of a merge's times lie within a minute, and a few are days off. A radix sort would pass over all
// of them for each digit of the few. So rows are dealt once into buckets that a sample fits to
// where the times are dense, with one for the rest at either end. Only buckets with several times need more.
const (
	maxBucketBits = 16
	// maxInserted is the most rows that are sorted by insertion.
	maxInserted = 40
)

// timed is rows with their times, in any unit and from any start.
type timed struct {
	times   []uint64
	origins []uint32
}

func (t timed) slice(from, to uint32) timed { return timed{t.times[from:to], t.origins[from:to]} }

func (t *timed) resize(n int) { t.times, t.origins = resize(t.times, n), resize(t.origins, n) }

func (t timed) set(other timed) {
	copy(t.times, other.times)
	copy(t.origins, other.origins)
}

// sorter is scratch space.
type sorter struct {
	// ends is a stack, with the buckets' ends for each depth.
	ends []uint32
}

// sort is stable. It overwrites from.
func (s *sorter) sort(to, from timed) {
	if len(from.times) <= maxInserted || ascends(from.times) {
		to.set(from)
		to.sortByInsertion()
		return
	}
	b := fitBuckets(from.times)
	below := len(s.ends)
	s.ends = append(s.ends, make([]uint32, b.inner+2)...)
	ends := s.ends[below:]
	b.deal(to, from, ends)
	start := uint32(0)
	for i, end := range ends {
		switch {
		case end-start < 2 || b.shift == 0 && i > 0 && i < len(ends)-1:
		case end-start <= maxInserted:
			to.slice(start, end).sortByInsertion()
		default:
			from.slice(start, end).set(to.slice(start, end))
			s.sort(to.slice(start, end), from.slice(start, end))
		}
		start = end
	}
	s.ends = s.ends[:below]
}

func (t timed) sortByInsertion() {
	times, origins := t.times, t.origins[:len(t.times)]
	for i := 1; i < len(times); i++ {
		time, origin, at := times[i], origins[i], i
		for ; at > 0 && times[at-1] > time; at-- {
			times[at], origins[at] = times[at-1], origins[at-1]
		}
		times[at], origins[at] = time, origin
	}
}

// buckets is one for the times below first, then inner ones that are 1<<shift wide, and one for the rest.
type buckets struct {
	first, inner uint64
	shift        int
}

// fitBuckets samples at random, so that no order of rows can make a sort slow. The result of the sort does not depend on it.
func fitBuckets(times []uint64) buckets {
	var sample [24]uint64
	for i := range sample {
		sample[i] = times[rand.IntN(len(times))]
	}
	slices.Sort(sample[:])
	lo, hi := sample[4], sample[len(sample)-5]
	margin := (hi - lo) / 2
	lo, hi = lo-min(margin, lo), hi+min(margin, ^hi)
	shift := max(bits.Len64(hi-lo)-min(bits.Len(uint(len(times))), maxBucketBits+1), 0)
	return buckets{lo, (hi-lo)>>shift + 1, shift}
}

func (b buckets) of(time uint64) uint64 {
	if time < b.first {
		return 0
	}
	return min((time-b.first)>>(b.shift&63), b.inner) + 1
}

// deal sets ends, which must be zero, to where each bucket ends in to.
//
//go:noinline
func (b buckets) deal(to, from timed, ends []uint32) {
	for _, time := range from.times {
		ends[b.of(time)]++
	}
	var sum uint32
	for i, n := range ends {
		ends[i], sum = sum, sum+n
	}
	origins := from.origins[:len(from.times)]
	for i, time := range from.times {
		end := &ends[b.of(time)]
		at := *end
		to.times[at], to.origins[at], *end = time, origins[i], at+1
	}
}

// radixSort sorts stably by so many bits from a shift, at least one. It returns its arguments' memory, perhaps swapped.
func radixSort(entries, spare []uint64, shift, width int) (sorted, other []uint64) {
	const mostBits = 12
	passes := (width + mostBits - 1) / mostBits
	digit := (width + passes - 1) / passes
	spare = resize(spare, len(entries))
	for pass := range passes {
		var starts [1 << mostBits]uint32
		low, mask, sum := uint(shift+pass*digit)&63, (uint64(1)<<digit-1)%(1<<mostBits), uint32(0)
		for _, entry := range entries {
			starts[entry>>low&mask]++
		}
		for i, n := range starts[:mask+1] {
			starts[i], sum = sum, sum+n
		}
		for _, entry := range entries {
			at := &starts[entry>>low&mask]
			spare[*at] = entry
			*at++
		}
		entries, spare = spare, entries
	}
	return entries, spare
}
