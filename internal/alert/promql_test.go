package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/access"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/control"
	"github.com/lanternwatch/shardlog/internal/query"
	"github.com/lanternwatch/shardlog/internal/rules"
)

func series(v float64, pairs ...string) []value.Value {
	return SeriesRow(labels.FromStrings(pairs...), v)
}

func TestASeriesIsAnAlert(t *testing.T) {
	d := Definition{
		PromQL: "x", Labels: map[string]string{"of": "{{ $labels.__name__ }}"},
		Annotations: map[string]string{"a": "{{ $labels.__name__ }} {{ $labels.value }} {{ $value }} {{ $value | humanize }}"},
	}
	for v, want := range map[float64]string{
		1234567: `{"value":1234567} up v 1234567 1.235M`, 1e-9: `{"value":1e-9} up v 1e-9 1n`,
		math.Inf(1): `{} up v +Inf +Inf`, math.Inf(-1): `{} up v -Inf -Inf`, math.NaN(): `{} up v NaN NaN`,
	} {
		alerts, err := observed(t, d, "", series(v, "__name__", "up", "value", "v", "job", `a"b`))
		if err != nil {
			t.Fatal(err)
		}
		change := rules.Change{Labels: alerts[0].Labels, Values: alerts[0].Values}
		set := rules.ChangeSet{Annotations: notify.MarkTemplates(encodeObject(d.Annotations)), Changes: []rules.Change{change}}
		var sent struct {
			Labels, Values json.RawMessage
			Annotations    map[string]string
		}
		if err := json.Unmarshal(notify.Messages(new(rules.Rule), []rules.ChangeSet{set})[0].JSON(""), &sent); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%s %s", sent.Values, sent.Annotations["a"]); got != want || string(sent.Labels) != `{"job":"a\"b","of":"up","value":"v"}` {
			t.Errorf("%v: got %s with %s, want %s", v, got, sent.Labels, want)
		}
	}
}

func TestAnswersThatARuleInPromQLCannotUse(t *testing.T) {
	a, b := series(1, "__name__", "a", "user", "secret"), series(1, "__name__", "b", "user", "secret")
	for limit, want := range []string{"the metric's name", `"limit" is 1`} {
		_, err := observed(t, Definition{PromQL: "x", Limit: limit}, "", a, b)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestTheKeysOfARuleInPromQL(t *testing.T) {
	for want, d := range map[string]Definition{
		"either": {SQL: "SELECT 1", PromQL: "x"}, "only a rule": {SQL: "SELECT 1", Dataset: "d"}, "dataset name": {PromQL: "x", Dataset: "No"},
		"query_offset": {PromQL: "x", QueryOffset: "-1s"}, "keep_firing_for": {PromQL: "x", KeepFiringFor: "soon"}, "limit": {PromQL: "x", Limit: -1},
	} {
		if _, err := d.normalized("r"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// USR1. A stored rule without the key has the default too.
func TestARuleInPromQLAllowsForLateSamplesUnlessItSaysOtherwise(t *testing.T) {
	for written, want := range map[string]time.Duration{"": 15 * time.Second, "0s": 0, "1m": time.Minute} {
		d, _ := Definition{PromQL: "x", QueryOffset: written}.normalized("r")
		s, _ := parseSchedule(string(encode(d)))
		now := time.Now()
		e := &Evaluator{cfg: Config{PromQL: func(_ context.Context, _ query.Tenant, _ string, at time.Time, _ query.SampleRequest) (*query.Answer, error) {
			if got := now.Sub(at); got != want {
				t.Errorf("with %q it is evaluated %v before now", written, got)
			}
			return new(query.Answer), nil
		}}}
		if _, err := e.query(t.Context(), control.Tenant{}, s, round{now: logtypes.TimeOf(now)}, 0); err != nil {
			t.Error(err)
		}
	}
}

// VAL4. The first node stands for an earlier build, which has no default offset.
func TestAnUpgradeTakesNoRuleBackInTime(t *testing.T) {
	withClusterAt(t, version.V4, 1, 1, func(c *simCluster) {
		broke := time.Now().Add(time.Minute)
		var lag atomic.Int64
		start := func(ahead time.Duration) {
			c.node("query-0").destroy()
			c.start("query-0", func(cfg *Config) {
				cfg.PromQL = func(_ context.Context, _ query.Tenant, _ string, at time.Time, _ query.SampleRequest) (*query.Answer, error) {
					lag.Store(int64(time.Since(at)))
					return &query.Answer{Rows: [][]value.Value{series(1, "host", map[bool]string{false: "a", true: "b"}[at.Add(ahead).After(broke)])}}, nil
				}
			})
		}
		start(DefaultQueryOffset)
		c.addRuleAs(`{"promql": "x", "dataset": "d", "every": "1s", "for": "0s"}`)
		time.Sleep(time.Until(broke) + 3*time.Second)
		start(0)
		time.Sleep(time.Minute)
		if fired, ended := c.audience.countHooked("firing"), c.audience.countHooked("resolved"); fired != 2 || ended != 1 {
			c.t.Errorf("one alert followed another, and %d fired and %d resolved", fired, ended)
		}
		if got := time.Duration(lag.Load()); got != DefaultQueryOffset {
			c.t.Errorf("the offset has become %v", got)
		}
	})
}

func TestTheDefaultOffsetTakesNoWindowPastAnExpiry(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	e := &Evaluator{cfg: Config{PromQL: func(_ context.Context, _ query.Tenant, _ string, at time.Time, _ query.SampleRequest) (*query.Answer, error) {
		start := at.Truncate(time.Millisecond).Add(time.Millisecond - day)
		return &query.Answer{Windows: map[string]query.Window{"m": {Start: start, Retention: day, ExpiredBefore: now.Add(-day - 5*time.Second)}}}, nil
	}}}
	answer, err := e.querySeries(t.Context(), query.Tenant{}, promQuery{dataset: "m", offset: DefaultQueryOffset}, round{now: logtypes.TimeOf(now)}, 0)
	if err != nil || answer.Windows["m"].ReachesExpired() || checkWindows(answer) != nil || now.Sub(answer.Now).Round(time.Second) != 5*time.Second {
		t.Errorf("got %+v, %v", answer, err)
	}
}

func TestPromQLStaysWithinATokensDatasets(t *testing.T) {
	onMetrics, _ := Definition{PromQL: "x"}.normalized("r")
	onOther, _ := Definition{PromQL: "x", Dataset: "other"}.normalized("r")
	moved := onOther
	moved.FormerlyRead = onMetrics.formerlyRead(onOther)
	other := access.Datasets{"other"}
	if onMetrics.existsFor(other) || !onOther.existsFor(other) || moved.existsFor(other) {
		t.Errorf("the rules exist: %v, %v and %v", onMetrics.existsFor(other), onOther.existsFor(other), moved.existsFor(other))
	}
	for panel, want := range map[string]bool{`{"promql": "x"}`: false, `{"promql": "x", "dataset": ""}`: false, `{"promql": "x", "dataset": "other"}`: true} {
		if dashboardExistsFor(`{"panels": [`+panel+`]}`, other) != want {
			t.Errorf("%s exists: %v", panel, !want)
		}
	}
}

func TestKeepFiringFor(t *testing.T) {
	// Each character is a minute: whether the series is there, and what changes.
	const present = "xx..x......x.x"
	start := time.Now().Add(-time.Duration(len(present)-1) * time.Minute)
	minuteOf := func(at time.Time) int { return int(at.Sub(start).Round(time.Minute) / time.Minute) }
	replay := Replay{Ask: func(_ context.Context, now time.Time) (*query.Answer, error) {
		if present[minuteOf(now)] == 'x' {
			return &query.Answer{Rows: [][]value.Value{series(1, "job", "a")}}, nil
		}
		return new(query.Answer), nil
	}}
	for hold, want := range map[string]string{"0s": "F       R  F  ", "1m": " F      R     "} {
		r := replay
		d := Definition{PromQL: "x", For: hold, KeepFiringFor: "3m"}
		if err := r.Run(t.Context(), d, time.Duration(len(present)-1)*time.Minute, 100); err != nil {
			t.Fatal(err)
		}
		got := []byte(strings.Repeat(" ", len(present)))
		for _, m := range r.Changes {
			got[minuteOf(m.Happened().Std())] = map[bool]byte{false: 'F', true: 'R'}[m.IsEnd()]
		}
		if string(got) != want {
			t.Errorf("for %s: got %q, want %q", hold, got, want)
		}
	}
}

func TestAnAlertIsNotKeptPastAnErasureOrALimit(t *testing.T) {
	s := &schedule{keepFiringFor: time.Hour}
	before := []rules.Alert{{Labels: `{"a":"1"}`, Firing: true, Since: 10}, {Labels: `{"a":"2"}`, Firing: true, Since: 20}}
	for _, c := range []struct {
		seenAfter logtypes.Time
		maxAlerts int
		want      string
	}{{0, 5, "2 10"}, {15, 5, "1 20"}, {20, 5, "0 30"}, {0, 1, "1 10"}} {
		answer := &wholeAnswer{now: 30}
		s.keepFiring(answer, before, watch{seenAfter: c.seenAfter}, c.maxAlerts)
		if got := fmt.Sprint(len(answer.alerts), int64(answer.confirmed())); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
