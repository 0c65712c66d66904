// Package shelf keeps the results that a repeating query has left, and works out
// which of them a snapshot and a window can use, which rows remain to be scanned,
// and which results are worth merging. It does no I/O, and reads no row.
package shelf

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/order"
)

// Shelf holds the pieces of one repeating query. It is safe for concurrent use.
// The zero value is empty, and a nil one keeps nothing.
type Shelf struct {
	mu sync.Mutex
	// A list has the heaviest first. It is replaced, never changed.
	shards map[order.Shard][]*Piece
	bytes  int64
	// tooLargeRows is the most rows whose result was too large to be worth keeping.
	tooLargeRows int64
}

// Size is the memory that the shelf holds, in bytes.
func (s *Shelf) Size() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes
}

// Clone returns another shelf with the same pieces.
func (s *Shelf) Clone() *Shelf {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Shelf{shards: maps.Clone(s.shards), bytes: s.bytes, tooLargeRows: s.tooLargeRows}
}

// Get returns a shard's pieces, the heaviest first. The caller must not change the list.
func (s *Shelf) Get(id order.Shard) []*Piece {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shards[id]
}

// Drop forgets a shard.
func (s *Shelf) Drop(id order.Shard) { s.Change(id, s.Get(id), nil) }

// Change takes some of a shard's pieces off the shelf and puts others on.
func (s *Shelf) Change(id order.Shard, remove, add []*Piece) {
	if s == nil || len(remove)+len(add) == 0 {
		return
	}
	removed := make(map[*Piece]bool, len(remove))
	for _, p := range remove {
		removed[p] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.shards[id]
	pieces := make([]*Piece, 0, len(before)+len(add))
	for _, p := range before {
		if s.bytes -= p.Size(); !removed[p] {
			pieces = append(pieces, p)
		}
	}
	if len(add) > 0 {
		pieces = append(pieces, add...)
		slices.SortFunc(pieces, heaviestFirst)
		// Scans that run side by side make the same pieces.
		pieces = slices.CompactFunc(pieces, func(a, b *Piece) bool {
			return a.Weight == b.Weight && a.Fingerprint == b.Fingerprint && slices.Equal(a.Members, b.Members)
		})
	}
	for _, p := range pieces {
		s.bytes += p.Size()
	}
	if s.shards == nil {
		s.shards = map[order.Shard][]*Piece{}
	}
	if s.shards[id] = pieces; len(pieces) == 0 {
		delete(s.shards, id)
	}
}

func heaviestFirst(a, b *Piece) int {
	if a.Weight != b.Weight {
		return cmp.Compare(b.Weight, a.Weight)
	}
	x, y := &a.Members[0], &b.Members[0]
	return cmp.Or(cmp.Compare(x.ID, y.ID), cmp.Compare(x.Within.Min, y.Within.Min))
}

// Wants reports whether a result over so many rows is likely to be worth keeping.
func (s *Shelf) Wants(rows int64) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return rows >= 2*s.tooLargeRows
}

// Merging a result may read this much, plus so much for each row that it stands
// for. A larger one costs about as much to merge as to compute.
const (
	smallResultBytes  = 32 << 10
	resultBytesPerRow = 8
)

// Worth reports whether a piece is worth keeping. If not, Wants turns down others like it.
func (s *Shelf) Worth(p *Piece) bool {
	if int64(p.Result.Work()) <= smallResultBytes+resultBytesPerRow*p.Weight {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tooLargeRows = max(s.tooLargeRows, p.Weight)
	return false
}
