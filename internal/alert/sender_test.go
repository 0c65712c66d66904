package alert

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/disk"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type trueClock struct{}

func (trueClock) Now(context.Context) (logtypes.Time, error) { return logtypes.TimeOf(time.Now()), nil }
func (trueClock) Estimate() time.Time                        { return time.Now() }

// A sendingRule has senders, and evaluates nothing. Its calls are all taken, or all fail.
type sendingRule struct {
	*runner
	t   *testing.T
	log *logtest.Log
}

var manager = rules.Address{Type: notify.Alertmanager, URL: "nowhere://"}

func newSendingRule(t *testing.T, taken bool) sendingRule {
	l := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 1}, s) })
	return newSendingRuleOn(t, l, trueClock{}, taken)
}

func newSendingRuleOn(t *testing.T, l *logtest.Log, c Clock, taken bool) sendingRule {
	e := &Evaluator{cfg: Config{Log: l, Notifier: notify.NewClient(new(notify.Policy))}, clock: clock{c}, logger: slog.New(slog.DiscardHandler)}
	e.ctx, e.metrics = t.Context(), newMetrics(e, prometheus.NewRegistry())
	e.cfg.View = control.NewView(nil, nil, e.logger)
	dir, err := disk.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	e.cfg.Dir, e.cfg.Layout = dir, shard.Layout{Shards: 1}
	t.Cleanup(synctest.Wait) // for the last write
	if taken {
		e.cfg.Notifier = notify.NewClientOver(new(postOnly))
	}
	r := sendingRule{newRunner(t.Context(), &directory{evaluator: e}, rules.ID{Tenant: 1, Name: "r"}), t, l}
	r.rule, r.due, r.overdue = new(rules.Rule), time.NewTimer(0), time.NewTimer(0)
	r.put(`{"sql": "SELECT 1", "every": "1s", "for": "0s"}`, manager)
	return r
}

// add returns the rule as it is once the senders have done what they can.
func (r sendingRule) add(record rules.Record) *rules.Rule {
	r.t.Helper()
	if outcome, err := r.directory.evaluator.append(r.ctx, 0, record); err != nil || outcome != shard.Applied {
		r.t.Fatal(outcome, err)
	}
	return r.converged()
}

func (r sendingRule) converged() *rules.Rule {
	q := rules.AskRule{ID: r.id}
	for range 2 {
		if err := r.read(r.ctx, &q); err != nil {
			r.t.Fatal(err)
		}
		synctest.Wait()
	}
	return q.Rule
}

func (r sendingRule) put(definition string, addresses ...rules.Address) *rules.Rule {
	return r.add(&rules.PutRule{Rule: r.id, Seen: 1 << 40, Definition: definition, Addresses: addresses, WithStarts: true})
}

func (r sendingRule) evaluate(fire []rules.Alert, gone ...string) *rules.Rule {
	now := logtypes.TimeOf(time.Now())
	return r.add(&rules.Evaluation{Rule: r.id, Version: r.recorded().Version, Now: now, Deadline: now.Add(time.Second), Set: fire, Gone: gone, MaxBytes: 1 << 30, WithStarts: true})
}

func (r sendingRule) calls(outcome string) float64 {
	var m dto.Metric
	_ = r.directory.evaluator.metrics.deliveries.WithLabelValues(notify.Alertmanager, outcome).Write(&m)
	return m.GetCounter().GetValue()
}

var oneAlert = []rules.Alert{{Labels: "{}", Firing: true}}

func TestASenderThatIsCutOffFromTheLogStopsCalling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSendingRule(t, false)
		r.evaluate(oneAlert)
		var cutOff atomic.Bool
		cutOff.Store(true)
		r.log.SetHook(func(context.Context, logtest.Call) error {
			if cutOff.Load() {
				return log.ErrUnavailable
			}
			return nil
		})
		time.Sleep(readingLasts + time.Second)
		before := r.calls("failed")
		time.Sleep(time.Hour)
		if after := r.calls("failed"); before == 0 || after != before {
			t.Fatalf("it made %v calls on its reading, and %v more", before, after-before)
		}
		cutOff.Store(false)
		time.Sleep(2 * pollEvery)
		if r.calls("failed") == before {
			t.Fatal("it did not call again")
		}
	})
}

func TestAlertsAreRepeatedWhileTheLogTakesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSendingRule(t, true)
		r.evaluate(oneAlert)
		r.log.SetHook(func(ctx context.Context, call logtest.Call) error {
			if call.Method == "Append" {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		for range 200 {
			before := r.calls("taken")
			time.Sleep(20 * time.Second)
			synctest.Wait()
			if r.calls("taken") == before {
				t.Fatal("the alert was not repeated for 20 s")
			}
		}
	})
}

func TestATargetThatReturnsStartsWithTheNextChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSendingRule(t, true)
		r.evaluate(oneAlert)
		r.put(`{"sql": "SELECT 2", "every": "1s", "for": "0s"}`)
		before := r.calls("taken")
		for range 5 {
			r.evaluate(nil, "{}")
			r.evaluate(oneAlert)
		}
		r.put(`{"sql": "SELECT 3", "every": "1s", "for": "0s"}`, manager)
		if calls := r.calls("taken") - before; calls != 1 {
			t.Fatalf("it got %v calls, want only one of what fires", calls)
		}
	})
}
