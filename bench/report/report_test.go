package report

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// run makes a result of 100 s with 200 alerts a second, one of them from a top tenant.
func run(t *testing.T, disturbance string, wait func(second int, cohort Cohort) time.Duration) *Result {
	p := Plan{Warmup: 5, Duration: 100, Generators: 1}
	if disturbance != "" {
		d, err := ParseDisturbance(disturbance)
		if err != nil {
			t.Fatal(err)
		}
		p.Disturbances = append(p.Disturbances, d)
	}
	r := NewResult(p)
	for i := range r.Seconds {
		r.Seconds[i].Waits[Alert][Top].Add(wait(i-p.Warmup, Top))
		for range 199 {
			r.Seconds[i].Waits[Alert][0].Add(wait(i-p.Warmup, 0))
		}
	}
	return r
}

func during(from, to int, wait time.Duration) func(int, Cohort) time.Duration {
	return func(second int, _ Cohort) time.Duration {
		if second >= from && second < to {
			return wait
		}
		return 10 * ms
	}
}

func TestVerdicts(t *testing.T) {
	slowTop := func(_ int, c Cohort) time.Duration { return 10*ms + time.Duration(c)*200*ms }
	for name, c := range map[string]struct {
		disturbance, limit string
		wait               func(int, Cohort) time.Duration
		want               Status
	}{
		"at the limit":         {"", "alert p99<", during(0, 100, 100*ms), Held},
		"just past it":         {"", "alert p99<", during(0, 100, 100*ms+1), Missed},
		"a slow warm-up":       {"", "alert p99<", during(-5, 0, time.Second), Held},
		"slow top tenants":     {"", "alert p99<", slowTop, Missed},
		"refusals are slow":    {"", "alert p99<", during(0, 2, Never), Missed},
		"refusals count":       {"", "answered", during(0, 1, Never), Missed},
		"no requests":          {"", "ack", during(0, 0, 0), Unknown},
		"nothing checked":      {"", "wrong", during(0, 0, 0), Unknown},
		"a fault is excused":   {"kill:log@20s", "alert p99<", during(20, 30, Never), Held},
		"back in time":         {"kill:log@20s", "kill", during(20, 30, Never), Held},
		"back too late":        {"kill:log@20s", "kill", during(20, 31, Never), Missed},
		"trouble that follows": {"pause:log@20s", "pause", during(28, 35, time.Second), Missed},
		"a burst doubles":      {"burst@20s", "burst", during(20, 50, 20*ms), Held},
		"a burst's aftermath":  {"burst@20s", "burst", during(20, 70, 30*ms), Missed},
		"a burst triples":      {"burst@20s", "burst", during(20, 50, 30*ms), Missed},
	} {
		var got Verdict
		for _, v := range run(t, c.disturbance, c.wait).Judge() {
			if strings.HasPrefix(v.Limit, c.limit) {
				got = v
			}
		}
		if got.Status != c.want {
			t.Errorf("%s: got %+v, want %s", name, got, c.want)
		}
	}
}

func TestSteadyGrowthIsNotLevel(t *testing.T) {
	for name, c := range map[string]struct {
		warmup int
		at     func(second float64) float64
		want   Status
	}{
		"growth from zero":          {60, func(s float64) float64 { return s }, Missed},
		"after a long warm-up":      {600, func(s float64) float64 { return s }, Missed},
		"too short a run to tell":   {6000, func(s float64) float64 { return s }, Unknown},
		"a sawtooth":                {60, func(s float64) float64 { return 100 + math.Mod(s, 45) }, Held},
		"a sawtooth on a slow rise": {60, func(s float64) float64 { return 100 + math.Mod(s, 45) + s/4 }, Missed},
	} {
		r := NewResult(Plan{Warmup: c.warmup, Duration: 300})
		for second := 0; second <= r.Plan.Duration; second += 2 {
			u := Usage{Second: second}
			u.Sums = map[string]float64{MetricLogRecords: c.at(float64(c.warmup + second))}
			r.Usage = append(r.Usage, u)
		}
		if v := r.judgeLevels()[1]; v.Status != c.want {
			t.Errorf("%s: got %+v, want %s", name, v, c.want)
		}
	}
}

// KN63.
func TestSavedSlicesAreNotUncollected(t *testing.T) {
	for slicesEachSecond, want := range map[float64]Status{0: Missed, 1: Held} {
		r := NewResult(Plan{Warmup: 60, Duration: 300, Copies: 3})
		for second := range r.Plan.Duration {
			u := Usage{Second: second}
			u.Sums = map[string]float64{MetricBlobs: 3 * float64(100+second), MetricSlices: slicesEachSecond * float64(second)}
			r.Usage = append(r.Usage, u)
		}
		if v := r.judgeLevels()[3]; v.Status != want {
			t.Errorf("with %v new slices a second: got %+v, want %s", slicesEachSecond, v, want)
		}
	}
}

func TestSavedResultsMerge(t *testing.T) {
	a, b := run(t, "", during(0, 0, 0)), run(t, "", during(0, 3, time.Second))
	a.Slices, b.Slices, b.Checks.Wrong = []int{0}, []int{1}, 1
	text, err := json.Marshal(b.File())
	var saved File
	if err != nil || json.Unmarshal(text, &saved) != nil {
		t.Fatal("the result did not survive saving", err)
	}
	if err := a.Merge(saved.Result); err != nil {
		t.Fatal(err)
	}
	if got := a.File().Waits["alert"]; got.Requests != 40_000 || got.P99 != 1000 || a.Judge()[0].Status != Missed {
		t.Errorf("got %+v and %+v", got, a.Judge()[0])
	}
	if a.Merge(saved.Result) == nil {
		t.Error("one slice was merged twice")
	}
}

func TestASummaryEndsWithItsHeadingAndEveryVerdictThatFits(t *testing.T) {
	r := run(t, "", during(0, 0, 0))
	for _, overflows := range []bool{false, true} {
		summary := r.Summary()
		above, end, _ := strings.Cut(summary, "standard load")
		if length := len(summary) - len(above); length >= maxSummary || !strings.Contains(end, "limits: ") {
			t.Errorf("the summary's end has %d characters:\n%s", length, end)
		}
		if (above != "") != overflows {
			t.Errorf("with %d disturbances, this is above the heading: %q", len(r.Plan.Disturbances), above)
		}
		for _, v := range r.Judge() {
			if !strings.Contains(summary, v.line()) {
				t.Errorf("the summary lacks %q", v.line())
			}
		}
		for second := range 40 {
			d, err := ParseDisturbance(fmt.Sprintf("kill:query@%ds", 2*second))
			if err != nil {
				t.Fatal(err)
			}
			r.Plan.Disturbances = append(r.Plan.Disturbances, d)
		}
	}
}
