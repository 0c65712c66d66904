package sched

import (
	"math"
	"time"
)

// Some work could use every processor for a minute, and must not: a crowd's dashboards, and the views that a node
// builds before it takes shards over. It gets the slots that bring the machine up to elasticLoad. The wait for a core
// can't tell those, since threads that wake together also wait on a machine that is mostly idle.

const (
	elasticLoad = 0.75
	// Each stretchEvery, a node takes half of what is to spare, since others on its machine see the same.
	stretchEvery = 250 * time.Millisecond
)

// elasticSlots needs s.mu.
func (s *Scheduler) elasticSlots(now time.Time) int {
	if now.Sub(s.stretched) >= stretchEvery {
		inUse := float64(s.upkeepRunning() + s.running[paced] + s.running[long])
		s.elastic = max(min(s.elastic, inUse+1)+(elasticLoad-s.Load())*float64(s.slots)/2, 0)
		s.stretched = now
	}
	return min(int(math.Round(s.elastic)), s.longSlots())
}

// pacedSlots is how many paced work may have, on average. It needs s.mu.
func (s *Scheduler) pacedSlots(now time.Time) float64 {
	if elastic := s.elasticSlots(now); !s.shedding && !s.Unhurried() {
		return float64(max(elastic, s.slots/4, 1))
	}
	return max(min(s.elastic, float64(s.longSlots())), backgroundShare*float64(s.slots))
}

// HasTimeToSpare reports whether the machine could take on more elastic work.
func (s *Scheduler) HasTimeToSpare() bool { return !s.Shedding() && s.Load() < elasticLoad }

// hasCrowdsShare reports whether a crowded tenant has all the slots that it may. It needs s.mu.
func (s *Scheduler) hasCrowdsShare(t *tenant, open openSlots, now time.Time) bool {
	return t.crowdSlots() >= max(open.crowded, min(s.elasticSlots(now), (s.slots+1)/2))
}

func (s *Scheduler) upkeepRunning() int {
	return s.running[longUpkeep] + s.running[build] + s.running[panels]
}

// mayPassUpkeep reports whether a waiter for other builds may go, though alerts' views may be waiting. It needs s.mu.
func (s *Scheduler) mayPassUpkeep(l *Slot, now time.Time) bool {
	const longestWait = 10 * quantum // which leaves it a tenth of a slot
	return l != nil && (len(s.waiting[longUpkeep])+len(s.waiting[build]) == 0 || now.Sub(s.served[l.class]) >= longestWait)
}

// isPaced needs the scheduler's lock.
func (j *Job) isPaced(now time.Time) bool {
	return j.paced || j.forPanels && j.s.isCrowded(j.tenant, now)
}

// YieldToAlerts marks upkeep that no alert needs yet. It is paced if its tenant is crowded.
func (j *Job) YieldToAlerts() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.forPanels = true
}

// Pace marks upkeep that no query is waiting for.
func (j *Job) Pace() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.paced = true
}
