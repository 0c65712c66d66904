package writer

import (
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/version"
)

var errUpgraded = errors.New("an upgrade has just been finalized")

// followShards has ClusterVersion go by what the shards have said too, since a node's view may be stale.
func (c *Client) followShards() {
	viewed := c.ClusterVersion
	c.ClusterVersion = func() version.Cluster {
		if c.isUpgraded.Load() {
			return version.Latest()
		}
		return viewed()
	}
}

// hearOfLaterVersion follows the outcome shard.OldVersion. A build runs at two versions only, so the active one is its latest.
func (c *Client) hearOfLaterVersion() error {
	c.isUpgraded.Store(true)
	return errUpgraded
}
