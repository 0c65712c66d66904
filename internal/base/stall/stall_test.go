package stall

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

func TestAStallLastsFromTheFirstFailureOrHangToTheNextSuccess(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var tracker Tracker[string]
		want := func(when string, length time.Duration) {
			t.Helper()
			var got time.Duration
			for _, s := range tracker.Statuses(nil) {
				got += *s.Stalled - *s.Seen
			}
			if got != length {
				t.Errorf("%s the stall has lasted %v, want %v", when, got, length)
			}
		}
		end := tracker.Begin("a")
		time.Sleep(hungAfter + time.Second)
		want("while a try hangs", time.Second)
		tracker.Begin("a")(true)
		want("once another has succeeded", 0)
		end(false)

		time.Sleep(time.Second)
		began := time.Now()
		for range 3 {
			time.Sleep(10 * time.Second)
			tracker.Note("a", began, false)
		}
		want("after failures", 30*time.Second)
		time.Sleep(forgetAfter + time.Second)
		want("once the sender has given up", 0)
		tracker.Note("a", time.Now().Add(-time.Second), false)
		want("after a new failure", time.Second)
		tracker.Note("a", time.Now(), true)
		tracker.Note("a", began, false)
		want("after a try that a later one has overtaken", 0)
	})
}
