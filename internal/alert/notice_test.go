package alert

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
)

func TestANoticeIsSentWhileTheLogIsDownAndRecordedAfterwards(t *testing.T) {
	for cutOff, silence := range map[bool]time.Duration{false: 9 * time.Second, true: 9*time.Second + cutOffGrace} {
		synctest.Test(t, func(t *testing.T) {
			r := newSendingRule(t, true)
			pass := func(d time.Duration) {
				for range d / time.Second {
					time.Sleep(time.Second)
					r.directory.mu.Lock()
					r.directory.decided, r.directory.cutOff = time.Now(), cutOff
					r.directory.mu.Unlock()
					r.checkOverdue()
				}
				synctest.Wait()
			}
			var back atomic.Bool
			r.log.SetHook(func(context.Context, logtest.Call) error {
				if back.Load() {
					return nil
				}
				return log.ErrUnavailable
			})
			pass(silence)
			if calls := r.calls("taken"); calls != 0 {
				t.Fatalf("%v calls within %v", calls, silence)
			}
			for _, within := range []time.Duration{3 * time.Second, 20 * time.Second, 20 * time.Second, 20 * time.Second} {
				before := r.calls("taken")
				pass(within)
				if r.calls("taken") == before {
					t.Fatalf("no call for %v after %v of them", within, before)
				}
			}

			// Another node has had answers all along, but the targets are owed a "known".
			r.directory.mu.Lock()
			r.directory.covered = time.Now()
			r.directory.mu.Unlock()
			back.Store(true)
			pass(time.Second)
			if rule := r.settled(); rule.Error == "" || r.notice != nil {
				t.Fatalf("the log has the error %q, and the notice is %+v", rule.Error, r.notice)
			}
		})
	}
}
