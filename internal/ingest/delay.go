package ingest

import (
	"sync"
	"time"
)

const (
	// delaySamples is about how many blocks' delays are averaged. None counts for more than longestDelay, so that one dead shard's don't outweigh the rest.
	delaySamples = 16
	longestDelay = 4 * time.Second
	// delayLasts is how long the mean says anything once blocks have stopped.
	delayLasts = 5 * time.Second
)

// saveDelay is how long a node's own blocks take, from when they are due to their verdict. It is safe for concurrent use.
type saveDelay struct {
	mu     sync.Mutex
	mean   time.Duration
	saving int
	// moved is when a block last ended, or one began while there was no other.
	moved time.Time
}

func (d *saveDelay) begin(due time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.saving == 0 {
		if due.Sub(d.moved) > delayLasts {
			d.mean = 0
		}
		d.moved = due
	}
	d.saving++
}

func (d *saveDelay) end(due, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	took := min(now.Sub(due), longestDelay)
	if d.mean == 0 {
		d.mean = took
	}
	d.mean += (took - d.mean) / delaySamples
	d.saving, d.moved = d.saving-1, now
}

// current is zero for a node that saves nothing itself.
func (d *saveDelay) current(now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.saving > 0:
		return max(d.mean, now.Sub(d.moved))
	case now.Sub(d.moved) > delayLasts:
		return 0
	}
	return d.mean
}
