package block

import (
	"unsafe"

	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// arena lends memory to columns that are dropped together, as a merge's are
// after each field. That spares the garbage collector, and stays in cache.
type arena struct {
	words []uint64
	used  int
	// codes, if set, is where the next column's go if they fit, however narrow they are.
	codes []uint32
	// text, if set, is where columns' strings go, end to end, unless they are packed.
	text      []byte
	presences []Presence
}

var arenas pool.Of[arena]

func borrowArena() *arena { return arenas.Get() }

func (a *arena) release() {
	a.reset()
	if 8*len(a.words) <= maxPooledBytes {
		arenas.Put(a)
	}
}

// reset takes everything back.
func (a *arena) reset() {
	clear(a.presences)
	a.used, a.codes, a.text, a.presences = 0, nil, nil, a.presences[:0]
}

// hold returns a copy of p, on the heap if a is nil.
func (a *arena) hold(p Presence) *Presence {
	if a == nil {
		return new(p)
	}
	a.presences = append(a.presences, p)
	return &a.presences[len(a.presences)-1]
}

// allocateText returns n bytes, with spareText beyond them that may be written to until the next call.
// It adds room for more, unless that is another column's.
func (a *arena) allocateText(n, more int) []byte {
	if a == nil || a.text == nil {
		return allocate[byte](a, n+more+spareText)[:n]
	}
	lent := a.text[: n : n+spareText]
	a.text = a.text[n:]
	return lent
}

// allocate returns n numbers of any value, from the heap if a is nil.
func allocate[T Uint | float64](a *arena, n int) []T {
	if a == nil || n == 0 {
		return make([]T, n)
	}
	words := (n*int(unsafe.Sizeof(T(0))) + 7) / 8
	if a.used+words > len(a.words) {
		// What was lent already stays where it is.
		a.words, a.used = make([]uint64, max(2*len(a.words), words)), 0
	}
	lent := a.words[a.used : a.used+words]
	a.used += words
	return unsafe.Slice((*T)(unsafe.Pointer(&lent[0])), n)
}
