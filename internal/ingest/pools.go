package ingest

import (
	"math/bits"
	"sync"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Buffers and builders are pooled by size class, or each would grow to suit the
// largest batch and then be charged to the smallest. Class c is for up to 2^c
// bytes. Larger ones are rare, and are left to the garbage collector.
const (
	minClass = 12
	maxClass = 23
)

var bytePools, builderPools [maxClass + 1]sync.Pool

func classOf(bytes int) int { return max(bits.Len(uint(max(bytes, 1)-1)), minClass) }

// roundBytes is the capacity that getBytes gives.
func roundBytes(n int) int {
	if class := classOf(n); class <= maxClass {
		return 1 << class
	}
	return n
}

func getBytes(n int) []byte {
	if class := classOf(n); class <= maxClass {
		if b, ok := bytePools[class].Get().(*[]byte); ok {
			return (*b)[:0]
		}
	}
	return make([]byte, 0, roundBytes(n))
}

func putBytes(b []byte) {
	if class := classOf(cap(b)); class <= maxClass {
		bytePools[class].Put(&b)
	}
}

func getBuilder(bodyBytes int) *block.Builder {
	if class := classOf(bodyBytes); class <= maxClass {
		if b, ok := builderPools[class].Get().(*block.Builder); ok {
			return b
		}
	}
	return new(block.Builder)
}

// putBuilder drops a builder that has collected too much room from serving
// events of many shapes.
func putBuilder(b *block.Builder, bodyBytes int) {
	if class := classOf(bodyBytes); class <= maxClass && b.Size() <= 256<<10+3<<class {
		b.Reset()
		builderPools[class].Put(b)
	}
}
