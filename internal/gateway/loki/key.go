package loki

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/gateway/intake"
)

// sortStreams returns a request's streams, with their tags and lengths, in an order that does not depend on the one that
// they came in. Clients in Go keep a batch's streams in a map, so they send them in a new order at each try.
func sortStreams(body []byte, memory *intake.Reservation) ([][]byte, error) {
	count := 0
	for range streamsIn(body) {
		count++
	}
	if err := memory.Grow(count * int(unsafe.Sizeof(body))); err != nil {
		return nil, err
	}
	streams := slices.AppendSeq(make([][]byte, 0, count), streamsIn(body))
	slices.SortFunc(streams, bytes.Compare)
	return streams, nil
}

// streamsIn yields other fields too. It stops at a malformed one, which the decoder refuses.
func streamsIn(body []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := body; len(rest) > 0; {
			_, _, length := protowire.ConsumeField(rest)
			if length < 0 || !yield(rest[:length]) {
				return
			}
			rest = rest[length:]
		}
	}
}

// digestStreams stood for sorted streams in an earlier build's key.
func digestStreams(streams [][]byte) []byte {
	hash := sha256.New()
	for _, stream := range streams {
		hash.Write(stream)
	}
	return hash.Sum(nil)
}

// sumStreams is what builds before that had: the sum of the streams' hashes.
// Two requests with the same sum can be found in seconds, so it only finds those builds' receipts.
func sumStreams(streams [][]byte) []byte {
	var sum [sha256.Size / 8]uint64
	for _, stream := range streams {
		hash := sha256.Sum256(stream)
		for i := range sum {
			sum[i] += binary.LittleEndian.Uint64(hash[8*i:])
		}
	}
	digest, _ := binary.Append(nil, binary.LittleEndian, sum[:]) // numbers always encode
	return digest
}
