package retention

import (
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Warning says whether events are piling up because their retention is held, in the shards that this node follows.
func (n *Node) Warning() string {
	held := 0
	for s := range logtypes.Shard(n.cfg.Layout.Shards) {
		n.worker.Reader.Peek(s, func(c *shard.Catalog) { held += c.HeldRetentions() })
	}
	if held == 0 {
		return ""
	}
	return fmt.Sprintf("nothing expires in %d datasets, whose retention is held after an accepted loss: 'shardlog recover' lists them, and says what to do", held)
}
