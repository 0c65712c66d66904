package proxy

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// starvedTimeout is the longest that a silent node is waited for because it is only short of processors.
	starvedTimeout = 30 * time.Second
	// starvedRecheck is the pause before it is asked again whether that is still so.
	starvedRecheck = 500 * time.Millisecond
)

// withStarvedTimeout is context.WithTimeout for a call to a node, but the call may go on until latest while
// starved reports true. Such a node will answer, and giving it up would only turn a slow call into a
// failed one. When the timeout ends, the context's cause is errSilent.
func withStarvedTimeout(ctx context.Context, timeout time.Duration, latest time.Time, starved func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() {
		for time.Now().Before(latest) && starved() {
			if !beat.Sleep(ctx, starvedRecheck) {
				return
			}
		}
		cancel(errSilent)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
