package retention

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Warning says what a rollback has left on the disks until an operator decides, in the shards that this node follows.
func (n *Node) Warning() string {
	datasets, kept, expiring := n.countHeld()
	var held []string
	if datasets > 0 {
		held = append(held, fmt.Sprintf("nothing expires in %d datasets, whose retention is held after a restore or an accepted loss", datasets))
	}
	if len(kept) > 0 {
		held = append(held, describeGivenUp(kept)+" until 'recover --discard-given-up', and deletes are not erased from those")
	}
	if len(expiring) > 0 {
		held = append(held, describeGivenUp(expiring)+" for half of their datasets' erase_within")
	}
	if len(held) == 0 {
		return ""
	}
	return strings.Join(held, ", and ") + ": 'shardlog recover' lists them, and says what to do"
}

func describeGivenUp(shards []logtypes.Shard) string {
	const mostNamed = 8
	names := strings.Trim(fmt.Sprint(shards[:min(len(shards), mostNamed)]), "[]")
	if len(shards) > mostNamed {
		names += " and more"
	}
	return fmt.Sprintf("%d shards keep the blocks that an accepted loss gave up (%s)", len(shards), names)
}

// countHeld also returns the shards that have given-up blobs: those that only an operator discards, and the others.
func (n *Node) countHeld() (retentions int, kept, expiring []logtypes.Shard) {
	for s := range logtypes.Shard(n.cfg.Layout.Shards) {
		n.givenUp.mu.Lock()
		swept := n.givenUp.shards[s].holds
		n.givenUp.mu.Unlock()
		ofVersionOne := len(swept) > 0 && swept[0].Placed == 0 // no catalog has such a hold
		n.worker.Reader.Peek(s, func(c *shard.Catalog) {
			retentions += c.HeldRetentions()
			if ofVersionOne || slices.ContainsFunc(c.Holds(), shard.CollectionHold.AwaitsOperator) {
				kept = append(kept, s)
			} else if len(c.Holds()) > 0 {
				expiring = append(expiring, s)
			}
		})
	}
	return retentions, kept, expiring
}

func clusterOf(c *writer.Client) *rollback.Cluster {
	return &rollback.Cluster{Log: c.Log, Blobs: c.Blobs, Layout: c.Layout}
}
