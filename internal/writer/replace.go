package writer

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Replace swaps all of a dataset's events for a block of one batch: see shard/replace.go. It creates the
// dataset if need be, and returns once no shard has the old events. The caller is as in Deletion.
func (c *Client) Replace(ctx context.Context, id shard.DatasetID, b Block, caller string) (saved Saved, err error) {
	home, content := c.Layout.Home(id), fmt.Sprintf("%x %x", b.Batches[0].Content, b.Batches[0].Tail[:])
	call, err := c.BeginCall(ctx, home, id.Tenant, replacementKind, id.Name, content, idempotency.AllAspects)
	if err == nil {
		_, err = c.AwaitKeyless(ctx, home, &call, idempotency.AllAspects, true)
	}
	if err != nil {
		return Saved{}, err
	}
	earlier, seen, err := c.AskCall(ctx, home, call)
	call.Heed(earlier.History, idempotency.AllAspects)
	if c.Clock.IsAlive(call.Date) {
		call.Seen = seen
	}
	if earlier.Known { // No quota may refuse it, so it must be unable to add anything.
		call.Date, b.isRepeat = call.Lapsed(), true
	} else if err == nil {
		b.frees, err = c.admitReplacement(ctx, id)
		if err == nil {
			err = c.screenTable(ctx, id, &b)
		}
	}
	b.Batches, b.replaces = make([]shard.Batch, 1), &shard.Replacement{Call: call, Caller: caller, Fenced: true, NotesTable: true, Origin: b.Origin, Protects: c.Protects()}
	f := fence{Client: c, id: id, call: call}
	if !b.isRepeat {
		ctx, f.pace = withPace(ctx)
		defer f.pace.stop()
		b.BeforeAppend = f.raise // so no batch waits for the upload
	}
	for err == nil && saved.Position == 0 && saved.Conflicts == nil {
		saved, err = c.Save(ctx, id, home, b)
	}
	if saved.Position == 0 {
		f.abandon(ctx)
	}
	if err != nil || saved.Position == 0 && saved.Conflicts[0].Clash != shard.Duplicate {
		return saved, err
	}
	s, err := c.Metadata(ctx, id)
	if err == nil && s.Converging() {
		_, err = c.convergeThrough(ctx, id, s.Settings.Version) // later replacements may never let up
	}
	return saved, err
}

var errTableHasDeleted = apierr.New(apierr.Conflict, "the replacement may bring back rows of a delete that has been repeated since the rollback. "+
	"Send it without the rows that match that delete, or if it came after the delete, send it again after 'shardlog recover --end-replays'")

// screenTable keeps the replay of a replacement from undoing a later delete. Only one that names the epoch can be such a replay.
func (c *Client) screenTable(ctx context.Context, id shard.DatasetID, b *Block) error {
	if b.Epoch == 0 || !c.Protects() {
		return nil
	}
	if guard, err := c.GuardOf(ctx, id); err != nil || !guard.Active {
		return err
	}
	removals, _, err := c.recentRemovals(ctx, id)
	if err != nil {
		return err
	}
	return c.Planning(ctx, id.Tenant, func() error {
		var repeats screen
		for _, r := range removals.Recent {
			if r.Bars != shard.BarsTables {
				continue
			}
			if r.Where == "" {
				return errTableHasDeleted
			}
			if err := repeats.add(shard.Predicate{Position: r.Position, Where: r.Where, Meaning: r.Meaning}); err != nil {
				return err
			}
		}
		if len(repeats.criteria) == 0 {
			return nil
		}
		rows, err := repeats.matches(ctx, b)
		if len(rows) > 0 {
			return errTableHasDeleted
		}
		return err
	})
}

// replacementKind is part of the name under which a replacement's key is stored.
const replacementKind = "events"

// KnowsReplacement reports whether a replacement has been made under the key of ctx's request.
func (c *Client) KnowsReplacement(ctx context.Context, id shard.DatasetID) (bool, error) {
	home := c.Layout.Home(id)
	call, err := c.BeginCall(ctx, home, id.Tenant, replacementKind, id.Name, "", idempotency.AllAspects)
	if err != nil {
		return false, err
	}
	q, _, err := c.AskCall(ctx, home, call)
	return q.Known && err == nil, err
}

// ShedReplacement is Shed for a replacement that a rate or a quota has refused. Its body need not have been read.
func (c *Client) ShedReplacement(ctx context.Context, id shard.DatasetID, refusal error) error {
	if err := c.shed(ctx, id, replacementKind, refusal); !apierr.Is(err, apierr.QuotaExceeded) {
		return err
	}
	known, err := c.KnowsReplacement(ctx, id)
	if known {
		return apierr.New(apierr.Unavailable, "another try under this key was accepted meanwhile: send the replacement again for its receipt")
	}
	return cmp.Or(err, refusal)
}

// admitReplacement lists a new dataset, and returns the bytes that the old events take in the home.
func (c *Client) admitReplacement(ctx context.Context, id shard.DatasetID) (frees int64, _ error) {
	if err := c.checkReplacement(ctx, id); err != nil {
		return 0, err
	}
	q := shard.AskHoldings{Tenant: id.Tenant, WithBlocks: true}
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q)
	for _, h := range q.Holdings {
		if h.Name == id.Name && h.Exists {
			return h.BlockBytes, err
		}
	}
	_, refusal := c.askRoute(ctx, id, c.knowledge(id))
	return 0, cmp.Or(err, refusal)
}
