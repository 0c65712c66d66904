package dataset

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var errNeedsDialect = apierr.New(apierr.BadQuery, "the build before this one would give the condition another meaning: "+
	"send the delete again after 'shardlog upgrade finalize'. Until then, name an object's members with dots in IS NULL, "+
	"write to_timestamp(x::numeric), and cast the arguments of greatest, least and array_replace. Nothing was deleted")

// storedMeaning returns the meaning to store for a condition that was read in the current dialect.
// Before cluster version 4 that is the dialect before, and only if the condition means the same there.
func (c *Client) storedMeaning(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, d Deletion, meaning shard.Meaning,
	condition *sql.Condition) (shard.Meaning, error) {
	if c.ClusterVersion() >= version.V4 {
		if d.Force {
			return meaning, nil
		}
		return c.beyondDoubt(ctx, id, d.Where, meaning)
	}
	meaning.Dialect = uint8(sql.DialectTyped)
	err := c.Planning(ctx, id.Tenant, func() error {
		current, err := planner.NewCondition(ctx, sql.CurrentDialect, d.Where, sql.Options(meaning.Resolved).With(sql.NoObjects))
		if err != nil {
			return err
		}
		if earlier, err := planner.NewCondition(ctx, sql.DialectTyped, d.Where, meaning.Resolved); err != nil || !earlier.SameAs(current) {
			return meaningFault{errNeedsDialect}
		}
		return nil
	})
	if err != nil || condition.TypeTested == nil && !condition.PicksByContent {
		return meaning, err
	}
	known := Fields{}
	if err := c.askFields(ctx, shards, shard.AskFields{Dataset: id, All: true}, known); err != nil {
		return meaning, err
	}
	mayBeString := func(name string) bool { return known[name]&shard.String != 0 || known.mayBeUnlisted(name) }
	if slices.ContainsFunc(condition.TypeTested, known.mayBeObject) || condition.PicksByContent && slices.ContainsFunc(condition.Named, mayBeString) {
		return meaning, meaningFault{errNeedsDialect}
	}
	return meaning, nil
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
