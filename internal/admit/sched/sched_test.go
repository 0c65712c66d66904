package sched

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// compute holds a slot for steps of one quantum each, and returns the time that took.
func compute(ctx context.Context, j *Job, steps int) (done int, took time.Duration) {
	start, slot := time.Now(), j.Slot()
	defer slot.Release()
	for ; done < steps && slot.Yield(ctx) == nil; done++ {
		time.Sleep(quantum)
	}
	return done, time.Since(start)
}

func TestTenantsShareEquallyHoweverManyJobsTheyRun(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(2, time.Now)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var mu sync.Mutex
		var wg sync.WaitGroup
		steps := map[admit.Tenant]int{}
		for id, jobs := range map[admit.Tenant]int{1: 2, 2: 20} {
			for range jobs {
				wg.Go(func() {
					j := s.Begin(id, admit.New)
					defer j.End()
					n, _ := compute(ctx, j, 1e9)
					mu.Lock()
					steps[id] += n
					mu.Unlock()
				})
			}
		}
		wg.Wait()
		if steps[1]*10 < steps[2]*9 || steps[2]*10 < steps[1]*9 {
			t.Errorf("steps by tenant: %v", steps)
		}
		if s.running != [classes]int{} || len(s.tenants) != 0 {
			t.Errorf("left behind: %v slots, %d tenants", s.running, len(s.tenants))
		}
	})
}

func TestShortJobsDoNotWaitForLongOnesNorStarveThem(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(1, time.Now)
		var wg sync.WaitGroup
		finished := make(chan struct{})
		for range 5 {
			wg.Go(func() { compute(t.Context(), s.Begin(1, admit.New), 500) })
		}
		go func() { wg.Wait(); close(finished) }()
		time.Sleep(time.Second)
		for {
			select {
			case <-finished:
				return
			default:
			}
			if _, took := compute(t.Context(), s.Begin(1, admit.New), 3); took != 3*quantum {
				t.Fatalf("a short job took %v", took)
			}
		}
	})
}

func TestABoundedJobPassesLongOnesUntilItsBound(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(4, time.Now)
		j := s.Begin(1, admit.New)
		j.MarkBounded()
		for used, want := range map[time.Duration]class{boundedJob - 1: light, boundedJob: long} {
			j.used = used
			slot := j.Slot()
			s.classify(slot)
			if slot.class != want {
				t.Errorf("after %v it is of class %d, want %d", used, slot.class, want)
			}
		}
	})
}

func TestAQuietTenantDoesNotWaitForABusyOnesShortJobs(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(2, time.Now)
		var wg sync.WaitGroup
		for range 100 { // None is long, and none yields.
			j := s.Begin(1, admit.New)
			wg.Go(func() {
				defer j.End()
				slot := j.Slot()
				defer slot.Release()
				if slot.Acquire(t.Context()) == nil {
					time.Sleep(shortJob / 2)
				}
			})
		}
		time.Sleep(10*shortJob + quantum)
		if _, took := compute(t.Context(), s.Begin(2, admit.New), 3); took != 3*quantum {
			t.Errorf("took %v", took)
		}
		wg.Wait()
	})
}

func TestAMiddlingJobPassesItsTenantsHugeOnes(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(1, time.Now)
		var wg sync.WaitGroup
		for range 3 {
			wg.Go(func() { compute(t.Context(), s.Begin(1, admit.New), 5000) })
		}
		time.Sleep(5 * time.Second)
		if _, took := compute(t.Context(), s.Begin(1, admit.New), 100); took > 102*quantum {
			t.Errorf("took %v", took)
		}
		wg.Wait()
	})
}

func TestAJobThatOnlyChecksItsContextStillTakesTurns(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(1, time.Now)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var wg sync.WaitGroup
		wg.Go(func() {
			slot := s.Begin(1, admit.New).Slot()
			defer slot.Release()
			if slot.Acquire(ctx) == nil {
				for polite := slot.Polite(ctx); polite.Err() == nil; {
					time.Sleep(100 * time.Microsecond)
				}
			}
		})
		time.Sleep(time.Millisecond)
		if _, took := compute(t.Context(), s.Begin(2, admit.New), 50); took > 110*quantum {
			t.Errorf("took %v", took)
		}
		wg.Wait()
	})
}

func TestHugeAndSpareJobsLeaveRoom(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(12, time.Now)
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		monster, chores := s.Begin(1, admit.New), s.Begin(2, admit.Background)
		for range 12 {
			wg.Go(func() { compute(ctx, monster, 1e9) })
			wg.Go(func() { compute(ctx, chores, 1e9) })
		}
		expect := func(hugeSlots, spareSlots int) {
			t.Helper()
			time.Sleep(time.Second + quantum/2)
			synctest.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.running[huge] > hugeSlots || s.running[huge] < hugeSlots-1 || s.running[background] < spareSlots {
				t.Errorf("slots by class: %v", s.running)
			}
		}
		expect(8, 3)
		s.Begin(3, admit.New).End()
		expect(4, 6)
		cancel()
		wg.Wait()
	})
}

func TestAJobThatWasHugeBeforeIsHeldBackEarly(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(12, time.Now)
		s.Begin(2, admit.New).End()
		monster := s.Begin(1, admit.New)
		monster.SetCostClass(Ordinary.After(hugeJob, false, false))
		var wg sync.WaitGroup
		for range 12 {
			wg.Go(func() { compute(t.Context(), monster, 20) })
		}
		for _, want := range []int{12, 4} {
			time.Sleep(quantum / 2)
			synctest.Wait()
			s.mu.Lock()
			if s.busy() != want {
				t.Errorf("slots by class: %v, want %d in all", s.running, want)
			}
			s.mu.Unlock()
			time.Sleep(5 * quantum)
		}
		wg.Wait()
	})
}

func TestAJobThatRanOutOfMemoryStaysNarrowInCompany(t *testing.T) {
	s, costClass := New(12, time.Now), Ordinary.After(hugeJob/2, true, true)
	j := s.Begin(1, admit.New)
	j.SetCostClass(costClass)
	if !j.CouldWiden() {
		t.Error("it was held back though alone")
	}
	s.Begin(2, admit.New).End()
	if j.CouldWiden() {
		t.Error("it was not held back")
	}
	if costClass.After(hugeJob, false, false) != Hopeless || costClass.After(shortJob, false, false) != Ordinary {
		t.Error("only a cheap run should clear it")
	}
}

func TestUnderOverloadWhatIsTakenInGetsDone(t *testing.T) {
	overload(t, func(*Job) {})
	overload(t, func(j *Job) { j.SetCostClass(Huge) })
}

func overload(t *testing.T, prepare func(*Job)) {
	simtime.Test(t, func(t *testing.T) {
		s := New(1, time.Now)
		var wg sync.WaitGroup
		var done, late atomic.Int64
		for range 1200 { // four times what can be done, for two minutes
			time.Sleep(100 * time.Millisecond)
			if s.Swamped(1, admit.New) {
				continue
			}
			j := s.Begin(1, admit.New)
			prepare(j)
			wg.Go(func() {
				defer j.End()
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				if steps, _ := compute(ctx, j, 200); steps == 200 {
					done.Add(1)
				} else {
					late.Add(1)
				}
			})
		}
		wg.Wait()
		if done.Load() < 270 || late.Load() > 0 || s.Swamped(2, admit.New) {
			t.Errorf("%d done, %d timed out", done.Load(), late.Load())
		}
	})
}

func TestGateQueuesThenSheds(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		g, ctx := NewGate(100, time.Second), t.Context()
		if err := g.Enter(ctx, 1, admit.New, 1); err != nil {
			t.Fatal(err)
		}
		results := make(chan error, queueFactor)
		for range queueFactor {
			go func() { results <- g.Enter(ctx, 1, admit.New, 1) }()
		}
		synctest.Wait()
		start := time.Now()
		if err := g.Enter(ctx, 1, admit.New, 1); !errors.Is(err, ErrBusy) || time.Since(start) > 0 {
			t.Errorf("past a full queue: %v after %v", err, time.Since(start))
		}
		g.Leave(1, admit.New)
		if err := <-results; err != nil {
			t.Errorf("the next in line: %v", err)
		}
		for range queueFactor - 1 {
			if err := <-results; !errors.Is(err, ErrBusy) {
				t.Errorf("out of readTimeout: %v", err)
			}
		}
		g.Leave(1, admit.New)
		if g.others.inside != 0 || len(g.others.tenants) != 0 {
			t.Errorf("left behind: %d queries, %d tenants", g.others.inside, len(g.others.tenants))
		}
	})
}

func TestOneTenantCannotFillTheGate(t *testing.T) {
	g := NewGate(10, time.Second)
	for g.Enter(t.Context(), 1, admit.New, 1000) == nil {
	}
	if err := g.Enter(t.Context(), 2, admit.New, 1000); err != nil {
		t.Error(err)
	}
}

func TestSlotsCloseInOrderAsCoresGetScarce(t *testing.T) {
	s := New(8, time.Now)
	for wait, want := range map[float64]openSlots{0: {8, 7, 4, 4}, 0.35: {8, 7, 4, 2}, 1.4: {8, 7, 2, 0}, 3: {8, 2, 0, 0}, 6: {2, 0, 0, 0}, 100: {1, 0, 0, 0}} {
		s.CoreWait = func() float64 { return wait }
		if got := s.open(); got != want {
			t.Errorf("at a wait of %v the open slots are %+v", wait, got)
		}
	}
}

func TestUpkeepThatWaitsDoesNotHaveQueriesRefused(t *testing.T) {
	now := time.Now()
	for _, upkeep := range []bool{false, true} {
		s := New(1, func() time.Time { return now })
		priority := admit.New
		if upkeep {
			priority = admit.Upkeep
		}
		for range swampJobs {
			s.enqueue(s.Begin(1, priority).Slot(), now)
		}
		now = now.Add(2 * swampWait)
		if s.Swamped(1, admit.New) == upkeep {
			t.Errorf("with upkeep %v, swamped is the same", upkeep)
		}
	}
}

func TestUpkeepPassesHugeScansUnlessItIsEndless(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s := New(6, time.Now)
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		for range 12 {
			wg.Go(func() { compute(ctx, s.Begin(1, admit.New), 1e9) })
		}
		time.Sleep(5 * time.Second)
		s.Begin(2, admit.New).End() // With company, huge jobs have two slots.
		upkeep, steps := s.Begin(1, admit.Upkeep), int(3*hugeJob/quantum)
		if _, took := compute(ctx, upkeep, steps); took > 3*hugeJob+2*quantum {
			t.Errorf("took %v", took)
		}
		cancel()
		wg.Wait()
		compute(t.Context(), upkeep, int(hugeUpkeep/quantum))
		if !upkeep.huge() {
			t.Errorf("upkeep is not huge after %v", upkeep.Used())
		}
	})
}
