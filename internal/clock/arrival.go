package clock

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

const (
	// UnnoticedStall is the longest that a node may stand still without noticing. Every date allows for it.
	UnnoticedStall = time.Second
	// MaxLife is how long after its date a request may still take effect.
	MaxLife = 2 * time.Minute
	// minLife is that under a short key window. It leaves a slow save time to finish.
	minLife = 15 * time.Second
)

// LifeFor returns the life of the requests in a cluster with that key window.
func LifeFor(keyWindow time.Duration) time.Duration { return min(max(keyWindow/2, minLife), MaxLife) }

// Age returns how long ago time.Now returned t, by whichever clock says more: the
// steady one stops while a machine sleeps, and the wall clock may be set back.
func Age(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t))
}

// Arrival is what an HTTP port knows of one try of a request.
type Arrival struct {
	// Between returns two results of time.Now, between which the request arrived whole.
	Between func() (earliest, latest time.Time)
	// Key is the idempotency key that all tries share, or empty.
	Key string
}

type arrivalKey struct{}

// WithArrival returns the context of a request.
func WithArrival(ctx context.Context, a Arrival) context.Context {
	return context.WithValue(ctx, arrivalKey{}, a)
}

// ArrivalOf takes a call that came through no HTTP port to have arrived just now.
func ArrivalOf(ctx context.Context) Arrival {
	a, _ := ctx.Value(arrivalKey{}).(Arrival)
	if a.Between == nil {
		now := time.Now()
		a.Between = func() (time.Time, time.Time) { return now, now }
	}
	return a
}

// Date returns the date of ctx's request, whose body must have been read. The error is
// apierr.Unavailable if the time is unknown, or the request has outlived its life.
// A nil Clock gives the zero Date.
func (c *Clock) Date(ctx context.Context, life time.Duration) (logtypes.Date, error) {
	if c == nil {
		return logtypes.Date{}, nil
	}
	earliest, latest := ArrivalOf(ctx).Between()
	// In this order, a stall in between only widens the bounds.
	least := time.Since(latest)
	now, err := c.Now(ctx)
	most := Age(earliest) + UnnoticedStall
	if err != nil {
		return logtypes.Date{}, err
	}
	if most > life {
		return logtypes.Date{}, ErrLate
	}
	return logtypes.Date{Earliest: now.Add(-most), Latest: now.Add(-least), Life: life}, nil
}

// ErrLate refuses a request that was held up.
var ErrLate = apierr.New(apierr.Unavailable, "the request was held up on its way, and might undo or repeat a later one: if it is still wanted, send it again")
