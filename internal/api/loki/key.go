package loki

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lanternwatch/shardlog/internal/api/intake"
)

// digestStreams stands for a request's bytes in its key, and is the same whatever order the streams
// come in. Clients in Go keep a batch's streams in a map, so they send them in a new order at each try.
// It is the SHA-256 of the request with its streams sorted.
func digestStreams(body []byte, memory *intake.Reservation) ([]byte, error) {
	type span struct{ from, to uint32 }
	const spanBytes = 8
	count := 0
	for range streamsIn(body) {
		count++
	}
	if err := memory.Grow(count * spanBytes); err != nil {
		return nil, err
	}
	spans := make([]span, 0, count)
	for from, stream := range streamsIn(body) {
		spans = append(spans, span{uint32(from), uint32(from + len(stream))})
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(body[a.from:a.to], body[b.from:b.to]) })
	hash := sha256.New()
	for _, s := range spans {
		hash.Write(body[s.from:s.to])
	}
	return hash.Sum(nil), nil
}

// streamsIn yields where each of a request's streams, or other fields, begins, and its bytes with their tag and length.
// It stops at a malformed field, which the decoder refuses.
func streamsIn(body []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for from := 0; from < len(body); {
			_, _, length := protowire.ConsumeField(body[from:])
			if length < 0 || !yield(from, body[from:from+length]) {
				return
			}
			from += length
		}
	}
}

// sumStreams is what earlier builds had in place of digestStreams: the sum of the streams' hashes.
// Two requests with the same sum can be found in seconds, so it only finds those builds' receipts.
func sumStreams(body []byte) []byte {
	var sum [sha256.Size / 8]uint64
	for _, stream := range streamsIn(body) {
		hash := sha256.Sum256(stream)
		for i := range sum {
			sum[i] += binary.LittleEndian.Uint64(hash[8*i:])
		}
	}
	digest, _ := binary.Append(nil, binary.LittleEndian, sum[:]) // numbers always encode
	return digest
}
