package query

import (
	"context"
	"time"
)

// detached runs calls to other nodes that no query waits for. They only warm
// caches, so one that finds too many under way is left out.
type detached struct {
	running chan struct{} // a token for each call
	timeout time.Duration
}

func newDetached(most int, timeout time.Duration) detached {
	return detached{make(chan struct{}, most), timeout}
}

// start begins a call, and reports whether there was room for it.
func (d detached) start(call func(context.Context)) bool {
	select {
	case d.running <- struct{}{}:
	default:
		return false
	}
	go func() {
		defer func() { <-d.running }()
		ctx, cancel := context.WithTimeout(context.Background(), d.timeout)
		defer cancel()
		call(ctx)
	}()
	return true
}
