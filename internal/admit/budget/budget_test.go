package budget

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestLargeQueriesFailOnlyEachOther(t *testing.T) {
	p := NewPool(12800)
	grow := func(a *Account, n int64, want error) {
		t.Helper()
		if err := a.Grow(n); err != want {
			t.Fatalf("growing by %d: %v, want %v", n, err, want)
		}
	}
	limited, large, second, small := p.Open(1, admit.New, 50), p.Open(2, admit.New, 0), p.Open(3, admit.New, 0), p.Open(4, admit.New, 0)
	grow(limited, 51, ErrTooLarge)
	limited.Close()
	grow(large, 9600, nil)
	grow(second, 101, ErrBusy)
	grow(small, 100, nil)
	grow(large, 1, ErrTooLarge)
	for _, a := range []*Account{large, second, small} {
		a.Close()
	}
	grow(large, 5, nil)
	if p.Used() != 0 {
		t.Errorf("%d bytes leaked", p.Used())
	}
}

func TestAQueryThatFindsThePoolFullQueues(t *testing.T) {
	p := NewPool(12800)
	first, second, other := p.Open(1, admit.New, 6000), p.Open(1, admit.New, 6000), p.Open(2, admit.New, 0)
	if first.Grow(6000) != nil || second.Grow(1000) != ErrBusy || other.Grow(1000) != nil {
		t.Fatal("one tenant got more than half, or kept another out")
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := second.Reopen(ended, 0); err != ErrBusy || p.Used() != 7000 {
		t.Fatalf("with no room: %v, and %d bytes in use", err, p.Used())
	}
	go first.Close()
	again, err := second.Reopen(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	if other.Grow(8000) != ErrBusy || again.Grow(2000) != nil {
		t.Error("the reservation did not hold")
	}
	again.Close()
	other.Close()
	if p.Used() != 0 {
		t.Errorf("%d bytes leaked", p.Used())
	}
}

func TestUpkeepHasRoomBesideItsTenantsQueries(t *testing.T) {
	p := NewPool(12800)
	scan, step, second := p.Open(1, admit.New, 6400), p.Open(1, admit.Upkeep, 3200), p.Open(1, admit.Upkeep, 3200)
	if scan.Grow(6400) != nil || step.Grow(3200) != nil {
		t.Fatal("a scan kept upkeep out")
	}
	if second.Grow(101) != ErrBusy || p.Open(2, admit.New, 0).Grow(100) != nil {
		t.Error("upkeep got more than its quarter, or kept a small query out")
	}
}

// While steps fail, queries go on scanning. So scans, whoever's they are, must not be able to keep all memory from steps.
func TestUpkeepHasRoomBesideSeveralTenantsQueries(t *testing.T) {
	p := fullOfScans()
	if err := p.Open(1, admit.Upkeep, 3200).Grow(1600); err != nil || p.Used() > 12800 {
		t.Errorf("%d of 12800 bytes are held, and a step gets: %v", p.Used(), err)
	}
}

// A step may need up to about a quarter of the pool.
func TestTheLargestStepHasRoomBesideSeveralTenantsQueries(t *testing.T) {
	p := fullOfScans()
	if err := p.Open(1, admit.Upkeep, 3200).Grow(3200); err != nil {
		t.Errorf("%d of 12800 bytes are held, and a step gets: %v", p.Used(), err)
	}
}

// NV5.
func TestTheLargestStepHasRoomBesideAQueryWithARaisedLimit(t *testing.T) {
	p := NewPool(12800)
	if err := errors.Join(p.Open(1, admit.New, 9600).Grow(9600), p.Open(2, admit.Upkeep, 3200).Grow(3200)); err != nil {
		t.Error(err)
	}
}

func TestRulesAndBackgroundWorkHaveRoomInAFullPool(t *testing.T) {
	p := fullOfScans()
	for priority, sizes := range map[admit.Priority][]int64{admit.Upkeep: {3200}, admit.Alert: {1600, 100, 100}, admit.Background: {400}} {
		for _, size := range sizes {
			if err := p.Open(0, priority, 0).Grow(size); err != nil {
				t.Errorf("%d bytes at priority %d: %v", size, priority, err)
			}
		}
	}
}

func TestARuleIsFirstInTheQueueForMemory(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		p, granted := NewPool(12800), make(chan admit.Priority, 3)
		hog := p.Open(1, admit.New, 0)
		hog.Adjust(7500)
		for i, priority := range []admit.Priority{admit.New, admit.Repeating, admit.Alert} {
			a := p.Open(admit.Tenant(i+2), priority, 0)
			if err := a.Grow(2500 + int64(i)); err != ErrBusy {
				t.Fatal(err)
			}
			go func() {
				if a, err := a.Reopen(t.Context(), 0); err == nil {
					granted <- priority
					a.Close()
				}
			}()
			synctest.Wait()
		}
		hog.Close()
		if got := [...]admit.Priority{<-granted, <-granted, <-granted}; got != [...]admit.Priority{admit.Alert, admit.Repeating, admit.New} {
			t.Errorf("the order was %v", got)
		}
	})
}

// Whatever the mix of tenants with the usual limit, which is half of the pool.
func TestAStepAndASmallQueryFitBesideAnyLargeQueries(t *testing.T) {
	for seed := range uint64(200) {
		p, rng := NewPool(12800), rand.New(rand.NewPCG(seed, 0))
		for range 50 {
			if scan := p.Open(admit.Tenant(rng.IntN(3)), admit.New, 6400); scan.Grow(101+rng.Int64N(6400>>rng.IntN(6))) != nil {
				scan.Close()
			}
		}
		if p.Open(0, admit.Upkeep, 3200).Grow(3200) != nil {
			t.Fatalf("seed %d: scans kept a step out", seed)
		}
		for range 16 {
			if p.Open(0, admit.New, 6400).Grow(100) != nil {
				t.Fatalf("seed %d: small queries have under an eighth", seed)
			}
		}
	}
}

// fullOfScans returns a pool of which four tenants' large and small scans have taken all that they can.
func fullOfScans() *Pool {
	p := NewPool(12800)
	for tenant := range admit.Tenant(4) {
		for _, size := range []int64{1000, 100} {
			for range 8 {
				if scan := p.Open(tenant, admit.New, 0); scan.Grow(size) != nil {
					scan.Close()
				}
			}
		}
	}
	return p
}
