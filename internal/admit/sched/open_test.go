package sched

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestOneTenantsCrowdLeavesAProcessorForOthers(t *testing.T) {
	const slots = 8
	s := New(slots, time.Now)
	for range slots {
		if slot, err := s.Acquire(t.Context(), 1, time.Millisecond); err == nil {
			defer slot.Release()
		}
	}
	isolate.ExpectFailure(t, "KN43", isolate.Limits{}, func(t *testing.T) {
		slot, err := s.Acquire(t.Context(), 2, 10*quantum)
		if err != nil {
			t.Fatal(err)
		}
		slot.Release()
	})
}
