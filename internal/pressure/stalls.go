package pressure

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// A timer that is leastStall late was not merely waiting for Go's scheduler, whose turns are 10 ms.
	leastStall = 25 * time.Millisecond
	// The process looks at the time about each calmTick, and after a stall each closeTick.
	calmTick, closeTick = 300 * time.Millisecond, 10 * time.Millisecond
	// stallSpans spans of stallSpan are judged together, so that one long pause does not count.
	stallSpan  = 400 * time.Millisecond
	stallSpans = 3
)

// Stalls measures for how much of the time a process does not run at all, as when its machine is throttled,
// is swapping or has its processors stolen. The process's own load does not show in it. The zero value is ready to Run.
type Stalls struct {
	mu     sync.Mutex
	shares [stallSpans]float64
}

// Shares returns the least and the most of the time, from 0 to 1, that was lost in any of the last few spans.
func (s *Stalls) Shares() (least, most float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	least = 1
	for _, share := range s.shares {
		least, most = min(least, share), max(most, share)
	}
	return least, most
}

// Run measures until ctx ends. It calls measured after each span, which takes a stall to begin.
func (s *Stalls) Run(ctx context.Context, measured func()) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	stallIn := func(tick time.Duration) time.Duration {
		due := time.Now().Add(tick)
		timer.Reset(tick)
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
		if late := time.Since(due); late >= leastStall {
			return late
		}
		return 0
	}
	for span := 0; ctx.Err() == nil; {
		// A fixed tick could keep in step with a throttle's period.
		if _, most := s.Shares(); most == 0 && stallIn(calmTick/2+rand.N(calmTick)) == 0 {
			continue
		}
		began, lost := time.Now(), time.Duration(0)
		for ctx.Err() == nil && time.Since(began) < stallSpan {
			lost += stallIn(closeTick)
		}
		s.mu.Lock()
		s.shares[span%stallSpans] = lost.Seconds() / max(time.Since(began), stallSpan).Seconds()
		s.mu.Unlock()
		span++
		measured()
	}
}
