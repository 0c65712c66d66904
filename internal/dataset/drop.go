package dataset

import (
	"cmp"
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Drop deletes a dataset's events and settings. A batch that arrives meanwhile
// is either deleted with the rest, or creates the dataset anew. The caller is as in Deletion.
//
// One record begins the drop, and from then on Converge finishes it, on whichever node.
func (c *Client) Drop(ctx context.Context, id shard.DatasetID, caller string) error {
	if err := c.checkOwner(ctx); err != nil {
		return err
	}
	call, err := c.callOn(ctx, id, shard.DropContent, idempotency.AllAspects)
	if err != nil {
		return err
	}
	guard, refused := c.CheckEpoch(ctx, id, nil)
	if key := clock.ArrivalOf(ctx).Key; refused == nil {
		refused = c.checkKeyAge(ctx, id, key, clock.KeyTime(key), guard)
	}
	if refused != nil {
		_, err := c.unlessMade(ctx, id, call, refused)
		return err
	}
	s, err := c.Metadata(ctx, id)
	// Without a key this may be a repeat. And a drop ends a retention, as a change in Configure may.
	outwaits := call.Key == shard.Key{} || s.Settings.Retention != 0
	if err == nil && outwaits {
		err = c.outwait(ctx, &call)
	} else if err == nil && s.Exists {
		_, err = c.awaitKeyless(ctx, id, &call, idempotency.AllAspects, true)
	}
	for existed := s.Exists; err == nil || errors.Is(err, writer.ErrOvertaken); {
		// A drop that is under way may have passed events that this one must take.
		s, err = c.Converge(ctx, id)
		if err != nil {
			return err
		}
		if !s.Exists {
			if err := c.noteEmptyDrop(ctx, id, call); err != nil {
				return err
			}
			err = c.noteJobDone(ctx, id, &call, s.Settings, !existed, outwaits)
			if errors.Is(err, writer.ErrOvertaken) {
				continue
			}
			if call.Key == (shard.Key{}) && (err == nil || apierr.Is(err, apierr.NotFound)) {
				// The note stops an identical call that has yet to begin. One that has begun since the last look would take later batches.
				_, unfinished := c.Converge(ctx, id)
				return cmp.Or(unfinished, err)
			}
			return err
		}
		// With one partition the home shard alone can tell whether anything is left.
		begin := &shard.Configure{Dataset: id, Settings: s.Settings, Width: 1, Call: call, Epoch: writer.NamedEpoch(ctx)}
		begin.Settings.Version++
		begin.Settings.LastDrop, begin.Settings.Dropping, begin.Settings.DroppedBy = begin.Settings.Version, true, caller
		begin.Settings.DropKey = call.Key
		err = c.stepOfCall(ctx, id, begin)
		if err == nil {
			if _, err := c.Converge(ctx, id); err != nil {
				return apierr.New(apierr.Unavailable, "the drop has begun, and will be finished once all shards answer: %v", err)
			}
			return nil
		}
	}
	return err
}

// noteEmptyDrop is for a drop that finds no dataset. It voids a replacement that is held up, as the drop's own delete would have.
func (c *Client) noteEmptyDrop(ctx context.Context, id shard.DatasetID, call shard.Call) error {
	if call.Earliest == 0 {
		return nil
	}
	return c.NoteArrival(ctx, []logtypes.Shard{c.Layout.Home(id)}, shard.DropCall(call.Date, id))
}
