package replay

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	pinPeriod      = 2 * time.Second
	hurryPinPeriod = 300 * time.Millisecond
	// A record that is given up is mostly appended all the same, so its repeat would only add to what made the log slow.
	pinTimeout = 10 * time.Second
	// pinKeptFor bounds keepPin, so that a reader which hangs is evicted in the end.
	pinKeptFor = 5 * time.Minute
	// startPinTimeout is for the pin that a start waits for.
	startPinTimeout = time.Second
)

// pinState is a follower's own view of its pin. The catalog's may be far behind.
type pinState struct {
	position logtypes.Position
	record   logtypes.Position // where it was set; zero if there is no pin
	// caughtUp is where the log ended when the follower started.
	caughtUp logtypes.Position
}

// pinDue reports whether the pin is missing, or is or may be in trimming's way.
// Otherwise it is left alone, so that an idle shard gets no records.
func (f *follower) pinDue() bool {
	switch c := f.catalog; {
	case f.ended:
		return f.pin.record != 0
	case c == nil || c.Changed == 0 && f.pin.record == 0:
		return false
	case f.pin.record == 0 || f.through < f.pin.caughtUp:
		return true
	default:
		return len(c.Checkpoints) > 0 && f.pin.position < c.Checkpoints[len(c.Checkpoints)-1].At
	}
}

func (r *Reader) notePin(f *follower) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pinsDue[f] = struct{}{}
}

func (r *Reader) pinPeriod() time.Duration {
	if r.cfg.Hurry {
		return hurryPinPeriod
	}
	return pinPeriod
}

// keepPin renews a pin where it is until stop is called. It is for loading a catalog and for replaying a page,
// during which movePin can do nothing, and which in a large shard can take longer than a reader has before it is evicted.
func (f *follower) keepPin(pin pinState) (stop func()) {
	if pin.record == 0 {
		return func() {}
	}
	r, stopped := f.reader, new(atomic.Bool)
	timer := time.AfterFunc(2*r.pinPeriod(), func() {
		r.spawn(func() {
			ctx, cancel := context.WithTimeout(r.ctx, pinKeptFor)
			defer cancel()
			for !stopped.Load() && ctx.Err() == nil {
				limited, cancel := context.WithTimeout(ctx, pinTimeout)
				_, _ = r.cfg.Log.Append(limited, f.shard, shard.Encode(&shard.Pin{Reader: r.cfg.Name, Position: pin.position}))
				cancel()
				beat.Sleep(ctx, 2*r.pinPeriod())
			}
		})
	})
	return func() {
		stopped.Store(true)
		timer.Stop()
	}
}

func (r *Reader) movePins() {
	for {
		select {
		case <-beat.After(r.pinPeriod()):
		case <-r.ctx.Done():
			return
		}
		r.mu.Lock()
		due := r.pinsDue
		r.pinsDue = map[*follower]struct{}{}
		r.mu.Unlock()

		for f := range due {
			if !f.pinning.CompareAndSwap(false, true) {
				r.notePin(f)
				continue
			}
			leave := r.pinning.Take(r.ctx)
			r.work.Go(func() {
				defer leave()
				defer f.pinning.Store(false)
				f.movePin(r.ctx)
			})
		}
	}
}

// movePin renews the pin even where a snapshot in use keeps it from advancing:
// that tells a reader which is busy from one which has stopped.
func (f *follower) movePin(ctx context.Context) {
	f.mu.Lock()
	due, ended, pin, target := f.pinDue(), f.ended, f.pin, f.pinTarget()
	f.mu.Unlock()
	switch {
	case !due:
	case ended:
		ctx, cancel := context.WithTimeout(ctx, pinTimeout)
		defer cancel()
		// If this fails, the pin is evicted once it is in the way.
		_, _ = f.reader.cfg.Log.Append(ctx, f.shard, shard.Encode(&shard.Evict{Reader: f.reader.cfg.Name, Renewed: pin.record}))
	default:
		f.setPin(log.Unhurried(ctx), f.postpone(ctx, target), false)
		f.reader.notePin(f)
	}
}

func (f *follower) setPin(ctx context.Context, pos logtypes.Position, starting bool) bool {
	timeout := pinTimeout
	if starting {
		timeout = startPinTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	a, err := f.reader.cfg.Log.Append(ctx, f.shard, shard.Encode(&shard.Pin{Reader: f.reader.cfg.Name, Position: pos}))
	if err != nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if starting || a.Position > f.pin.record { // Replay may have shown a later one from keepPin.
		f.pin.position, f.pin.record = pos, a.Position
	}
	if starting {
		f.pin.caughtUp = a.Position
	}
	return true
}
