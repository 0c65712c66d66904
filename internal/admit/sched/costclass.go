package sched

import (
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

// CostClass is what a query's last run says about its next. It holds a job back only
// while other tenants are asking.
type CostClass uint8

const (
	// Ordinary jobs have to use hugeJob before they count as huge.
	Ordinary CostClass = iota
	// Huge jobs count as that as soon as they are no longer short.
	Huge
	// Hopeless jobs ran out of memory too, and get one slot. That wastes least, and
	// gives them their best chance, since each worker holds a result of its own.
	Hopeless
)

// After returns the cost class that a run leaves. One that failed was cut short, so less makes it huge.
func (r CostClass) After(used time.Duration, failed, tooLarge bool) CostClass {
	switch {
	case used < hugeJob/4, used < hugeJob && !failed:
		return Ordinary
	case tooLarge:
		return Hopeless
	}
	return max(r, Huge)
}

// SetCostClass must come before the job's first slot.
func (j *Job) SetCostClass(r CostClass) { j.costClass = r }

// MarkLong has the job count as huge from now on. It is for work that is known to be
// part of a long scan, however little of that falls to this job.
func (j *Job) MarkLong() {
	j.s.mu.Lock()
	defer j.s.mu.Unlock()
	j.long = true
}

func (j *Job) huge() bool {
	if j.priority >= admit.Upkeep {
		return j.used >= hugeUpkeep
	}
	return j.long || j.used >= hugeJob || j.costClass >= Huge && j.used >= shortJob
}
