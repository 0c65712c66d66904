package block

import (
	"github.com/lanternwatch/shardlog/internal/base/pool"
)

// Scratch is memory for columns that are read once. Using it again and again spares the garbage
// collector, and stays in the processor's cache. The zero value is ready. It is for one goroutine.
type Scratch struct {
	// KeepBytes is how large its memory may be and still be used again, if that is more than any other buffer may.
	KeepBytes int64
	arena     *arena
}

// These are apart from the other arenas, which stay small.
var scratches pool.Of[arena]

// DecodePageRun is Header.DecodePageRun, except that the column and its strings are good only until Release.
func (s *Scratch) DecodePageRun(h *Header, p PageRun, data []byte) (*Column, error) {
	if s.arena == nil {
		s.arena = scratches.Get()
	}
	e := h.entry(p.Column)
	return h.decode(&e, p.first, p.end, data, s.arena)
}

// Release takes back the memory of all columns so far.
func (s *Scratch) Release() {
	if a := s.arena; a != nil && int64(8*len(a.words)) <= max(s.KeepBytes, maxPooledBytes) {
		a.reset()
		scratches.Put(a)
	}
	s.arena = nil
}
