package vector

import (
	"sync/atomic"
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/block"
)

// Gather sets out[i] to table[indexes[i]] - less, and reports whether no such entry was zero.
//
//go:noinline
func Gather[T block.Uint](out, table []uint32, indexes []T, less uint32) (nonzero bool) {
	const turn = 16
	out, nonzero = out[:len(indexes)], true
	if width, rounds := unsafe.Sizeof(T(0)), len(indexes)/turn; hasWideVectors && rounds > 0 && (width == 2 || width == 4) {
		within, first := false, unsafe.Pointer(&indexes[0])
		if width == 2 {
			within, nonzero = gather16(&out[0], &table[0], len(table), (*uint16)(first), rounds, less)
		} else {
			within, nonzero = gather32(&out[0], &table[0], len(table), (*uint32)(first), rounds, less)
		}
		if within { // Otherwise the loop below panics, as on any processor.
			out, indexes = out[turn*rounds:], indexes[turn*rounds:]
		}
	}
	var borrows uint64
	for i, index := range indexes {
		entry := atomic.LoadUint32(&table[index]) // A column's notes are filled in while others read them.
		out[i], borrows = entry-less, borrows|(uint64(entry)-1)
	}
	return nonzero && int64(borrows) >= 0
}

// LookUpNotes sets noteOf for the located rows to the notes of their strings, and reports whether none is zero.
func (s *Scanner) LookUpNotes(notes []atomic.Uint32, l Located, noteOf *PerRow) (nonzero bool) {
	table := unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(notes))), len(notes))
	if l.Rows.solid() {
		return Gather(noteOf[:], table, s.NarrowCodes(l), 0)
	}
	nonzero = Gather(s.picked[:], table, s.NarrowCodes(l), 0)
	for i, note := range s.picked[:len(l.Rows)] {
		noteOf[l.Rows[i]%ChunkRows] = note
	}
	return nonzero
}
