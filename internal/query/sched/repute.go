package sched

import "time"

// Repute is what a query's last run says about its next. It holds a job back only
// while other tenants are asking.
type Repute uint8

const (
	// Ordinary jobs have to use hugeJob before they count as huge.
	Ordinary Repute = iota
	// Huge jobs count as that as soon as they are no longer short.
	Huge
	// Hopeless jobs ran out of memory too, and get one slot. That wastes least, and
	// gives them their best chance, since each worker holds a result of its own.
	Hopeless
)

// After returns the repute that a run leaves. One that failed was cut short, so less makes it huge.
func (r Repute) After(used time.Duration, failed, tooLarge bool) Repute {
	switch {
	case used < hugeJob/4, used < hugeJob && !failed:
		return Ordinary
	case tooLarge:
		return Hopeless
	}
	return max(r, Huge)
}

// SetRepute must come before the job's first slot.
func (j *Job) SetRepute(r Repute) { j.repute = r }

func (j *Job) huge() bool { return j.used >= hugeJob || j.repute >= Huge && j.used >= shortJob }
