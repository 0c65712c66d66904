package alert

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/cluster"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// oneRow answers every query with a row.
type oneRow struct{ Queries }

func (oneRow) Query(context.Context, query.Tenant, query.Request) (*query.Answer, error) {
	return &query.Answer{Columns: []query.Column{{Name: "n"}}, Rows: [][]value.Value{{value.Int(1)}}}, nil
}

// pausingLog holds up the caller that has just read that a rule has an alert, once.
type pausingLog struct {
	log.Log
	pause func()
}

func (l pausingLog) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	answer, position, err := l.Log.Inspect(ctx, s, question)
	q := rules.AskRules{}
	if _, asking := shard.AskRules(ctx, l.Log, s, &q); asking == nil && len(q.Rules) > 0 && len(q.Rules[0].Alerts) > 0 {
		l.pause()
	}
	return answer, position, err
}

// newEvaluatedRule returns a rule of the tenant t that is yet to be put.
func newEvaluatedRule(t *testing.T) sendingRule {
	ctx, quiet := t.Context(), slog.New(slog.DiscardHandler)
	view := control.NewView(logtest.New(func(logtypes.Shard) log.Machine { return control.NewMachine() }), []cluster.Member{{Name: "q", Role: cluster.Query}}, quiet)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { view.Run(ctx, control.Watchers{}) })
	tenant, err := control.NewAdmin(view, 1).PutTenant(ctx, "t", nil)
	if err != nil {
		t.Fatal(err)
	}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 1}, s) })
	e := &Evaluator{cfg: Config{Log: logs, View: view, Queries: oneRow{}}, clock: clock{trueClock{}}, logger: quiet}
	e.metrics = newMetrics(e, prometheus.NewRegistry())
	r := sendingRule{newRunner(ctx, &directory{evaluator: e}, rules.ID{Tenant: tenant.ID, Name: "r"}), t, logs}
	r.rule, r.due, r.overdue = new(rules.Rule), time.NewTimer(0), time.NewTimer(0)
	return r
}

// SN4. The only evaluator is paused for an hour, just after it has recorded that an alert is pending.
func TestAPauseAtTheEndOfAnEvaluationIsAGap(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		r := newEvaluatedRule(t)
		e, logs := r.directory.evaluator, r.log
		r.add(&rules.PutRule{Rule: r.id, TenantName: "t", Seen: 1 << 40, Definition: `{"sql": "SELECT 1", "every": "10s", "for": "5m"}`})

		e.cfg.Log = pausingLog{logs, sync.OnceFunc(func() { time.Sleep(time.Hour) })}
		for range 3 {
			r.directory.decided = time.Now()
			r.run()
			time.Sleep(time.Second)
		}
		if alerts := r.converged().Alerts; len(alerts) != 1 || alerts[0].Firing {
			t.Errorf("got %+v, want one that is pending: the hour without an answer does not count", alerts)
		}
	})
}

// counting answers with one more each time.
type counting struct {
	Queries
	n int64
}

func (c *counting) Query(context.Context, query.Tenant, query.Request) (*query.Answer, error) {
	c.n++
	return &query.Answer{Columns: []query.Column{{Name: "n"}}, Rows: [][]value.Value{{value.Int(c.n)}}}, nil
}

// PAG14.
func TestAPausedRulesFiguresOutlastItsEvaluator(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		r := newEvaluatedRule(t)
		r.directory.evaluator.cfg.Queries = new(counting)
		r.add(&rules.PutRule{Rule: r.id, TenantName: "t", Seen: 1 << 40, Definition: plainRule})
		for range 3 {
			time.Sleep(time.Second)
			r.directory.decided = time.Now()
			r.run()
		}
		before, _ := r.report()
		rule := r.add(&rules.PutRule{Rule: r.id, TenantName: "t", Seen: 1 << 40, Definition: `{"sql": "SELECT 3", "every": "1s", "for": "0s", "paused": true}`})
		after := newReport(rule, nil, "")
		if string(after.Alerts[0].Values) != `{"n":3}` || !after.EvaluatedAt.Equal(*before.EvaluatedAt) {
			t.Errorf("from the log alone it is %s", encode(after))
		}
		if rule.Seq != 1 || rule.Alerts[0].Values != `{"n":1}` {
			t.Errorf("the alert is no longer as it fired: %+v", rule)
		}
	})
}
