package dataset

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// checkCopies is CheckLater for a delete that the home has, with that meaning.
// If it spared an epoch's events there, so do its copies, whatever this try asks for.
func (c *Client) checkCopies(ctx context.Context, d Deletion, record *shard.Delete, first writer.Result) error {
	guard, err := c.GuardOf(ctx, record.Dataset)
	if err == nil {
		err = writer.TakeMeaning(record, first.Meaning)
	}
	if err != nil {
		return err
	}
	home := record.LaterQuestion(0)
	if guard.Epoch != 0 {
		if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(record.Dataset), &home); err != nil {
			return err
		}
	}
	record.Before, record.Acknowledged = home.Before, home.Acknowledged
	switch {
	case home.Before != 0 && (!guard.Active || guard.Epoch != home.Before):
		return writer.ErrPeriodOver // blocks that have come since are not of that epoch
	case d.Acknowledged == 0 && (home.Before != 0 || record.Epoch == 0 && guard.Active): // the shards then ask for the epoch
		return nil
	case guard.Epoch != 0 && !guard.Active && c.unlessCopied(ctx, *record, first, writer.ErrTakesLater) == nil:
		return nil // it takes nothing more, so it must not wait for the shards that could date it
	}
	return c.CheckLater(ctx, guard, writer.Replay{Key: d.Key, KeyTime: d.KeyTime, Acknowledged: d.Acknowledged, Force: d.Force}, record)
}

// earliestTry returns how long ago a call under a key can first have been made.
func (c *Client) earliestTry(keyTime logtypes.Time) logtypes.Time {
	return cmp.Or(keyTime, max(c.LogTime().Add(-max(c.KeyWindow, idempotency.CallKeyWindow)), 1))
}

// checkWithoutEpoch is for a rollback of cluster version 1, which began none. Only a delete's
// verdict tells whether batches have followed that. So each shard gets one that is too late to count.
func (c *Client) checkWithoutEpoch(ctx context.Context, id shard.DatasetID, key string) error {
	if key == "" {
		return nil
	}
	home := shard.AskMetadata{Dataset: id}
	if at, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &home); err != nil || at.History() == 0 {
		return err
	}
	return c.probeResumed(ctx, id, c.Layout.ReadSet(id, max(home.Metadata.Span, 1)), c.earliestTry(clock.KeyTime(key)))
}

// checkCopiesWithoutEpoch is that for a delete, so that no shard refuses what the home, which is at a position, has taken.
// A loss anywhere has left every shard on its guard.
func (c *Client) checkCopiesWithoutEpoch(ctx context.Context, record *shard.Delete, shards []logtypes.Shard, home logtypes.Position) error {
	if home.History() == 0 {
		var last shard.AskV1Rollback
		if _, err := shard.Ask(ctx, c.Log, shards[0], &last); err != nil || last.At < record.UnlessResumed {
			return err
		}
	}
	return c.probeResumed(ctx, record.Dataset, shards, record.UnlessResumed)
}

func (c *Client) probeResumed(ctx context.Context, id shard.DatasetID, shards []logtypes.Shard, since logtypes.Time) error {
	probe := shard.Delete{Dataset: id, Where: "false", KeyWindow: c.KeyWindow, UnlessResumed: since}
	probe.Call.Date = idempotency.Date{Earliest: 1, Latest: 1, Life: 1}
	return writer.ForEach(shards, func(_ int, at logtypes.Shard) error {
		result, err := c.Append(ctx, at, &probe)
		if err == nil && result.Outcome == shard.Stale {
			return writer.ErrReplayWithoutEpoch
		}
		return err
	})
}
