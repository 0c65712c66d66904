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

// liftTimeout bounds the attempt of a call that has failed to lift its fence.
const liftTimeout = time.Second

// HelpAfter is how long whoever began a change in so many shards is left to finish it.
func HelpAfter(span uint32) time.Duration {
	return 3*time.Second + time.Duration(span)*2*time.Millisecond
}

// fence returns once no shard but the home takes batches. Anybody may lift it, so the home checks that again.
func (c *Client) fence(ctx context.Context, id shard.DatasetID) error {
	for {
		s, err := c.Converge(ctx, id)
		if err != nil || s.IsFenced(c.Layout) {
			return err
		}
		s.Settings.Version, s.Settings.BarsBatches = s.Settings.Version+1, true
		err = c.step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
		if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// LiftFence is Converge, but also gives up a replacement that has yet to commit. If its node is alive, that begins again.
func (c *Client) LiftFence(ctx context.Context, id shard.DatasetID) error {
	return c.clearFlag(ctx, id, func(s *shard.Settings) *bool { return &s.BarsBatches })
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
			version, help = s.Version, time.Now().Add(HelpAfter(c.Layout.Span(q.Metadata.Route.To)))
		}
		if time.Now().After(help) && k.lifting.CompareAndSwap(false, true) {
			go func() { // the batch need not wait for another shard, which may be down
				defer k.lifting.Store(false)
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), helpTimeout)
				defer cancel()
				_ = c.LiftFence(ctx, id) // if it fails, a batch that still waits starts it again
			}()
		}
		if !beat.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}
