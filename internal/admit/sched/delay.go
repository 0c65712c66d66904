package sched

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// How long short queries wait for their turns tells whether a node has more work than processors. The wait
// for a core does not: closing slots holds that near shortWait however long the queues are. See journal/queueing-delay.md.

const (
	// A node is strained for strainLasts after a short query has waited strainWait while other tenants' did too.
	strainWait, strainLasts = 100 * time.Millisecond, 10 * time.Second
	// queryTurns is about how often a short query queues, on this node and on others, with room to spare.
	queryTurns = 10
)

// Strained reports whether the node has lately had more work than it could do at once. One tenant's crowd does not make it so.
func (s *Scheduler) Strained() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.now().Before(s.strainedUntil)
}

// noteTurn is for a waiter that is about to be granted its slot. It needs s.mu.
func (s *Scheduler) noteTurn(l *Slot, now time.Time) {
	isOther := func(t *tenant) bool { return t != l.job.tenant && t.shortDelay(now) > strainWait }
	if l.class == short && now.Sub(l.queued) > strainWait && s.strainedUntil.Sub(now) < strainLasts/2 && slices.ContainsFunc(s.waiting[short], isOther) {
		s.strainedUntil = now.Add(strainLasts)
	}
}

// shortDelay is the longest that one of the tenant's short queries has been waiting for its turn.
func (t *tenant) shortDelay(now time.Time) (delay time.Duration) {
	for _, queue := range t.waiters[light : short+1] {
		for _, l := range queue {
			if l.job.priority < admit.Upkeep {
				delay = max(delay, now.Sub(l.queued))
			}
		}
	}
	return delay
}

// TooLate reports whether even a short query of the tenant would most likely not be served in the time that it has left.
func (s *Scheduler) TooLate(id admit.Tenant, p admit.Priority, left time.Duration) bool {
	most, refusable := timeout(p, max(left/queryTurns, strainWait))
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tenants[account{id, false}]
	return refusable && t != nil && t.jobs-t.upkeep >= swampJobs && t.shortDelay(s.now()) > most
}
