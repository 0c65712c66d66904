package dataset

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// NT2. The first try is paused at each of its steps, or in a socket, where its node misses as much of the pause as it can.
func TestAChangeOutlastsTheFirstTryOfTheCallBeforeIt(t *testing.T) {
	first := func(ctx context.Context, c *Client) error { return resize(ctx, c, 2) }
	for name, later := range map[string]func(context.Context, *Client) error{
		"resize": func(ctx context.Context, c *Client) error { return resize(ctx, c, 8) },
		"drop":   drop,
	} {
		for _, key := range []string{"", "key"} {
			for step, stopped := -1, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
					w.fill(0)
					time.Sleep(idempotency.RepeatAfter)
					sent, result := time.Now(), make(chan error)
					if step >= 0 {
						stopped, result = w.stopAt(step, "", first, func() error { <-wake; return nil })
					}
					must(0, first(ctx, w.Client))
					must(0, later(clocktest.Arrive(ctx, key), w.Client))
					want := must(w.Metadata(ctx, id))
					close(wake)
					if step >= 0 {
						<-result
					} else {
						seen := sent.Add(min(time.Since(sent), clock.UnnoticedStall-1))
						_ = first(clock.WithArrival(ctx, clock.Arrival{Between: func() (time.Time, time.Time) { return seen, time.Now() }}), w.first)
					}
					if got := must(w.Converge(ctx, id)); got.Settings != want.Settings || got.Exists != want.Exists {
						t.Errorf("a %s with key %q was undone by a try that woke at step %d: %+v", name, key, step, got)
					}
				})
			}
		}
	}
}

func TestOnlyAChangeThatAFirstTryCouldUndoWaits(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w := newWide(t)
		for i, c := range []struct {
			after, takes time.Duration
			change       Change
		}{
			{0, 0, Change{}},
			{0, 0, Change{Partitions: new(shard.Width(2))}},
			{0, 0, Change{Partitions: new(shard.Width(2))}},
			{0, 0, Change{Retention: new(time.Hour)}},
			{1500 * time.Millisecond, 500 * time.Millisecond, Change{Partitions: new(shard.Width(4))}},
			{1500 * time.Millisecond, 0, Change{Partitions: new(shard.Width(2))}},
		} {
			time.Sleep(c.after)
			began := time.Now()
			must(w.Configure(t.Context(), id, c.change))
			if took := time.Since(began); took != c.takes {
				t.Errorf("change %d took %v", i, took)
			}
		}
	})
}

// Without the wait these calls would not overlap, and all succeed. With it they must too.
func TestCallsThatWaitTogetherAllSucceed(t *testing.T) {
	for _, gap := range []time.Duration{10 * time.Millisecond, 130 * time.Millisecond, 450 * time.Millisecond} {
		simtime.Test(t, func(t *testing.T) {
			w := newWide(t)
			var calls sync.WaitGroup
			for i := range 30 {
				ctx := clocktest.Arrive(t.Context(), []string{"", "", "", "", fmt.Sprint(i)}[i%5])
				calls.Go(func() {
					began := time.Now()
					if err := resize(ctx, w.Client, 2<<(i%3)); err != nil || time.Since(began) > idempotency.RepeatAfter {
						t.Errorf("with gaps of %v, call %d took %v: %v", gap, i, time.Since(began), err)
					}
				})
				time.Sleep(gap)
			}
			calls.Wait()
		})
	}
}

func TestASlowCallIsNotOvertakenByTheEndOfAnothersWait(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w, slow := newWide(t), clocktest.Arrive(t.Context(), "")
		must(0, resize(t.Context(), w.Client, 2))
		must(0, resize(t.Context(), w.Client, 4))
		must(w.Configure(slow, id, Change{Retention: new(time.Hour)}))
	})
}

// SC3. Another caller's change is under way while the repeat is answered, and so does not wait for that. A later
// call finds nothing left to change. The first try wakes before that call has ended or after, and may pause again.
func TestACallThatFindsItsJobDoneIsNotUndone(t *testing.T) {
	for _, wakesAfter := range []time.Duration{0, 500 * time.Millisecond} {
		for _, laterAfter := range []time.Duration{100 * time.Millisecond, 2500 * time.Millisecond} {
			for step, stopped := 0, true; stopped; step++ {
				simtime.Test(t, func(t *testing.T) {
					w, ctx, wake := newWide(t), t.Context(), make(chan struct{})
					var calls sync.WaitGroup
					must(0, resize(ctx, w.Client, 2))
					calls.Go(func() { must(0, resize(clocktest.Arrive(ctx, "other"), w.Client, 8)) })
					time.Sleep(1900 * time.Millisecond)
					first := context.WithValue(clocktest.Arrive(ctx, ""), firstNodeKey{}, true)
					must(0, resize(ctx, w.Client, 2))
					calls.Wait()

					var steps atomic.Int32
					w.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
						if ctx.Value(firstNodeKey{}) != nil && !c.Done && int(steps.Add(1)) > step {
							<-wake
						}
						return nil
					})
					calls.Go(func() { time.Sleep(wakesAfter); _ = resize(first, w.first, 2) })
					time.Sleep(laterAfter)
					must(0, resize(clocktest.Arrive(ctx, "later"), w.Client, 8))
					close(wake)
					calls.Wait()
					stopped = int(steps.Load()) > step
					if got := must(w.Converge(ctx, id)).Route.To; got != 8 {
						t.Errorf("a first try that paused at step %d has left %d partitions", step, got)
					}
				})
			}
		}
	}
}

// KN12. Another caller's change is under way while the repeat is answered. The first try wakes just before that lands, or after.
func TestAChangeThatOverlappedARepeatIsNotUndone(t *testing.T) {
	for _, wakesAfter := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond} {
		for step, stopped := 0, true; stopped; step++ {
			simtime.Test(t, func(t *testing.T) {
				w, ctx := newWide(t), t.Context()
				var other sync.WaitGroup
				must(0, resize(ctx, w.Client, 2))
				other.Go(func() { must(0, resize(clocktest.Arrive(ctx, "other"), w.Client, 8)) })
				time.Sleep(1900 * time.Millisecond)
				first := context.WithValue(clocktest.Arrive(ctx, ""), firstNodeKey{}, true)
				must(0, resize(ctx, w.Client, 2))
				var steps atomic.Int32
				w.logs.SetHook(func(ctx context.Context, c logtest.Call) error {
					if ctx.Value(firstNodeKey{}) != nil && !c.Done && int(steps.Add(1)) == step+1 {
						time.Sleep(200 * time.Millisecond)
					}
					return nil
				})
				time.Sleep(wakesAfter)
				_ = resize(first, w.first, 2)
				other.Wait()
				stopped = int(steps.Load()) > step
				if got := must(w.Converge(ctx, id)).Route.To; got != 8 {
					t.Errorf("a first try that woke after %v and paused at step %d has left %d partitions", wakesAfter, step, got)
				}
			})
		}
	}
}
