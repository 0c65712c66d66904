package views

import "time"

// After a takeover or a restart all views are cold at once, and building a dataset's alerts together takes many
// seconds. But each rule comes only once a minute. So alerts are built in the order in which they are due, a batch at a time.

const (
	// An alert's build is put off until buildLead before its next run, which is taken to be a whole number of rulePeriods after its last.
	buildLead, rulePeriod = 6 * time.Second, time.Minute
	// batchEvery keeps the batches few, and is short enough for their columns to stay decoded in between.
	batchEvery = 5 * time.Second
	// lastTurn comes after every class of window.
	lastTurn = 3
)

// putOffBuild is for a view that is taken over before its query has come. It needs v.seen to be the time of a run.
func (v *view) putOffBuild(now time.Time) {
	untilRun := rulePeriod - now.Sub(v.seen)%rulePeriod
	// One that was due just now may have failed with its node, and be about to be tried again.
	if v.class() == 0 && untilRun > buildLead && untilRun < rulePeriod-time.Second {
		v.buildFrom = now.Add((untilRun - buildLead).Round(batchEvery))
	}
}

// turn says whose panes are built first: the shorter windows, but for those that are put off.
func (v *view) turn(now time.Time) int {
	if now.Before(v.buildFrom) {
		return lastTurn
	}
	return v.class()
}
