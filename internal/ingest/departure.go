package ingest

import "time"

const (
	// flushInterval is how often the blocks that lingered are sent. It follows the wall clock, so that all
	// nodes' blocks share the wake-ups and fsyncs of blob and log nodes, which cost far more than their bytes.
	flushInterval = 100 * time.Millisecond
	// lateFlushInterval is for those that have spent that wait in a queue instead.
	lateFlushInterval = flushInterval / 4
)

// departure returns when to send a block that has just been built, and whose lingering was to end at due.
func departure(now, due time.Time) time.Time {
	next := func(t time.Time, interval time.Duration) time.Time { return t.Truncate(interval).Add(interval) }
	usual, latest := next(now, flushInterval), due.Add(flushInterval)
	if latest.Before(now) {
		latest = now
	}
	if late := next(latest, lateFlushInterval); late.Before(usual) {
		return late
	}
	return usual
}
