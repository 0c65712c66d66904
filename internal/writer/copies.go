package writer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// This copies a delete from the home shard to the others. Package dataset begins deletes and drops.
// The copying is here because a batch that waits for a change of settings may have to finish a drop.

// Positions are where a delete is in each shard.
type Positions = map[logtypes.Shard]logtypes.Position

// recall returns the verdict that a shard would give a repeat, if it knows the key.
// Unlike an append, that writes nothing, and cannot count as a new delete.
func (c *Client) recall(ctx context.Context, at logtypes.Shard, record *shard.Delete) (r Result, known bool, err error) {
	q := record.Question()
	_, err = shard.Ask(ctx, c.Log, at, q)
	return Result{Verdict: q.Verdict, Position: q.Verdict.First}, q.Known && err == nil, err
}

// FinishDelete copies a delete to the other shards, given the home shard's reply.
func (c *Client) FinishDelete(ctx context.Context, record shard.Delete, home Result, err error) (Positions, error) {
	if err != nil {
		return nil, err
	}
	return c.CopyDelete(ctx, record, home, nil)
}

// Bounds has, by shard, the BeforeHistory of a delete that is repeated by position.
type Bounds = map[logtypes.Shard]uint64

// CopyDelete is FinishDelete for a delete that may have bounds.
func (c *Client) CopyDelete(ctx context.Context, record shard.Delete, home Result, bounds Bounds) (Positions, error) {
	positions, err := c.eachCopy(ctx, record, home, func(ctx context.Context, to logtypes.Shard, record shard.Delete) (logtypes.Position, error) {
		record.BeforeHistory = bounds[to]
		return c.copyDelete(ctx, to, record, home.First != 0)
	})
	if err == nil && record.DropVersion == 0 {
		err = c.narrowRemoval(ctx, record.Dataset, positions)
	}
	return positions, err
}

// ReceiptOfDelete is FinishDelete, but makes no copy. It returns ErrEarlierEpoch if one is missing.
func (c *Client) ReceiptOfDelete(ctx context.Context, record shard.Delete, home Result) (Positions, error) {
	return c.eachCopy(ctx, record, home, func(ctx context.Context, at logtypes.Shard, record shard.Delete) (logtypes.Position, error) {
		if first, known, err := c.recall(ctx, at, &record); known || err != nil {
			return first.Position, err
		}
		there := shard.AskMetadata{Dataset: record.Dataset}
		if _, err := shard.Ask(ctx, c.Log, at, &there); err != nil || record.IsOutdatedBy(there.Metadata.Settings) {
			return 0, err
		}
		return 0, ErrEarlierEpoch
	})
}

// eachCopy gives place the copy for each other shard, and gathers the positions. Zero says that the copy is outdated there.
func (c *Client) eachCopy(ctx context.Context, record shard.Delete, home Result, place func(context.Context, logtypes.Shard, shard.Delete) (logtypes.Position, error)) (Positions, error) {
	if home.Outcome != shard.Applied {
		return nil, refusal(record.Dataset, home)
	}
	repeat := home.First != 0
	shards := c.Layout.ReadSet(record.Dataset, home.Span)
	if len(shards) > 1 && record.DropVersion == 0 {
		s, err := c.Metadata(ctx, record.Dataset)
		if err == nil {
			record.LastDrop, err = c.dropBefore(ctx, &record, home, s)
		}
		if err != nil {
			return nil, err
		}
		record.VoidFrom = generationAfter(home.Position, s.Settings)
	}
	record.Origin, record.Caller, record.Call.Seen = home.Position, "", 0
	record.ByKey = record.Call.Independent && record.DropVersion == 0
	if repeat && len(shards) > 1 && !record.ForgetFields {
		if err := takeMeaning(&record, home.Meaning); err != nil {
			return nil, err
		}
	}
	positions := make([]logtypes.Position, len(shards))
	positions[0] = home.Position
	err := c.sweep(ctx, record.Dataset, shards[1:], func(ctx context.Context, i int, to logtypes.Shard) (err error) {
		positions[i+1], err = place(ctx, to, record)
		return err
	})
	if err != nil {
		return nil, err
	}
	if slices.Contains(positions, 0) {
		if err := c.finishSuccessor(ctx, &record); err != nil {
			return nil, err
		}
	}
	byShard := make(Positions, len(shards))
	for i, s := range shards {
		if positions[i] != 0 {
			byShard[s] = positions[i]
		}
	}
	return byShard, nil
}

// finishSuccessor is for a copy that is outdated. The drop or the replacement takes all that it would have, but only once that is finished.
func (c *Client) finishSuccessor(ctx context.Context, record *shard.Delete) error {
	s, err := c.Metadata(ctx, record.Dataset)
	switch {
	case err != nil:
	case !record.IsOutdatedBy(s.Settings):
		err = apierr.New(apierr.Unavailable, "the dataset's shards differ on whether it was dropped or replaced: send the delete again")
	case record.LastDrop < s.Settings.LastDrop:
		_, err = c.Converge(ctx, record.Dataset)
	default:
		_, err = c.convergeThrough(ctx, record.Dataset, s.Settings.Generation) // later replacements may never let up
	}
	return err
}

// generationAfter returns the VoidFrom for the copies of a delete that the home has at a position, given its settings since.
func generationAfter(at logtypes.Position, s shard.Settings) uint64 {
	if s.Table.Value().Call.First > at {
		return s.Generation
	}
	return s.Generation + 1
}

// takeMeaning is for a repeat. Every shard must get the first try's meaning, whatever fields have appeared since.
func takeMeaning(record *shard.Delete, first shard.Meaning) error {
	condition, err := ParseCondition(record.Where, first)
	if err != nil {
		return apierr.New(apierr.Unavailable, "this node cannot read the delete that it should finish: %v", err)
	}
	record.Meaning, record.Covers = first, Covers(condition)
	return nil
}

// dropBefore returns the LastDrop for the copies of a delete that the home shard has. If the dataset
// has been dropped since, that is zero, so that no copy reaches the next dataset of that name.
func (c *Client) dropBefore(ctx context.Context, record *shard.Delete, home Result, s shard.Metadata) (uint64, error) {
	if s.Settings.LastDrop == 0 {
		return 0, nil
	}
	at := c.Layout.Home(record.Dataset)
	drop, known, err := c.recall(ctx, at, shard.DeleteOfDrop(record.Dataset, s.Settings.LastDrop))
	if err != nil || known && drop.Position > home.Position || !known && s.Settings.Dropping {
		return 0, err
	}
	// Without a key, a delete that got in before the drop had ended must copy nothing either. Its repeat
	// may be refused for want of the dataset, which only the home hears of, so nothing would overtake the copies.
	if !record.Call.Independent && record.LastDrop != s.Settings.LastDrop {
		if s.Settings.Dropping {
			return 0, nil // only the home has events that the drop does not take
		}
		return 0, clock.ErrLate // it may as well have got in after the end
	}
	if !known && home.First != 0 {
		// Deletes are forgotten in order, so the drop came first if this one is still known.
		if again, _, err := c.recall(ctx, at, record); again.Position != home.Position {
			return 0, cmp.Or[error](err, clock.ErrLate)
		}
	}
	return s.Settings.LastDrop, nil
}

// copyDelete returns no position if the shard knows of a later drop or replacement.
func (c *Client) copyDelete(ctx context.Context, to logtypes.Shard, record shard.Delete, repeat bool) (logtypes.Position, error) {
	if repeat {
		first, known, err := c.recall(ctx, to, &record)
		if known || err != nil {
			return first.Position, err
		}
	}
	result, err := c.AppendCall(ctx, to, &record)
	if err == nil && result.Outcome == shard.EpochRequired {
		record.Epoch, err = c.epochForCopy(ctx, &record)
		if err == nil {
			result, err = c.AppendCall(ctx, to, &record)
		}
	}
	if err == nil && result.Outcome == shard.NoDataset {
		return 0, nil
	}
	if err == nil && (result.Outcome == shard.Late || result.Outcome == shard.EpochRequired) {
		return 0, clock.ErrLate
	}
	if err == nil && result.Outcome != shard.Applied {
		return 0, apierr.New(apierr.KeyExpired, "shard %d no longer knows whether it has this delete, and may have events that came after it. "+
			"Other shards may have it. Delete by a condition that spares those events, or if the delete is meant for all that is there now, send it again: either without a key, or under a new UUIDv7", to)
	}
	return result.Position, err
}

func refusal(id shard.DatasetID, r Result) error {
	switch {
	case r.Outcome == shard.KeyConflict && r.Conflicts[0].Clash == shard.Reused:
		return apierr.New(apierr.KeyReused, "this key was used for a delete with another condition")
	case r.Outcome == shard.Late || r.Outcome == shard.EpochRequired: // an epoch has begun since the check
		return clock.ErrLate
	case r.Resent:
		// A copy that is still on its way may meet another state, and count.
		return apierr.New(apierr.Unavailable, "the delete's outcome is unknown: send it again")
	case r.Outcome == shard.KeyConflict:
		return apierr.New(apierr.KeyExpired, "this key's time is outside the key window")
	case r.Outcome == shard.NoDataset:
		return NotFound(id)
	default:
		return apierr.New(apierr.OverLimit, "too many deletes are waiting to be compacted away").After(10 * time.Second)
	}
}

// NotFound is the error for a dataset that does not exist.
func NotFound(id shard.DatasetID) error { return apierr.New(apierr.NotFound, "no dataset %q", id.Name) }

// finishDrop is for a converged dataset that is being dropped. All who help write the same delete,
// so each shard takes it once, and none takes it after the settings' version has moved on.
func (c *Client) finishDrop(ctx context.Context, id shard.DatasetID, s shard.Metadata) error {
	all := *shard.DeleteOfDrop(id, s.Settings.Version)
	all.KeyWindow, all.Caller, all.Protects = c.KeyWindow, s.Settings.DroppedBy, c.Protects()
	if c.Clock != nil { // for the audit trail, by which rules' histories are erased, and to void late deletes
		now := c.LogTime()
		all.Call = shard.DropCall(idempotency.Date{Earliest: now, Latest: now, Life: clock.MaxLife}, id)
	}
	home, err := c.Append(ctx, c.Layout.Home(id), &all)
	if _, err := c.FinishDelete(ctx, all, home, err); err != nil {
		if now, failure := c.Metadata(ctx, id); failure == nil && now.Settings.Version != s.Settings.Version {
			return ErrOvertaken
		}
		return apierr.New(apierr.Unavailable, "a drop of the dataset is unfinished: %v", err)
	}
	return c.Step(ctx, c.Layout.Home(id), &shard.Drop{Dataset: id, Version: s.Settings.Version})
}
