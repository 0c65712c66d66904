package samples

import (
	"errors"
	"math"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/protobuf"
)

const (
	// A request with fewer series than this has no affinity, since a backfill of a few long series would crowd one partition.
	fewestSeries = 256
	// These bound the work, and the memory. A request with more goes by its first.
	mostSeries, mostSymbols, mostBytes = 8 << 10, 16 << 10, 4 << 20
)

var errEnough = errors.New("enough of the request has been read")

// Affinity returns the least of the hashes of a request's series, which is its MinHash. Requests that share most of their series
// mostly have the same, whatever their samples are. It does not check the request.
func Affinity(format event.Format, data []byte) (least uint64, has bool) {
	data = data[:min(len(data), mostBytes)]
	wanted, hashOf := tagSeries1, hashLabels
	if format == event.RemoteWrite2 {
		var symbols []uint64
		_ = each(data, tagSymbol, func(text []byte) error { // What came before an error will do, here and below.
			symbols = append(symbols, xxh3.Hash(text))
			if len(symbols) == mostSymbols {
				return errEnough
			}
			return nil
		})
		wanted, hashOf = tagSeries2, func(series []byte) uint64 { return hashRefs(series, symbols) }
	}
	least, count := math.MaxUint64, 0
	_ = each(data, wanted, func(series []byte) error {
		least, count = min(least, hashOf(series)), count+1
		if count == mostSeries {
			return errEnough
		}
		return nil
	})
	return least, count >= fewestSeries && least != math.MaxUint64
}

// hashLabels takes a series of version 1, which begins with its labels.
func hashLabels(series []byte) uint64 {
	rest := series
	for len(rest) > 0 {
		tag, _, _, next := protobuf.Next(rest)
		if tag != tagLabels {
			break
		}
		rest = next
	}
	return xxh3.Hash(series[:len(series)-len(rest)])
}

// hashRefs takes a series of version 2, and the hashes of the request's symbols.
func hashRefs(series []byte, symbols []uint64) (hash uint64) {
	const odd = 0x9e3779b97f4a7c15
	if len(series) == 0 {
		return math.MaxUint64
	}
	_, _, refs, _ := protobuf.Next(series)
	for len(refs) > 0 {
		ref, n := protowire.ConsumeVarint(refs)
		if n < 0 || ref >= uint64(len(symbols)) {
			return math.MaxUint64
		}
		hash, refs = (hash^hash>>32^symbols[ref])*odd, refs[n:]
	}
	return hash
}
