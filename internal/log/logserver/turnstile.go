package logserver

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

const (
	// reassureEvery is well within the time after which a client takes a silent node for dead.
	reassureEvery = 400 * time.Millisecond
	// stuckAfter is far longer than a frame takes, unless it waits for room on a disk that hangs.
	stuckAfter = 2 * reassureEvery
)

// A turnstile lets clients' frames for the shards come to the node's lock one at a time, in order. So however many
// wait, ticks, finished writes, peers' frames and calls to the control log are behind one of them at most. An overloaded
// node then goes on being heard, and finishes the work that it has begun before it takes more.
type turnstile struct {
	mu      sync.Mutex
	taken   bool
	takenAt time.Time
	waiting []waiter
}

type waiter struct {
	client *client
	turn   chan struct{}
	// heardAt is when it began to wait, or was last reassured.
	heardAt time.Time
}

func (t *turnstile) enter(c *client) {
	t.mu.Lock()
	if !t.taken {
		t.taken, t.takenAt = true, time.Now()
		t.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	t.waiting = append(t.waiting, waiter{c, turn, time.Now()})
	t.mu.Unlock()
	<-turn
}

func (t *turnstile) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.taken = len(t.waiting) > 0
	if t.taken {
		t.takenAt = time.Now()
		close(t.waiting[0].turn)
		t.waiting = slices.Delete(t.waiting, 0, 1)
	}
}

// reassure answers, as if they had pinged, the clients that have waited for long. They would otherwise
// hang up, and send everything again. A node that is stuck stays silent, so that they do look elsewhere:
// its tick makes this call, and the queue must be moving.
func (t *turnstile) reassure() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.takenAt) > stuckAfter {
		return
	}
	for i := range t.waiting {
		if w := &t.waiting[i]; now.Sub(w.heardAt) >= reassureEvery {
			w.heardAt = now
			w.client.Send((&protocol.Reply{Status: protocol.StatusOK}).Append(nil))
		}
	}
}
