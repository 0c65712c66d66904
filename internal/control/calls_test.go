package control

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

func datingAdmin(t *testing.T, l log.Log, skew time.Duration) *Admin {
	v := NewView(l, founders, slog.New(slog.DiscardHandler))
	v.Clock = clocktest.Run(t, skew)
	done := make(chan struct{})
	go func() { v.Run(t.Context(), Watchers{}); close(done) }()
	t.Cleanup(func() { <-done })
	return NewAdmin(v, 3)
}

// E1, A8 and C2.
func TestALateFirstTryUndoesNoLaterCall(t *testing.T) {
	put := func(ctx context.Context, a *Admin) error {
		_, err := a.PutTenant(ctx, "acme", quota.Change{})
		return err
	}
	drop := func(ctx context.Context, a *Admin) error { return a.DropTenant(ctx, "acme") }
	add := func(ctx context.Context, a *Admin) error { return a.AddMember(ctx, logNode("d")) }
	drain := func(ctx context.Context, a *Admin) error { return a.Retire(ctx, "d", Draining) }
	for i, pair := range [][2]func(context.Context, *Admin) error{{drop, put}, {put, drop}, {drain, add}, {add, drain}} {
		for _, key := range []string{"", "key"} {
			for _, pause := range []time.Duration{0, 2 * time.Hour} {
				simtime.Test(t, func(t *testing.T) {
					ctx, a, call, undo := t.Context(), datingAdmin(t, newLog(), 0), pair[0], pair[1]
					wantCode(t, put(ctx, a), "")
					wantCode(t, add(ctx, a), "")
					late := clocktest.Arrive(ctx, key)
					if key == "" {
						time.Sleep(2 * time.Second)
					}
					wantCode(t, call(clocktest.Arrive(ctx, key), a), "")
					wantCode(t, undo(ctx, a), "")
					state := func() any {
						wantCode(t, a.view.Sync(ctx), "")
						return string(encode([]any{a.view.Tenants(), a.view.Members()}))
					}
					before := state()
					time.Sleep(pause)
					_ = call(late, a)
					if after := state(); after != before {
						t.Errorf("call %d with key %q turned %v into %v", i, key, before, after)
					}
				})
			}
		}
	}
}

// NT2 and NW1. The stamps stand still, and the first try is paused on its way to the log.
func TestADropOfATenantIsOvertakenByItsRepeatHoweverSoonOrLate(t *testing.T) {
	for _, gap := range []time.Duration{0, 5 * time.Minute} {
		simtime.Test(t, func(t *testing.T) {
			l, stamp := newLog(), time.Now()
			l.SetClock(func() time.Time { return stamp })
			ctx, a := t.Context(), datingAdmin(t, l, 0)
			_, _ = a.PutTenant(ctx, "acme", quota.Change{})
			after, _ := l.Committed(ctx, logtypes.Control)
			first := record{Version: formatVersion, Request: "first", After: after, Op: opDropTenant, Tenant: "acme"}
			wantCode(t, a.date(ctx, &first), "")
			time.Sleep(gap)
			wantCode(t, a.DropTenant(ctx, "acme"), "")
			_, _ = a.PutTenant(ctx, "acme", quota.Change{})
			_, _ = l.Append(ctx, logtypes.Control, encode(first))
			wantCode(t, a.view.Sync(ctx), "")
			if len(a.view.Tenants()) != 1 {
				t.Errorf("with a repeat after %v, the first try dropped the new tenant", gap)
			}
		})
	}
}

// NT2. The repeat and a later call come in the instant that the first try arrived. That is paused for long
// before it reads anything, or for a moment on its way to the log. A script that makes the same calls succeeds.
func TestAPromptRepeatWithoutAKeyUndoesNoLaterCall(t *testing.T) {
	type adminCall = func(context.Context, *Admin) error
	limit := func(n int64) adminCall {
		return func(ctx context.Context, a *Admin) error {
			_, err := a.PutTenant(ctx, "acme", quota.Change{quota.Datasets: n})
			return err
		}
	}
	add := func(ctx context.Context, a *Admin) error { return a.AddMember(ctx, logNode("d")) }
	drain := func(ctx context.Context, a *Admin) error { return a.Retire(ctx, "d", Draining) }
	type firstTry struct{}
	for i, pair := range [][2]adminCall{{limit(1), limit(2)}, {drain, add}, {add, drain}} {
		for pausedAt, pause := range map[string]time.Duration{"Committed": 2 * time.Second, "Append": 0} {
			simtime.Test(t, func(t *testing.T) {
				l, wake, result := newLog(), make(chan struct{}), make(chan error)
				ctx, a, call, undo := t.Context(), datingAdmin(t, l, 0), pair[0], pair[1]
				wantCode(t, add(ctx, a), "")
				wantCode(t, undo(ctx, a), "")
				l.SetHook(func(ctx context.Context, c logtest.Call) error {
					if ctx.Value(firstTry{}) != nil && c.Method == pausedAt && !c.Done {
						<-wake
					}
					return nil
				})
				late := context.WithValue(clocktest.Arrive(ctx, ""), firstTry{}, true)
				go func() {
					time.Sleep(pause)
					result <- call(late, a)
				}()
				synctest.Wait()
				for range 2 {
					wantCode(t, call(ctx, a), "")
					wantCode(t, undo(ctx, a), "")
				}
				close(wake)
				if err := <-result; !apierr.Is(err, apierr.Unavailable) {
					t.Errorf("call %d, paused before %s, got %v", i, pausedAt, err)
				}
			})
		}
	}
}

func TestACallWhoseTwinHasDoneItsJobSucceeds(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a, late := datingAdmin(t, newLog(), 0), clocktest.Arrive(t.Context(), "")
		for _, ctx := range []context.Context{t.Context(), late} {
			_, err := a.PutTenant(ctx, "acme", quota.Change{quota.Datasets: 1})
			wantCode(t, err, "")
			time.Sleep(10 * time.Second)
		}
	})
}

// NQ2. Another caller makes sure, twice a second, that the tenant exists.
func TestADropOfATenantIsNotOvertakenWhileItWaits(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a, result := t.Context(), datingAdmin(t, newLog(), 0), make(chan error, 1)
		for i := range 6 {
			_, err := a.PutTenant(ctx, "acme", quota.Change{})
			wantCode(t, err, "")
			if i == 0 {
				go func() { result <- a.DropTenant(clocktest.Arrive(ctx, ""), "acme") }()
			}
			time.Sleep(450 * time.Millisecond)
		}
		wantCode(t, <-result, "")
	})
}

func TestARestoredClusterTakesNoOldCallForARepeat(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, l := t.Context(), newLog()
		a := datingAdmin(t, l, 0)
		for _, n := range []int64{1, 2} {
			_, err := a.PutTenant(ctx, "acme", quota.Change{quota.Datasets: n})
			wantCode(t, err, "")
		}
		snapshot, _, err := ReadSnapshot(ctx, l)
		wantCode(t, err, "")
		m, err := ForNewCluster(snapshot)
		wantCode(t, err, "")
		a = datingAdmin(t, logtest.New(func(logtypes.Shard) log.Machine { return m }), 0)
		_, err = a.PutTenant(ctx, "acme", quota.Change{quota.Datasets: 1})
		wantCode(t, err, "")
	})
}

// E7.
func TestARepeatIsToldWhatItsFirstTryDid(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), datingAdmin(t, newLog(), 0)
		_, _ = a.PutTenant(ctx, "acme", quota.Change{})
		id, _, err := a.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading})
		wantCode(t, err, "")
		for range 2 {
			wantCode(t, a.RevokeToken(clocktest.Arrive(ctx, "1"), acmeAdmin, id, false), "")
			wantCode(t, a.RevokeToken(clocktest.Arrive(ctx, "2"), acmeAdmin, "mistyped", false), apierr.NotFound)
		}
		for range 2 {
			wantCode(t, a.DropTenant(clocktest.Arrive(ctx, "3"), "acme"), "")
			time.Sleep(time.Hour - time.Minute)
			wantCode(t, a.DropTenant(ctx, "acme"), apierr.NotFound)
		}
	})
}

// NU2.
func TestARepeatedPutOfATenantSucceedsAfterItsDrop(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, a := t.Context(), datingAdmin(t, newLog(), 0)
		for _, dropped := range []apierr.Code{"", apierr.NotFound} {
			_, err := a.PutTenant(clocktest.Arrive(ctx, "1"), "acme", quota.Change{})
			wantCode(t, err, "")
			wantCode(t, a.DropTenant(ctx, "acme"), dropped)
		}
	})
}

func TestATokenLastsItsTimeHoweverFarStampsTrail(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		l := newLog()
		l.SetClock(func() time.Time { return time.Now().Add(-24 * time.Hour) })
		ctx, a := t.Context(), datingAdmin(t, l, -5*time.Hour)
		_, _ = a.PutTenant(ctx, "acme", quota.Change{})
		_, token, err := a.CreateToken(ctx, acmeAdmin, TokenSpec{Rights: reading, Lifetime: time.Minute})
		for _, code := range []apierr.Code{"", apierr.Unauthorized} {
			wantCode(t, err, "")
			time.Sleep(59 * time.Second)
			_, refusal := a.view.Authenticate(ctx, token)
			wantCode(t, refusal, code)
		}
	})
}

// S9.
func TestAKeysContentIsComparedByItsWholeHash(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		a := datingAdmin(t, newLog(), 0)
		for key, isEarlier := range map[string]bool{"old": true, "new": false} {
			r := record{Op: opDropTenant, Tenant: "acme"}
			wantCode(t, a.date(clocktest.Arrive(t.Context(), key), &r), "")
			first, other := r, r
			other.Call.Content = r.Call.Content[:16] + strings.Repeat("0", len(r.Call.Content)-16)
			want := apierr.KeyReused
			if isEarlier {
				first.Call.Content, want = r.Call.Content[:16], apierr.NotFound
			}
			m := NewMachine()
			m.judgeCall(1, r.Call.Latest, first)
			if v := m.judgeCall(2, r.Call.Latest, r); v.Code != apierr.NotFound {
				t.Errorf("the repeat of the %s call got %+v", key, v)
			}
			if v := m.judgeCall(3, r.Call.Latest, other); v.Code != want {
				t.Errorf("after the %s call, content with the same first 64 bits got %+v", key, v)
			}
		}
	})
}
