package writer

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This keeps the replay of a lost delete, drop or replacement from later events: see shard/rollback_first_try.go.

// ErrEarlierEpoch refuses a removal under a key from before the last rollback, unless the removal is complete.
var ErrEarlierEpoch = apierr.New(apierr.Conflict, "this key is from before a restore or an accepted loss, so the call could take what was saved after it. "+
	`To repeat a delete exactly, send it with the "positions" of its first reply, or --positions. `+
	"To take all that is there now, or if the call never had a reply, use a new key: see docs/operations/recovery.md")

// GuardOf returns the guard of a dataset's home.
func (c *Client) GuardOf(ctx context.Context, id shard.DatasetID) (shard.ReplayGuard, error) {
	var home shard.AskGuard
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home)
	return home.ReplayGuard, err
}

// CheckKeyTime returns ErrEarlierEpoch if a key's time, as a UUIDv7 has one, is before the epoch of a shard's guard.
func (c *Client) CheckKeyTime(ctx context.Context, keyTime logtypes.Time, guard shard.ReplayGuard, at logtypes.Shard) error {
	if keyTime == 0 || guard.Epoch == 0 {
		return nil
	}
	began, err := shard.EpochBegan(ctx, c.Log, at)
	mayPredate := guard.MayFollow(keyTime)
	if err == nil && began == 0 && !mayPredate {
		// An earlier build ended the period by a stamp, which may have trailed. Only service tells how long ago that was.
		q := shard.AskFirstTry{KeyWindow: c.KeyWindow}
		_, err = shard.Ask(ctx, c.Log, at, &q)
		mayPredate = q.Extent != 0
	}
	// A restore is dated by one machine's clock, and earlier builds dated none. But those came before this node started.
	if started := c.LogTime().Add(-time.Since(c.started)); began == 0 || guard.Round == 0 && started < began {
		began = started
	}
	if err == nil && mayPredate && keyTime < began {
		return ErrEarlierEpoch
	}
	return err
}

// checkReplacement is for one whose key the home does not know. It leaves it to the home to ask for the epoch.
func (c *Client) checkReplacement(ctx context.Context, id shard.DatasetID) error {
	keyTime := clock.KeyTime(clock.ArrivalOf(ctx).Key)
	if NamedEpoch(ctx) == 0 && keyTime == 0 {
		return nil
	}
	guard, err := c.GuardOf(ctx, id)
	switch {
	case err != nil || guard.Active && NamedEpoch(ctx) == 0:
		return err
	case keyTime == 0:
		return c.checkSalvaged(ctx, id, guard)
	}
	return c.CheckKeyTime(ctx, keyTime, guard, c.Layout.Home(id))
}
