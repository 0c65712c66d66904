package alert

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Rules are written by the same steps as dashboards.
func TestALateDeleteSparesALaterDefinition(t *testing.T) {
	for _, key := range []string{"", "key"} {
		simtime.Test(t, func(t *testing.T) {
			ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
			s := Store{
				Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
				Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
			}
			expect := func(err error, code apierr.Code) {
				t.Helper()
				if code == "" && err != nil || code != "" && !apierr.Is(err, code) {
					t.Fatalf("with key %q got %v, want %q", key, err, code)
				}
			}
			expect(s.DeleteDashboard(ctx, tenant, "d"), apierr.NotFound)
			expect(s.PutDashboard(ctx, tenant, "d", []byte("{}")), "")
			late, want := clocktest.Arrive(ctx, key), apierr.Code("")
			if key == "" {
				time.Sleep(2 * time.Second)
				want = apierr.Unavailable
			}
			expect(s.DeleteDashboard(clocktest.Arrive(ctx, key), tenant, "d"), "")
			expect(s.PutDashboard(ctx, tenant, "d", []byte("{}")), "")
			expect(s.DeleteDashboard(late, tenant, "d"), want)
			_, err := s.Dashboard(ctx, tenant, "d")
			expect(err, "")
		})
	}
}

// NT2. The repeat and a later call come in the instant that the first try arrived.
func TestAPromptRepeatWithoutAKeySparesALaterDefinition(t *testing.T) {
	for _, first := range []string{"", `{"a":1}`} { // an empty one deletes
		simtime.Test(t, func(t *testing.T) {
			ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
			s := Store{
				Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
				Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
			}
			late := clocktest.Arrive(ctx, "")
			for _, document := range []string{"{}", first, "{}"} {
				if err := s.setDashboard(ctx, tenant, "d", document, nil); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(10 * time.Second)
			refusal := s.setDashboard(late, tenant, "d", first, nil)
			if document, err := s.Dashboard(ctx, tenant, "d"); string(document) != "{}" || !apierr.Is(refusal, apierr.Unavailable) {
				t.Errorf("the first try got %v, and left %s, %v", refusal, document, err)
			}
		})
	}
}

// NT2. The first try waits in a socket, but only until its repeat and a later call have been answered.
func TestAFirstTryThatWasHardlyHeldUpSparesALaterDefinition(t *testing.T) {
	for _, first := range []string{"", `{"a":1}`} { // an empty one deletes
		for _, key := range []string{"", "key"} {
			simtime.Test(t, func(t *testing.T) {
				ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
				s := Store{
					Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
					Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
				}
				late, began := clocktest.Arrive(ctx, ""), time.Now()
				err := errors.Join(s.setDashboard(ctx, tenant, "d", first, nil), s.setDashboard(ctx, tenant, "d", first, nil), s.setDashboard(ctx, tenant, "other", "{}", nil))
				if err != nil || time.Since(began) > 0 {
					t.Fatalf("calls that need not wait took %v: %v", time.Since(began), err)
				}
				if err := s.setDashboard(clocktest.Arrive(ctx, key), tenant, "d", "{}", nil); err != nil {
					t.Fatal(err)
				}
				refusal := s.setDashboard(late, tenant, "d", first, nil)
				if document, err := s.Dashboard(ctx, tenant, "d"); string(document) != "{}" || !apierr.Is(refusal, apierr.Unavailable) {
					t.Errorf("the first try got %v, and left %s, %v", refusal, document, err)
				}
			})
		}
	}
}

// SC3. Another caller's change is under way while the repeat is answered, and a later call finds nothing left to change.
func TestADefinitionThatIsFoundInPlaceIsNotUndone(t *testing.T) {
	for _, other := range []string{"", `{"a":1}`} { // an empty one deletes
		simtime.Test(t, func(t *testing.T) {
			ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
			s := Store{
				Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
				Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
			}
			result := make(chan error)
			err := s.setDashboard(ctx, tenant, "d", "{}", nil)
			go func() { result <- s.setDashboard(clocktest.Arrive(ctx, "other"), tenant, "d", other, nil) }()
			time.Sleep(1900 * time.Millisecond)
			first := clocktest.Arrive(ctx, "")
			err = errors.Join(err, s.setDashboard(ctx, tenant, "d", "{}", nil), <-result)
			go func() { time.Sleep(500 * time.Millisecond); result <- s.setDashboard(first, tenant, "d", "{}", nil) }()
			err = errors.Join(err, s.setDashboard(clocktest.Arrive(ctx, "later"), tenant, "d", other, nil))
			<-result
			if document, _ := s.Dashboard(ctx, tenant, "d"); string(document) != other || err != nil {
				t.Errorf("the first try has left %s: %v", document, err)
			}
		})
	}
}

func TestACallThatWasDatedFarAheadKeepsNoDefinitionOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
		s := Store{
			Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
			Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
		}
		ahead := logtypes.TimeOf(time.Now().AddDate(1, 0, 0))
		call := shard.NewCall(idempotency.Date{Earliest: ahead, Latest: ahead, Life: time.Minute}, tenant.Tenant.ID, "dashboard", "d", "", "")
		if _, err := s.Log.Append(ctx, 0, shard.Encode(&shard.NoteCall{Call: call})); err != nil {
			t.Fatal(err)
		}
		if err := s.PutDashboard(ctx, tenant, "d", []byte("{}")); err != nil {
			t.Error(err)
		}
	})
}

// NW4.
func TestARepeatedDefinitionIsNotRefusedByAQuota(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
		tenant.Tenant.Limits[quota.Dashboards] = 1
		s := Store{
			Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
			Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil },
		}
		put := func(name, key string) error {
			return s.PutDashboard(clocktest.Arrive(ctx, key), tenant, name, []byte("{}"))
		}
		if err := errors.Join(put("a", "key"), s.DeleteDashboard(ctx, tenant, "a"), put("b", "key")); err != nil {
			t.Fatal(err)
		}
		if repeat, other := put("a", "key"), put("a", "other"); repeat != nil || !apierr.Is(other, apierr.QuotaExceeded) {
			t.Errorf("the repeat got %v, and another call %v", repeat, other)
		}
	})
}

// LED4.
func TestALoweredSizeLimitRefusesNoRepeat(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		by, layout := control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
		s := Store{
			Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
			Layout: layout, Clock: clocktest.Run(t, 0), Peers: NewPeers(nil, nil), ClusterVersion: version.Latest, Charge: func(control.Tenant) error { return nil },
		}
		put := func(key string) (rule, dashboard error) {
			_, rule = s.PutRule(clocktest.Arrive(t.Context(), key), by, "r", Definition{SQL: "SELECT 1 FROM logs", Paused: true}, false)
			return rule, s.PutDashboard(clocktest.Arrive(t.Context(), key), by, "d", []byte("{}"))
		}
		for _, most := range []int64{0, 1} {
			by.Tenant.Limits = quota.Limits{quota.AlertRuleBytes: most, quota.DashboardBytes: most}
			if err := errors.Join(put("key")); err != nil {
				t.Fatal(err)
			}
		}
		if rule, dashboard := put("other"); !apierr.Is(rule, apierr.QuotaExceeded) || !apierr.Is(dashboard, apierr.QuotaExceeded) {
			t.Errorf("new calls got %v and %v", rule, dashboard)
		}
	})
}

func TestACallThatChangesNothingIsCharged(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		layout := shard.Layout{Shards: 1}
		s := Store{
			Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
			Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return apierr.New(apierr.OverLimit, "too many") },
		}
		if err := s.DeleteDashboard(t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, "none"); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("past the tenant's rate: %v", err)
		}
	})
}

func TestNoDeleteOfADefinitionStrikesAfterItsRepeatWasRefused(t *testing.T) {
	for _, key := range []string{"", "key"} {
		simtime.Test(t, func(t *testing.T) {
			ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
			var limit error
			s := Store{
				Log:    logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) }),
				Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return limit },
			}
			if err := s.PutDashboard(ctx, tenant, "d", []byte("{}")); err != nil {
				t.Fatal(err)
			}
			first := clocktest.Arrive(ctx, key)
			limit = apierr.New(apierr.OverLimit, "too many")
			refusal := s.DeleteDashboard(clocktest.Arrive(ctx, key), tenant, "d")
			limit = nil
			if err := s.DeleteDashboard(first, tenant, "d"); !apierr.Is(refusal, apierr.OverLimit) || !apierr.Is(err, apierr.Unavailable) {
				t.Errorf("with key %q the repeat got %v, and then the first try %v", key, refusal, err)
			}
		})
	}
}

// KN12. The first try wakes before another caller's change lands, and pauses until after that.
func TestADefinitionThatOverlappedARepeatIsNotUndone(t *testing.T) {
	type firstTry struct{}
	for step := range 8 {
		simtime.Test(t, func(t *testing.T) {
			ctx, tenant, layout := t.Context(), control.Grant{Tenant: control.Tenant{ID: 1}}, shard.Layout{Shards: 1}
			logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
			s := Store{Log: logs, Layout: layout, Clock: clocktest.Run(t, 0), Charge: func(control.Tenant) error { return nil }}
			result, steps := make(chan error, 1), 0
			logs.SetHook(func(ctx context.Context, c logtest.Call) error {
				if ctx.Value(firstTry{}) != nil && !c.Done {
					if steps == step {
						time.Sleep(500 * time.Millisecond)
					}
					steps++
				}
				return nil
			})
			err := s.setDashboard(ctx, tenant, "d", "{}", nil)
			go func() { result <- s.setDashboard(clocktest.Arrive(ctx, "other"), tenant, "d", `{"a":1}`, nil) }()
			time.Sleep(1900 * time.Millisecond)
			first := context.WithValue(clocktest.Arrive(ctx, ""), firstTry{}, true)
			err = errors.Join(err, s.setDashboard(ctx, tenant, "d", "{}", nil))
			_ = s.setDashboard(first, tenant, "d", "{}", nil)
			err = errors.Join(err, <-result)
			if document, _ := s.Dashboard(ctx, tenant, "d"); string(document) != `{"a":1}` || err != nil {
				t.Errorf("a first try that paused at step %d has left %s: %v", step, document, err)
			}
		})
	}
}
