package alert

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode"

	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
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

			back.Store(true)
			pass(time.Second)
			if rule := r.converged(); rule.Error == "" || r.notice != nil {
				t.Fatalf("the log has the error %q, and the notice is %+v", rule.Error, r.notice)
			}
		})
	}
}

func TestAZoneThatRejoinsDoesNotMakeARuleUnknownThatOthersEvaluated(t *testing.T) {
	for _, evaluated := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r := newSendingRule(t, true)
			pass := func(seconds int, hear func(*directory)) {
				for range seconds {
					time.Sleep(time.Second)
					r.directory.mu.Lock()
					r.directory.decided = time.Now()
					hear(r.directory)
					r.directory.mu.Unlock()
					r.checkOverdue()
				}
				synctest.Wait()
			}
			pass(30, func(d *directory) { d.isolated, d.wasCutOff = time.Now(), true })
			pass(15, func(d *directory) {
				if evaluated {
					d.covered = time.Now()
				}
			})
			if rule := r.converged(); evaluated != (rule.Error == "") || evaluated && r.calls("taken") > 0 {
				t.Errorf("evaluated elsewhere: %v; the error is %q, after %v calls", evaluated, rule.Error, r.calls("taken"))
			}
		})
	}
}

func TestWhoSeemsCutOff(t *testing.T) {
	for zones, want := range map[string]bool{"xyzx": false, "xYzx": false, "xYZx": true, "xYxx": true, "xXyz": false, "x": false, "xxX": false} {
		var nodes, silent []*place.Node
		for _, zone := range zones {
			nodes = append(nodes, &place.Node{Zone: string(unicode.ToLower(zone))})
			if unicode.IsUpper(zone) {
				silent = append(silent, nodes[len(nodes)-1])
			}
		}
		if seemsCutOff(nodes, silent) != want {
			t.Errorf("with the capitals of %s silent: %v", zones, !want)
		}
	}
}

// TEA5.
func TestANewEvaluatorSendsASilencedUnknownWhenItsSilenceEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSendingRule(t, true)
		r.put(`{"sql": "SELECT 1", "every": "10m", "for": "0s"}`, manager)
		now := r.directory.evaluator.clock.now()
		r.add(&rules.PutSilence{Tenant: 1, Seen: 1 << 40, Silence: rules.Silence{Name: "s", Until: now.Add(time.Second)}})
		rule := r.add(&rules.Evaluation{Rule: r.id, Version: r.recorded().Version, Now: now, Deadline: now.Add(time.Second), Error: "broken"})
		time.Sleep(2 * time.Second)

		r.directory.decided = time.Now()
		next := newRunner(t.Context(), r.directory, r.id)
		next.busy = true // so that it evaluates nothing
		next.start(rule, peerStatus{}, time.Hour)
		defer next.stop()
		time.Sleep(2 * time.Second)
		if !rule.UnknownSilenced || next.recorded().UnknownSilenced {
			t.Errorf("it was %+v, and is %+v", rule, next.recorded())
		}
	})
}
