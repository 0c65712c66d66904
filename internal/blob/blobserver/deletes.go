package blobserver

import (
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// After an accepted loss, a log may name blobs again that its lost records had collected. The nodes which missed
// that have their last copies, and must never hear of it. So the list of members gets a new version, and a deletion
// counts only if it was ordered, or is remembered, under that version or a later one:
//
//   - a node forgets the deletions that it remembers before it goes by such a list;
//   - it obeys no client with an earlier list, and no peer whose list is older than its own.
//
// What was rightly deleted and so comes back is an orphan, and is deleted again.

// deleteFence orders deletions with their voiding.
type deleteFence struct {
	mu   sync.RWMutex
	from logtypes.Position
}

// VoidDeletes voids the deletions under lists before a version. It must come before SetMembers is given that version or a later one.
func (s *Server) VoidDeletes(before logtypes.Position) {
	s.deletes.mu.RLock()
	known := before <= s.deletes.from
	s.deletes.mu.RUnlock()
	if known {
		return // without waiting for a deletion, whose disk may hang
	}
	s.deletes.mu.Lock()
	defer s.deletes.mu.Unlock()
	s.deletes.from = before
	if err := s.volume.VoidDeletes(uint64(before)); err != nil {
		s.logger.Error("cannot remove the files of deletes that an accepted loss has voided", "error", err)
	}
}

// delete removes objects on the word of a client or a peer whose list had at least that version.
func (s *Server) delete(names []string, version logtypes.Position) {
	s.deletes.mu.RLock()
	defer s.deletes.mu.RUnlock()
	if version >= s.deletes.from {
		s.volume.Delete(names)
	}
}
