package exact

import (
	"math"
	"math/bits"
	"slices"
	"sync"
)

type (
	looseKey interface{ int32 | int64 }
	sortKey  interface{ uint32 | uint64 }
)

// sorter is scratch space for radix sorts.
type sorter struct {
	narrow            []uint32
	broad             []uint64
	distances, counts []uint32
	starts            [1 << maxRadixBits]uint32
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

func (s *sorter) release() {
	const maxKept = 1 << 23
	if cap(s.narrow)+2*cap(s.broad)+cap(s.distances)+cap(s.counts) <= maxKept {
		sorters.Put(s)
	}
}

const maxRadixBits = 11

// radixBits picks a digit size that shares span's bits evenly between passes,
// with not many more counters than keys.
func radixBits(keys int, span uint64) int {
	width, most := bits.Len64(span|1), min(max(bits.Len(uint(keys)), 4), maxRadixBits)
	passes := (width + most - 1) / most
	return (width + passes - 1) / passes
}

// digitStarts sets starts[d] to the place of the first key whose digit is d.
//
//go:noinline
func digitStarts[K sortKey](starts *[1 << maxRadixBits]uint32, keys []K, shift uint, mask K) {
	clear(starts[:mask+1])
	for _, k := range keys {
		starts[uint64(k)>>(shift&63)&uint64(mask)%(1<<maxRadixBits)]++
	}
	var at uint32
	for d, n := range starts[:mask+1] {
		starts[d] = at
		at += n
	}
}

// sortDistances returns each key's distance from lo, ascending, in scratch.
func sortDistances[D sortKey, K looseKey](s *sorter, scratch *[]D, keys []K, lo K, span uint64) []D {
	n := len(keys)
	*scratch = slices.Grow((*scratch)[:0], 2*n)
	distances := (*scratch)[:n]
	for i, k := range keys {
		distances[i] = D(int64(k) - int64(lo))
	}
	return radixSort(&s.starts, distances, (*scratch)[n:2*n], span)
}

// radixSort sorts keys, none above span, and returns them in keys or in spare.
func radixSort[K sortKey](starts *[1 << maxRadixBits]uint32, keys, spare []K, span uint64) []K {
	if len(keys) < 24 {
		slices.Sort(keys)
		return keys
	}
	step := uint(radixBits(len(keys), span))
	mask := K(1)<<step - 1
	for shift := uint(0); span>>shift != 0; shift += step {
		digitStarts(starts, keys, shift, mask)
		scatter(starts, keys, spare, shift, mask)
		keys, spare = spare, keys
	}
	return keys
}

//go:noinline
func scatter[K sortKey](starts *[1 << maxRadixBits]uint32, keys, to []K, shift uint, mask K) {
	for _, k := range keys {
		at := &starts[uint64(k)>>(shift&63)&uint64(mask)%(1<<maxRadixBits)]
		to[*at] = k
		*at++
	}
}

// crowdedSpan estimates the distance from lo within which nine keys in ten lie.
func crowdedSpan[K looseKey](keys []K, lo K) uint64 {
	var sample [32]K
	if len(keys) < 8*len(sample) {
		return math.MaxUint64
	}
	for i := range sample {
		sample[i] = keys[i*(len(keys)/len(sample))]
	}
	slices.Sort(sample[:])
	return uint64(int64(sample[len(sample)*9/10]) - int64(lo))
}

// countDistances returns the keys' distances from lo, ascending, and how often
// each occurs. Those up to crowd are counted in place, and only the rest sorted.
func countDistances[K looseKey](s *sorter, keys []K, lo K, crowd, span uint64) (distances, counts []uint32) {
	slots := int(crowd) + 1
	s.counts = slices.Grow(s.counts[:0], slots+len(keys))
	s.narrow = slices.Grow(s.narrow[:0], 2*len(keys))[:2*len(keys)]
	counts = s.counts[:slots]
	clear(counts)
	tail := s.narrow[:tally(counts, s.narrow[:len(keys)], keys, lo)]
	tail = radixSort(&s.starts, tail, s.narrow[len(keys):][:len(tail)], span)

	s.distances = slices.Grow(s.distances[:0], len(keys)+1)
	distances = s.distances[:len(keys)+1]
	n := 0
	for d, count := range counts[:slots] {
		distances[n], counts[n] = uint32(d), count
		n += int(min(count, 1))
	}
	counts = counts[:n+len(tail)]
	for i := range tail {
		counts[n+i] = 1
	}
	return append(distances[:n], tail...), counts
}

// tally counts each distance from lo, except that those too large for counts
// are put in tail. It returns how many those are.
//
//go:noinline
func tally[K looseKey](counts, tail []uint32, keys []K, lo K) int {
	n := 0
	for _, k := range keys {
		if d := uint32(k - lo); int(d) < len(counts) {
			counts[d]++
		} else {
			tail[n] = d
			n++
		}
	}
	return n
}

// sortCounted sorts keys, none above span, and keeps each count with its key.
func sortCounted(keys, counts []uint64, span uint64) (sortedKeys, sortedCounts []uint64) {
	if len(keys) < 2 {
		return keys, counts
	}
	toKeys, toCounts := make([]uint64, len(keys)), make([]uint64, len(keys))
	var starts [1 << maxRadixBits]uint32
	step := uint(radixBits(len(keys), span))
	mask := uint64(1)<<step - 1
	for shift := uint(0); span>>shift != 0; shift += step {
		digitStarts(&starts, keys, shift, mask)
		for i, k := range keys {
			at := &starts[k>>shift&mask]
			toKeys[*at], toCounts[*at] = k, counts[i]
			*at++
		}
		keys, toKeys, counts, toCounts = toKeys, keys, toCounts, counts
	}
	return keys, counts
}
