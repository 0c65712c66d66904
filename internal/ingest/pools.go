package ingest

import (
	"math/bits"

	"github.com/lanternwatch/shardlog/internal/base/pool"
	"github.com/lanternwatch/shardlog/internal/block"
)

// Buffers are pooled by size class, or each would grow to suit the largest batch
// and then be charged to the smallest. Class c is for up to 2^c bytes. Larger ones
// are rare, and are left to the garbage collector.
const (
	minClass = 12
	maxClass = 23
)

var bytePools [maxClass + 1]pool.Of[[]byte]

// A builder is held only along with a processor, so there are few, and they stay in its cache.
var builders pool.Of[block.Builder]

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
		if b := bytePools[class].Get(); *b != nil {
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

// putBuilder drops a builder that has collected too much room from serving
// events of many shapes.
func putBuilder(b *block.Builder) {
	if b.Size() <= 3*fullBytes {
		b.Reset()
		builders.Put(b)
	}
}
