package blobserver

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestANodeCachesWhatItIsAskedFor(t *testing.T) {
	s := &Server{peers: &peers{}}
	m := placement.New([]blob.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 3)
	s.peers.assignment.Store(newAssignment(m, true, "a", func(placement.Node) bool { return false }))
	spares := func(reads func(name string) bool) (n int) {
		for i := range 900 {
			if name := fmt.Sprint("x/", i); reads(name) {
				s.noteRead(name)
			}
		}
		for i := range 900 {
			if s.isSpare(fmt.Sprint("y/", i)) {
				n++
			}
		}
		return n
	}
	if n := spares(func(string) bool { return true }); n != 0 {
		t.Errorf("%d copies are spare beside readers that ask for all", n)
	}
	if n := spares(s.isAskedFirst); n < 500 || n > 700 {
		t.Errorf("%d of 900 copies are spare, with readers that ask in turn", n)
	}
	for i := range 900 {
		s.noteRead(fmt.Sprint(shard.BlobPrefixOf(7), i))
	}
	for i := range 900 {
		if read, other := fmt.Sprint(shard.BlobPrefixOf(7), i), fmt.Sprint(shard.BlobPrefixOf(8), i); s.isSpare(read) || s.isSpare(other) == s.isAskedFirst(other) {
			t.Fatalf("spare in the shard that is read out of turn: %v, and in another: %v", s.isSpare(read), s.isSpare(other))
		}
	}
}
