package views

import "time"

// A dashboard that is opened sends all of its panels at once, over one window. Scanning for each, and
// building their views at the next refresh, costs several times as much as one build for all of them.
// So once dashboardPanels new queries have come together, the rest get their views at first sight.
const (
	dashboardPanels = 3
	// togetherWithin is too short for a person to ask one query after another.
	togetherWithin = 100 * time.Millisecond
)

// firstSights counts the latest run of queries that were never seen before. It needs the set's lock.
type firstSights struct {
	since    time.Time
	together int
}

func (f *firstSights) note(now time.Time) {
	if now.Sub(f.since) > togetherWithin {
		f.since, f.together = now, 0
	}
	f.together++
}

// isOpeningDashboard reports whether a new query is most likely one of a dashboard's panels.
func (set *viewSet) isOpeningDashboard() bool { return set.firstSights.together >= dashboardPanels }
