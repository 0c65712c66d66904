package views

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/sched"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/query/scan"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var lastHour = &sql.Plan{Now: value.Hour, Range: sql.Range{Max: value.Hour}}

// setOfPanels has so many that were opened at a time.
func setOfPanels(panels int, opened time.Time) *maintainer {
	set := &viewSet{manager: &Manager{cfg: Config{CPU: sched.New(1, time.Now)}}}
	set.maintainer = newMaintainer(set)
	for range panels {
		set.maintainer.active = append(set.maintainer.active, &view{active: true, window: lastHour.Range, now: lastHour.Now, opened: opened})
	}
	return set.maintainer
}

func TestOnlyACrowdIsShed(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		panels      int
		age         time.Duration
		surge, slow bool
		left        int
	}{
		{400, 0, false, false, 400}, {400, 0, true, false, 200}, {400, time.Hour, true, false, 400},
		{400, time.Hour, false, true, 200}, {100, 0, false, true, 100}, {100, 0, true, false, 100}, {100, time.Hour, true, true, 50},
	} {
		mt := setOfPanels(c.panels, now.Add(-c.age))
		oldest := mt.active[0]
		if c.surge {
			mt.cfg.CPU.Shed(time.Hour)
		}
		mt.shedCrowd(c.slow, now)
		if len(mt.active) != c.left || !oldest.active {
			t.Errorf("%+v: %d are left", c, len(mt.active))
		}
	}
}

func TestAPanelThatIsCrowdedOutIsRefusedUntilThereIsRoom(t *testing.T) {
	now := time.Now()
	var large scan.Snapshot
	large.Blocks = []*shard.Block{{Upload: shard.Upload{Rows: 2 * shedRows, MaxTime: value.Hour}}}
	for _, c := range []struct {
		priority admit.Priority
		after    time.Duration
		load     float64
		want     error
	}{
		{admit.Repeating, 0, 0, sched.ErrBusy}, {admit.Alert, 0, 1, nil},
		{admit.New, riseEvery, 1, sched.ErrBusy}, {admit.New, riseEvery, 0.5, nil}, {admit.New, busyRiseEvery, 1, nil},
	} {
		mt := setOfPanels(400, now)
		mt.shedCrowd(true, now)
		mt.cfg.CPU.Load = func() float64 { return c.load }
		q := &query{job: &scan.Job{Plan: lastHour, CPU: mt.cfg.CPU.Begin(1, c.priority)}, snapshots: []scan.Snapshot{large}, set: mt.set}
		hasCapacity := mt.set.hasCapacityFor(&view{window: lastHour.Range, now: lastHour.Now}, q, now.Add(c.after))
		if err := q.refuseIfCrowdedOut(); err != c.want || hasCapacity != (err == nil) {
			t.Errorf("%+v: room %v, and %v", c, hasCapacity, err)
		}
	}
}

func TestABusyNodeNeverRefusesARuleItsScan(t *testing.T) {
	mt := setOfPanels(0, time.Now())
	mt.cfg.Contended = func() bool { return true }
	for p, want := range map[admit.Priority]bool{admit.Repeating: true, admit.Alert: false} {
		w := waiter{query: &query{job: &scan.Job{CPU: mt.cfg.CPU.Begin(1, p)}, set: mt.set}}
		if got := w.shouldShed(2 * shedRows); got != want {
			t.Errorf("at priority %d it is refused: %v", p, got)
		}
	}
}

func TestPanelsFromBeforeACrowdGoLast(t *testing.T) {
	now := time.Now()
	mt := setOfPanels(500, now)
	for _, v := range mt.active[:80] {
		v.opened = now.Add(-time.Minute)
	}
	awaited := mt.active[499]
	awaited.cold = true
	awaited.interest.begin()
	mt.cfg.CPU.Shed(time.Hour)
	for range 10 {
		now = now.Add(cutEvery)
		mt.shedCrowd(false, now)
	}
	if len(mt.active) != 81 || !awaited.active {
		t.Errorf("a surge leaves %d panels, and the one that a query waits for: %v", len(mt.active), awaited.active)
	}
	mt.shedCrowd(true, now.Add(cutEvery))
	if len(mt.active) != 40 {
		t.Errorf("%d are left when advances are slow all the same", len(mt.active))
	}
}

func TestACrowdThatHasLeftCrowdsNobodyOut(t *testing.T) {
	now := time.Now()
	mt := setOfPanels(500, now.Add(-time.Minute))
	for _, v := range mt.active[:440] {
		v.period, v.seen = 10*time.Second, now.Add(-30*time.Second)
	}
	latest := mt.active[499]
	mt.cfg.CPU.Shed(time.Hour)
	mt.shedCrowd(false, now)
	if len(mt.active) != 60 || !latest.active || mt.set.panelLimit.inForce(now) {
		t.Errorf("%d panels are left, under the limit %+v", len(mt.active), mt.set.panelLimit)
	}
}

func TestACrowdsPanelsAreBuiltAFewDashboardsAtATime(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		priority admit.Priority
		cold     int
		rows     uint32
		capacity bool
	}{
		{admit.New, coldPanels - 1, 2 * shedRows, true}, {admit.New, coldPanels, 2 * shedRows, false},
		{admit.New, coldPanels, shedRows / 2, true}, {admit.Repeating, coldPanels, 2 * shedRows, true},
	} {
		mt := setOfPanels(100, now)
		for _, v := range mt.active[:c.cold] {
			v.cold = true
		}
		var rows scan.Snapshot
		rows.Blocks = []*shard.Block{{Upload: shard.Upload{Rows: c.rows, MaxTime: value.Hour}}}
		q := &query{job: &scan.Job{Plan: lastHour, CPU: mt.cfg.CPU.Begin(1, c.priority)}, snapshots: []scan.Snapshot{rows}, set: mt.set}
		capacity := mt.set.hasCapacityFor(&view{window: lastHour.Range, now: lastHour.Now}, q, now)
		if err := q.refuseIfCrowdedOut(); capacity != c.capacity || (err == nil) != capacity || mt.set.panelLimit.pacesBuilds(now) == capacity {
			t.Errorf("%+v: room %v, and %v", c, capacity, err)
		}
	}
}

func TestALullDoesNotBringACrowdBack(t *testing.T) {
	now := time.Now()
	mt := setOfPanels(400, now)
	mt.shedCrowd(true, now)
	for i := 1; i < 100; i++ {
		if mt.set.panelLimit.allowsMore(mt.panels(), i%4 == 0, now.Add(time.Duration(i)*riseEvery/4)) {
			t.Fatalf("a machine that is mostly busy takes panels back at its try %d", i)
		}
	}
}

func TestACrowdThatIsStillAskingMakesRoomBeforeRulesAreLate(t *testing.T) {
	now := time.Now()
	mt := setOfPanels(100, now.Add(-time.Minute))
	for i, v := range mt.active[100-coldPanels:] {
		v.opened, v.cold = now, i >= risePanels // The crowd's first are built already.
	}
	mt.set.panelLimit.noteQueued(mt.panels(), now)
	for i := range 10 {
		mt.shedCrowd(false, now.Add(time.Duration(i)*cutEvery))
	}
	if len(mt.active) != 100-coldPanels {
		t.Errorf("%d panels are left", len(mt.active))
	}
}
