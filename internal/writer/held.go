package writer

import (
	"context"
	"errors"
	"time"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// mustHold reports whether a dataset's retention may be stale, and is not held yet: see shard.Settings.RetentionHeld.
// Every change begins in the home, so if that has lost nothing, the round gives the other shards the true settings.
func (r *reconciler) mustHold(d *spreadDataset) bool {
	return r.shards[r.Layout.Home(d.id)].Unreconciled && d.exists() && d.latest.Settings.RetentionInForce() != 0
}

// HeldRetentions returns the datasets whose retention is held, each with that retention.
func (c *Client) HeldRetentions(ctx context.Context) (map[shard.DatasetID]time.Duration, error) {
	datasets, err := (&reconciler{Client: c}).survey(ctx)
	held := map[shard.DatasetID]time.Duration{}
	for _, d := range datasets {
		if d.home.Exists && d.home.Settings.RetentionHeld {
			held[d.id] = d.home.Settings.Retention
		}
	}
	return held, err
}

// ResumeRetention puts a held retention in force as it stands. It can't undo a change that is made meanwhile.
func (c *Client) ResumeRetention(ctx context.Context, id shard.DatasetID) error {
	for {
		s, err := c.Settle(ctx, id)
		if err != nil || !s.Exists || !s.Settings.RetentionHeld {
			return err
		}
		s.Settings.Version, s.Settings.RetentionHeld = s.Settings.Version+1, false
		err = c.step(ctx, c.Layout.Home(id), &shard.Configure{Dataset: id, Settings: s.Settings, Width: s.Route.To})
		if err != nil && !errors.Is(err, errOvertaken) {
			return err
		}
	}
}
