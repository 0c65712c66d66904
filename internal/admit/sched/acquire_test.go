package sched

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestProcessorsGoToTheLeastServed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		queue := New(2, time.Now)
		queue.Burst = 0
		const work = 10 * time.Millisecond
		var wg sync.WaitGroup
		var refused atomic.Int64
		run := func(tenant admit.Tenant) {
			slot, err := queue.Acquire(t.Context(), tenant, 5*time.Second)
			if err != nil {
				refused.Add(1)
				return
			}
			time.Sleep(work)
			slot.Release()
		}
		for range 2000 {
			wg.Go(func() { run(1) })
		}
		for range 20 {
			time.Sleep(95 * time.Millisecond)
			start := time.Now()
			run(2)
			if time.Since(start) > 2*work {
				t.Errorf("waited %v behind another tenant's burst", time.Since(start))
			}
		}
		wg.Wait()
		if refused.Load() < 900 || !queue.Idle() {
			t.Fatalf("%d refused, %d free", refused.Load(), queue.slots-queue.busy())
		}
	})
}

func TestATenantGetsHalfWhileAnotherIsActive(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		queue := New(4, time.Now)
		queue.Burst = 0
		granted := func(tenant admit.Tenant) bool {
			_, err := queue.Acquire(t.Context(), tenant, time.Second)
			return err == nil
		}
		if !granted(2) || !granted(1) || !granted(1) || granted(1) || !granted(2) {
			t.Errorf("%d processors are free", queue.slots-queue.busy())
		}
	})
}
