package block

import (
	"encoding/binary"
	"slices"
)

// Strings is a list of strings. Ids that are all hex digits or UUIDs of one
// shape stay packed as bytes, and are spelled out on demand.
type Strings struct {
	data []byte
	// String i is data[bounds[i]:bounds[i+1]], unless they are packed.
	bounds []uint32
	shape  idShape
}

// Len is the number of strings.
func (s *Strings) Len() int {
	if s.Packed() {
		return len(s.data) / s.shape.bytes
	}
	return max(len(s.bounds)-1, 0)
}

// Packed reports whether At allocates. A loop should then use Append or Index.
func (s *Strings) Packed() bool { return s.shape.bytes != 0 }

// stored returns string i as it is kept, packed or not.
func (s *Strings) stored(i int) []byte {
	if s.Packed() {
		return s.data[i*s.shape.bytes : (i+1)*s.shape.bytes]
	}
	return s.data[s.bounds[i]:s.bounds[i+1]]
}

// At returns string i. It shares the column's memory, so clone it to keep it.
func (s *Strings) At(i int) string {
	if s.Packed() {
		return viewString(s.Append(make([]byte, 0, s.shape.chars()), i))
	}
	return viewString(s.data[s.bounds[i]:s.bounds[i+1]])
}

// Append appends string i to dst.
func (s *Strings) Append(dst []byte, i int) []byte {
	if s.Packed() {
		return s.shape.spell(dst, s.stored(i))
	}
	return append(dst, s.stored(i)...)
}

// Index returns the first i at or after from whose string is want, or -1. It is
// much faster than comparing each, above all when they are packed.
func (s *Strings) Index(want string, from int) int {
	if s.Packed() {
		return s.indexPacked(want, from)
	}
	for i := from; i < len(s.bounds)-1; i++ {
		lo, hi := s.bounds[i], s.bounds[i+1]
		// Strings of one column tend to differ at the end.
		if int(hi-lo) == len(want) && (lo == hi || s.data[hi-1] == want[len(want)-1] && string(s.data[lo:hi]) == want) {
			return i
		}
	}
	return -1
}

func (s *Strings) indexPacked(want string, from int) int {
	var buf [maxIDBytes]byte
	n := s.shape.bytes
	if !s.shape.pack(buf[:], []byte(want)) {
		return -1
	}
	data, last := s.data, binary.LittleEndian.Uint32(buf[n-4:])
	for end := (from + 1) * n; end <= len(data); end += n {
		if binary.LittleEndian.Uint32(data[end-4:end]) == last && slices.Equal(data[end-n:end], buf[:n]) {
			return end/n - 1
		}
	}
	return -1
}

func (s *Strings) size() int { return cap(s.data) + 4*cap(s.bounds) + len(s.shape.prefix) }
