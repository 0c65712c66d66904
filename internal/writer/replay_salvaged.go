package writer

import (
	"context"
	"math"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// auditSearched bounds the entries among which a replacement is looked for.
const auditSearched = 4096

var errSalvagedWithoutKey = apierr.New(apierr.KeyExpired, "this may be the repeat of a replacement that a recovery has brought back without its key, "+
	"and the dataset has taken events since. If it is meant for all that is there now, send it again: either without a key, or under a new UUIDv7")

// checkSalvaged is for a replacement whose key tells no age, and is unknown to the home. A salvage may have brought it back without
// its key, and the batches that followed it with theirs. It would then take those, and their replays would be called duplicates.
func (c *Client) checkSalvaged(ctx context.Context, id shard.DatasetID, guard shard.ReplayGuard) error {
	if clock.ArrivalOf(ctx).Key == "" || !guard.Active || guard.Round == 0 {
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
		q := shard.AskBlocks{Dataset: id, First: math.MinInt64, Last: math.MaxInt64}
		if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil {
			return err
		}
		blocks = append(blocks, q.Found.Blocks...)
	}
	if len(blocks) > 1 || len(blocks) == 1 && blocks[0].Level > 0 { // the replacement itself is one block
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
	if state.KeylessUntil(id) == 0 && s.Table != (shard.TableNote{}) {
		return false, nil // only version 3 and later note the table, so the checkpoint has the key
	}
	trail := shard.AskAudit{Tenant: id.Tenant, Limit: auditSearched}
	_, err := shard.Ask(ctx, c.Log, home, &trail)
	return !slices.ContainsFunc(trail.Entries, func(e shard.DatasetAuditEntry) bool {
		return e.Dataset == id && e.Action == shard.AuditReplace && e.Position > state.SalvagedAt(id)
	}), err
}
