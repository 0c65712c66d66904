package writer

import (
	"context"
	"errors"
	"math"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Planning runs work in the tenant's turn, and calls its errors of SQL the sender's.
func (c *Client) Planning(ctx context.Context, tenant shard.TenantID, work func() error) error {
	if c.AcquirePlanner != nil {
		done, err := c.AcquirePlanner(ctx, tenant)
		if err != nil {
			return err
		}
		defer done()
	}
	err := work()
	if _, bad := errors.AsType[*sql.Error](err); bad {
		return apierr.New(apierr.BadQuery, "%w", err)
	}
	return err
}

func ParseCondition(where string, m shard.Meaning) (*sql.Condition, error) {
	condition, err := planner.Condition(sql.Dialect(m.Dialect), where, m.Resolved)
	if err != nil {
		return nil, apierr.New(apierr.BadQuery, "%w", err)
	}
	return condition, nil
}

func Covers(condition *sql.Condition) shard.Interval {
	r, ok := condition.Covered()
	if !ok {
		return shard.Interval{}
	}
	// No event is anywhere near MaxInt64, so leaving that out loses nothing.
	return shard.Interval{From: logtypes.Time(r.Min), To: logtypes.Time(min(r.Max, math.MaxInt64-1) + 1)}
}
