package writer

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// A fence keeps new batches out of all of a dataset's shards: see shard/replace.go. It is
// a setting, so whatever finishes a change of settings spreads it, and its lifting too.

const (
	// liftTimeout bounds the attempt of a call that has failed to lift its fence, if appends are quick.
	liftTimeout = time.Second
	// Only a replacement's node knows how slow its disks, shards and links are, so it names the fence's lease. That
	// is the time of leaseAppends of its slowest appends, since three of those and some reads come before the commit.
	leaseAppends = 6
	// maxLease bounds how long batches wait if that node dies.
	maxLease = time.Minute
)

// HelpAfter is how long whoever began a change in so many shards is left to finish it.
func HelpAfter(span uint32) time.Duration {
	return 3*time.Second + time.Duration(span)*2*time.Millisecond
}

// fence is that of one replacement.
type fence struct {
	*Client
	id   shard.DatasetID
	call shard.Call
	pace *pace
	// version is that of the latest settings in which it may stand, or zero.
	version uint64
	raised  time.Time
}

// raise returns once no shard but the home takes batches. Anybody may lift the fence, so the home checks that again.
func (f *fence) raise(ctx context.Context) error {
	for {
		s, err := f.Converge(ctx, f.id)
		if s.Settings.BarsBatches {
			f.version = s.Settings.Version
		}
		if err != nil || s.IsFenced(f.Layout) {
			return err
		}
		if f.pace.slowest() > 0 { // it has waited, maybe for another try under its key
			if q, _, err := f.AskCall(ctx, f.Layout.Home(f.id), f.call); err != nil || q.Known {
				return err
			}
		}
		var needed time.Duration
		if !f.raised.IsZero() {
			needed = time.Since(f.raised) // the last one did not last
		}
		f.raised = time.Now()
		err = f.bar(ctx, &s, needed)
		if err == nil && f.lease(needed) > max(HelpAfter(s.Span), s.Settings.FenceLease)*3/2 { // that append has shown the log to be slow
			err = f.bar(ctx, &s, needed)
		}
		if err != nil && !errors.Is(err, ErrOvertaken) {
			return err
		}
	}
}

func (f *fence) lease(atLeast time.Duration) time.Duration {
	return min(max(atLeast, leaseAppends*f.pace.slowest()), maxLease)
}

// bar gives the home, and s, the next version of the settings, which has the fence.
func (f *fence) bar(ctx context.Context, s *shard.Metadata, needed time.Duration) error {
	f.version = s.Settings.Version + 1
	s.Settings.Version, s.Settings.BarsBatches, s.Settings.FenceLease = f.version, true, 0
	if lease := f.lease(needed); lease > HelpAfter(0) {
		s.Settings.FenceLease = lease
	}
	f.pace.allow(helpTimeout) // the home has just answered, but nothing may yet tell how slow its disks are
	return f.Step(ctx, f.Layout.Home(f.id), &shard.Configure{Dataset: f.id, Settings: s.Settings, Width: s.Route.To})
}

// abandon is for a call that has not committed. If it fails, a batch that meets the fence lifts it, or a retention node.
func (f *fence) abandon(ctx context.Context) {
	if f.version == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), liftTimeout+min(2*f.pace.slowest(), helpTimeout))
	defer cancel()
	_ = f.LiftFence(ctx, f.id, f.version)
}

// LiftFence is Converge, but also gives up a replacement that has stood still since a version of
// the settings. If its node is alive, that begins again, and its next fence is left alone.
func (c *Client) LiftFence(ctx context.Context, id shard.DatasetID, version uint64) error {
	// Converging comes last, so that a shard that is down keeps the fence up in no other.
	s, err := c.Metadata(ctx, id)
	if err == nil && s.Exists && s.Settings.BarsBatches && !s.Settings.Dropping && s.Settings.Version <= version {
		s.Settings.Version, s.Settings.BarsBatches, s.Settings.FenceLease = s.Settings.Version+1, false, 0
		err = c.Step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
	}
	if err == nil || errors.Is(err, ErrOvertaken) {
		_, err = c.Converge(ctx, id)
	}
	return err
}

// awaitFence returns once the fence that a batch has met in a shard is gone, or its key has moved. It lifts one that stands still.
func (c *Client) awaitFence(ctx context.Context, id shard.DatasetID, at logtypes.Shard, key shard.Key) error {
	k := c.knowledge(id)
	var version uint64
	var help time.Time
	for pause := time.Millisecond; ; pause = min(pause+pause/2, 10*movePoll) {
		q := shard.AskMetadata{Dataset: id, Key: key}
		if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil {
			return err
		}
		s := q.Metadata.Settings
		if !s.BarsBatches || !q.Accepts {
			return nil
		}
		if s.Version != version {
			version, help = s.Version, time.Now().Add(max(HelpAfter(c.Layout.Span(q.Metadata.Route.To)), s.FenceLease))
		}
		if time.Now().After(help) && k.lifting.CompareAndSwap(false, true) {
			go func() { // the batch need not wait for another shard, which may be down
				defer k.lifting.Store(false)
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), helpTimeout)
				defer cancel()
				_ = c.LiftFence(ctx, id, s.Version) // if it fails, a batch that still waits starts it again
			}()
		}
		if !beat.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
