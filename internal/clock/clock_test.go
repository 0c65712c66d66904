package clock

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
)

// world has a node's wall clock, and a log that tells the true time.
type world struct {
	*Clock
	t           *testing.T
	skew, delay atomic.Int64
	down        atomic.Bool
}

func newWorld(t *testing.T, skew, delay time.Duration) *world {
	w := &world{t: t}
	w.skew.Store(int64(skew))
	w.delay.Store(int64(delay))
	w.Clock = New(func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }, func(context.Context) (logtypes.Time, error) {
		if w.down.Load() {
			return 0, errors.New("down")
		}
		defer time.Sleep(time.Duration(w.delay.Load()))
		return logtypes.TimeOf(time.Now()), nil
	})
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return w
}

func (w *world) expect(known bool) {
	w.t.Helper()
	now, err := w.Now(w.t.Context())
	switch {
	case !known && (!apierr.Is(err, apierr.Unavailable) || w.Ready() == nil):
		w.t.Fatalf("the node guesses the time: %v, %v", now.Std(), err)
	case known && (err != nil || time.Until(now.Std()).Abs() > time.Second):
		w.t.Fatalf("the time is off by %v: %v", time.Until(now.Std()), err)
	}
}

func TestTheTimeIsRightOrUnknownHoweverSlowTheLogIs(t *testing.T) {
	for _, skew := range []time.Duration{-5 * time.Hour, 0, 5 * time.Hour} {
		for _, delay := range []time.Duration{0, 400 * time.Millisecond, 3 * time.Second} {
			simtime.Test(t, func(t *testing.T) {
				w := newWorld(t, skew, delay)
				w.expect(delay < slowestReply)
				w.delay.Store(0)
				w.expect(true)
				w.delay.Store(int64(time.Minute))
				time.Sleep(10 * time.Minute)
				w.expect(true)
			})
		}
	}
}

func TestTheTimeIsCarriedOnUntilAClockJumps(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		w := newWorld(t, 2*time.Hour, 0)
		w.expect(true)
		w.down.Store(true)
		time.Sleep(carryFor - time.Minute)
		w.expect(true)
		time.Sleep(2 * time.Minute)
		w.expect(false)
		for _, skew := range []time.Duration{0, time.Minute} {
			w.down.Store(false)
			w.expect(true)
			w.down.Store(true)
			w.skew.Store(int64(skew))
			w.expect(false)
			if off := time.Until(w.Estimate()); off.Abs() > time.Second {
				t.Errorf("the estimate has followed the wall clock by %v", off)
			}
		}
	})
}
