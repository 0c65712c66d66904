package vector

import (
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/pressure"
)

// A scan keeps its tables while it waits for a processor, so every admitted query may hold
// some. They only save time, so they are charged to no query, which would make it fail for
// them. All scans share one part in slabShare of the process's memory, and go without past that.
const (
	slabShare = 8
	// freeWords is a slab that costs less than its scanner, and is not counted.
	freeWords = 1 << 14
)

var (
	slabLimit  = sync.OnceValue(func() int64 { return pressure.MemoryLimit() / slabShare / 4 })
	slabWords  atomic.Int64 // in use
	spareSlabs sync.Pool    // of *[]uint32
)

// memoArena hands out the memos' tables for one block.
type memoArena struct {
	slab  []uint32
	free  []uint32 // the slab that each block starts with
	words int      // handed out so far, perhaps from earlier slabs too
	// reserved is its part of slabWords.
	reserved int64
}

// take returns n zeros, or nil if the scan has had its share or the process has no room.
func (a *memoArena) take(n int) []uint32 {
	if a.words+n > MaxMemoWords || len(a.slab)+n > cap(a.slab) && !a.grow(min(2*(a.words+n), MaxMemoWords)) {
		return nil
	}
	a.words += n
	table := a.slab[len(a.slab):][:n]
	a.slab = a.slab[:len(a.slab)+n]
	clear(table)
	return table
}

// grow starts a slab of at least so many words, if there is room.
func (a *memoArena) grow(words int) bool {
	if words <= freeWords {
		a.free = make([]uint32, 0, words)
		a.slab = a.free
		return true
	}
	if spare, ok := spareSlabs.Get().(*[]uint32); ok && cap(*spare) >= words && a.reserve(cap(*spare)) {
		a.slab = (*spare)[:0]
		return true
	}
	if !a.reserve(words) {
		return false
	}
	a.slab = make([]uint32, 0, words)
	return true
}

func (a *memoArena) reserve(words int) bool {
	if slabWords.Add(int64(words)) > slabLimit() {
		slabWords.Add(-int64(words))
		return false
	}
	a.reserved += int64(words)
	return true
}

// reset gives up a large slab, so that a pooled scanner does not bring it uncounted to its next scan.
func (a *memoArena) reset() {
	if a.reserved > 0 {
		spareSlabs.Put(new(a.slab))
		slabWords.Add(-a.reserved)
	}
	a.slab, a.words, a.reserved = a.free, 0, 0
}
