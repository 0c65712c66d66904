package policy

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/query/views/meta"
)

func TestUpkeepGivesWayToTheRulesAtTheStartOfEachMinute(t *testing.T) {
	z, minute := Normal(), noon.Truncate(time.Minute)
	for _, c := range []struct {
		after time.Duration
		phase float64
		cpu   Processors
		waits bool
	}{
		{2 * time.Second, 0, Idle, true}, {7 * time.Second, 0, Idle, false}, {7 * time.Second, 1, Idle, true},
		{10 * time.Second, 0, Busy, true}, {17 * time.Second, 1, Starved, false}, {59 * time.Second, 1, Busy, false},
	} {
		at := Moment{Now: minute.Add(c.after), CPU: c.cpu}
		p := z.NewPace(c.phase, at.Now)
		z.BeginAdvance(&p, nil, at.Now.UnixNano(), at.Now.UnixNano(), 0, at.Now)
		tidies := z.NextStep(Status{Tidying: true}, &p, at).Kind == Tidy
		folds := z.CloseUntil(meta.Flow{}, &p, Room{}, at) >= minute.UnixNano()
		if tidies == c.waits || folds == c.waits {
			t.Errorf("%+v: the set tidies: %v, and closes the last minute's segment: %v", c, tidies, folds)
		}
	}
}

func TestNewFieldsAreTakenInEverFurtherApartUntilTheyStopComing(t *testing.T) {
	const used, longestGap = 100 * time.Millisecond, 20 * time.Second
	var w Widening
	z := &Limits{longestGap: longestGap}
	now, batches := time.Unix(1_800_000_000, 0), 0
	for end := now.Add(time.Minute); now.Before(end); now = now.Add(time.Second / 10) {
		if w.IsDue(now) {
			z.Widened(&w, used, now)
			batches++
		}
	}
	if batches < 4 || batches > 10 {
		t.Errorf("a minute of new fields took %d batches", batches)
	}
	now = now.Add(2*longestGap + time.Second)
	z.Widened(&w, used, now)
	if !w.IsDue(now) {
		t.Error("a dashboard's second new field waits, after a quiet time")
	}
}

func TestAFlowKeepsRoomForItsOpenSegmentsHoweverShortMemoryIs(t *testing.T) {
	const keep, rate = 2 << 30, 400_000
	for _, c := range []struct{ rate, least, most int64 }{
		{100, 1, keep / 128}, {rate, 5 * rate * meta.KeptRowBytes, keep / 8}, {100 * rate, keep / 8, keep / 8},
	} {
		if got := Normal().Room(Usage{Budget: keep}, float64(c.rate), Moment{Memory: 4}).flowBytes; got < c.least || got > c.most {
			t.Errorf("%d rows a second get %d bytes, want %d to %d", c.rate, got, c.least, c.most)
		}
	}
}
