package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// saturate keeps so many of a tenant's jobs of each size under way, until the test ends.
func saturate(t *testing.T, s *Scheduler, id admit.Tenant, p admit.Priority, jobs int, sizes ...int) {
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	for i := range jobs * len(sizes) {
		wg.Go(func() {
			for t.Context().Err() == nil {
				j := s.Begin(id, p)
				compute(t.Context(), j, sizes[i%len(sizes)])
				j.End()
			}
		})
	}
}

func TestARuleWaitsForNoDashboard(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(2, time.Now)
		saturate(t, s, 1, admit.Repeating, 200, 5, 200)
		for began := time.Now(); !s.Swamped(1, admit.Repeating); time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatal("the tenant is not swamped")
			}
		}
		for _, steps := range []int{3, 1000} {
			j, err := s.BeginQuery(1, admit.Alert)
			if err != nil || j.Admit(t.Context(), 1<<30) != nil {
				t.Fatal("a rule was refused")
			}
			if _, took := compute(t.Context(), j, steps); took != time.Duration(steps)*quantum {
				t.Errorf("%d steps took %v", steps, took)
			}
		}
	})
}

func TestOneTenantsRulesDoNotHoldUpAnothersQueries(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(2, time.Now)
		saturate(t, s, 1, admit.Alert, 10, 5, 200)
		time.Sleep(time.Second)
		for _, p := range []admit.Priority{admit.New, admit.Alert} {
			j := s.Begin(2, p)
			if _, took := compute(t.Context(), j, 100); took > 110*quantum {
				t.Errorf("at priority %d, 100 steps took %v", p, took)
			}
			j.End()
		}
	})
}

func TestBackgroundWorkHasItsShareOfAFullNode(t *testing.T) {
	for _, wait := range []float64{0, 10} {
		simtime.Test(t, func(t *testing.T) {
			const slots, span = 4, 5 * time.Second
			s := New(slots, time.Now)
			s.CoreWait = func() float64 { return wait }
			saturate(t, s, 1, admit.Repeating, 20, 5)
			ctx, cancel := context.WithTimeout(t.Context(), span)
			defer cancel()
			steps, _ := compute(ctx, s.Begin(1, admit.Background), 1e9)
			if share := float64(steps) * quantum.Seconds() / span.Seconds() / slots; share < 0.7*backgroundShare || share > 1.3*backgroundShare {
				t.Errorf("at a wait of %v it had %.3f of the slots", wait, share)
			}
		})
	}
}

func TestACrowdLeavesHalfOfTheSlotsInCompany(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(8, time.Now)
		saturate(t, s, 1, admit.Repeating, 30, 5)
		for _, c := range []struct {
			after time.Duration
			busy  int
		}{{s.Burst / 2, 8}, {s.Burst, 4}, {2 * company, 8}} {
			s.Begin(2, admit.New).End()
			time.Sleep(c.after + quantum/2)
			synctest.Wait()
			s.mu.Lock()
			if s.busy() != c.busy {
				t.Errorf("%v after another tenant asked, the slots by class are %v", c.after, s.running)
			}
			s.mu.Unlock()
		}
	})
}

// Scans of 200 ms come at up to 20 times what fits. Those that repeat take half of what does.
func TestGoodputIsFlatAndRefusalsComeAtOnce(t *testing.T) {
	const steps, rows, span = 100, 10_000_000, time.Minute
	for _, times := range []int{2, 20} {
		simtime.Test(t, func(t *testing.T) {
			s, fits := New(1, time.Now), int(span/(steps*quantum))
			var wg sync.WaitGroup
			var done atomic.Int64
			for i := range times * fits {
				time.Sleep(steps * quantum / time.Duration(times))
				p, learnt := admit.New, i > times*fits/2
				if i%(2*times) == 0 {
					p = admit.Repeating
				}
				wg.Go(func() {
					began := time.Now()
					j, err := s.BeginQuery(1, p)
					if err == nil {
						defer j.End()
						err = j.Admit(t.Context(), rows)
					}
					if err != nil {
						if time.Since(began) > 0 || learnt && p == admit.Repeating {
							t.Errorf("query %d, at priority %d, was refused after %v", i, p, time.Since(began))
						}
						return
					}
					compute(t.Context(), j, steps)
					done.Add(1)
					if took := time.Since(began); learnt && (took > 10*time.Second || p == admit.Repeating && took > time.Second) {
						t.Errorf("query %d, at priority %d, took %v", i, p, took)
					}
				})
			}
			if got := int(done.Load()); got < fits*95/100 {
				t.Errorf("at %d times the load, %d of a possible %d were done", times, got, fits)
			}
			wg.Wait()
		})
	}
}

func TestADashboardIsRefusedOnlyWhatCannotFinish(t *testing.T) {
	for timeout, want := range map[time.Duration]int{30 * time.Second: 20, 4 * time.Second: 7} {
		simtime.Test(t, func(t *testing.T) {
			s, admitted := New(1, time.Now), 0
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			for range 20 {
				if j, err := s.BeginQuery(1, admit.New); err == nil && j.Admit(ctx, int64(time.Second/2/firstPerRow)) == nil {
					admitted++
				}
			}
			if admitted != want {
				t.Errorf("within %v, %d scans of half a second were admitted", timeout, admitted)
			}
		})
	}
}

func TestAScanThatOutlivesItsJobHoldsNobodyUp(t *testing.T) {
	s := New(1, time.Now)
	defer s.Begin(1, admit.Upkeep).End()
	for range 2 * crowdJobs {
		j, _ := s.BeginQuery(1, admit.New)
		j.End()
		if err := j.Admit(t.Context(), 10_000_000); err != nil {
			t.Fatal(err)
		}
	}
}

func TestACrowdThatWaitsForViewsOrMemoryHasOnlyNewQueriesRefused(t *testing.T) {
	checkPile(t, (*Job).Stall, crowdJobs, stallWait)
	checkPile(t, (*Job).StallForMemory, swampJobs, swampWait)
}

func checkPile(t *testing.T, stall func(*Job) func(), jobs int, wait time.Duration) {
	simtime.Test(t, func(t *testing.T) {
		s := New(1, time.Now)
		var resume func()
		for range jobs {
			resume = stall(s.Begin(1, admit.New))
		}
		if s.Swamped(1, admit.New) {
			t.Error("a burst was refused")
		}
		time.Sleep(2 * wait)
		if !s.Swamped(1, admit.New) || s.Swamped(1, admit.Repeating) || s.Swamped(2, admit.New) {
			t.Error("just the tenant's new queries should be refused")
		}
		resume()
		if s.Swamped(1, admit.New) {
			t.Error("a place that came free was not given out")
		}
	})
}

// UA2
func TestOnlyAFewOfACrowdQueueForMemory(t *testing.T) {
	for _, c := range []struct {
		priority     admit.Priority
		jobs, queued int
	}{{admit.New, 20, 20}, {admit.Repeating, 64, memoryJobs}, {admit.Begun, 64, 64}, {admit.Alert, 64, 64}} {
		simtime.Test(t, func(t *testing.T) {
			s, jobs, queued := New(1, time.Now), make([]*Job, c.jobs), 0
			for i := range jobs {
				jobs[i] = s.Begin(1, c.priority)
			}
			for _, j := range jobs {
				if j.MayQueueForMemory() {
					j.StallForMemory()
					queued++
				} else {
					j.End()
				}
			}
			if queued != c.queued {
				t.Errorf("%+v: %d queued", c, queued)
			}
		})
	}
}

func TestTheGateGoesByPriority(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		g, results := NewGate(100, time.Second), map[admit.Priority]chan error{admit.New: make(chan error, 9), admit.Repeating: make(chan error, 9)}
		ask := func(p admit.Priority) {
			go func() { results[p] <- g.Enter(t.Context(), 1, p, 1) }()
			synctest.Wait()
		}
		for range 1 + queueFactor {
			ask(admit.New)
		}
		began := time.Now()
		ask(admit.Repeating)
		if first, last := <-results[admit.New], <-results[admit.New]; first != nil || last != ErrBusy {
			t.Errorf("the first new query got %v, and the last in a full queue %v", first, last)
		}
		if err := g.Enter(t.Context(), 1, admit.Alert, 1); err != nil {
			t.Errorf("a rule: %v", err)
		}
		g.Leave(1, admit.New)
		if err := <-results[admit.Repeating]; err != nil || time.Since(began) > 0 {
			t.Errorf("a repeating query: %v after %v", err, time.Since(began))
		}
	})
}

func TestNewQueriesLeavePlacesForThoseThatRepeat(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		g, entered := NewGate(100, time.Second), 0
		for p := admit.Repeating; g.Enter(t.Context(), 1, p, 16) == nil; p = admit.New {
			entered++
		}
		if err := g.Enter(t.Context(), 1, admit.Repeating, 16); err != nil || entered != 14 {
			t.Errorf("after %d queries, one that repeats got: %v", entered, err)
		}
	})
}

func BenchmarkAFreeSlot(b *testing.B) {
	s := New(8, time.Now)
	b.ReportAllocs()
	for b.Loop() {
		slot, _ := s.Acquire(b.Context(), 1, time.Second)
		slot.Release()
	}
}
