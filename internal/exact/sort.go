package exact

import (
	"math/bits"
	"slices"
	"sync"
)

type sortKey interface{ uint32 | uint64 }

// sorter is scratch space for radix sorts.
type sorter struct {
	narrow []uint32
	broad  []uint64
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

func (s *sorter) release() {
	const maxKept = 1 << 21
	if cap(s.narrow)+cap(s.broad) <= maxKept {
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
func digitStarts[K sortKey](starts *[1 << maxRadixBits]uint32, keys []K, shift uint, mask K) {
	clear(starts[:mask+1])
	for _, k := range keys {
		starts[k>>(shift&63)&mask%(1<<maxRadixBits)]++
	}
	var at uint32
	for d, n := range starts[:mask+1] {
		starts[d] = at
		at += n
	}
}

// sortDistances returns each key's distance from lo, ascending, in scratch.
func sortDistances[K sortKey](scratch *[]K, keys []int64, lo int64, span uint64) []K {
	n := len(keys)
	*scratch = slices.Grow((*scratch)[:0], 2*n)
	from, to := (*scratch)[:n], (*scratch)[n:2*n]
	for i, k := range keys {
		from[i] = K(k - lo)
	}
	if n < 24 {
		slices.Sort(from)
		return from
	}
	var starts [1 << maxRadixBits]uint32
	step := uint(radixBits(n, span))
	mask := K(1)<<step - 1
	for shift := uint(0); span>>shift != 0; shift += step {
		digitStarts(&starts, from, shift, mask)
		for _, k := range from {
			at := &starts[k>>(shift&63)&mask%(1<<maxRadixBits)]
			to[*at] = k
			*at++
		}
		from, to = to, from
	}
	return from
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
