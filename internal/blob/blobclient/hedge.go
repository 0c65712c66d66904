package blobclient

import (
	"sync"
	"time"
)

const (
	// The delay comes to rest where one read in about fifty is hedged in vain.
	hedgeRise, hedgeFall = 1.1, 0.998
	// maxHedgeExtra bounds what is added to Config.HedgeAfter.
	maxHedgeExtra = 200 * time.Millisecond
)

// hedgeDelay is how long a read waits before it asks a second node. On busy machines
// all reads are slow, and doing them twice would make them slower. So it grows with
// each hedge that loses. One that wins has met a slow node, and changes nothing.
type hedgeDelay struct {
	least time.Duration

	mu    sync.Mutex
	extra time.Duration
}

func (h *hedgeDelay) get() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.least + h.extra
}

// firstAnswered takes in that a read was answered by the node that it asked first.
func (h *hedgeDelay) firstAnswered(hedged bool) {
	factor := hedgeFall
	if hedged {
		factor = hedgeRise
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.extra = min(max(time.Duration(factor*float64(h.least+h.extra))-h.least, 0), maxHedgeExtra)
}
