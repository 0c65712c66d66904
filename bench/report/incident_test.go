package report

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

func TestNoDisturbanceExcusesARule(t *testing.T) {
	for wait, want := range map[time.Duration]Status{15 * time.Second: Held, 16 * time.Second: Missed, Never: Missed} {
		r := NewResult(Plan{Duration: 60, RealRules: 1, Disturbances: []Disturbance{{Kind: Incident, At: 10, For: 40}}})
		r.Seconds[20].Waits[Change][Noisy].Add(wait)
		if v := r.judgeRules()[0]; v.Status != want {
			t.Errorf("a change after %v: %+v", wait, v)
		}
		r.UnknownRules++
		if v := r.judgeRules()[0]; v.Status != Missed {
			t.Errorf("with an unknown rule: %+v", v)
		}
	}
}

func TestAnOutageExcusesNoRuleAndItsChangesAreDueIn30Seconds(t *testing.T) {
	for _, c := range []struct {
		second int
		wait   time.Duration
		want   Status
	}{
		{10, 50 * time.Second, Held}, {10, 51 * time.Second, Missed},
		{31, Never, Missed}, {55, 15 * time.Second, Held}, {55, 16 * time.Second, Missed},
	} {
		r := NewResult(Plan{Duration: 90, RealRules: 1, Disturbances: []Disturbance{{Kind: Outage, At: 20, For: 10}}})
		r.Seconds[c.second].Waits[Change][0].Add(c.wait)
		rules, back := r.judgeRules()[0], r.judgeRulesBack(r.Plan.Disturbances[0])[0]
		if rules.Status != heldIf(c.wait <= 15*time.Second) || back.Status != c.want {
			t.Errorf("a change of second %d after %v: %+v, %+v", c.second, c.wait, rules, back)
		}
	}
}

func TestACrowdIsJudgedOnceItHasSettled(t *testing.T) {
	d := Disturbance{Kind: Crowd, At: 10, For: 40}
	r := NewResult(Plan{Duration: 60})
	for range 9 {
		r.Seconds[39].Waits[CrowdPanel][Noisy].Add(Never)
		r.Seconds[40].Waits[CrowdPanel][Noisy].Add(crowdWait)
	}
	for _, want := range []Status{Held, Missed} {
		r.Seconds[49].Waits[CrowdPanel][Noisy].Add(Never)
		if v := r.judgeCrowd(d); v.Status != want {
			t.Errorf("%+v, want %s", v, want)
		}
	}
}

func TestARampIsJudgedByTheLoadBeforeItsFirstMiss(t *testing.T) {
	for missAt, want := range map[int]Status{75: Missed, 85: Held} {
		r, cpu := NewResult(Plan{Duration: 100, Cores: 1}), 0.0
		for second := 0; second <= 100; second += 10 {
			cpu += float64(second) / 10 // It is 10% busy up to second 10, 20% up to 20, and so on.
			r.Usage = append(r.Usage, Usage{second, cluster.Usage{Roles: map[string]cluster.RoleUsage{"query": {CPUSeconds: cpu}}}})
		}
		r.Seconds[missAt].Waits[Alert][0].Add(time.Second)
		if v := r.judgeRamp(Disturbance{Kind: Ramp, For: 100}); v.Status != want {
			t.Errorf("with a miss at %d s: %+v", missAt, v)
		}
	}
}
