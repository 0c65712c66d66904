package views

import "time"

// A field that is new to a flow has its open segments and fresh blocks read again, with all fields. That takes as long as
// dozens of an alert's scans, and a cold node meets a new field every second. So it takes them in batches, ever further apart.
// Until then a view that reads one is left out of all steps, and its query scans.

const (
	// The next batch waits for firstGap times the processor time that this one took, and twice as long after each further one.
	firstGap, gapDoublings = 8, 5
	// A batch that took under one part in cheapShare of sizes.longestGap counts for nothing.
	cheapShare = 4000
)

// widening says when a set's flow may next take in new fields. It needs set.mu.
type widening struct {
	due      time.Time
	inARow   int
	underWay bool
}

func (w *widening) isDue(now time.Time) bool { return !now.Before(w.due) }

// end follows each of the maintainer's steps.
func (w *widening) end(s *step, now time.Time) {
	w.underWay = false
	if s.from != nil && s.next.generation != s.from.generation {
		w.note(s.job.CPU.Used(), s.sizes.longestGap, now)
		time.AfterFunc(w.due.Sub(now), s.maintainer.wakeBuilders)
	}
}

func (w *widening) note(used, longestGap time.Duration, now time.Time) {
	if used < longestGap/cheapShare {
		return
	}
	if now.Sub(w.due) > longestGap {
		w.inARow = 0
	}
	// One or two may come of a dashboard that has just been opened, whose panels should not wait.
	if w.inARow > 0 {
		w.due = now.Add(min(used*firstGap<<min(w.inARow-1, gapDoublings), longestGap))
	} else {
		w.due = now
	}
	w.inARow++
}

// lacksFieldsOf needs the set's lock. The state may be nil.
func (s *state) lacksFieldsOf(v *view) bool {
	if s == nil || s.views[v] != nil {
		return false
	}
	_, has := s.needOf(appendStored(nil, v.plan.Fields))
	return !has
}

// demands returns those for the maintainer's next step. It needs set.mu.
func (mt *maintainer) demands(now time.Time) []demand {
	demands, mayWiden := make([]demand, 0, len(mt.active)), mt.widening.isDue(now)
	for _, v := range mt.active {
		if v.cold && mt.current().lacksFieldsOf(v) {
			if !mayWiden {
				continue
			}
			mt.widening.underWay = mt.advancing
		}
		demands = append(demands, v.demand(now))
	}
	return demands
}
