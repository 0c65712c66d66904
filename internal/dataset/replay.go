package dataset

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A delete or a drop under a key from before the last rollback gets its receipt if it is complete, and is refused otherwise.

var errReplayWithoutEpoch = apierr.New(apierr.KeyExpired, "this may be the repeat of a call that a restore or an accepted loss undid before the upgrade. "+
	"If it is meant for all that is there now, send it again: either without a key, or under a new UUIDv7")

// checkKeyAge refuses a key that the home does not know, if its time shows that it may be from before the last rollback.
func (c *Client) checkKeyAge(ctx context.Context, id shard.DatasetID, key string, keyTime logtypes.Time, guard shard.ReplayGuard) error {
	if key == "" {
		return nil
	}
	if guard.Epoch != 0 {
		return c.CheckKeyTime(ctx, keyTime, guard, c.Layout.Home(id))
	}
	// A rollback of cluster version 1 began no epoch, and so gave senders no way to say that an opaque key is new.
	var last shard.AskV1Rollback
	_, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &last)
	if last.At != 0 && last.At >= cmp.Or(keyTime, c.LogTime().Add(-max(c.KeyWindow, idempotency.CallKeyWindow))) {
		return errReplayWithoutEpoch
	}
	return err
}

// recall returns the home's verdict on an earlier try under a delete's key, also if a salvage has brought that back.
func (c *Client) recall(ctx context.Context, record *shard.Delete) (first writer.Result, known bool, err error) {
	for _, q := range []*shard.AskDelete{record.Question(), record.SalvagedQuestion()} {
		if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(record.Dataset), q); err != nil || q.Known {
			return writer.Result{Verdict: q.Verdict, Position: q.Verdict.First}, err == nil, err
		}
	}
	return writer.Result{}, false, nil
}

// checkFirstTry refuses a delete that the home has lost, if another shard has kept it.
func (c *Client) checkFirstTry(ctx context.Context, record *shard.Delete, guard shard.ReplayGuard) error {
	if guard.Epoch == 0 || !record.Call.Independent {
		return nil
	}
	ask := func(at logtypes.Shard) (extent uint32, _ error) {
		q := shard.AskFirstTry{Dataset: record.Dataset, Key: record.Key, Where: record.Where, KeyWindow: c.KeyWindow}
		if _, err := shard.Ask(ctx, c.Log, at, &q); err != nil || !q.Survived {
			return q.Extent, err
		}
		return 0, writer.ErrEarlierEpoch
	}
	extent, err := ask(c.Layout.Home(record.Dataset))
	if err != nil || extent == 0 {
		return err
	}
	return writer.ForEach(c.Layout.ReadSet(record.Dataset, extent)[1:], func(_ int, at logtypes.Shard) error {
		_, err := ask(at)
		return err
	})
}

// finishKnown answers the repeat of a delete that the home has. It makes the missing copies unless the delete is from an earlier epoch.
func (c *Client) finishKnown(ctx context.Context, record shard.Delete, home writer.Result) (writer.Positions, error) {
	if home.Outcome != shard.Applied || home.Span <= 1 {
		return c.FinishDelete(ctx, record, home, nil)
	}
	guard, err := c.GuardOf(ctx, record.Dataset)
	isEarlier := home.Position < guard.Began
	if err == nil && guard.Epoch != 0 && !isEarlier {
		sparing := record.SparingQuestion()
		_, err = shard.Ask(ctx, c.Log, c.Layout.Home(record.Dataset), sparing)
		isEarlier = sparing.Known
	}
	if err != nil || !isEarlier {
		return c.FinishDelete(ctx, record, home, err)
	}
	positions, err := c.ReceiptOfDelete(ctx, record, home)
	if err == writer.ErrEarlierEpoch {
		err = cmp.Or(writer.CheckReplay(ctx, guard, idempotency.Date{}), err)
	}
	return positions, err
}
