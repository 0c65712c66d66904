package policy

import (
	"testing"
	"time"
)

// coldPanel is a query over so many rows whose view has yet to be built, among so many that wait.
func coldPanel(rows int64, waiters int) *Query {
	return &Query{Length: MediumWindow, WindowRows: func() int64 { return rows }, Waiters: waiters, Building: true, Cold: true,
		MoreComing: true}
}

// progressOf is that of a builder which has read so many rows in the last hour, for a query that has so much time left.
func progressOf(q *Query, read int64, left time.Duration) Progress {
	p := Progress{Deadline: noon.Add(left), Turn: Turn(q.Length), Places: 1, UnsavedRows: q.WindowRows}
	p.Rate.NoteDue(p.Turn, true, noon.Add(-time.Hour))
	p.Rate.Rows += read
	return p
}

// timeUp is the wait of a query whose time has just run out.
func timeUp(steps int) *Wait {
	return &Wait{Steps: steps, began: noon.Add(-time.Minute), timeUp: noon, scanDue: noon.Add(time.Minute)}
}

func TestAQueryWhoseBuildCannotEndInTimeIsRefusedAtOnce(t *testing.T) {
	const rows = 16 * creditRows
	for name, c := range map[string]struct {
		read           int64 // in the last hour
		waiters        int
		cpu            Processors
		alert, refused bool
	}{
		"the build is too slow":   {0, manyWaiters + 1, Busy, true, true},
		"it is fast enough":       {2 * rows, manyWaiters + 1, Busy, false, false},
		"the query is alone":      {0, 1, Busy, false, false},
		"processors are idle":     {0, manyWaiters + 1, Idle, false, false},
		"too many wait":           {2 * rows, maxWaiters + 1, Busy, false, true},
		"an alert among as many":  {2 * rows, maxWaiters + 1, Busy, true, false},
		"an alert among far more": {2 * rows, 2*maxWaiters + 1, Busy, true, true},
	} {
		q, w := coldPanel(rows, c.waiters), new(Wait)
		q.Alert = c.alert
		if order := Normal().Patience(q, w, progressOf(q, c.read, time.Hour), Moment{Now: noon, CPU: c.cpu}); order.Refuse != c.refused ||
			w.GaveUp {
			t.Errorf("%s: the order is %+v", name, order)
		}
	}
}

func TestAQueryWhoseViewIsPassedOverExpectsALongerWait(t *testing.T) {
	const rows = 16 * creditRows
	for _, passedOver := range []bool{false, true} {
		q := coldPanel(rows, manyWaiters+1)
		p := progressOf(q, rows, time.Hour)
		p.PassedOver = passedOver
		if order := Normal().Patience(q, new(Wait), p, Moment{Now: noon, CPU: Busy}); order.Refuse != passedOver {
			t.Errorf("passed over %v, the order is %+v", passedOver, order)
		}
	}
}

func TestARuleIsNotRefusedForItsExpectedWait(t *testing.T) {
	for _, forRule := range []bool{false, true} {
		q := coldPanel(creditRows, manyWaiters+1)
		q.Alert, q.ForRule = true, forRule
		if order := Normal().Patience(q, timeUp(0), progressOf(q, 0, time.Minute), Moment{Now: noon, CPU: Busy}); order.Refuse == forRule {
			t.Errorf("for a rule %v, the order is %+v", forRule, order)
		}
	}
}

func TestAStarvedNodeNeverRefusesARuleItsScan(t *testing.T) {
	for alert, want := range map[bool]Action{false: Refuse, true: Serve} {
		q := coldPanel(2*refusedScan, 1)
		q.Alert = alert
		if got := Normal().Read(q, &Wait{GaveUp: true}, Moment{Now: noon, CPU: Starved}); got.Action != want {
			t.Errorf("for an alert %v, the order is %+v", alert, got)
		}
	}
}

func TestAnAlertIsExpectedToScanIfThatIsSooner(t *testing.T) {
	q := coldPanel(creditRows, 10)
	q.Length = ShortWindow
	for took, want := range map[time.Duration]time.Duration{time.Second: 10 * time.Second, time.Hour: time.Minute} {
		p := Progress{Places: 1, ScanTime: took}
		p.Rate.NoteDue(0, true, noon.Add(-speedUp*time.Minute))
		if got := expectedWait(q, new(Wait), p, creditRows, noon); got != want {
			t.Errorf("if a scan takes %v, it is to wait %v", took, got)
		}
	}
}

func TestAnIdleBuilderForgetsItsRate(t *testing.T) {
	var r BuildRate
	r.NoteDue(1, true, noon.Add(-time.Hour))
	if slow, earlier := r.timeFor(creditRows, 1, noon), r.timeFor(creditRows, 0, noon); slow < time.Hour || earlier != 0 {
		t.Errorf("its own turn takes %v, and an earlier one %v", slow, earlier)
	}
	r.NoteDue(0, false, noon)
	r.NoteDue(1, true, noon)
	if took := r.timeFor(creditRows, 1, noon); took != 0 {
		t.Errorf("the next build is taken to need %v", took)
	}
}

func TestManyWhoseTimeIsUpScanAFewAtATime(t *testing.T) {
	q, w := coldPanel(LargeScan, manyWaiters+1), timeUp(0)
	if order := Normal().Patience(q, w, Progress{}, Moment{Now: noon, CPU: Busy}); order.Refuse || w.GaveUp || !order.TakePlace {
		t.Errorf("it gave up: %v, and the order is %+v", w.GaveUp, order)
	}
}

func TestAStalledAdvanceCountsOnlyForThoseThatWaitForIt(t *testing.T) {
	for what, want := range map[Awaited]time.Duration{NewEpoch: advanceFactor * time.Minute, BuildEnd: 0} {
		if got := expectedWait(coldPanel(LargeScan, manyWaiters), &Wait{For: what}, Progress{AdvanceAge: time.Minute}, LargeScan,
			noon); got != want {
			t.Errorf("a wait for %d is taken to last %v", what, got)
		}
	}
}

func TestAPanelGivesUpOnStepsThatGetOnOnlyIfProcessorsAreIdle(t *testing.T) {
	for _, c := range []struct {
		length Length
		cpu    Processors
		steps  int
		rows   int64
		scans  bool
	}{
		{MediumWindow, Busy, 1, LargeScan, false}, {MediumWindow, Idle, 1, LargeScan, true}, {MediumWindow, Busy, 0, LargeScan, true},
		{MediumWindow, Busy, 1, LargeScan - 1, true}, {ShortWindow, Busy, 1, LargeScan, true},
	} {
		q, w := coldPanel(c.rows, 1), timeUp(c.steps)
		q.Length = c.length
		if order := Normal().Patience(q, w, Progress{}, Moment{Now: noon, CPU: c.cpu}); order.Refuse || w.GaveUp != c.scans {
			t.Errorf("%+v: it scans: %v, and the order is %+v", c, w.GaveUp, order)
		}
	}
}

func TestAPanelWhoseTimeIsUpScansWhatStepsHaveLeftOnceThatIsLittle(t *testing.T) {
	rows, w := int64(2*longGapRows), timeUp(1)
	q := coldPanel(0, 1)
	q.WindowRows = func() int64 { return rows }
	order := Normal().Patience(q, w, Progress{}, Moment{Now: noon, CPU: Busy})
	if w.GaveUp || order.TakePlace || !w.IsTimeUp(order.Until) {
		t.Errorf("with a long gap it gave up: %v, and the order is %+v", w.GaveUp, order)
	}
	rows = LargeScan
	order = Normal().Patience(q, w, Progress{}, Moment{Now: order.Until, CPU: Busy})
	if w.GaveUp || !order.TakePlace {
		t.Errorf("with a short gap it gave up: %v, and the order is %+v", w.GaveUp, order)
	}
}
