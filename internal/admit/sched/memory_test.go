package sched

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// UA2
func TestACrowdThatLacksMemoryIsRefusedBeforeItBegins(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		s, jobs := New(1, time.Now), make([]*Job, 64)
		for i := range jobs {
			jobs[i], _ = s.BeginQuery(1, admit.New)
		}
		var running []*Job
		for _, j := range jobs {
			if j.TakeTurn() {
				running = append(running, j)
			} else {
				j.End()
			}
		}
		if len(running) != begunJobs || running[0].InCrowd() || !running[0].TakeTurn() {
			t.Fatalf("%d have had their turn, or one of those may yet be refused", len(running))
		}
		for range 600 {
			time.Sleep(10 * time.Millisecond)
			if j, err := s.BeginQuery(1, admit.New); err == nil {
				running = append(running, j)
			}
		}
		if len(running) != swampJobs || s.Swamped(1, admit.Repeating) {
			t.Errorf("%d run at once, or a repeating query is refused", len(running))
		}
		// A trickle of queries must not keep that up.
		for range 10 {
			time.Sleep(time.Second)
			s.Swamped(1, admit.New)
		}
		if s.Swamped(1, admit.New) {
			t.Error("queries are still refused when the crowd has gone")
		}
	})
}
