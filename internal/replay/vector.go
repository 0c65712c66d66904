package replay

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// vectorVersion leads an encoded vector: see internal/shard/format_doc.go.
const vectorVersion = 1

// Matches is the content of a deletion vector: ascending rows, by a delete's ticket.
type Matches map[logtypes.Position][]uint32

// append encodes the vector of a block.
func (m Matches) append(dst []byte, block shard.BlockID) []byte {
	dst = wire.AppendUvarint(append(dst, vectorVersion), block)
	dst = wire.AppendUvarint(dst, len(m))
	for _, ticket := range slices.Sorted(maps.Keys(m)) {
		dst = wire.AppendUvarint(wire.AppendUvarint(dst, ticket), len(m[ticket]))
		next := uint32(0)
		for _, row := range m[ticket] {
			dst, next = wire.AppendUvarint(dst, row-next), row+1
		}
	}
	return dst
}

// Getter reads a range of a blob.
type Getter interface {
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
}

// ReadVector fetches b's vector. After an error, search the block instead.
func ReadVector(ctx context.Context, from Getter, s logtypes.Shard, b *shard.Block) (Matches, error) {
	v := b.Vector
	if v == nil || v.Rows == 0 {
		return Matches{}, nil
	}
	data, err := from.Get(ctx, v.Blob.Name(s), int64(v.Offset), int64(v.Length))
	if err != nil {
		return nil, fmt.Errorf("deletion vector %s: %w", v.Blob.Name(s), err)
	}
	m, ok := decodeMatches(data, b)
	if !ok {
		return nil, fmt.Errorf("deletion vector %s is not that of block %d, or is in a newer format", v.Blob.Name(s), b.ID)
	}
	return m, nil
}

// decodeMatches checks the vector against what the log says of it.
func decodeMatches(data []byte, b *shard.Block) (m Matches, ok bool) {
	r := wire.NewReader(data)
	if r.Byte() != vectorVersion || shard.BlockID(r.Uvarint()) != b.ID {
		return nil, false
	}
	tickets := r.Count(2)
	m = make(Matches, tickets)
	all := make([]uint32, 0, min(int(b.Vector.Rows), len(data)))
	for range tickets {
		ticket, start, next := logtypes.Position(r.Uvarint()), len(all), uint64(0)
		for range r.Count(1) {
			row := next + uint64(r.Uvarint32())
			if row >= uint64(b.Rows) {
				return nil, false
			}
			all, next = append(all, uint32(row)), row+1
		}
		m[ticket] = slices.Clip(all[start:])
	}
	return m, r.Done() == nil && len(all) == int(b.Vector.Rows)
}

// VectorWriter gathers the vectors of some blocks into one blob and one record.
type VectorWriter struct {
	Record shard.Searched
	Blob   []byte
}

// SearchResult is a block's next vector. It is zero if that has no rows which the block's present one lacks.
type SearchResult struct {
	// Vector is encoded. Rows and Latest are as in shard.Vector.
	Vector []byte
	Rows   uint32
	Latest logtypes.Position
}

func (m Matches) resultFor(block shard.BlockID) SearchResult {
	result := SearchResult{Vector: m.append(nil, block)}
	for ticket, rows := range m {
		result.Rows, result.Latest = result.Rows+uint32(len(rows)), max(result.Latest, ticket)
	}
	return result
}

// Add takes the result of Hider.Search.
func (w *VectorWriter) Add(b *shard.Block, next SearchResult) {
	result := shard.SearchedBlock{ID: b.ID, From: b.SearchedThrough(), Changed: len(next.Vector) > 0}
	if result.Changed {
		result.Rows, result.Latest = next.Rows, next.Latest
		result.Offset, result.Length = uint32(len(w.Blob)), uint32(len(next.Vector))
		w.Blob = append(w.Blob, next.Vector...)
	}
	w.Record.Blocks = append(w.Record.Blocks, result)
}
