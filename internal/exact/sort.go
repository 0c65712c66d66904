package exact

import (
	"math/bits"
	"slices"
)

type (
	looseKey interface{ int32 | int64 }
	sortKey  interface{ uint32 | uint64 }
)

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

// sortCounted sorts keys, none above span, and keeps each count with its key.
// It returns them in place or in spare, which must be twice as long as keys.
func sortCounted[K sortKey](starts *[1 << maxRadixBits]uint32, keys, counts, spare []K, span uint64) (sortedKeys, sortedCounts []K) {
	if len(keys) < 2 {
		return keys, counts
	}
	toKeys, toCounts := spare[:len(keys)], spare[len(keys):][:len(keys)]
	step := uint(radixBits(len(keys), span))
	mask := K(1)<<step - 1
	for shift := uint(0); span>>shift != 0; shift += step {
		digitStarts(starts, keys, shift, mask)
		for i, k := range keys {
			at := &starts[k>>(shift&63)&mask%(1<<maxRadixBits)]
			toKeys[*at], toCounts[*at] = k, counts[i]
			*at++
		}
		keys, toKeys, counts, toCounts = toKeys, keys, toCounts, counts
	}
	return keys, counts
}
