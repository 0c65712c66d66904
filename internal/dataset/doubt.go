package dataset

import (
	"context"
	"slices"
	"strings"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// checkDoubts refuses a condition that matches an event which PostgreSQL may keep.
// It searches for one only if neither the text nor the known fields rule that out.
func (c *Client) checkDoubts(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, d Deletion, meaning shard.Meaning, condition *sql.Condition) error {
	if d.CountInDoubt == nil {
		return nil
	}
	possible, err := c.mayLeaveDoubt(ctx, id, shards, d.Where, meaning, condition.Named)
	if err != nil || !possible {
		return err
	}
	count, reasons, err := d.CountInDoubt(ctx, meaning)
	if err != nil {
		failure := apierr.From(err)
		return meaningFault{apierr.New(failure.Code, "this delete is first run as a query, which failed: %s. %s", failure.Message, forceAdvice).After(failure.RetryAfter)}
	}
	if count > 0 {
		return meaningFault{apierr.New(apierr.BadQuery, "the condition would take %d events that PostgreSQL may keep: %s. %s", count, strings.Join(reasons, "; "), forceAdvice)}
	}
	return nil
}

func (c *Client) mayLeaveDoubt(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, where string, meaning shard.Meaning, named []string) (bool, error) {
	known := Fields{}
	var doubts sql.Doubts
	judge := func() (err error) {
		doubts, err = planner.Doubts(ctx, sql.Dialect(meaning.Dialect), where, meaning.Resolved, func(name string) value.Type {
			return map[shard.Types]value.Type{shard.Number: value.TypeNumber, shard.Boolean: value.TypeBool, shard.String: value.TypeString}[known[name]]
		})
		return err
	}
	if err := c.Planning(ctx, id.Tenant, judge); err != nil || !doubts.Any() {
		return false, err
	}
	if err := c.askFields(ctx, shards, shard.AskFields{Dataset: id, Names: named}, known); err != nil {
		return false, err
	}
	if err := c.Planning(ctx, id.Tenant, judge); err != nil || doubts.Values || doubts.Objects == nil {
		return doubts.Values, err
	}
	err := c.askFields(ctx, shards, shard.AskFields{Dataset: id, All: true}, known)
	return slices.ContainsFunc(doubts.Objects, known.mayBeObject), err
}

// mayBeObject reports whether some event may have members under a name, given all the fields that are listed.
func (f Fields) mayBeObject(name string) bool { return f.hasMembers(name) || f.mayBeUnlisted(name) }

func (f Fields) hasMembers(name string) bool {
	for field := range f {
		if strings.HasPrefix(field, name+".") {
			return true
		}
	}
	return false
}
