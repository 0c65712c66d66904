package logclient

import (
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

const (
	followPageBytes = 512 << 10
	// maxQueuedPageBytes is where the client stops reading from its connections.
	maxQueuedPageBytes = 64 << 20
)

// Follow implements log.Log. A subscription is one call that is sent again
// after each page, so it needs no goroutine and never has two pages in flight.
// A delivery that has begun may finish after stop returns.
func (c *Client) Follow(shard logtypes.Shard, after logtypes.Position, deliver func(log.Page, error)) (stop func()) {
	k := &call{
		Request: protocol.Request{Op: protocol.OpFollow, Shard: shard, Position: after, MaxBytes: followPageBytes},
		deliver: deliver,
	}
	c = c.of(shard)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.subscribed[shard] = append(c.subscribed[shard], k)
	c.dispatch(k)
	return func() { c.abandon(k) }
}

// unsubscribe and the two functions below it need c.mu.
func (c *Client) unsubscribe(k *call) {
	delete(c.resting, k)
	c.subscribed[k.Shard] = slices.DeleteFunc(c.subscribed[k.Shard], func(other *call) bool { return other == k })
	if len(c.subscribed[k.Shard]) == 0 {
		delete(c.subscribed, k.Shard)
	}
}

// rouse ends the rest of a shard's subscriptions.
func (c *Client) rouse(shard logtypes.Shard) {
	for _, k := range c.subscribed[shard] {
		if _, resting := c.resting[k]; resting {
			delete(c.resting, k)
			c.dispatch(k)
		}
	}
}

// reached keeps a shard's subscriptions from resting below a position that a
// caller now knows of, and may be about to wait for.
func (c *Client) reached(shard logtypes.Shard, pos logtypes.Position) {
	for _, k := range c.subscribed[shard] {
		k.wanted = max(k.wanted, pos)
		if k.Position < pos {
			c.rouse(shard)
		}
	}
}

// resume sends a subscription again after a page, now or when its rest is over.
func (c *Client) resume(k *call, pageWasFull bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cfg.Rest == 0 || pageWasFull || k.Position < k.wanted {
		c.dispatch(k)
	} else if !k.abandoned {
		c.resting[k] = struct{}{}
	}
}

func (c *Client) deliverPages() {
	for k := c.pages.take(); k != nil; k = c.pages.take() {
		page, err := k.page()
		c.mu.Lock()
		abandoned, full := k.abandoned, len(k.reply.Payload) >= followPageBytes
		k.Position, k.reply, k.tries, k.guesses = page.Through, protocol.Reply{}, 0, 0
		c.mu.Unlock()
		if abandoned {
			continue
		}
		k.deliver(page, err)
		if err == nil {
			c.resume(k, full)
		} else {
			c.abandon(k)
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

func (q *pageQueue) waitForCapacity() {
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
