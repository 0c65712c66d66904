package saved

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// A ResultID names a view's result in any slice, whichever build saved it. The shard knows only the key.
type ResultID struct {
	plan sql.Fingerprint
	Key  uint64
}

// ResultOf names a plan's result in the slices of a resolution.
func ResultOf(plan *sql.Plan, resolution int64) ResultID {
	return ResultID{plan.Fingerprint, xxh3.HashSeed(append([]byte(engine.Meaning()), plan.Fingerprint[:]...), uint64(resolution))}
}

// A bucket is a plan's result over one of a slice's buckets of time, as engine.Partial.Append wrote it.
type bucket struct {
	start   int64
	partial []byte
}

const sliceVersion = 1

var errBadResult = errors.New("a saved result is damaged, or is not the one that the shard names")

// resultHeader ties a result to its plan and its slice, so that other bytes are never taken for it.
func resultHeader(id ResultID, s *shard.Slice) []byte {
	header := append([]byte{sliceVersion}, id.plan[:]...)
	for _, n := range []int64{int64(s.Position), int64(s.Times.From), int64(s.Times.To), int64(s.Width)} {
		header = wire.AppendVarint(header, n)
	}
	return header
}

// appendResult takes the buckets that are not empty, in order.
func appendResult(dst []byte, id ResultID, s *shard.Slice, buckets []bucket) []byte {
	start := len(dst)
	dst = wire.AppendUvarint(append(dst, resultHeader(id, s)...), len(buckets))
	for _, b := range buckets {
		dst = wire.AppendBytes(wire.AppendUvarint(dst, uint64((b.start-int64(s.Times.From))/int64(s.Width))), b.partial)
	}
	return binary.LittleEndian.AppendUint64(dst, xxh3.Hash(dst[start:]))
}

func decodeResult(data []byte, id ResultID, s *shard.Slice) (buckets []bucket, err error) {
	const sumBytes = 8
	header, end := resultHeader(id, s), len(data)-sumBytes
	if end < len(header) || xxh3.Hash(data[:end]) != binary.LittleEndian.Uint64(data[end:]) || !slices.Equal(data[:len(header)], header) {
		return nil, errBadResult
	}
	in := wire.NewReader(data[len(header):end])
	for range in.Count(2) {
		start := int64(s.Times.From) + int64(in.Uvarint32())*int64(s.Width)
		buckets = append(buckets, bucket{start, in.Bytes()})
	}
	if in.Done() != nil {
		return nil, errBadResult
	}
	return buckets, nil
}
