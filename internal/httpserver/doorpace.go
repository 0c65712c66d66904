package httpserver

import (
	"sync"
	"time"
)

// Senders that never slow down can fill a node even with the cheapest refusals, and with the connections that they open
// meanwhile. So once refusals come faster than the door allows, it paces both, and leaves the rest waiting in their sockets.

const (
	// longestHold bounds the wait of one refusal.
	longestHold = 2 * time.Second
	// Newcomers are paced once refusals wait for longHold. Probes of health then wait too.
	longHold = 250 * time.Millisecond
	// closeGaps is about how many refusals take as long as closing a connection, and accepting its sender's next, twice over.
	closeGaps = 50
)

// pacer spaces refusals, and the replacing of connections. It is safe for concurrent use.
type pacer struct {
	mu  sync.Mutex
	gap time.Duration
	// refusalDue is when the next refusal may leave, and closeDue when the next connection may be closed to make room.
	refusalDue, closeDue time.Time
}

// awaitTurn holds a refusal back until the gap after the last one, and reports whether it has waited.
func (p *pacer) awaitTurn(gap time.Duration) bool {
	if gap == 0 {
		return false
	}
	now := time.Now()
	p.mu.Lock()
	wait := min(max(p.refusalDue.Sub(now), 0), longestHold)
	p.gap, p.refusalDue = gap, now.Add(wait+gap)
	p.mu.Unlock()
	if wait > 0 { // Those of one tick share a wake-up.
		time.Sleep(now.Add(wait + coalesceFor).Truncate(coalesceFor).Sub(now))
	}
	return wait > 0
}

// newcomerGap is zero unless refusals are being held back for long.
func (p *pacer) newcomerGap() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Until(p.refusalDue) < longHold {
		return 0
	}
	return min(closeGaps*p.gap, capacityWait)
}

// mayClose reports whether a reply may close its connection, to make room for a newcomer. It is true of a nil door.
func (d *keptDoor) mayClose() bool {
	if d == nil {
		return true
	}
	gap, now := d.newcomerGap(), time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Before(d.closeDue) {
		return false
	}
	d.closeDue = now.Add(gap)
	return true
}

// paceNewcomers is called before a connection is evicted for one, while the server accepts no more.
func (p *pacer) paceNewcomers() { time.Sleep(p.newcomerGap()) }
