package control

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func putLimits(limits quota.Change) func(context.Context, *Admin) error {
	return func(ctx context.Context, a *Admin) error {
		_, err := a.PutTenant(ctx, "acme", limits)
		return err
	}
}

// NT2. The first try waits in a socket, but only until its repeat and a later call have been answered.
func TestAFirstTryThatWasHardlyHeldUpUndoesNoLaterCall(t *testing.T) {
	add := func(ctx context.Context, a *Admin) error { return a.AddMember(ctx, logNode("d")) }
	drain := func(ctx context.Context, a *Admin) error { return a.Retire(ctx, "d", Draining) }
	drop := func(ctx context.Context, a *Admin) error { return a.DropTenant(ctx, "acme") }
	for i, pair := range [][2]func(context.Context, *Admin) error{
		{putLimits(quota.Change{quota.Datasets: 1}), putLimits(quota.Change{quota.Datasets: 2})}, {putLimits(nil), drop}, {drain, add}, {add, drain},
	} {
		for _, key := range []string{"", "key"} {
			simtime.Test(t, func(t *testing.T) {
				ctx, a, call, later := t.Context(), datingAdmin(t, newLog(), 0), pair[0], pair[1]
				state := func() string {
					wantCode(t, a.view.Sync(ctx), "")
					return string(encode([]any{a.view.Tenants(), a.view.Members()}))
				}
				wantCode(t, add(ctx, a), "")
				time.Sleep(idempotency.RepeatAfter)
				first := clocktest.Arrive(ctx, "")
				wantCode(t, call(ctx, a), "")
				wantCode(t, later(clocktest.Arrive(ctx, key), a), "")
				before := state()
				_ = call(first, a)
				if after := state(); after != before {
					t.Errorf("call %d, before one with key %q, turned %v into %v", i, key, before, after)
				}
			})
		}
	}
}

func TestCallsOnOtherLimitsDoNotWait(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, began := datingAdmin(t, newLog(), 0), time.Now()
		for _, limits := range []quota.Change{nil, {quota.Datasets: 1}, {quota.Datasets: 1}, {quota.Dashboards: 1}, nil} {
			wantCode(t, putLimits(limits)(t.Context(), a), "")
		}
		if time.Since(began) > 0 {
			t.Errorf("they took %v", time.Since(began))
		}
	})
}

func TestCallsThatWaitAreNotRefusedForIt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), datingAdmin(t, newLog(), 0)
		var calls sync.WaitGroup
		wantCode(t, a.AddMember(ctx, logNode("d")), "")
		calls.Go(func() { wantCode(t, a.Retire(ctx, "d", Draining), "") })
		for i := range int64(30) {
			calls.Go(func() { wantCode(t, putLimits(quota.Change{quota.Datasets: 1 + i%3})(ctx, a), "") })
			time.Sleep(100 * time.Millisecond)
			if i == 5 {
				wantCode(t, a.AddMember(ctx, logNode("e")), "")
			}
		}
		calls.Wait()
	})
}

// SC3. Another caller's change is under way while the repeat is answered, and a later call finds nothing left to change.
func TestACallThatFindsItsJobDoneIsNotUndone(t *testing.T) {
	add := func(ctx context.Context, a *Admin) error { return a.AddMember(ctx, logNode("d")) }
	drain := func(ctx context.Context, a *Admin) error { return a.Retire(ctx, "d", Draining) }
	for i, pair := range [][2]func(context.Context, *Admin) error{
		{putLimits(quota.Change{quota.Datasets: 1}), putLimits(quota.Change{quota.Datasets: 2})}, {add, drain},
	} {
		simtime.Test(t, func(t *testing.T) {
			ctx, a, call, other := t.Context(), datingAdmin(t, newLog(), 0), pair[0], pair[1]
			state := func() string {
				wantCode(t, a.view.Sync(ctx), "")
				return string(encode([]any{a.view.Tenants(), a.view.Members()}))
			}
			var calls sync.WaitGroup
			wantCode(t, call(ctx, a), "")
			calls.Go(func() { wantCode(t, other(clocktest.Arrive(ctx, "other"), a), "") })
			time.Sleep(1900 * time.Millisecond)
			first := clocktest.Arrive(ctx, "")
			wantCode(t, call(ctx, a), "")
			calls.Wait()
			want := state()
			calls.Go(func() { time.Sleep(500 * time.Millisecond); _ = call(first, a) })
			wantCode(t, other(clocktest.Arrive(ctx, "later"), a), "")
			calls.Wait()
			if got := state(); got != want {
				t.Errorf("call %d turned %v into %v", i, want, got)
			}
		})
	}
}

// KN12.
func TestAChangeThatOverlappedARepeatIsNotUndone(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a, call := t.Context(), datingAdmin(t, newLog(), 0), putLimits(quota.Change{quota.Datasets: 1})
		var other sync.WaitGroup
		wantCode(t, call(ctx, a), "")
		other.Go(func() { wantCode(t, putLimits(quota.Change{quota.Datasets: 2})(clocktest.Arrive(ctx, "other"), a), "") })
		time.Sleep(1900 * time.Millisecond)
		first := clocktest.Arrive(ctx, "")
		wantCode(t, call(ctx, a), "")
		other.Wait()
		_ = call(first, a)
		wantCode(t, a.view.Sync(ctx), "")
		if got := a.view.Tenants()[0].Limits[quota.Datasets]; got != 2 {
			t.Errorf("the first try has left the limit at %d", got)
		}
	})
}
