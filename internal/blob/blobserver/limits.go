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
	bytes    int64
	capacity *semaphore.Weighted
}

func newGate(bytes int64) gate { return gate{bytes, semaphore.NewWeighted(bytes)} }

// enter heeds ctx only if it has to wait: a copy that has arrived is worth
// storing even if its sender has just died.
func (g gate) enter(ctx context.Context, size int64) (leave func(), err error) {
	size = min(max(size, leastCostBytes), g.bytes)
	if !g.capacity.TryAcquire(size) {
		if err := g.capacity.Acquire(ctx, size); err != nil {
			return nil, err
		}
	}
	return func() { g.capacity.Release(size) }, nil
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

// Repair slows down as its machine goes from yieldFrom to yieldUntil busy, but to no less than one part in mostYield.
// A blob node goes before the other roles there, so at full speed it would hold up their acknowledgements and queries.
const yieldFrom, yieldUntil, mostYield = 0.75, 0.9, 8

// yieldingRate is a byteRate that does so.
type yieldingRate struct {
	rate byteRate
	load func() float64
	// first is held by the waiter that is next, so that none goes by a load from before its wait.
	first *semaphore.Weighted
}

func newYieldingRate(perSecond int, load func() float64) yieldingRate {
	if load == nil {
		load = func() float64 { return 0 }
	}
	return yieldingRate{newByteRate(perSecond, 100*time.Millisecond), load, semaphore.NewWeighted(1)}
}

func (r yieldingRate) wait(ctx context.Context, size uint32) error {
	err := r.first.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer r.first.Release(1)
	busy := min(max((r.load()-yieldFrom)/(yieldUntil-yieldFrom), 0), 1)
	for times := 1 + int(busy*(mostYield-1)); times > 0 && err == nil; times-- {
		err = r.rate.wait(ctx, size)
	}
	return err
}
