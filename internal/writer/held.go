package writer

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// mustHold reports whether a dataset's retention may be stale, and is not held yet: see shard.Settings.RetentionHeld.
// Every change begins in the home, so if that has lost nothing, the round gives the other shards the true settings.
func (r *reconciler) mustHold(d *spreadDataset) bool {
	return r.shards[r.Layout.Home(d.id)].Unreconciled && d.exists() && d.latest.Settings.RetentionInForce() != 0
}

// Aftermath is what rollbacks have left for an operator to end.
type Aftermath struct {
	// Retentions has those that are held.
	Retentions map[shard.DatasetID]time.Duration
	// Epoch is set while any shard is in its replay period.
	Epoch shard.Epoch
	// GivenUp has the shards that hold given-up blocks.
	GivenUp map[logtypes.Shard][]shard.CollectionHold
}

// Aftermath asks every shard.
func (c *Client) Aftermath(ctx context.Context) (Aftermath, error) {
	r := &reconciler{Client: c}
	datasets, err := r.survey(ctx)
	a := Aftermath{Retentions: map[shard.DatasetID]time.Duration{}, GivenUp: map[logtypes.Shard][]shard.CollectionHold{}}
	for _, d := range datasets {
		if d.home.Exists && d.home.Settings.RetentionHeld {
			a.Retentions[d.id] = d.home.Settings.Retention
		}
	}
	for s, q := range r.shards {
		if q.Guard.Active {
			a.Epoch = q.Guard.Epoch
		}
		if len(q.Holds) > 0 {
			a.GivenUp[logtypes.Shard(s)] = q.Holds
		}
	}
	return a, err
}

// EndReplays ends an epoch's replay period in every shard.
func (c *Client) EndReplays(ctx context.Context, e shard.Epoch) error {
	err := forEach(make([]struct{}, c.Layout.Shards), func(s int, _ struct{}) error {
		return c.step(ctx, logtypes.Shard(s), &shard.EndReplays{Epoch: e})
	})
	// The operator's next request must be known to have arrived after the end.
	if err == nil && !beat.Sleep(ctx, logtypes.RepeatAfter) {
		return ctx.Err()
	}
	return err
}

// DiscardGivenUp lifts a shard's holds, which must be in order. The next search for orphans then collects their blobs.
func (c *Client) DiscardGivenUp(ctx context.Context, s logtypes.Shard, holds []shard.CollectionHold) error {
	return c.step(ctx, s, &shard.DiscardGivenUp{Through: holds[len(holds)-1].Placed})
}

// ResumeRetention puts a held retention in force as it stands.
func (c *Client) ResumeRetention(ctx context.Context, id shard.DatasetID) error {
	return c.clearFlag(ctx, id, func(s *shard.Settings) *bool { return &s.RetentionHeld })
}

// clearFlag clears one of a dataset's settings. It can't undo a change that is made meanwhile.
func (c *Client) clearFlag(ctx context.Context, id shard.DatasetID, flag func(*shard.Settings) *bool) error {
	for {
		s, err := c.Settle(ctx, id)
		if err != nil || !s.Exists || !*flag(&s.Settings) {
			return err
		}
		s.Settings.Version, *flag(&s.Settings) = s.Settings.Version+1, false
		err = c.step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
		if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}
