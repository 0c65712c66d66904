package replay

import (
	"sync"
	"time"
)

const lagWindow = 10 * time.Second

// lag is the longest recent wait for replay to reach a committed position. The
// age of the last record would say less: followers rest while nobody waits, a
// quiet shard's last record is always old, and clocks differ.
type lag struct {
	mu sync.Mutex
	// worst is for the current window and the one before it.
	worst [2]time.Duration
	since time.Time
}

func (l *lag) observe(began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.roll()
	l.worst[0] = max(l.worst[0], time.Since(began))
}

func (l *lag) seconds() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.roll()
	return max(l.worst[0], l.worst[1]).Seconds()
}

func (l *lag) roll() {
	switch age := time.Since(l.since); {
	case age >= 2*lagWindow:
		l.worst, l.since = [2]time.Duration{}, time.Now()
	case age >= lagWindow:
		l.worst, l.since = [2]time.Duration{0, l.worst[0]}, l.since.Add(lagWindow)
	}
}
