package views

import (
	"context"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// coldPanel returns the wait of a query over so many rows, on a node that has so many others waiting.
func coldPanel(rows uint32, others int32, load float64, priority admit.Priority) (*waiter, news) {
	mt := setOfPanels(1, time.Now())
	mt.sizes, mt.scanning = normalSizes, make(chan struct{}, 1)
	mt.cfg.Contended, mt.cfg.CPU.Load = func() bool { return false }, func() float64 { return load }
	mt.waiters.Store(others)
	var all scan.Snapshot
	all.Blocks = []*shard.Block{{Upload: shard.Upload{Rows: rows, MaxTime: value.Hour}}}
	q := &query{job: &scan.Job{Plan: lastHour, CPU: mt.cfg.CPU.Begin(1, priority)}, snapshots: []scan.Snapshot{all}, set: mt.set, view: mt.active[0]}
	q.view.cold, q.view.buildsWanted = true, 1
	n, _ := q.look()
	return &waiter{query: q}, n
}

func TestAQueryWhoseBuildCannotEndInTimeIsRefusedAtOnce(t *testing.T) {
	const rows = 16 * creditRows
	for name, c := range map[string]struct {
		read     int64 // in the last hour
		others   int32
		load     float64
		priority admit.Priority
		want     error
	}{
		"the build is too slow":   {0, manyWaiters, 1, admit.Alert, sched.ErrBusy},
		"it is fast enough":       {2 * rows, manyWaiters, 1, admit.New, nil},
		"the query is alone":      {0, 0, 1, admit.New, nil},
		"processors are idle":     {0, manyWaiters, 0.5, admit.New, nil},
		"too many wait":           {2 * rows, maxWaiters, 1, admit.Repeating, sched.ErrBusy},
		"an alert among as many":  {2 * rows, maxWaiters, 1, admit.Alert, nil},
		"an alert among far more": {2 * rows, 2 * maxWaiters, 1, admit.Alert, sched.ErrBusy},
	} {
		w, n := coldPanel(rows, c.others, c.load, c.priority)
		pace := &n.maintainer.builders[1].pace
		pace.noteDue(1, time.Now().Add(-time.Hour))
		pace.rows += c.read
		met := make(chan struct{})
		close(met)
		w.met = met
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		if err := w.wait(ctx, n, rows); err != c.want || !w.view.active || !w.view.awaitsBuild() {
			t.Errorf("%s: it got %v, and its view is %+v", name, err, w.view)
		}
		cancel()
	}
}

func TestARuleIsNotRefusedByAForecastOrKeptFromScanningByOthers(t *testing.T) {
	w, n := coldPanel(creditRows, manyWaiters, 1, admit.Alert)
	mt := n.maintainer
	w.job.ForRule, w.timeUp, mt.rulesScanning = true, time.After(0), make(chan struct{}, 1)
	mt.scanning <- struct{}{}
	mt.builders[1].pace.noteDue(1, time.Now().Add(-time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := w.await(ctx, n, creditRows); err != nil || len(mt.rulesScanning) != 1 {
		t.Errorf("it has %d places, and got %v", len(mt.rulesScanning), err)
	}
}

func TestAnAlertIsForecastToScanIfThatIsSooner(t *testing.T) {
	w, n := coldPanel(creditRows, 10, 1, admit.Alert)
	now := time.Now()
	w.view.window.Min = w.view.now - alertWindow
	n.maintainer.builders[0].pace.noteDue(0, now.Add(-speedUp*time.Minute))
	for took, want := range map[time.Duration]time.Duration{time.Second: 10 * time.Second, time.Hour: time.Minute} {
		n.maintainer.scanTook.Store(int64(took))
		if got := w.forecast(n, creditRows, now); got != want {
			t.Errorf("if a scan takes %v, it is to wait %v", took, got)
		}
	}
}

func TestAnIdleBuilderForgetsItsPace(t *testing.T) {
	var b builder
	began, now := time.Now().Add(-time.Hour), time.Now()
	b.pace.noteDue(1, began)
	if slow, earlier := b.timeFor(creditRows, 1, now), b.timeFor(creditRows, 0, now); slow < time.Hour || earlier != 0 {
		t.Errorf("its own turn takes %v, and an earlier one %v", slow, earlier)
	}
	b.pace.noteDue(-1, now)
	b.pace.noteDue(1, now)
	if took := b.timeFor(creditRows, 1, now); took != 0 {
		t.Errorf("the next build is taken to need %v", took)
	}
}

func TestManyWhoseTimeIsUpScanAFewAtATime(t *testing.T) {
	w, n := coldPanel(smallScan, manyWaiters+1, 1, admit.Alert)
	w.timeUp, w.scanDue = time.After(0), make(chan time.Time)
	if err := w.wait(t.Context(), n, smallScan); err != nil || w.timedOut {
		t.Fatalf("it scans without a place: %v, %v", w.timedOut, err)
	}
	if err := w.wait(t.Context(), n, smallScan); err != nil || !w.timedOut || len(n.maintainer.scanning) != 1 {
		t.Errorf("it scans: %v, in %d places, %v", w.timedOut, len(n.maintainer.scanning), err)
	}
}

func TestAStalledAdvanceCountsOnlyForThoseThatWaitForIt(t *testing.T) {
	w, n := coldPanel(smallScan, manyWaiters, 1, admit.Alert)
	mt, now := n.maintainer, time.Now()
	mt.states = []*state{{epoch: new(epoch), views: map[*view]*contents{w.view: new(contents)}}}
	mt.advancing, mt.advanceBegan = true, now.Add(-time.Minute)
	for what, want := range map[awaited]time.Duration{newEpoch: advanceFactor * time.Minute, buildEnd: 0} {
		w.awaited = what
		if got := w.forecast(n, smallScan, now); got != want {
			t.Errorf("a wait for %d is taken to last %v", what, got)
		}
	}
}
