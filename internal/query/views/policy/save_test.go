package policy

import (
	"testing"
	"time"
)

func TestOnlyWindowsOfHoursAreSaved(t *testing.T) {
	for width, want := range map[time.Duration]bool{time.Hour: false, 3 * time.Hour: true} {
		plan := slidingPlan(noon, width)
		v := NewView(plan)
		v.Runs = savedRuns
		if z := Normal(); z.IsSaved(&v) != want || !z.IsLong(plan) {
			t.Errorf("a window of %v is saved: %v, and is long: %v", width, z.IsSaved(&v), z.IsLong(plan))
		}
	}
}

func TestSavesAreSpreadOverTheMinuteOutsideTheRush(t *testing.T) {
	z := Normal()
	first, last := z.NextSave(0, noon), z.NextSave(1, noon)
	if !first.After(noon) || last.Sub(first) < 40*time.Second || z.rushLeft(1, Moment{Now: first}) > 0 || z.rushLeft(1, Moment{Now: last}) > 0 {
		t.Errorf("turns are from %v to %v", first, last)
	}
}
