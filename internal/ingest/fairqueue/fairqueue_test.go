package fairqueue

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestProcessorsGoToTheLeastServed(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		queue := New(2)
		const work = 10 * time.Millisecond
		var wg sync.WaitGroup
		var refused atomic.Int64
		run := func(tenant shard.TenantID) {
			done, err := queue.Acquire(t.Context(), tenant, 5*time.Second)
			if err != nil {
				refused.Add(1)
				return
			}
			time.Sleep(work)
			done()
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
			t.Fatalf("%d refused, %d free", refused.Load(), queue.free)
		}
	})
}

func TestATenantGetsHalfWhileAnotherIsActive(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		queue := New(4)
		granted := func(tenant shard.TenantID) bool {
			_, err := queue.Acquire(t.Context(), tenant, time.Second)
			return err == nil
		}
		if !granted(2) || !granted(1) || !granted(1) || granted(1) || !granted(2) {
			t.Errorf("%d processors are free", queue.free)
		}
	})
}
