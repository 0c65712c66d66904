package blobserver

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// leastCostBytes is what a tiny object counts for against a limit.
const leastCostBytes = 8 << 10

// gate bounds the bytes being worked on. What is larger than the bound goes alone.
type gate struct {
	bytes int64
	room  *semaphore.Weighted
}

func newGate(bytes int64) gate { return gate{bytes, semaphore.NewWeighted(bytes)} }

// enter heeds ctx only if it has to wait: a copy that has arrived is worth
// storing even if its sender has just died.
func (g gate) enter(ctx context.Context, size int64) (leave func(), err error) {
	size = min(max(size, leastCostBytes), g.bytes)
	if !g.room.TryAcquire(size) {
		if err := g.room.Acquire(ctx, size); err != nil {
			return nil, err
		}
	}
	return func() { g.room.Release(size) }, nil
}

// byteRate paces background work.
type byteRate struct{ limiter *rate.Limiter }

// newByteRate lets work that has fallen behind catch up by as much as burst is worth.
func newByteRate(perSecond int, burst time.Duration) byteRate {
	return byteRate{rate.NewLimiter(rate.Limit(perSecond), max(int(float64(perSecond)*burst.Seconds()), 1))}
}

func (r byteRate) wait(ctx context.Context, size uint32) error {
	for left := max(int(size), leastCostBytes); left > 0; left -= r.limiter.Burst() {
		if err := r.limiter.WaitN(ctx, min(left, r.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}
