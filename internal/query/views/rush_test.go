package views

import (
	"testing"
	"time"
)

func TestUpkeepWaitsForARushAndNotForASteadyLoad(t *testing.T) {
	const slots = 8
	var r rush
	now := time.Unix(1_800_000_000, 0)
	ask := func(perSecond int, lasting time.Duration) {
		for end := now.Add(lasting); now.Before(end); now = now.Add(time.Second / time.Duration(perSecond)) {
			r.note(now, slots)
		}
	}
	ask(1000, 3*time.Minute)
	if r.holds(1, now) {
		t.Error("a steady load holds upkeep back")
	}
	ask(5000, time.Second/2)
	if !r.holds(0, now) {
		t.Error("a rush does not, after half a second")
	}
	ask(1000, rushSpread/2)
	if r.holds(0, now) || !r.holds(1, now) {
		t.Error("all sets go back to their upkeep together")
	}
	ask(1000, rushSpread)
	if r.holds(1, now) {
		t.Error("the rush has not ended")
	}
}

func TestALoadThatStaysIsSoonNoRush(t *testing.T) {
	var r rush
	began := time.Unix(1_800_000_000, 0)
	for passed := time.Duration(0); passed < time.Minute; passed += time.Millisecond {
		r.note(began.Add(passed), 8)
		held := r.holds(1, began.Add(passed))
		if held && passed > 17*time.Second || !held && passed == 10*time.Second {
			t.Fatalf("after %v, upkeep waits: %v", passed, held)
		}
	}
}

func TestNewFieldsAreTakenInEverFurtherApartUntilTheyStopComing(t *testing.T) {
	const used, longestGap = 100 * time.Millisecond, 20 * time.Second
	var w widening
	now, batches := time.Unix(1_800_000_000, 0), 0
	for end := now.Add(time.Minute); now.Before(end); now = now.Add(time.Second / 10) {
		if w.isDue(now) {
			w.note(used, longestGap, now)
			batches++
		}
	}
	if batches < 4 || batches > 10 {
		t.Errorf("a minute of new fields took %d batches", batches)
	}
	now = now.Add(2*longestGap + time.Second)
	w.note(used, longestGap, now)
	if !w.isDue(now) {
		t.Error("a dashboard's second new field waits, after a quiet time")
	}
}
