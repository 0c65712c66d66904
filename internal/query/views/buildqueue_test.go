package views

import (
	"testing"
	"time"
)

func TestAPassOverAlertsWindowsKeepsItsPlaceButNotForEver(t *testing.T) {
	for age, keeps := range map[time.Duration]bool{time.Millisecond: true, 2 * longestPass: false} {
		q := buildQueue{waiting: map[*builder]time.Time{}}
		underWay, next := &setOfPanels(0, time.Now()).builders[0], &setOfPanels(0, time.Now()).builders[0]
		underWay.passDue = time.Now().Add(-age)
		if q.enter(next, 0) {
			t.Fatal("a step began without a place")
		}
		q.waiting[next] = q.waiting[next].Add(-time.Microsecond) // The clock may not have moved.
		q.free++
		if got := q.enter(underWay, 0); got != keeps {
			t.Errorf("a pass that began %v ago goes first: %v", age, got)
		}
	}
}
