package blobs3

import "github.com/lanternwatch/shardlog/internal/blob/checksum"

// In S3 each chunk is followed by its checksum, so that a single ranged request
// brings both.

func storedBytes(size int64) int64 { return size + checksum.TableBytes(size) }

// dataBytes undoes storedBytes. For an object that was cut short it gives less than was put.
func dataBytes(stored int64) int64 {
	const whole = checksum.ChunkBytes + checksum.EntryBytes
	return stored/whole*checksum.ChunkBytes + max(0, stored%whole-checksum.EntryBytes)
}

func interleave(s checksum.Span) []byte {
	out := make([]byte, 0, len(s.Data)+len(s.Table))
	for len(s.Data) > 0 {
		n := min(len(s.Data), checksum.ChunkBytes)
		out = append(append(out, s.Data[:n]...), s.Table[:checksum.EntryBytes]...)
		s.Data, s.Table = s.Data[n:], s.Table[checksum.EntryBytes:]
	}
	return out
}

// separate undoes interleave in place, for chunks that begin at start.
func separate(stored []byte, start int64) checksum.Span {
	s := checksum.Span{Start: start, Data: stored[:0]}
	for len(stored) > checksum.EntryBytes {
		n := min(len(stored)-checksum.EntryBytes, checksum.ChunkBytes)
		s.Table = append(s.Table, stored[n:n+checksum.EntryBytes]...)
		s.Data = append(s.Data, stored[:n]...)
		stored = stored[n+checksum.EntryBytes:]
	}
	return s
}
