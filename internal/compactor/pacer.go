package compactor

import (
	"sync"
	"time"
)

// Each new dashboard may wish for a table, which has all history read. Over weeks of it that would keep half of the processors, the blob
// nodes and their disks busy for as long as people open dashboards. So old history gets oldWishesBurst of jobs' time at once, and
// then one in oldWishesShare of the processors. Later wishes meanwhile catch up, and share the rest of the pass.
const oldWishesBurst, oldWishesShare = 10 * time.Minute, 8

// A pacer bounds the time that some jobs take together.
type pacer struct {
	// share is how many of them may run at once in the long run.
	share float64

	mu sync.Mutex
	// paidUp is when the jobs so far will have had their rest.
	paidUp time.Time
}

func (p *pacer) allows(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.paidUp.Sub(now).Seconds()*p.share < oldWishesBurst.Seconds()
}

// charge is told of a job that has just ended.
func (p *pacer) charge(began time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	p.paidUp = now.Add(max(p.paidUp.Sub(now), 0) + time.Duration(float64(now.Sub(began))/p.share))
}
