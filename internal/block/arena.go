package block

import (
	"sync"
	"unsafe"
)

// arena lends memory to columns that are dropped together, as a merge's are
// after each field. That spares the garbage collector, and stays in cache.
type arena struct {
	words []uint64
	used  int
	// codes, if set, is where the next column's go if they fit, however narrow they are.
	codes     []uint32
	presences []Presence
}

var arenas = sync.Pool{New: func() any { return new(arena) }}

func borrowArena() *arena { return arenas.Get().(*arena) }

func (a *arena) release() {
	a.reset()
	if 8*len(a.words) <= maxPooledBytes {
		arenas.Put(a)
	}
}

// reset takes everything back.
func (a *arena) reset() {
	clear(a.presences)
	a.used, a.codes, a.presences = 0, nil, a.presences[:0]
}

// hold returns a copy of p, on the heap if a is nil.
func (a *arena) hold(p Presence) *Presence {
	if a == nil {
		return new(p)
	}
	a.presences = append(a.presences, p)
	return &a.presences[len(a.presences)-1]
}

// expect makes room for so many more bytes. What was lent already stays where it is.
func (a *arena) expect(bytes int) {
	if words := (bytes + 7) / 8; a.used+words > len(a.words) {
		a.words, a.used = make([]uint64, len(a.words)+max(len(a.words)/2, words)), 0
	}
}

// allocate returns n numbers of any value, from the heap if a is nil.
func allocate[T Uint | float64](a *arena, n int) []T {
	if a == nil || n == 0 {
		return make([]T, n)
	}
	words := (n*int(unsafe.Sizeof(T(0))) + 7) / 8
	a.expect(8 * words)
	lent := a.words[a.used : a.used+words]
	a.used += words
	return unsafe.Slice((*T)(unsafe.Pointer(&lent[0])), n)
}
