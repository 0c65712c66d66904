package filler

import (
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
)

func TestUnitsCoverEachPeriodOnceAndRegroupOnlyClosedHours(t *testing.T) {
	h := workload.History{End: time.Unix(1_799_000_040, 0), Periods: 1000}
	for _, rate := range []float64{10, 1000, 14_000, 1e6} {
		next, regrouped := 0, 0
		for _, u := range unitsOf(h, rate, true) {
			if u.from != next || u.to <= u.from {
				t.Fatalf("rate %v: %+v follows period %d", rate, u, next)
			}
			next = u.to
			if !u.regrouped {
				continue
			}
			regrouped += u.to - u.from
			if h.StartOf(u.from).Truncate(time.Hour) != h.StartOf(u.to-1).Truncate(time.Hour) || h.End.Sub(h.StartOf(u.to)) < 2*time.Hour {
				t.Errorf("rate %v: %+v is not within a closed hour", rate, u)
			}
		}
		if next != h.Periods || regrouped < h.Periods-3*90 {
			t.Errorf("rate %v: %d periods, %d regrouped", rate, next, regrouped)
		}
	}
}

func TestCompactorsKnowABucketByItsLevel(t *testing.T) {
	if !bucketLevel.IsRegrouped() || punctual.IsRegrouped() {
		t.Errorf("levels %b and %b", bucketLevel, punctual)
	}
}
