package logclient

import (
	"sync"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
	"github.com/lanternwatch/shardlog/internal/order"
)

const (
	followPageBytes = 512 << 10
	// maxQueuedPageBytes is where the client stops reading from its connections.
	maxQueuedPageBytes = 64 << 20
)

// Follow implements log.Log. A subscription is one call that is sent again
// after each page, so it needs no goroutine and never has two pages in flight.
// A delivery that has begun may finish after stop returns.
func (c *Client) Follow(shard order.Shard, after order.Position, deliver func(log.Page, error)) (stop func()) {
	k := &call{
		Request: protocol.Request{Op: protocol.OpFollow, Shard: shard, Position: after, MaxBytes: followPageBytes},
		deliver: deliver,
	}
	c.start(k)
	return func() { c.abandon(k) }
}

func (c *Client) deliverPages() {
	for k := c.pages.take(); k != nil; k = c.pages.take() {
		page, err := k.page()
		c.mu.Lock()
		abandoned := k.abandoned
		k.Position, k.reply, k.tries, k.guesses = page.Through, protocol.Reply{}, 0, 0
		c.mu.Unlock()
		if abandoned {
			continue
		}
		if k.deliver(page, err); err == nil {
			c.start(k)
		}
	}
}

// pageQueue holds the subscriptions that have a page to deliver.
type pageQueue struct {
	mu             sync.Mutex
	filled, gotOut sync.Cond
	calls          []*call
	bytes          int
	closed         bool
}

func newPageQueue() *pageQueue {
	q := &pageQueue{}
	q.filled.L, q.gotOut.L = &q.mu, &q.mu
	return q
}

func (q *pageQueue) put(k *call) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls, q.bytes = append(q.calls, k), q.bytes+len(k.reply.Payload)
	q.filled.Signal()
}

// take returns nil once the queue is closed.
func (q *pageQueue) take() *call {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.calls) == 0 && !q.closed {
		q.filled.Wait()
	}
	if q.closed {
		return nil
	}
	k := q.calls[0]
	q.calls[0] = nil
	q.calls, q.bytes = q.calls[1:], q.bytes-len(k.reply.Payload)
	q.gotOut.Broadcast()
	return k
}

func (q *pageQueue) waitForRoom() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.bytes > maxQueuedPageBytes && !q.closed {
		q.gotOut.Wait()
	}
}

func (q *pageQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.filled.Broadcast()
	q.gotOut.Broadcast()
}
