package api

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// maxConnections is about 400 MiB of buffers and stacks.
const maxConnections = 10_000

// connections bounds a server's open connections. At the bound, a newcomer takes
// the place of the one that has gone longest without a request. Making it wait
// instead would let idle strangers shut out health checks and real clients.
type connections struct {
	limit int

	mu sync.Mutex
	// open maps a connection to its place in resting, or to nil during a request.
	open    map[net.Conn]*list.Element
	resting list.List
}

// connectionLimit leaves half of the process's descriptors for files and peers.
func connectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return maxConnections
	}
	return int(min(files.Cur/2, maxConnections))
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, open: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState.
func (cs *connections) track(c net.Conn, state http.ConnState) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if known := cs.forget(c); !known && state != http.StateNew {
		return // it was evicted
	}
	switch state {
	case http.StateNew, http.StateIdle:
		cs.open[c] = cs.resting.PushBack(c)
	case http.StateActive:
		cs.open[c] = nil
	}
	if len(cs.open) > cs.limit {
		evicted := cs.resting.Front().Value.(net.Conn) // the newcomer itself, if all others are busy
		cs.forget(evicted)
		go evicted.Close() // TLS says goodbye, which may block
	}
}

func (cs *connections) forget(c net.Conn) (known bool) {
	place, known := cs.open[c]
	if place != nil {
		cs.resting.Remove(place)
	}
	delete(cs.open, c)
	return known
}
