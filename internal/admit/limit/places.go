package limit

import (
	"context"
	"sync"
	"time"
)

// Places bounds the calls that are under way, in the order of their coming. A call keeps
// its place only for so long, so those to a service that is down do not hold up the rest.
type Places struct {
	taken chan struct{}
	lasts time.Duration
}

// NewPlaces returns so many places, each of which lasts that long at most.
func NewPlaces(count int, lasts time.Duration) Places {
	return Places{make(chan struct{}, count), lasts}
}

// Take waits for a place. It returns without one once ctx has ended. Either way the caller must leave.
func (p Places) Take(ctx context.Context) (leave func()) {
	select {
	case p.taken <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	free := sync.OnceFunc(func() { <-p.taken })
	timer := time.AfterFunc(p.lasts, free)
	return func() {
		timer.Stop()
		free()
	}
}
