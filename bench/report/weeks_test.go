package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/cluster"
)

// weeksRun has deletes that cost a second plus 0.25 ns a row, and an erasure of 500 ns a row beside steady compaction.
func weeksRun(rows float64) *Result {
	r := NewResult(Plan{Duration: 30})
	r.Weeks = &Weeks{Rows: rows, Panels: 6, Served: Cost{CPU: rows * 1e-9}, Delete: Cost{CPU: 1 + rows*0.25e-9}, EraseAt: 11, ErasedRows: 1e6}
	for second := 0; second <= 30; second += 10 {
		cpu, rewritten := 0.1*float64(second), 1000*float64(second)
		if second > 10 {
			cpu, rewritten = cpu+0.5, rewritten+0.6e6
		}
		r.Usage = append(r.Usage, Usage{second, cluster.Usage{
			Roles: map[string]cluster.RoleUsage{"compactor": {CPUSeconds: cpu}}, Sums: map[string]float64{MetricRewritten: rewritten},
		}})
	}
	return r
}

func TestAProjectionGoesByTheSlopes(t *testing.T) {
	text, err := ProjectWeeks([]*Result{weeksRun(2e9), weeksRun(125e6), weeksRun(500e6)})
	for _, want := range []string{"slope of a lone delete: 0.25 ns", "held    14 days<=2 us/event: 1.5 ", "MISSED  a served long panel<=2x"} {
		if err != nil || !strings.Contains(text, want) {
			t.Errorf("want %q in %s, %v", want, text, err)
		}
	}
	if _, err := ProjectWeeks([]*Result{weeksRun(1e9), weeksRun(1e9)}); err == nil {
		t.Error("equal histories gave a slope")
	}
	restless := weeksRun(2e9)
	restless.Weeks.Idle.Unfinished = true
	if _, err := ProjectWeeks([]*Result{weeksRun(1e9), restless}); err == nil {
		t.Error("a run that never came to rest gave a slope")
	}
}

func TestQuickPanelsDoNotHideAnUnservedOnesFirstBuckets(t *testing.T) {
	r := weeksRun(1e9)
	waits := &r.Seconds[1].Waits
	for range 1000 {
		waits[FirstBuckets][0].Add(time.Millisecond)
	}
	waits[FirstBuckets][0].Add(5 * time.Second)
	waits[UnservedFirstBuckets][0].Add(5 * time.Second)
	if verdicts := r.JudgeWeeks(); !slices.ContainsFunc(verdicts, func(v Verdict) bool { return v.Status == Missed && strings.Contains(v.Limit, "first buckets") }) {
		t.Errorf("got %+v", verdicts)
	}
}

func TestGoodputCountsEventsByWhenTheyWereSaved(t *testing.T) {
	overload := Disturbance{Kind: Overload, At: 10, For: 10}
	for goodput, want := range map[int64]Status{89: Missed, 90: Held} {
		r := NewResult(Plan{Rate: 100, EventScale: 1, Duration: 40, Disturbances: []Disturbance{overload}})
		for i := range r.Seconds {
			r.Seconds[i].Events, r.Seconds[i].Goodput = 200, goodput
		}
		r.Seconds[24].Retries = 3
		if v := r.judgeGoodput(overload); v.Status != want || !strings.Contains(v.Measured, "the last 5s after it") {
			t.Errorf("got %+v", v)
		}
	}
}
