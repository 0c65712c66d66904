package ingest

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// replace saves a batch in place of all of its dataset's events.
func (n *Node) replace(ctx context.Context, b *batch) (Receipt, error) {
	// Its shard remembers it for an hour, as it does a change of settings.
	if err := n.takeDatasetChange(ctx, b.tenant, b.dataset); err != nil {
		return Receipt{}, err
	}
	block, err := n.build(ctx, []*batch{b})
	if refusal := err; b.Keyed && writer.IsRefusal(refusal) {
		b.isRepeat, err = n.datasets.KnowsReplacement(ctx, b.dataset)
		if !b.isRepeat {
			return Receipt{}, cmp.Or(err, refusal)
		}
		b.charged = true
		block, err = n.build(ctx, []*batch{b})
	}
	if err != nil {
		return Receipt{}, err
	}
	// Queries wait while only some shards have it, so its sender can't cancel it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), n.saveTimeout(block))
	defer cancel()
	home := n.datasets.Layout.Home(b.dataset)
	block.Origin = b.origin
	saved, err := n.datasets.Replace(ctx, b.dataset, *block, b.tenant.TokenID)
	switch {
	case writer.IsRefusal(err) || apierr.Is(err, apierr.KeyExpired) || apierr.Is(err, apierr.Conflict) || apierr.Is(err, apierr.OverLimit):
		return Receipt{}, err
	case err != nil:
		return Receipt{}, n.explainUnsaved(b.dataset, home, err)
	case saved.Position == 0:
		receipt, err := answerConflict(saved.Conflicts[0], b)
		receipt.Duplicate = receipt.Duplicate && b.Keyed // Without a key, a concurrent one has replaced it at once.
		return receipt, err
	}
	n.noteSaved(b.dataset, home, block)
	return Receipt{Events: b.rows, Shard: home, Position: saved.Position}, nil
}

// shedReplacement refuses a replacement, whichever limit it met. By then the request holds no memory.
func (n *Node) shedReplacement(ctx context.Context, id shard.DatasetID, refusal error) error {
	ctx, cancel := context.WithTimeout(ctx, manageTimeout)
	defer cancel()
	return n.datasets.ShedReplacement(ctx, id, refusal)
}
