package policy

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
)

var (
	noon     = time.Unix(1_800_000_000, 0).Truncate(time.Minute).Add(30 * time.Second)
	lastHour = &sql.Plan{Now: value.Hour, Range: sql.Range{Max: value.Hour}}
)

// candidateOf describes a query whose scans take so much work, in a set of some views.
func candidateOf(plan *sql.Plan, scan int64, active []*View) Candidate {
	return Candidate{
		Plan: plan, Repeated: true, Scan: func(sql.Range) int64 { return scan },
		HasLender: func() bool { return false }, Active: func() []*View { return active },
	}
}

func slidingPlan(now time.Time, width time.Duration) *sql.Plan {
	return &sql.Plan{Now: now.UnixNano(), Range: sql.Range{Min: now.Add(-width).UnixNano(), Max: now.UnixNano()}}
}

// TC2. Tests on real nodes can only wait for a view. This one says at which run it is earned.
func TestASlidingPanelEarnsItsViewAtTheDocumentedRun(t *testing.T) {
	for name, c := range map[string]struct {
		load  Moment
		width time.Duration
		scan  int64
		want  int
	}{
		"a panel":                           {Moment{CPU: Busy}, time.Hour, 0, 2},
		"a small panel, starved":            {Moment{CPU: Starved}, time.Hour, 0, 6},
		"a small panel, queueing":           {Moment{CPU: Queueing}, time.Hour, 1000, 6},
		"a small panel, short of memory":    {Moment{Memory: 1}, time.Hour, 1000, 6},
		"a large panel, starved":            {Moment{CPU: Starved}, time.Hour, LargeScan, 2},
		"an alert":                          {Moment{}, time.Minute, 0, 1},
		"a small alert, starved":            {Moment{CPU: Starved}, time.Minute, 1000, 6},
		"a middling alert, starved":         {Moment{CPU: Starved}, time.Minute, LargeScan / 5, 2},
		"a middling alert, short of memory": {Moment{Memory: 1}, time.Minute, LargeScan / 5, 6},
		"a large alert, starved":            {Moment{CPU: Starved}, time.Minute, LargeScan, 1},
	} {
		at, v := c.load, NewView(slidingPlan(noon, c.width))
		for run := 1; run <= c.want; run++ {
			at.Now = noon.Add(time.Duration(run-1) * 1500 * time.Millisecond)
			candidate := candidateOf(slidingPlan(at.Now, c.width), c.scan, nil)
			candidate.Repeated = run > 1
			v.Note(candidate.Plan, at)
			if got := Normal().Admit(&v, candidate, new(Capacity), at); (got == Admitted) != (run == c.want) {
				t.Errorf("%s: run %d gets the admission %d", name, run, got)
			}
		}
	}
}

func TestADashboardsPanelsGetViewsAtFirstSight(t *testing.T) {
	for _, c := range []struct {
		together int
		early    bool
		scan     int64
		want     Admission
	}{{2, false, LargeScan, Unworthy}, {3, false, 1000, Admitted}, {3, true, LargeScan, Admitted}, {3, true, LargeScan / 2, Unworthy}} {
		candidate := candidateOf(slidingPlan(noon, time.Hour), c.scan, nil)
		candidate.Repeated, candidate.Together, candidate.Early = false, c.together, c.early
		if got := Normal().Admit(new(NewView(candidate.Plan)), candidate, new(Capacity), Moment{Now: noon}); got != c.want {
			t.Errorf("%+v: the admission is %d", c, got)
		}
	}
}

// K8
func TestAFrugalNodeKeepsOnlyTheViewsThatPay(t *testing.T) {
	for name, c := range map[string]struct {
		runs         int
		scan, upkeep int64
		idle         time.Duration
		kept         bool
	}{
		"earned":            {buildScans, 1000, 1000, 0, true},
		"not yet earned":    {2, 1000, 0, 0, false},
		"dearer than scans": {buildScans, 1000, 3000, 0, false},
		"overdue":           {buildScans, 1000, 0, time.Hour, false},
		"large":             {1, LargeScan, 10 * LargeScan, 2 * time.Minute, true},
		"taken over":        {1, 0, 10 * LargeScan, 0, true},
	} {
		for _, at := range []Moment{{Now: noon, CPU: Busy}, {Now: noon, CPU: Queueing}, {Now: noon, Memory: 1}} {
			v := panelsOpened(1, noon)[0]
			v.Runs, v.Scan, v.Period, v.Seen = c.runs, c.scan, time.Minute, noon.Add(-c.idle)
			drops := Normal().Review(Review{Active: []*View{v}, Work: c.upkeep}, new(Capacity), at)
			if kept := len(drops.Unpaid) == 0; kept != (c.kept || at.CPU == Busy) {
				t.Errorf("%s, at %+v: the view is kept: %v", name, at, kept)
			}
		}
	}
}

func TestALongPanelGetsAViewAtFirstSightIfItResumesOrIsHuge(t *testing.T) {
	week := &sql.Plan{Now: 7 * value.Day, Range: sql.Range{Max: 7 * value.Day}}
	for _, c := range []struct {
		eachSecond int64
		resumes    bool
		runs       int
	}{{100, false, 0}, {100, true, 1}, {1000, false, 1}} {
		scan := func(r sql.Range) int64 { return (r.Max - r.Min) / value.Second * c.eachSecond }
		panel := Candidate{Plan: week, Together: dashboardPanels, Resumes: c.resumes, Scan: scan}
		if got := panel.expectedRuns(new(NewView(week))); got != c.runs {
			t.Errorf("%+v: %d runs are expected", c, got)
		}
	}
}
