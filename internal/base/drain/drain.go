// Package drain tells a process that is about to stop when its callers have gone elsewhere.
package drain

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// quiet is how long no call must have come. It is two rounds of the proxy's probes.
	quiet = 500 * time.Millisecond
	poll  = 10 * time.Millisecond
)

// Calls counts the calls under way. It is safe for concurrent use, and the zero value is ready.
type Calls struct {
	open atomic.Int64
	// lastEnd is nil until a call has ended.
	lastEnd atomic.Pointer[time.Time]
}

// Begin must be followed by End.
func (c *Calls) Begin() { c.open.Add(1) }

// End ends a call.
func (c *Calls) End() {
	if last := c.lastEnd.Load(); last == nil || time.Since(*last) > poll {
		c.lastEnd.Store(new(time.Now()))
	}
	c.open.Add(-1)
}

// Within reports whether a call is under way, or has ended less than d ago.
func (c *Calls) Within(d time.Duration) bool {
	if c.open.Load() > 0 {
		return true
	}
	last := c.lastEnd.Load()
	return last != nil && time.Since(*last) < d
}

// AwaitQuiet returns once calls have stopped coming, or ctx has ended.
func (c *Calls) AwaitQuiet(ctx context.Context) {
	for ctx.Err() == nil && c.Within(quiet) {
		time.Sleep(poll)
	}
}
