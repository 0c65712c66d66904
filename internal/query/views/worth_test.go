package views

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// TC2. Tests on real nodes can only wait for a view. This one says at which refresh it is earned.
func TestASlidingPanelEarnsItsViewAtTheDocumentedRun(t *testing.T) {
	for contended, want := range map[bool]int{false: 2, true: 6} {
		m := &Manager{cfg: Config{CPU: sched.New(1, time.Now), Contended: func() bool { return contended }, Excess: func() int64 { return 0 }, KeepBytes: 1 << 30, Lend: func(int64) {}}}
		m.usage.tenants = map[shard.TenantID]*tenantUsage{}
		set := &viewSet{manager: m, views: map[sql.Fingerprint][]*view{}}
		for run, now := 1, time.Unix(1_800_000_000, 0); run <= want; run, now = run+1, now.Add(1500*time.Millisecond) {
			from := now.Add(-48 * time.Hour)
			plan := &sql.Plan{Now: now.UnixNano(), Range: sql.Range{Min: from.UnixNano(), Max: from.Add(time.Hour).UnixNano()}}
			v, repeated := set.remember(plan, now)
			if got := set.deserves(v, &query{job: &scan.Job{Plan: plan}}, repeated); got != (run == want) {
				t.Errorf("contended %v: run %d deserves a view: %v", contended, run, got)
			}
		}
	}
}

// strainedScheduler returns one on which two tenants' short queries have just queued for a second.
func strainedScheduler(t *testing.T) *sched.Scheduler {
	var passed atomic.Int64
	began := time.Now()
	s := sched.New(1, func() time.Time { return began.Add(time.Duration(passed.Load())) })
	for !s.Strained() {
		first, _ := s.Acquire(t.Context(), 0, 0)
		var others sync.WaitGroup
		for id := range admit.Tenant(2) {
			others.Go(func() {
				slot, _ := s.Acquire(t.Context(), 1+id, 0)
				slot.Release()
			})
		}
		time.Sleep(time.Millisecond)
		passed.Add(int64(time.Second))
		first.Release()
		others.Wait()
	}
	return s
}

// K8
func TestAStrainedNodeKeepsOnlyTheViewsThatPay(t *testing.T) {
	for name, c := range map[string]struct {
		runs           int
		saving, upkeep int64
		idle           time.Duration
		kept           bool
	}{
		"earned":            {provenRuns, 1000, 1000, 0, true},
		"not yet earned":    {2, 1000, 0, 0, false},
		"dearer than scans": {provenRuns, 1000, 3000, 0, false},
		"overdue":           {provenRuns, 1000, 0, time.Hour, false},
		"large":             {1, smallScan, 10 * smallScan, time.Hour, true},
	} {
		for _, cpu := range []*sched.Scheduler{sched.New(1, time.Now), strainedScheduler(t)} {
			mt := setOfPanels(1, time.Now())
			mt.cfg.CPU, mt.cfg.Excess = cpu, func() int64 { return 0 }
			v := mt.active[0]
			v.runs, v.saving, v.period, v.seen = c.runs, c.saving, time.Minute, time.Now().Add(-c.idle)
			mt.chargeUpkeep(c.upkeep)
			if v.active != (c.kept || !cpu.Strained()) {
				t.Errorf("%s, strained %v: the view is kept: %v", name, cpu.Strained(), v.active)
			}
		}
	}
}
