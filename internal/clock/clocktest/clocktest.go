// Package clocktest gives tests an agreed time, and requests that were held up.
package clocktest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
)

// Run returns the clock of a node whose own is off by skew. It takes time.Now for the agreed time, until the test ends.
func Run(t testing.TB, skew time.Duration) *clock.Clock {
	c := clock.New(func() time.Time { return time.Now().Add(skew) },
		func(context.Context) (logtypes.Time, error) { return logtypes.TimeOf(time.Now()), nil })
	c.Witness.Note(logtypes.TimeOf(time.Now()))
	var running sync.WaitGroup
	running.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(running.Wait)
	if _, err := c.Now(t.Context()); err != nil {
		t.Fatal(err)
	}
	return c
}

// Arrive returns the context of a request that reaches a node now, however late the node gets to it. key may be empty.
func Arrive(ctx context.Context, key string) context.Context {
	arrived := time.Now()
	return clock.WithArrival(ctx, clock.Arrival{Key: key, Between: func() (time.Time, time.Time) { return arrived, time.Now() }})
}
