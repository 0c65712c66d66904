package sched

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
)

func TestSpreadUsesIdleSlotsAndNeedsNone(t *testing.T) {
	for _, slots := range []int{1, 4} {
		job := New(slots, time.Now).Begin(1, admit.New)
		slot := job.Slot()
		if err := slot.Acquire(t.Context()); err != nil {
			t.Fatal(err)
		}
		var done [100]atomic.Int32
		var together sync.WaitGroup // The first two can end only side by side.
		together.Add(2)
		job.Spread(t.Context(), len(done), func(i int) {
			done[i].Add(1)
			if slots > 1 && i < 2 {
				together.Done()
				together.Wait()
			}
		})
		slot.Release()
		for i := range done {
			if n := done[i].Load(); n != 1 {
				t.Errorf("with %d slots, part %d was done %d times", slots, i, n)
			}
		}
	}
}
