package dataset

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// foresee makes those checks of a change that need the dataset, and returns the settings and the width that it would leave.
func (c *Client) foresee(ctx context.Context, id shard.DatasetID, ch Change) (shard.Metadata, error) {
	s, err := c.Converge(ctx, id)
	if err != nil {
		return s, err
	}
	if ch.MustExist && !s.Exists {
		return s, apierr.New(apierr.NotFound, "there is no dataset %q", id.Name)
	}
	if err := c.checkDerivedNames(ctx, id, s, ch); err != nil {
		return s, err
	}
	r := ch.recordFor(id, s)
	if !s.Exists || r.Width != s.Route.To {
		end, err := c.AdmitChange(ctx, id, s, r.Width)
		if err != nil {
			return s, err
		}
		end()
	}
	s.Settings, s.Route.To = r.Settings, r.Width
	return s, nil
}
