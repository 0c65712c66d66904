package blobserver

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/protocol"
	"github.com/lanternwatch/shardlog/internal/blob/volume"
)

var errNoList = errors.New("waiting for the list of members from the control log")

// standing decides whether this node may take copies. Some writer will always have an old list
// of members, and a copy on a node that has left is as good as lost. The node that leaves is the
// one that is sure to have heard, so it counts only on its own word. Its folder cannot remember
// for it, since that may be wiped or old: the list must have been read since the process started.
type standing struct {
	self   string
	volume *volume.Volume

	mu               sync.Mutex
	list             *protocol.Members // nil until it is read
	member, draining bool
	storing          int // calls that admit has let in
}

func (s *standing) set(list protocol.Members) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(list.List, func(m blob.Member) bool { return m.Name == s.self })
	s.list, s.member, s.draining = &list, i >= 0, i >= 0 && list.List[i].Draining
}

func (s *standing) members() (protocol.Members, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.list == nil {
		return protocol.Members{}, errNoList
	}
	return *s.list, nil
}

// version is zero until the list is read.
func (s *standing) version() logtypes.Position {
	list, _ := s.members()
	return list.Version
}

// admit lets a call store copies until it calls done. A draining node does so only while it
// holds others, for writers that have no better choice. Once it is drained, it stays drained.
func (s *standing) admit() (done func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.list == nil:
		return nil, errNoList
	case !s.member:
		return nil, fmt.Errorf("%s is not among the blob nodes", s.self)
	case s.draining && s.volume.Stats().Copies == 0:
		return nil, fmt.Errorf("%s is drained", s.self)
	}
	s.storing++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.storing--
	}, nil
}

// drained reports whether the node holds nothing, and will take nothing under that version of the list.
func (s *standing) drained() (drained bool, version logtypes.Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.list == nil {
		return false, 0
	}
	stats := s.volume.Stats()
	return s.draining && s.storing == 0 && stats.Copies+stats.Unreadable == 0, s.list.Version
}
