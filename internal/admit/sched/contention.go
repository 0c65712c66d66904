package sched

import "math"

// A node that keeps a thread busy for every slot takes most of a machine that it shares,
// whatever the others need. Once those are the compactor and the blob nodes, blocks pile
// up, queries get dearer, and the machine never recovers. So the slots that are open
// shrink with the time that the node's threads wait for a core: those for optional work
// first, then those for long scans, and those for short queries last.

// Each is the wait for a core, for each second on one, from which that work gets fewer slots.
const (
	crowdWait = 0.25
	spareWait = 1.0
	longWait  = 1.5
	shortWait = 3.0
)

// openSlots is how many slots may be busy when a job of each kind starts, and how many a crowded tenant may have.
type openSlots struct{ short, long, spare, crowded int }

func (s *Scheduler) open() openSlots {
	wait := s.CoreWait()
	shrunk := func(slots int, from float64) int {
		if wait <= from {
			return slots
		}
		return int(math.Round(float64(slots) * (from / wait) * (from / wait)))
	}
	return openSlots{
		short: max(shrunk(s.slots, shortWait), 1), long: shrunk(s.longSlots(), longWait),
		spare: shrunk(s.slots/2, spareWait), crowded: shrunk((s.slots+1)/2, crowdWait),
	}
}

func (s *Scheduler) longSlots() int {
	if s.slots > 2 {
		return s.slots - 1
	}
	return s.slots
}

// Contended reports whether the node waits so long for cores that it should leave out all work that can be spared.
// That includes refusing queries, so it is well above the 1 to 2 that a healthy host shows when it is half busy.
func (s *Scheduler) Contended() bool { return s.CoreWait() > shortWait }
