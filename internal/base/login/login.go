// Package login bounds the connections of a port that have yet to prove who they are.
package login

import (
	"container/list"
	"net"
	"runtime/debug"
	"sync"
	"syscall"
	"time"
)

// grace is how long a connection has before a newcomer may take its place. With
// less, a crowd of real clients on a busy machine would evict each other.
const grace = 250 * time.Millisecond

// Queue makes room for a newcomer by closing the oldest connection that has not
// logged in. Refusing the newcomer instead would let strangers who connect and say
// nothing keep everyone out. It is safe for concurrent use.
type Queue struct {
	limit int

	mu      sync.Mutex
	pending list.List // of entry, oldest first
}

type entry struct {
	conn  net.Conn
	since time.Time
}

// NewQueue holds up to limit connections, and no more than an eighth of the process's descriptors or a sixteenth of its memory.
func NewQueue(limit int) *Queue {
	const connectionBytes = 32 << 10
	limit = int(min(int64(limit), debug.SetMemoryLimit(-1)/16/connectionBytes))
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil {
		limit = int(min(uint64(limit), files.Cur/8))
	}
	return &Queue{limit: limit}
}

// Add is called by the goroutine that accepts connections, and may hold it up for
// a moment. Call done once the connection has logged in or failed to; again does nothing.
func (q *Queue) Add(conn net.Conn) (done func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.pending.Len() >= q.limit {
		oldest := q.pending.Front()
		if time.Since(oldest.Value.(entry).since) >= grace {
			_ = q.pending.Remove(oldest).(entry).conn.Close() // it is of no use either way
			continue
		}
		q.mu.Unlock()
		time.Sleep(time.Millisecond)
		q.mu.Lock()
	}
	place := q.pending.PushBack(entry{conn, time.Now()})
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.pending.Remove(place)
	}
}
