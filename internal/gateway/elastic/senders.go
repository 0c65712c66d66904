package elastic

import (
	"hash/maphash"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/lazymap"
)

const (
	// lookBytes is little, since no token has been checked by the time that they are held.
	lookBytes = 4 << 10
	// A server remembers the last mostLooks requests, and up to twice as many.
	mostLooks     = 1 << 14
	mostSuspended = 1024
)

// senders is what a server knows of syslog daemons beyond one connection. What it forgets is taken for a retry.
type senders struct {
	mu           sync.Mutex
	looks, older map[uint64]bool
	// unmarked counts the requests of each look that are under way without newMark.
	unmarked map[uint64]int
	// suspended has the connections that have ended with a failure, oldest first. Each success on them has been read.
	suspended []suspended
}

type suspended struct {
	sender uint64
	connection
}

var senderSeed = maphash.MakeSeed()

func senderOf(r *http.Request) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // or else the rest must do
	return maphash.Comparable(senderSeed, [...]string{host, r.Header.Get("Authorization"), r.UserAgent(), r.URL.Path})
}

// lookOf hashes a request's sender, its length and its first bytes, which is what a proxy knows before it passes the rest on.
func lookOf(sender uint64, length int64, start []byte) uint64 {
	return maphash.Comparable(senderSeed, [...]uint64{sender, uint64(length), maphash.Bytes(senderSeed, start)})
}

// begin reports whether a request of that look is under way, or has succeeded.
func (s *senders) begin(look uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.looks[look] || s.older[look]
	if s.looks == nil || len(s.looks) == mostLooks {
		s.looks, s.older = map[uint64]bool{}, s.looks
	}
	s.looks[look] = true
	return known
}

// addUnmarked returns the new count.
func (s *senders) addUnmarked(look uint64, n int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	n += s.unmarked[look]
	lazymap.Put(&s.unmarked, look, n)
	if n == 0 {
		delete(s.unmarked, look)
	}
	return n
}

// forget is for a request whose retry is to be expected.
func (s *senders) forget(look uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.looks, look)
	delete(s.older, look)
}

func (s *senders) suspend(sender uint64, c connection) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.suspended = append(s.suspended[max(len(s.suspended)+1-mostSuspended, 0):], suspended{sender, c})
}

// resume gives the sender's last suspended connection, if there is any, to one successor.
func (s *senders) resume(sender uint64) connection {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, one := range slices.Backward(s.suspended) {
		if one.sender == sender {
			s.suspended = slices.Delete(s.suspended, i, i+1)
			return one.connection
		}
	}
	return connection{}
}
