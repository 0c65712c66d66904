package api

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	minConnections = 1000
	maxConnections = 10_000
	// connectionBytes is about what one takes in buffers and stacks.
	connectionBytes = 40 << 10
	// A connection that has rested for less than minRest is probably about to be used.
	minRest  = time.Second
	roomWait = 250 * time.Millisecond
	roomPoll = 5 * time.Millisecond
)

// connections bounds a server's open connections. At the bound, a newcomer takes
// the place of the one that has gone longest without a request. Making it wait
// instead would let idle strangers shut out health checks and real clients.
//
// Evicting one that is in use breaks a request, whose sender comes straight back and
// evicts another. So when all are in use, replies close their connections in good
// order, and a newcomer waits a moment for that.
type connections struct {
	limit int

	mu sync.Mutex
	// open maps a connection to its place in resting, or to nil during a request.
	open    map[net.Conn]*list.Element
	resting list.List
}

type resting struct {
	conn  net.Conn
	since time.Time
}

// ConnectionLimit leaves half of the process's descriptors for files and peers, and
// three quarters of its memory for work. Past its budget a process does little but collect garbage.
func ConnectionLimit(memoryBytes int64) int {
	limit := uint64(maxConnections)
	if memoryBytes > 0 {
		limit = min(limit, max(uint64(memoryBytes)/4/connectionBytes, minConnections))
	}
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		limit = min(limit, files.Cur/2)
	}
	return int(limit)
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState. While it waits, the server accepts no more.
func (cs *connections) track(c net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if state == http.StateNew {
		cs.awaitRoom()
	} else if !cs.forget(c) {
		return // it was evicted
	}
	switch state {
	case http.StateNew, http.StateIdle:
		cs.open[c] = cs.resting.PushBack(resting{c, time.Now()})
	case http.StateActive:
		cs.open[c] = nil
	}
	if len(cs.open) > cs.limit {
		evicted := cs.resting.Front().Value.(resting).conn // the newcomer itself, if all others are busy
		cs.forget(evicted)
		go evicted.Close() // TLS says goodbye, which may block
	}
}

func (cs *connections) awaitRoom() {
	for began := time.Now(); len(cs.open) >= cs.limit && cs.allInUse() && time.Since(began) < roomWait; {
		cs.mu.Unlock()
		time.Sleep(roomPoll)
		cs.mu.Lock()
	}
}

func (cs *connections) allInUse() bool {
	oldest := cs.resting.Front()
	return oldest == nil || time.Since(oldest.Value.(resting).since) < minRest
}

// crowded reports whether a reply should close its connection.
func (cs *connections) crowded() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.open) > cs.limit*9/10 && cs.allInUse()
}

func (cs *connections) forget(c net.Conn) (known bool) {
	place, known := cs.open[c]
	if place != nil {
		cs.resting.Remove(place)
	}
	delete(cs.open, c)
	return known
}
