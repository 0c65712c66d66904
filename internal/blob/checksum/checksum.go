// Package checksum protects an object from its writer to its readers. The
// writer makes a table with one CRC-32C per chunk; the table travels and is
// stored with the data, so any range can be verified by reading a little more.
package checksum

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/lanternwatch/shardlog/internal/base/crc32c"
)

const (
	// ChunkBytes is how much data one table entry covers.
	ChunkBytes = 8 << 10
	// EntryBytes is the size of a table entry.
	EntryBytes = 4
)

// CRC is the CRC-32C of b, continued from seed.
func CRC(seed uint32, b []byte) uint32 { return crc32c.Update(seed, b) }

// TableBytes returns the size of the table for size bytes of data.
func TableBytes(size int64) int64 { return (size + ChunkBytes - 1) / ChunkBytes * EntryBytes }

// Widen returns the run of whole chunks that covers [offset, end) in an object
// of the given size.
func Widen(size, offset, end int64) (from, to int64) {
	return offset / ChunkBytes * ChunkBytes, min((end+ChunkBytes-1)/ChunkBytes*ChunkBytes, size)
}

// Span is a run of whole chunks of an object, with their table entries.
type Span struct {
	// Start is where Data lies in the object.
	Start int64
	Table []byte
	Data  []byte
}

// Seal returns the span for a whole object.
func Seal(name string, data []byte) Span {
	s := Span{Table: make([]byte, 0, TableBytes(int64(len(data)))), Data: data}
	seed := xxh3.HashString(name)
	for at := 0; at < len(data); at += ChunkBytes {
		s.Table = binary.LittleEndian.AppendUint32(s.Table, s.chunkCRC(seed, at))
	}
	return s
}

// Intact reports whether the span is what the writer of that name sealed.
func (s Span) Intact(name string) bool {
	if int64(len(s.Table)) != TableBytes(int64(len(s.Data))) {
		return false
	}
	seed := xxh3.HashString(name)
	for at := 0; at < len(s.Data); at += ChunkBytes {
		if binary.LittleEndian.Uint32(s.Table[at/ChunkBytes*EntryBytes:]) != s.chunkCRC(seed, at) {
			return false
		}
	}
	return true
}

// chunkCRC depends on the name and the offset too, so that good bytes from the
// wrong place do not pass.
func (s Span) chunkCRC(seed uint64, at int) uint32 {
	return CRC(uint32(seed)+uint32(s.Start)+uint32(at), s.Data[at:min(at+ChunkBytes, len(s.Data))])
}

// Around returns the chunks of a whole object that cover [offset, end).
func (s Span) Around(offset, end int64) Span {
	from, to := Widen(int64(len(s.Data)), offset, end)
	return Span{from, s.Table[TableBytes(from):TableBytes(to)], s.Data[from:to]}
}

// Trim returns the object's bytes in [offset, end), which the span must cover.
// It copies them rather than let a cache hold on to much slack.
func (s Span) Trim(offset, end int64) []byte {
	data := s.Data[offset-s.Start : end-s.Start : end-s.Start]
	if len(data) < len(s.Data)*7/8 {
		return bytes.Clone(data)
	}
	return data
}

// Sum tells apart whole objects of one name.
type Sum uint32

// Sum identifies the content of a span that is a whole object.
func (s Span) Sum() Sum { return Sum(xxh3.HashSeed(s.Table, uint64(len(s.Data)))) }
