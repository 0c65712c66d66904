package blobclient

import (
	"sync"
	"time"
)

const (
	// One hedge is earned by readsPerHedge reads, or by a wait of hedgeEvery. So a reader
	// all of whose reads hang still gets past them. No more than mostHedges are saved up.
	readsPerHedge = 20
	hedgeEvery    = 100 * time.Millisecond
	mostHedges    = 100
)

// hedgeBudget bounds the work that is done twice. Where all nodes or the network are slow,
// hedges would add to the load that made them so: see journal/hedge-budget.md.
// A hedge that wins by far has met one slow node, and is refunded. The zero value is full.
type hedgeBudget struct {
	mu       sync.Mutex
	spent    float64
	earnedAt time.Time
}

func (b *hedgeBudget) noteRead() { b.refund(1.0 / readsPerHedge) }

func (b *hedgeBudget) refund(hedges float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(b.spent-hedges, 0)
}

// spend reports whether there was a hedge left.
func (b *hedgeBudget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earnByWaiting()
	if b.spent+1 > mostHedges {
		return false
	}
	b.spent++
	return true
}

// isAmple is false while so many reads are slow that no one node is to blame.
func (b *hedgeBudget) isAmple() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.earnByWaiting()
	return b.spent < mostHedges/2
}

func (b *hedgeBudget) earnByWaiting() {
	now := time.Now()
	b.spent, b.earnedAt = max(b.spent-float64(now.Sub(b.earnedAt))/float64(hedgeEvery), 0), now
}

// hedging is one read's use of the budget.
type hedging struct {
	client        *Client
	began, lastAt time.Time
	hedges        int
	// denied is set once the read has been slow, and had to wait for the budget.
	denied bool
}

func (c *Client) beginRead() hedging {
	c.budget.noteRead()
	return hedging{client: c, began: time.Now()}
}

// mayHedge reports whether the read, which is slow, may ask one more node now.
func (h *hedging) mayHedge() bool {
	if h.client.budget.spend() {
		h.hedges, h.lastAt = h.hedges+1, time.Now()
		h.client.hedges.Inc()
		return true
	}
	if !h.denied {
		h.denied = true
		h.client.denied.Inc()
	}
	return false
}

func (h *hedging) wasSlow() bool { return h.hedges > 0 || h.denied }

// overtook takes in that the read has its answer, though the node at addr still owes one.
func (h *hedging) overtook(addr string) {
	byFar := time.Since(h.lastAt) < h.lastAt.Sub(h.began)/2
	if byFar {
		h.client.budget.refund(float64(h.hedges))
		h.hedges = 0
	}
	h.blame(addr, byFar)
}

// blame steers reads away from a node that has been too slow for this one. After a narrow
// win, or while all are slow, that would only crowd the others, so it then takes a silent node.
func (h *hedging) blame(addr string, byFar bool) {
	heard, _ := h.client.heardAt.Load(addr)
	if at, _ := heard.(time.Time); at.Before(h.began) || byFar && h.client.budget.isAmple() {
		h.client.slowReaders.Slow(addr)
	}
}
