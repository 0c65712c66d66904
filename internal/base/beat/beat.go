// Package beat paces a process's periodic work. Waking up costs an idle node far
// more than anything that it then does, so frequent timers should share wake-ups.
package beat

import (
	"context"
	"time"
)

// epoch differs between processes, so that a fleet is not in step.
var epoch = time.Now()

// Until returns the time to the next multiple of period.
func Until(period time.Duration) time.Duration {
	return period - (time.Since(epoch)%period+period)%period // a test's virtual time is before the epoch
}

// After is like time.After, but fires at the next multiple of period.
func After(period time.Duration) <-chan time.Time { return time.After(Until(period)) }

// Next is Sleep until the next multiple of period.
func Next(ctx context.Context, period time.Duration) bool { return Sleep(ctx, Until(period)) }

// Sleep waits for d, or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
