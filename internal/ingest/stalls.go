package ingest

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/stall"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Stalls lists the datasets whose writes fail or hang here, and some others. Alert rules go by that.
func (n *Node) Stalls(others []shard.DatasetID) []stall.Status[shard.DatasetID] {
	return n.stalls.Statuses(others)
}

// noteOutcome leaves out a refusal, and a batch whose sender has hung up: neither shows a fault.
func (n *Node) noteOutcome(ctx context.Context, b *batch, receipt Receipt, err error) {
	if receipt.Position != 0 || ctx.Err() == nil && apierr.Is(classify(err), apierr.Unavailable) {
		n.stalls.Note(b.dataset, b.received, err == nil)
	}
}
