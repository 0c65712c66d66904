package sched

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// slotsOf has 16 jobs compute for ten seconds, and returns how many slots they had on average.
func slotsOf(t *testing.T, begin func() *Job) float64 {
	const span = 10 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	var wg sync.WaitGroup
	var steps [16]int
	for i := range steps {
		wg.Go(func() {
			j := begin()
			defer j.End()
			steps[i], _ = compute(ctx, j, 1e9)
		})
	}
	wg.Wait()
	var slots float64
	for _, n := range steps {
		slots += float64(n) * quantum.Seconds() / span.Seconds()
	}
	return slots
}

func TestPacedWorkFillsAMachineToThreeQuarters(t *testing.T) {
	for others, want := range map[int]float64{0: 12, 6: 6, 16: 4} {
		simtime.Test(t, func(t *testing.T) {
			s := New(16, time.Now)
			s.Load = func() float64 { return min(float64(others+s.busy())/16, 1) }
			got := slotsOf(t, func() *Job {
				j := s.Begin(1, admit.Upkeep)
				j.Pace()
				return j
			})
			if got < want-1 || got > want+1 {
				t.Errorf("beside %d busy cores of 16 it had %.1f", others, got)
			}
		})
	}
}

func TestACrowdHoldsBackItsPanelsBuildsButNotItsUpkeep(t *testing.T) {
	for forPanels, want := range map[bool]float64{false: 7, true: 2} {
		simtime.Test(t, func(t *testing.T) {
			s := New(8, time.Now)
			s.CoreWait = func() float64 { return 1 }
			saturate(t, s, 2, admit.New, 1, 1)
			for range crowdJobs {
				s.Begin(1, admit.New).Stall()
			}
			saturate(t, s, 1, admit.Alert, 1, 1)
			got := slotsOf(t, func() *Job {
				j := s.Begin(1, admit.Upkeep)
				if forPanels {
					j.YieldToAlerts()
				}
				return j
			})
			if got < want-0.5 || got > want+0.5 {
				t.Errorf("for panels %v, it had %.1f slots", forPanels, got)
			}
		})
	}
}

// UA1
func TestPanelsAreBuiltWithWhatAlertsBuildsLeave(t *testing.T) {
	for alerts, within := range map[int][2]float64{0: {2.9, 3.1}, 8: {0.05, 0.2}} {
		simtime.Test(t, func(t *testing.T) {
			s := New(4, time.Now)
			saturate(t, s, 2, admit.Upkeep, alerts, 1000)
			got := slotsOf(t, func() *Job {
				j := s.Begin(1, admit.Upkeep)
				j.YieldToAlerts()
				return j
			})
			if got < within[0] || got > within[1] {
				t.Errorf("beside %d builds of alerts they had %.2f slots", alerts, got)
			}
		})
	}
}

func TestSheddingLeavesLongScansATenthOfTheSlotsAndRulesAll(t *testing.T) {
	for p, within := range map[admit.Priority][2]float64{admit.Repeating: {0.1, 0.6}, admit.Alert: {2.9, 4}} {
		simtime.Test(t, func(t *testing.T) {
			s := New(4, time.Now)
			s.Shed(10 * time.Second)
			saturate(t, s, 2, admit.Upkeep, 1, 1) // Only other work has the queues looked at.
			begin := func() *Job {
				j := s.Begin(1, p)
				if p != admit.Alert {
					j.MarkLong()
				}
				return j
			}
			if got := slotsOf(t, begin); got < within[0] || got > within[1] {
				t.Errorf("at priority %d they had %.2f slots", p, got)
			}
			if got := slotsOf(t, begin); got < 1 {
				t.Errorf("at priority %d they had %.2f slots afterwards", p, got)
			}
		})
	}
}

func TestBuildsGetWhatOtherUpkeepLeaves(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(8, time.Now)
		var upkeep float64
		var both sync.WaitGroup
		both.Go(func() { upkeep = slotsOf(t, func() *Job { return s.Begin(1, admit.Upkeep) }) })
		builds := slotsOf(t, func() *Job {
			j := s.Begin(2, admit.Upkeep)
			j.MarkBuild()
			return j
		})
		both.Wait()
		if upkeep < 6 || builds < 0.9 {
			t.Errorf("upkeep had %.1f slots, and builds %.1f", upkeep, builds)
		}
	})
}

func TestUnhurriedWorkTakesPartOfASlot(t *testing.T) {
	for load, want := range map[float64]float64{0: 3, 1: 0.4} {
		simtime.Test(t, func(t *testing.T) {
			s := New(4, time.Now)
			s.Load, s.Unhurried = func() float64 { return load }, func() bool { return true }
			got := slotsOf(t, func() *Job {
				j := s.Begin(1, admit.Upkeep)
				j.Pace()
				return j
			})
			if got < want*0.9 || got > want*1.1 {
				t.Errorf("at a load of %v it had %.2f slots", load, got)
			}
		})
	}
}
