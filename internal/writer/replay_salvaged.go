package writer

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// auditSearched bounds the entries among which a replacement is looked for.
const auditSearched = 4096

// checkSalvaged is for a replacement that the home does not know. A salvage may have brought it back without its key,
// and the batches that followed it with theirs. It would then take those, and their replays would be called duplicates.
func (c *Client) checkSalvaged(ctx context.Context, id shard.DatasetID, guard shard.ReplayGuard) error {
	key := clock.ArrivalOf(ctx).Key
	if key == "" || !guard.Active || guard.Round == 0 {
		return nil
	}
	s, err := c.Metadata(ctx, id)
	if err != nil || s.Settings.Generation <= s.Settings.LastDrop {
		return err
	}
	if lacks, err := c.mayLackReplacementsKey(ctx, id, s.Settings); !lacks || err != nil {
		return err
	}
	var blocks []*shard.Block
	for _, at := range c.Layout.ReadSet(id, s.Span) {
		var q shard.AskCatalog
		if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil {
			return err
		}
		catalog, err := shard.LoadCatalog(c.Layout, at, q.Encoded, q.Digest)
		if err != nil {
			return err
		}
		blocks = append(blocks, catalog.Dataset(id).Blocks...)
	}
	hasBatches := len(blocks) > 1 || len(blocks) == 1 && blocks[0].Level > 0
	isLater := slices.ContainsFunc(blocks, func(b *shard.Block) bool { return b.SavedBy() < clock.KeyTime(key) })
	if hasBatches && !isLater {
		return errSalvagedWithoutKey
	}
	return nil
}

// mayLackReplacementsKey reports whether the dataset's last replacement may be from a checkpoint that lacked its key, as all of cluster version 2 do.
func (c *Client) mayLackReplacementsKey(ctx context.Context, id shard.DatasetID, s shard.Settings) (bool, error) {
	home := c.Layout.Home(id)
	var state shard.AskRoutes
	if _, err := shard.Ask(ctx, c.Log, home, &state); err != nil || state.SalvagedAt(id) == 0 || state.SalvagedAt(id) < state.LastLoss().Kept {
		return false, err
	}
	if state.KeylessUntil(id) == 0 {
		// Only version 3 and later note either of these, so the checkpoint was of it too.
		q := shard.AskLater{Dataset: id, Than: c.LogTime()}
		if _, err := shard.Ask(ctx, c.Log, home, &q); err != nil || q.LastPlain != 0 || s.Table != (shard.TableNote{}) {
			return false, err
		}
	}
	trail := shard.AskAudit{Tenant: id.Tenant, Limit: auditSearched}
	_, err := shard.Ask(ctx, c.Log, home, &trail)
	return !slices.ContainsFunc(trail.Entries, func(e shard.DatasetAuditEntry) bool {
		return e.Dataset == id && e.Action == shard.AuditReplace && e.Position > state.SalvagedAt(id)
	}), err
}
