package blobserver

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/placement"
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
}
