package sched

import (
	"math"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// Nothing tells how much memory a query will need, or for how long. So once a crowd has run short of that, only swampJobs
// of it run at once, and the rest are refused before they begin. Of those that had begun, memoryJobs queue, briefly, and
// begunJobs of them go on. Those are then never refused.

const (
	memoryJobs, begunJobs = 8, 2
	// MemoryTimeout is how long one of a crowd waits for its first turn.
	MemoryTimeout = time.Second
)

// InCrowd reports whether the job may be refused, and is one of many.
func (j *Job) InCrowd() bool {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	return j.inCrowd()
}

func (j *Job) inCrowd() bool {
	_, refusable := timeout(j.priority, 0)
	return refusable && !j.long && j.tenant.hasCrowd(j.s.now())
}

// MayQueueForMemory is for a query that has found its memory taken for the first time.
func (j *Job) MayQueueForMemory() bool {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	if !j.inCrowd() {
		return true
	}
	t, ahead := j.tenant, 0
	for _, other := range t.outOfMemory {
		if other.priority >= j.priority {
			ahead++
		}
	}
	if ahead >= memoryJobs {
		t.refuseForMemory(j.s.now())
	}
	return ahead < memoryJobs
}

func (t *tenant) refuseForMemory(now time.Time) {
	t.refusals.note(now)
	t.lackedMemory = now
}

// lacksMemory reports whether the tenant's queries could only queue for it.
func (t *tenant) lacksMemory(now time.Time) bool {
	return now.Sub(t.lackedMemory) < swampWait && t.hasCrowd(now)
}

// hasCrowd counts the queries that were just refused too, since they will be back.
func (t *tenant) hasCrowd(now time.Time) bool {
	return float64(t.jobs-t.upkeep)+t.refusals.at(now) >= crowdJobs
}

// fading is a count of about the last swampWait.
type fading struct {
	count float64
	noted time.Time
}

func (f *fading) at(now time.Time) float64 {
	return f.count * math.Exp(-float64(now.Sub(f.noted))/float64(swampWait))
}

func (f *fading) note(now time.Time) { f.count, f.noted = f.at(now)+1, now }

// StallForMemory is Stall for a wait in which the tenant's jobs go one after another.
func (j *Job) StallForMemory() (resume func()) { return j.join(&j.tenant.outOfMemory) }

// TakeTurn is for a query that has been granted its memory, or is known to need all that it may have.
// It raises the job's priority to Begun, or reports false if the query should be refused instead.
func (j *Job) TakeTurn() bool {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	t := j.tenant
	if j.priority == admit.New && j.inCrowd() && t.begun >= begunJobs {
		t.refuseForMemory(j.s.now())
		return false
	}
	if _, refusable := timeout(j.priority, 0); refusable && j.query && !j.long {
		j.priority = admit.Begun
		t.begun++
	}
	return true
}
