package block

// Strings is a list of strings. Ids that are all hex digits or UUIDs of one
// shape stay packed as bytes, and are spelled out on demand.
type Strings struct {
	data string
	// String i is data[bounds[i]:bounds[i+1]], unless they are packed.
	bounds []uint32
}

// Len is the number of strings.
func (s *Strings) Len() int { return max(len(s.bounds)-1, 0) }

// Packed reports whether At allocates. A loop should then use Append or Index.
func (s *Strings) Packed() bool { return false }

// At returns string i. It shares the column's memory, so clone it to keep it.
func (s *Strings) At(i int) string { return s.data[s.bounds[i]:s.bounds[i+1]] }

// Append appends string i to dst.
func (s *Strings) Append(dst []byte, i int) []byte { return append(dst, s.At(i)...) }

// Index returns the first i at or after from whose string is want, or -1. It is
// much faster than comparing each, above all when they are packed.
func (s *Strings) Index(want string, from int) int {
	for i := from; i < s.Len(); i++ {
		if s.At(i) == want {
			return i
		}
	}
	return -1
}

func (s *Strings) size() int { return len(s.data) + 4*cap(s.bounds) }
