package retention

import (
	"fmt"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Warning says what a rollback has left on the disks until an operator decides, in the shards that this node follows.
func (n *Node) Warning() string {
	datasets, shards := n.countHeld()
	var held []string
	if datasets > 0 {
		held = append(held, fmt.Sprintf("nothing expires in %d datasets, whose retention is held after a restore or an accepted loss", datasets))
	}
	if shards > 0 {
		held = append(held, fmt.Sprintf("%d shards keep the blocks that an accepted loss gave up, which no retention reaches", shards))
	}
	if len(held) == 0 {
		return ""
	}
	return strings.Join(held, ", and ") + ": 'shardlog recover' lists them, and says what to do"
}

func (n *Node) countHeld() (retentions, givenUp int) {
	for s := range logtypes.Shard(n.cfg.Layout.Shards) {
		n.worker.Reader.Peek(s, func(c *shard.Catalog) {
			retentions += c.HeldRetentions()
			if c.HoldsOrphans() {
				givenUp++
			}
		})
	}
	return retentions, givenUp
}

func clusterOf(c *writer.Client) *rollback.Cluster {
	return &rollback.Cluster{Log: c.Log, Blobs: c.Blobs, Layout: c.Layout}
}
