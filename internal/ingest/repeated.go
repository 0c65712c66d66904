package ingest

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// keepRepeated has a batch that is answered by a receipt from before a rollback spared by the repeats of deletes:
// see shard/rollback_repeated.go. Confirm does that for a shipper's, and its gatherer for one that was not parsed here.
func (n *Node) keepRepeated(ctx context.Context, b *batch, first Receipt) (Receipt, error) {
	if !b.needsMarks() || b.keyIsHash || b.rows == 0 {
		return first, nil
	}
	ctx, cancel := context.WithTimeout(ctx, n.cfg.SaveTimeout)
	defer cancel()
	parse := func() (*writer.Block, error) { return n.build(ctx, []*batch{b}) }
	if err := n.datasets.NoteRepeatedBatch(ctx, b.dataset, shard.Receipt{Key: b.Key, Shard: first.Shard, Position: first.Position}, b.mark(), parse); err != nil {
		return Receipt{}, err
	}
	return first, nil
}
