package policy

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
)

func TestASetInvestsOnceItsAlertsComeAgainOrHaveScannedEnough(t *testing.T) {
	z, few, many := Normal(), new(Rent), new(Rent)
	for _, run := range []struct {
		after          time.Duration
		again, invests bool
	}{{0, false, false}, {time.Second, true, false}, {50 * time.Second, false, false}, {time.Minute, true, true}} {
		if got := z.Invests(few, run.again, noon.Add(run.after)); got != run.invests {
			t.Errorf("%+v: it invests: %v", run, got)
		}
	}
	for scans := 1; scans <= fillScans; scans++ {
		if got := z.Invests(many, false, noon); got != (scans == fillScans) {
			t.Errorf("after %d scans it invests: %v", scans, got)
		}
	}
}

func TestALargeAlertWaitsForItsFirstBuildOnlyInACrowd(t *testing.T) {
	for peers, want := range map[int]Action{1: Serve, coldPanels + 1: Await} {
		q := coldPanel(LargeScan, 1)
		q.Length, q.ScansCold, q.Peers = ShortWindow, true, func() int { return peers }
		if got := Normal().Read(q, new(Wait), Moment{Now: noon, CPU: Busy}); got.Action != want {
			t.Errorf("among %d queries the order is %+v", peers, got)
		}
	}
}

func TestABuildThatQueriesWaitForGoesBeforeNewerOnesAndInvestments(t *testing.T) {
	placeOf := func(length Length, age time.Duration, invests bool) time.Time {
		var r BuildRate
		r.NoteDue(Turn(length), true, noon.Add(-age))
		return r.QueueTime(invests, noon)
	}
	places := []time.Time{placeOf(MediumWindow, time.Second, false), placeOf(MediumWindow, 0, false), placeOf(LongWindow, 0, false), placeOf(ShortWindow, time.Hour, true)}
	for i := 1; i < len(places); i++ {
		if !places[i-1].Before(places[i]) {
			t.Errorf("build %d goes before build %d", i, i-1)
		}
	}
}

func TestABusyNodeBackfillsOnlyForBuildsThatWaitForIt(t *testing.T) {
	for _, c := range []struct {
		cpu            Processors
		filling, looks bool
	}{{Idle, false, true}, {Busy, false, false}, {Starved, true, true}} {
		looked := false
		flow := func() meta.Flow {
			looked = true
			return meta.Flow{Cutoff: -1}
		}
		Normal().lackedRows(Status{Filling: c.filling, Flow: flow}, new(Pace), Moment{Now: noon, CPU: c.cpu})
		if looked != c.looks {
			t.Errorf("%+v: it looked for rows: %v", c, looked)
		}
	}
}
