package policy

import (
	"slices"
	"testing"
	"time"
)

func panelsOpened(n int, opened time.Time) (panels []*View) {
	for range n {
		panels = append(panels, &View{Active: true, Window: lastHour.Range, Now: lastHour.Now, Opened: opened})
	}
	return panels
}

// A crowdedSet plays the package that carries out reviews.
type crowdedSet struct {
	active []*View
	Capacity
}

func (s *crowdedSet) review(occasion Occasion, surge bool, now time.Time) {
	drops := Normal().Review(Review{Occasion: occasion, Active: s.active, Surge: surge}, &s.Capacity, Moment{Now: now, CPU: Busy})
	for _, i := range drops.Excess {
		s.active[i].Active = false
	}
	s.active = slices.DeleteFunc(s.active, func(v *View) bool { return !v.Active })
}

// admit offers the set another panel.
func (s *crowdedSet) admit(forRule, isNew bool, scan int64, at Moment) Admission {
	c := candidateOf(lastHour, scan, s.active)
	c.New = isNew
	return Normal().Admit(&View{Window: lastHour.Range, Now: lastHour.Now, ForRule: forRule}, c, &s.Capacity, at)
}

func TestOnlyACrowdIsShed(t *testing.T) {
	for _, c := range []struct {
		panels      int
		age         time.Duration
		surge, slow bool
		left        int
	}{
		{400, 0, false, false, 400}, {400, 0, true, false, 200}, {400, time.Hour, true, false, 400},
		{400, time.Hour, false, true, 200}, {100, 0, false, true, 100}, {100, 0, true, false, 100}, {100, time.Hour, true, true, 50},
	} {
		s := crowdedSet{active: panelsOpened(c.panels, noon.Add(-c.age))}
		oldest, occasion := s.active[0], MachineFull
		if c.slow {
			occasion = AfterSlowAdvance
		}
		s.review(occasion, c.surge, noon)
		if len(s.active) != c.left || !oldest.Active {
			t.Errorf("%+v: %d are left", c, len(s.active))
		}
	}
}

func TestAPanelIsCrowdedOutUntilThereIsRoom(t *testing.T) {
	for _, c := range []struct {
		forRule, isNew bool
		after          time.Duration
		cpu            Processors
		want           Admission
	}{
		{false, false, 0, Idle, CrowdedOut}, {true, false, 0, Busy, Admitted},
		{false, true, riseEvery, Busy, CrowdedOut}, {false, true, riseEvery, Idle, Admitted}, {false, true, busyRiseEvery, Busy, Admitted},
	} {
		s := crowdedSet{active: panelsOpened(400, noon)}
		s.review(AfterSlowAdvance, false, noon)
		if got := s.admit(c.forRule, c.isNew, 2*refusedScan, Moment{Now: noon.Add(c.after), CPU: c.cpu}); got != c.want {
			t.Errorf("%+v: the admission is %d", c, got)
		}
	}
}

func TestPanelsFromBeforeACrowdGoLast(t *testing.T) {
	regulars, crowd := panelsOpened(80, noon.Add(-time.Minute)), panelsOpened(420, noon)
	for _, v := range crowd {
		v.Runs = 10 // They refresh more often.
	}
	s, awaited, now := crowdedSet{active: slices.Concat(regulars, crowd)}, crowd[419], noon
	awaited.Cold, awaited.Awaited = true, true
	for range 10 {
		now = now.Add(cutEvery)
		s.review(MachineFull, true, now)
	}
	if !slices.Equal(s.active, append(slices.Clone(regulars), awaited)) {
		t.Errorf("a surge leaves %d panels, and the one that a query waits for: %v", len(s.active), awaited.Active)
	}
	s.review(AfterSlowAdvance, true, now.Add(cutEvery))
	if len(s.active) != 40 {
		t.Errorf("%d are left when advances are slow all the same", len(s.active))
	}
}

func TestACrowdLosesThePanelsThatSaveLeastFirst(t *testing.T) {
	s := crowdedSet{active: panelsOpened(400, noon)}
	for i, v := range s.active {
		v.Scan = []int64{1000, LargeScan}[i%2]
	}
	s.review(AfterSlowAdvance, false, noon)
	if len(s.active) != 200 || slices.ContainsFunc(s.active, func(v *View) bool { return v.Scan < LargeScan }) {
		t.Errorf("%d panels are left, or some over small windows", len(s.active))
	}
}

func TestACrowdThatHasLeftCrowdsNobodyOut(t *testing.T) {
	s := crowdedSet{active: panelsOpened(500, noon.Add(-time.Minute))}
	for _, v := range s.active[:440] {
		v.Period, v.Seen = 10*time.Second, noon.Add(-30*time.Second)
	}
	latest := s.active[499]
	s.review(MachineFull, true, noon)
	if len(s.active) != 60 || !latest.Active || s.isLimited(noon) {
		t.Errorf("%d panels are left, under the limit %+v", len(s.active), s.Capacity)
	}
}

func TestACrowdsPanelsAreBuiltAFewDashboardsAtATime(t *testing.T) {
	for _, c := range []struct {
		isNew    bool
		cold     int
		scan     int64
		admitted bool
	}{
		{true, coldPanels - 1, 2 * refusedScan, true}, {true, coldPanels, 2 * refusedScan, false},
		{true, coldPanels, refusedScan / 2, true}, {false, coldPanels, 2 * refusedScan, true},
	} {
		s := crowdedSet{active: panelsOpened(100, noon)}
		for _, v := range s.active[:c.cold] {
			v.Cold = true
		}
		admitted := s.admit(false, c.isNew, c.scan, Moment{Now: noon}) == Admitted
		if admitted != c.admitted || s.PacesBuilds(noon) == admitted {
			t.Errorf("%+v: it is admitted: %v", c, admitted)
		}
	}
}

func TestALullDoesNotBringACrowdBack(t *testing.T) {
	s := crowdedSet{active: panelsOpened(400, noon)}
	s.review(AfterSlowAdvance, false, noon)
	for i := 1; i < 100; i++ {
		at := Moment{Now: noon.Add(time.Duration(i) * riseEvery / 4), CPU: []Processors{Idle, Busy, Busy, Busy}[i%4]}
		if s.admit(false, false, LargeScan, at) == Admitted {
			t.Fatalf("a machine that is mostly busy takes panels back at its try %d", i)
		}
	}
}

func TestACrowdThatIsStillAskingMakesRoomBeforeRulesAreLate(t *testing.T) {
	const regulars = 52
	s := crowdedSet{active: slices.Concat(panelsOpened(regulars, noon.Add(-time.Minute)), panelsOpened(risePanels+coldPanels, noon))}
	for _, v := range s.active[regulars+risePanels:] {
		v.Cold = true // The crowd's first are built already.
	}
	s.admit(false, true, 2*refusedScan, Moment{Now: noon})
	for i := range 10 {
		s.review(MachineFull, false, noon.Add(time.Duration(i)*cutEvery))
	}
	if len(s.active) != regulars {
		t.Errorf("%d panels are left", len(s.active))
	}
}

func TestTheDashboardsThatAColdSetFindsOpenAreNoCrowd(t *testing.T) {
	for _, c := range []struct {
		panels   int
		after    time.Duration
		settling bool
	}{{crowdPanels - 1, 0, true}, {crowdPanels, 0, false}, {1, 2 * minLife, false}} {
		active := panelsOpened(c.panels, noon.Add(c.after))
		active[0].Cold = true
		if got := IsSettling(active[0], noon, func() []*View { return active }); got != c.settling {
			t.Errorf("%+v: it is settling: %v", c, got)
		}
	}
}
