package intern

import (
	"slices"
)

// A span has where a string starts in some data, and 32 bits higher where it ends.

// AddSpans is Add for each span.
func (l *List) AddSpans(data []byte, spans []int64) {
	const move = 32 // A string is moved with what follows it, which spares a call and a branch on its length.
	at, total := len(l.Data), 0
	for _, span := range spans {
		total += int(span>>32) - int(uint32(span))
	}
	to, ends := slices.Grow(l.Data, total+move)[:at+total+move], slices.Grow(l.Ends, len(spans))
	for _, span := range spans {
		from, end := int(uint32(span)), int(span>>32)
		if end-from <= move && from+move <= len(data) {
			source, target := (*[move]byte)(data[from:from+move]), (*[move]byte)(to[at:at+move])
			head, tail := [16]byte(source[:16]), [16]byte(source[16:])
			*(*[16]byte)(target[:16]), *(*[16]byte)(target[16:]) = head, tail
		} else {
			copy(to[at:], data[from:end])
		}
		at += end - from
		ends = append(ends, uint32(at))
	}
	l.Data, l.Ends = to[:at], ends
}

// InternSpans appends the number of each span's string to ids.
func (t *Table) InternSpans(ids []uint32, data []byte, spans []int64) []uint32 {
	ids = slices.Grow(ids, len(spans))
	for _, span := range spans {
		ids = append(ids, t.Intern(data[uint32(span):span>>32]))
	}
	return ids
}
