package block

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"
)

// Strings is a list of strings. Ids that are all hex digits or UUIDs of one
// shape stay packed as bytes, and are spelled out on demand.
type Strings struct {
	data []byte
	// String i is data[bounds[i]:bounds[i+1]], unless they are packed.
	bounds []uint32
	shape  idShape
	tags   *tags
	// If numberer is set, they are the first so many of that, and there is no data.
	numberer Numberer
	numbered int
}

// Len is the number of strings.
func (s *Strings) Len() int {
	if s.Packed() {
		return len(s.data) / s.shape.bytes
	}
	return max(len(s.bounds)-1, s.numbered)
}

// Plain returns data in which string i lies from bounds[i] to bounds[i+1], or nil if they are not kept so.
func (s *Strings) Plain() (data []byte, bounds []uint32) {
	if s.Packed() {
		return nil, nil
	}
	return s.data, s.bounds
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
	if s.numberer != nil {
		return s.numberer.StringAt(i)
	}
	return viewString(s.data[s.bounds[i]:s.bounds[i+1]])
}

// Append appends string i to dst.
func (s *Strings) Append(dst []byte, i int) []byte {
	if s.Packed() {
		return s.shape.spell(dst, s.stored(i))
	}
	if s.numberer != nil {
		return append(dst, s.numberer.StringAt(i)...)
	}
	return append(dst, s.stored(i)...)
}

// Index returns the first i at or after from whose string is want, or -1. It is
// much faster than comparing each.
func (s *Strings) Index(want string, from int) int {
	if s.numberer != nil {
		if i, found := s.numberer.FindString(want); found && int(i) >= from && int(i) < s.numbered {
			return int(i)
		}
		return -1
	}
	key := []byte(want)
	if s.Packed() {
		var packed [maxIDBytes]byte
		if !s.shape.pack(packed[:], key) {
			return -1
		}
		key = packed[:s.shape.bytes]
	}
	n := s.Len()
	if s.tags == nil && !s.Packed() && len(key) > 0 && from < n {
		return s.indexByEnding(key, from)
	}
	if s.tags == nil {
		for i := from; i < n; i++ {
			// Strings of one column tend to differ at the end.
			if b := s.stored(i); len(b) == len(key) && (len(b) == 0 || b[len(b)-1] == key[len(key)-1] && bytes.Equal(b, key)) {
				return i
			}
		}
		return -1
	}
	s.tags.once.Do(s.makeTags)
	tag, first, second := tagOf(key), s.tags.first, s.tags.second
	for i := from; i < n; i++ {
		skip := bytes.IndexByte(first[i:], byte(tag))
		if skip < 0 {
			break
		}
		i += skip
		if second[i] == byte(tag>>8) && bytes.Equal(s.stored(i), key) {
			return i
		}
	}
	return -1
}

// indexByEnding is Index for plain strings and a key that is not empty. It looks at the last
// byte first, since the strings of one column tend to differ there, and often have one length.
func (s *Strings) indexByEnding(key []byte, from int) int {
	data, last, start := s.data, key[len(key)-1], s.bounds[from]
	for i, end := range s.bounds[from+1:] {
		if int(end-start) == len(key) && data[end-1] == last && bytes.Equal(data[start:end], key) {
			return from + i
		}
		start = end
	}
	return -1
}

// tags is two bytes of hash for each string of a long list, made by the first
// search. The processor looks through the first many at a time, and the second
// spares it a visit to the string for nearly every false hit.
type tags struct {
	once          sync.Once
	first, second []byte
}

const minTagged = 1024

func tagOf(key []byte) uint16 {
	if n := len(key); n == 8 || n == 16 {
		const mix = 0x9e3779b97f4a7c15
		return uint16((binary.LittleEndian.Uint64(key)>>1 + binary.LittleEndian.Uint64(key[n-8:])) * mix >> 48)
	}
	return uint16(xxh3.Hash(key))
}

func (s *Strings) makeTags() {
	first, second := make([]byte, s.Len()), make([]byte, s.Len())
	for i := range first {
		tag := tagOf(s.stored(i))
		first[i], second[i] = byte(tag), byte(tag>>8)
	}
	s.tags.first, s.tags.second = first, second
}

// size counts tags before they are made, so that it never changes.
func (s *Strings) size() int {
	size := cap(s.data) + 4*cap(s.bounds) + len(s.shape.prefix)
	if s.tags != nil {
		size += 2 * s.Len()
	}
	return size
}
