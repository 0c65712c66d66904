// Package beat keeps a process's periodic work in step. Waking up costs an idle
// node far more than anything that it then does, so timers should share wake-ups.
package beat

import "time"

// epoch differs between processes, so that a fleet is not in step.
var epoch = time.Now()

// After is like time.After, but fires at the next multiple of period.
func After(period time.Duration) <-chan time.Time {
	past := (time.Since(epoch)%period + period) % period // a test's virtual time is before the epoch
	return time.After(period - past)
}
