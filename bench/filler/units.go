package filler

import (
	"time"

	"github.com/lanternwatch/shardlog/bench/workload"
	"github.com/lanternwatch/shardlog/internal/compactor/plan"
)

// A unit is the periods in [from, to), which one worker stores together.
type unit struct {
	from, to  int
	regrouped bool
}

const (
	// periodsAtOnce is how many periods' late events compactors merge into one block.
	periodsAtOnce = 64
	// regroupRows are enough for 64 buckets, once the late events are taken out.
	regroupRows = 4.4e6
	// regroupedAge is c1638c7's, so that every build is given the same blocks. Later builds regroup more of them themselves.
	regroupedAge = 2 * time.Hour
)

// unitsOf divides a history of rate events a second. Compactors regroup only within an hour, and only hours of some age.
func unitsOf(h workload.History, rate float64, regrouped bool) (units []unit) {
	policy, from := plan.Default.Regroup, 0
	periodRows := rate * workload.HistoryPeriod.Seconds()
	for regrouped {
		hourEnd := h.StartOf(from).Truncate(policy.Cell).Add(policy.Cell)
		if hourEnd.After(h.End.Add(-regroupedAge)) {
			break
		}
		periods := int((hourEnd.Sub(h.StartOf(from)) + workload.HistoryPeriod - time.Nanosecond) / workload.HistoryPeriod)
		parts := min(max(1, int(float64(periods)*periodRows/regroupRows)), periods)
		for part := range parts {
			units = append(units, unit{from + periods*part/parts, from + periods*(part+1)/parts, true})
		}
		from += periods
	}
	atOnce := periodsAtOnce
	if regrouped { // The last few units must not keep one worker busy for long after the others have ended.
		atOnce = min(max(1, int(regroupRows/periodRows)), periodsAtOnce)
	}
	for ; from < h.Periods; from += atOnce {
		units = append(units, unit{from, min(from+atOnce, h.Periods), false})
	}
	return units
}
