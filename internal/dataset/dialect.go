package dataset

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const sameMeaningAdvice = "in IS NULL, name an object's members with dots, or a plain value as x::text; " +
	"write to_timestamp(x::numeric), and cast the arguments of greatest, least and array_replace. Nothing was deleted"

var errUnknownDialect = apierr.New(apierr.Conflict, "the delete at these positions may have come before 'shardlog upgrade finalize', "+
	"which changed what this condition means. Send the positions with a condition that says what it took: "+sameMeaningAdvice)

// storedMeaning returns the meaning to store for a condition that was read in the current dialect.
// The repeat of a delete that may be from before cluster version 4 must mean the same in the dialect of that time.
func (c *Client) storedMeaning(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, d Deletion, meaning shard.Meaning,
	condition *sql.Condition) (shard.Meaning, error) {
	if d.mayPredateDialect {
		if changed, err := c.hasChangedMeaning(ctx, id, shards, d.Where, meaning.Resolved, condition); changed || err != nil {
			return meaning, cmp.Or[error](err, errUnknownDialect)
		}
	}
	if d.Force {
		return meaning, nil
	}
	return c.beyondDoubt(ctx, id, d.Where, meaning)
}

// hasChangedMeaning reports whether the dialect before the current one may give a condition another result for some event of the dataset.
func (c *Client) hasChangedMeaning(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, where string, resolved map[string]string,
	condition *sql.Condition) (changed bool, err error) {
	err = c.Planning(ctx, id.Tenant, func() error {
		current, err := planner.NewCondition(ctx, sql.CurrentDialect, where, sql.Options(resolved).With(sql.NoObjects))
		if err != nil {
			return err
		}
		earlier, err := planner.NewCondition(ctx, sql.DialectTyped, where, resolved)
		changed = err != nil || !earlier.SameAs(current)
		return nil
	})
	if err != nil || changed || condition.TypeTested == nil && !condition.PicksByContent {
		return changed, err
	}
	known := Fields{}
	if err := c.askFields(ctx, shards, shard.AskFields{Dataset: id, All: true}, known); err != nil {
		return false, err
	}
	mayBeString := func(name string) bool { return known[name]&shard.String != 0 || known.mayBeUnlisted(name) }
	return slices.ContainsFunc(condition.TypeTested, known.mayBeObject) || condition.PicksByContent && slices.ContainsFunc(condition.Named, mayBeString), nil
}

// NoteFinalized tells every shard which cluster version is active, so that it knows the dialect of the deletes that follow, and voids stale writers.
func (c *Client) NoteFinalized(ctx context.Context, active version.Cluster) error {
	return writer.ForEach(make([]struct{}, c.Layout.Shards), func(s int, _ struct{}) error {
		return c.Step(ctx, logtypes.Shard(s), &shard.NoteFinalized{Version: active})
	})
}

// beyondDoubt adds sql.BeyondDoubt to the meaning of a condition that some event could leave in doubt.
func (c *Client) beyondDoubt(ctx context.Context, id shard.DatasetID, where string, meaning shard.Meaning) (shard.Meaning, error) {
	err := c.Planning(ctx, id.Tenant, func() error {
		doubts, err := planner.Doubts(ctx, sql.Dialect(meaning.Dialect), where, meaning.Resolved, sql.UnknownTypes)
		if err != nil || !doubts.Any() {
			return err
		}
		meaning.Resolved = sql.Options(meaning.Resolved).With(sql.BeyondDoubt)
		// Every reader binds the guard, so that too must be sure to succeed within the bounds.
		_, err = planner.NewCondition(ctx, sql.Dialect(meaning.Dialect), where, meaning.Resolved)
		return err
	})
	return meaning, err
}
