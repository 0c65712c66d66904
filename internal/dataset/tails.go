package dataset

import (
	"context"
	"crypto/rand"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// mayBeTailed reports whether the dataset's home is pinned for tails.
func (c *Client) mayBeTailed(ctx context.Context, id shard.DatasetID) (bool, error) {
	var home shard.AskTailed
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home)
	return home.Tailed, err
}

// pinForTails is for a shard that is about to join such a dataset, since a tail that has paused can't pin it.
func (c *Client) pinForTails(ctx context.Context, s logtypes.Shard, from logtypes.Position) error {
	_, err := c.Append(ctx, s, &shard.Pin{Reader: shard.TailPinPrefix + rand.Text(), Position: from})
	return err
}
