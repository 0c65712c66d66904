package clock

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	"github.com/google/uuid"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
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
func (c *Clock) Date(ctx context.Context, life time.Duration) (idempotency.Date, error) {
	if c == nil {
		return idempotency.Date{}, nil
	}
	earliest, latest := ArrivalOf(ctx).Between()
	// In this order, a stall in between only widens the bounds.
	least := time.Since(latest)
	now, err := c.Now(ctx)
	most := Age(earliest) + UnnoticedStall
	if err != nil {
		return idempotency.Date{}, err
	}
	if most > life {
		return idempotency.Date{}, ErrLate
	}
	return idempotency.Date{Earliest: now.Add(-most), Latest: now.Add(-least), Life: life}, nil
}

// DateOfCall is Date for a call whose key is remembered for idempotency.CallKeyWindow. A key that
// tells its age is refused once it may have been forgotten, wherever the call was held up.
// The date is then Lapsed, and the caller may go on with it if the log still has the key.
func (c *Clock) DateOfCall(ctx context.Context, life time.Duration) (idempotency.Date, error) {
	date, err := c.Date(ctx, life)
	if made := KeyTime(ArrivalOf(ctx).Key); made != 0 && made < date.Latest.Add(-idempotency.CallKeyWindow) {
		return date.Lapsed(), apierr.New(apierr.KeyExpired, "this key was made over an hour ago, so a repeat could not be told from a new call: use a new key, and check the sender's clock")
	}
	return date, err
}

// BaselineOf returns the baseline of ctx's request, which has that date, or zero if it has a key or no date.
// It must come before the request reads the state that it will change. committed is as in log.Log.
func BaselineOf(ctx context.Context, date idempotency.Date, committed func() (logtypes.Position, error)) (idempotency.Baseline, error) {
	a := ArrivalOf(ctx)
	if a.Key != "" || date.Earliest == 0 {
		return idempotency.Baseline{}, nil
	}
	reached, err := committed()
	earliest, _ := a.Between()
	return idempotency.Baseline{Reached: reached, Earliest: date.Earliest, HeldUp: Age(earliest) > UnnoticedStall}, err
}

// IsAlive reports whether the request of that date is surely still within its life.
func (c *Clock) IsAlive(d idempotency.Date) bool {
	if c == nil {
		return false
	}
	now, known := c.Known()
	return known && !d.IsLate(now)
}

// Outwait is for a call that must overtake every try that arrived before it, however shortly. It waits
// until their order is beyond doubt, and returns a context whose request counts as arriving until then.
// A nil Clock does not wait.
func (c *Clock) Outwait(ctx context.Context) (context.Context, error) {
	if c == nil {
		return ctx, nil
	}
	a := ArrivalOf(ctx)
	earliest, latest := a.Between()
	latest = latest.Add(idempotency.RepeatAfter)
	if err := sleepUntil(ctx, latest); err != nil {
		return ctx, err
	}
	a.Between = func() (time.Time, time.Time) { return earliest, latest }
	return WithArrival(ctx, a), nil
}

// Postpone holds ctx's request until some time after its arrival, and moves its date as if
// the network had held it up. Its key or its baseline still tells its repeat.
func Postpone(ctx context.Context, date *idempotency.Date, wait time.Duration) error {
	_, latest := ArrivalOf(ctx).Between()
	date.Earliest, date.Latest = date.Earliest.Add(wait), date.Latest.Add(wait)
	return sleepUntil(ctx, latest.Add(wait))
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
		return nil
	case <-ctx.Done():
		return apierr.New(apierr.Unavailable, "the call was given up before it took effect: %w", ctx.Err())
	}
}

// KeyTime is the time in a UUIDv7, or zero for any other key. Only the form with
// dashes counts, since one random hex key in 64 would pass for the bare form.
func KeyTime(key string) logtypes.Time {
	const dashedChars = 36
	if len(key) != dashedChars {
		return 0
	}
	id, err := uuid.Parse(key)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return 0
	}
	ms := min(binary.BigEndian.Uint64(id[:])>>16, math.MaxInt64/uint64(time.Millisecond))
	return max(logtypes.Time(ms*uint64(time.Millisecond)), 1)
}

// ErrLate refuses a request that was held up.
var ErrLate = apierr.New(apierr.Unavailable, "the request was held up on its way, and might undo or repeat a later one: if it is still wanted, send it again")
