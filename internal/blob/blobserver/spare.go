package blobserver

import (
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Readers all ask an object's homes in one order, so most copies are never read. Finding
// memory to cache those is the largest cost of a put, and crowds out the copies that are read.
// But a node with readers on its own host, or with a peer down, is asked out of turn,
// and caches all copies of the shards for which it is.

const (
	wholeShare = 1 << 20
	// recentReads is about how many reads the share is taken over.
	recentReads = 64
)

// shares has one for each shard. Names of no shard have the first.
type shares [1 << 14]atomic.Int32

func (s *shares) of(name string) *atomic.Int32 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, shard.BlobPrefix), "/")
	id, _ := strconv.ParseUint(digits, 16, 32)
	return &s[id%uint64(len(s))]
}

func (s *Server) isAskedFirst(name string) bool {
	r, g := s.peers.assignment.Load(), placement.GroupOf(name)
	return r.member && r.Homes(g)[r.FirstAsked(g)] == r.self
}

// noteRead may lose an update to a race, which a share can bear.
func (s *Server) noteRead(name string) {
	share := s.outOfTurn.of(name).Load()
	share -= share / recentReads
	if !s.isAskedFirst(name) {
		share += wholeShare / recentReads
	}
	s.outOfTurn.of(name).Store(share)
}

func (s *Server) isSpare(name string) bool {
	return s.outOfTurn.of(name).Load() < wholeShare/8 && !s.isAskedFirst(name)
}
