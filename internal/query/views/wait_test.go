package views

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestAPanelGivesUpOnStepsThatGetOnOnlyIfProcessorsAreIdle(t *testing.T) {
	const panel, alert = 30 * value.Minute, 5 * value.Minute
	for _, c := range []struct {
		window int64
		load   float64
		steps  int
		rows   int64
		scans  bool
	}{
		{panel, 1, 1, smallScan, false}, {panel, 0.5, 1, smallScan, true}, {panel, 1, 0, smallScan, true}, {panel, 1, 1, smallScan - 1, true},
		{alert, 1, 1, smallScan, true},
	} {
		mt := setOfPanels(0, time.Now())
		mt.cfg.Contended, mt.cfg.CPU.Load = func() bool { return false }, func() float64 { return c.load }
		plan := &sql.Plan{Now: value.Hour, Range: sql.Range{Min: value.Hour - c.window, Max: value.Hour}}
		job := &scan.Job{Plan: plan, CPU: mt.cfg.CPU.Begin(1, admit.Alert)}
		w := waiter{query: &query{job: job, set: mt.set}, steps: c.steps, timeUp: time.After(0), scanDue: make(chan time.Time)}
		if err := w.wait(t.Context(), news{maintainer: mt}, c.rows); err != nil || w.timedOut != c.scans {
			t.Errorf("%+v: it scans: %v, %v", c, w.timedOut, err)
		}
	}
}

func TestTheDashboardsThatAColdSetFindsOpenAreNoCrowd(t *testing.T) {
	for _, c := range []struct {
		panels     int
		after      time.Duration
		converging bool
	}{{crowdPanels - 1, 0, true}, {crowdPanels, 0, false}, {1, 2 * minLife, false}} {
		mt := setOfPanels(c.panels, time.Now().Add(c.after))
		q := query{job: &scan.Job{}, set: mt.set, view: mt.active[0]}
		q.view.cold = true
		if n, _ := q.look(); n.converging != c.converging {
			t.Errorf("%+v: it is settling: %v", c, n.converging)
		}
	}
}
