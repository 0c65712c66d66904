package spread

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A helper's chunk is overdue once it has taken overdueFactor times what the others'
// rate would allow, and overdueMargin more.
const (
	overdueFactor = 4
	overdueMargin = time.Second
)

// rowsPerResultByte is how many rows a chunk should have for each byte of its result,
// so that the owner, which merges one result at a time, keeps up with its helpers.
const rowsPerResultByte = 32

// chunk is blocks that one node is scanning.
type chunk struct {
	items   []item
	rows    int64
	started time.Time
	// abandon, which is nil for the owner's own, ends the wait for a helper.
	abandon context.CancelFunc
}

// queue hands out the blocks of one scan. Each is at any time in one share, in one
// running chunk, or done.
type queue struct {
	mu      sync.Mutex
	minRows int64 // in a chunk, unless fewer are left
	changed sync.Cond
	shares  []*share
	running []*chunk
	idle    int // the nodes that wait for work
	stopped bool
	// doneRows were scanned in doneTime, summed over the nodes.
	doneRows int64
	doneTime time.Duration
}

func newQueue(shares []*share, minRows int64) *queue {
	q := &queue{shares: shares, minRows: minRows}
	q.changed.L = &q.mu
	return q
}

// take returns a node's next chunk, or nil once there will be none. Each is half of
// what is left of a share, so that there are few results to merge and yet all nodes
// finish together. A node that has done its own share takes from the largest.
func (q *queue) take(own *share, abandon context.CancelFunc) *chunk {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.stopped {
		from := own
		if len(own.items) == 0 {
			from = q.largest()
		}
		if from != nil {
			c := &chunk{started: time.Now(), abandon: abandon}
			rows := max(from.rows/2, q.minRows)
			if len(q.shares) == 1 {
				rows = from.rows
			}
			c.items, from.items = cut(from.items, rows)
			c.rows = rowsOf(c.items)
			from.rows -= c.rows
			q.running = append(q.running, c)
			return c
		}
		if len(q.running) == 0 {
			return nil
		}
		q.idle++
		q.changed.Wait() // A running chunk may yet be given back.
		q.idle--
	}
	return nil
}

func (q *queue) largest() (largest *share) {
	for _, s := range q.shares {
		if len(s.items) > 0 && (largest == nil || s.rows > largest.rows) {
			largest = s
		}
	}
	return largest
}

// scanned says that a chunk's result has arrived, and will be merged. Its size is zero if it was made here.
func (q *queue) scanned(c *chunk, resultBytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.minRows = max(q.minRows, rowsPerResultByte*int64(resultBytes))
	q.doneRows += c.rows
	q.doneTime += time.Since(c.started)
	q.remove(c)
}

// giveBack returns a chunk whose result will never be merged to a share, for others to take.
func (q *queue) giveBack(c *chunk, to *share) {
	q.mu.Lock()
	defer q.mu.Unlock()
	to.add(c.items...)
	q.remove(c)
}

func (q *queue) remove(c *chunk) {
	q.running = slices.DeleteFunc(q.running, func(other *chunk) bool { return other == c })
	q.changed.Broadcast()
}

func (q *queue) stop() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stopped = true
	q.changed.Broadcast()
}

// abandonOverdue gives up on helpers that are far slower than the rest, if some node has nothing else to do.
func (q *queue) abandonOverdue(now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.idle == 0 {
		return
	}
	perRow := float64(q.doneTime) / float64(max(q.doneRows, 1))
	for _, c := range q.running {
		allowed := time.Duration(overdueFactor*perRow*float64(c.rows)) + overdueMargin
		if c.abandon != nil && now.Sub(c.started) > allowed {
			c.abandon()
		}
	}
}
