package dataset

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Deletion is a request to delete.
type Deletion struct {
	Where string
	// Key is the idempotency key, or empty. KeyTime is as in shard.Batch.
	Key     string
	KeyTime logtypes.Time
	// Positions, unless nil, makes it the repeat of the delete whose reply had those.
	Positions writer.Positions
	// Force accepts fields, and types of fields, that are not known, and matches that are in doubt.
	Force  bool
	Limits quota.Limits
	// Caller, if set, is put in the dataset's audit trail.
	Caller string
	// Charge, if set, is called for a delete that is new and sound. It may refuse it, or return its own undoing.
	Charge func() (refund func(), err error)
	// ChargeRefusal, if set, is called before a refusal is remembered. Its error is returned in the refusal's place.
	ChargeRefusal func() error
	// Rehearse, if set, runs the condition of a new delete as a query, and may refuse it. It is called
	// only for one whose result is inexact for some values, since a delete can't be refused once it meets them.
	Rehearse func(context.Context, shard.Meaning) error
	// WasRehearsed, if set, is called for the repeat of such a delete.
	WasRehearsed func(shard.Meaning)
	// Count, if set, counts the events that match some other condition.
	Count func(ctx context.Context, where string, meaning shard.Meaning) (int64, error)
	// CountInDoubt, if set, counts the matching events that PostgreSQL may keep.
	CountInDoubt func(context.Context, shard.Meaning) (count int64, reasons []string, err error)
	// CountContested, if set, counts the samples that match and that outrank another value.
	CountContested func(context.Context, shard.Meaning) (int64, error)

	// mayPredateDialect is set for the repeat of a delete that may have been accepted before cluster version 4.
	mayPredateDialect bool
	// unlisted is for such a repeat of any delete, and is as in shard.Repeated.
	unlisted shard.TimeRanges
}

// checkOwner keeps a cluster on cloned or old disks from acknowledging a removal, which the current disks would not have.
func (c *Client) checkOwner(ctx context.Context) error {
	if store, ok := c.Blobs.(blob.Fenced); ok {
		return store.CheckOwner(ctx)
	}
	return nil
}

// Delete returns the delete's position in each shard, once all of them have it.
func (c *Client) Delete(ctx context.Context, id shard.DatasetID, d Deletion) (writer.Positions, error) {
	if err := c.checkOwner(ctx); err != nil {
		return nil, err
	}
	if d.Positions != nil {
		return c.repeatByPositions(ctx, id, d)
	}
	return c.delete(ctx, id, d, nil)
}

// delete takes all that matches, unless it has bounds.
func (c *Client) delete(ctx context.Context, id shard.DatasetID, d Deletion, bounds writer.Bounds) (writer.Positions, error) {
	record := shard.Delete{Dataset: id, Where: d.Where, Key: shard.KeyOf(d.Key), KeyTime: d.KeyTime, KeyWindow: c.KeyWindow, Caller: d.Caller, WholeHash: true, Epoch: writer.NamedEpoch(ctx)}
	record.Protects = c.Protects()
	if bounds != nil {
		record.Repeat, record.Before, record.BeforeHistory = true, record.Epoch, bounds[c.Layout.Home(id)]
		record.Unmatched = d.unlisted
	}
	date, err := c.Date(ctx)
	if err != nil {
		return nil, err
	}
	record.Call = shard.NewCall(date, id.Tenant, "delete", id.Name+" "+d.Where, "", "")
	record.Call.Independent, record.RenewsSpan = d.Key != "", d.Key == ""
	if d.Key == "" {
		rand.Read(record.Key[:]) // the log may order this one call twice
	} else if first, known, err := c.recall(ctx, &record); known || err != nil {
		return c.finishRepeat(ctx, d, record, first, err)
	}
	pass := c.NewPass(id)
	defer pass.End()
	refund, refused := c.admitDelete(ctx, d, &record, pass)
	if refused == nil {
		home, err := c.AppendCall(ctx, c.Layout.Home(id), &record)
		if err == nil && (home.Outcome != shard.Applied || home.First != 0 && !home.Resent) {
			refund()
		}
		gaveWay := home.Outcome == shard.Busy && record.UnlessAfter != 0
		record.UnlessAfter = 0
		if home.First != 0 && !record.Repeat {
			return c.finishRepeat(ctx, Deletion{}, record, home, err) // d has passed its checks
		}
		if err != nil {
			return nil, err
		}
		if home.Resent || !gaveWay && home.Outcome != shard.NoDataset {
			return c.CopyDelete(ctx, record, home, bounds)
		}
		// A void record leaves no trace, so these are noted like the checks' refusals.
		refused = writer.NotFound(id) // it was dropped since the check
		if gaveWay {
			refused = apierr.New(apierr.OverLimit, "most of the dataset's shards are slow or down, and another delete has just begun: send this one again shortly").After(crowdedRetry)
		}
	}
	refused = c.noteRefusal(ctx, d, &record, refused)
	if d.Key != "" {
		// Another try under this key may have been accepted meanwhile, and may still be on its way to other shards.
		if first, known, err := c.recall(ctx, &record); known || err != nil {
			return c.finishRepeat(ctx, d, record, first, err)
		}
	}
	return nil, refused
}

// finalRefusals may end a sender's tries of a delete, although an earlier one may have met another dataset or limit, and passed.
var finalRefusals = []apierr.Code{apierr.NotFound, apierr.BadQuery, apierr.QuotaExceeded, apierr.QueryTooLarge, apierr.NumericOverflow, apierr.OverLimit}

// noteRefusal has the home shard remember a delete that is refused for what the dataset lacks, by a
// quota, by a rate or in its rehearsal, or an earlier try of it would be applied later on. It returns the error for the caller.
func (c *Client) noteRefusal(ctx context.Context, d Deletion, record *shard.Delete, refusal error) error {
	final := slices.ContainsFunc(finalRefusals, func(code apierr.Code) bool { return apierr.Is(refusal, code) })
	_, byMeaning := errors.AsType[meaningFault](refusal)
	if _, ofSQL := errors.AsType[*sql.Error](refusal); ofSQL && !byMeaning || !final {
		return refusal
	}
	if d.ChargeRefusal != nil && !apierr.Is(refusal, apierr.OverLimit) {
		refusal = cmp.Or(d.ChargeRefusal(), refusal)
	}
	shed := apierr.Is(refusal, apierr.OverLimit)
	if shed {
		if err := c.AdmitVoids(record.Dataset.Tenant, 1); err != nil {
			return err
		}
	}
	call := record.RefusedCall()
	if err := c.outwait(ctx, &call); err != nil { // its key stays free, so only its arrival tells a repeat
		return err
	}
	if err := c.noteCall(ctx, record.Dataset, call, true); err != nil && !apierr.Is(err, apierr.NotFound) {
		return err
	}
	if d.Key != "" || call.Earliest == 0 {
		return refusal
	}
	if shed {
		return cmp.Or(c.voidCopies(ctx, record.Dataset, call), refusal)
	}
	// Another try may have got into the home since the check. Only a repeat that succeeds overtakes its copies, which end with its life.
	if q, _, err := c.AskCall(ctx, c.Layout.Home(record.Dataset), call); err != nil || q.History.Keyless.Arrived.Add(call.Life) < call.Earliest {
		return cmp.Or(err, refusal)
	}
	if _, err := c.Check(ctx, record.Dataset, d); err != nil && !byMeaning && !leavesCopiesAlive(err) {
		return err
	}
	return apierr.New(apierr.Unavailable, "the dataset or a limit has changed while the delete was checked, and another try may have begun it: send it again")
}

// leavesCopiesAlive reports whether a check's refusal says nothing of the copies of an earlier try that passed.
// A missing dataset or field does, since it follows a drop, after which no shard takes them.
func leavesCopiesAlive(refusal error) bool {
	_, byMeaning := errors.AsType[meaningFault](refusal)
	return byMeaning || apierr.Is(refusal, apierr.QuotaExceeded) || apierr.Is(refusal, apierr.OverLimit)
}

// voidCopies follows the home's note of a refused delete without a key. An earlier try may have got into the home
// before that, so the note goes to every shard that its copies can reach. The same delete is often made several times
// over, and a rate must refuse that with 429 too, so it will not do to call the outcome unknown.
func (c *Client) voidCopies(ctx context.Context, id shard.DatasetID, call shard.Call) error {
	q, _, err := c.AskCall(ctx, c.Layout.Home(id), call)
	if err != nil || q.Reach <= 1 {
		return err
	}
	others := c.Layout.ReadSet(id, q.Reach)[1:]
	if err := c.AdmitVoids(id.Tenant, len(others)); err != nil {
		return err
	}
	return c.NoteArrival(ctx, others, call)
}

// admitDelete completes the record of a new delete, or says why it must not be written.
func (c *Client) admitDelete(ctx context.Context, d Deletion, record *shard.Delete, pass *writer.Pass) (refund func(), err error) {
	guard, err := c.CheckEpoch(ctx, record.Dataset, d.ChargeRefusal)
	if err == nil && !record.Repeat {
		err = c.checkKeyAge(ctx, record.Dataset, d.Key, d.KeyTime, guard)
	}
	if err == nil && !record.Repeat {
		err = c.checkFirstTry(ctx, record, guard)
	}
	if err != nil {
		return nil, err
	}
	if err := pass.Check(ctx); err != nil {
		return nil, err
	}
	checked, err := c.Check(ctx, record.Dataset, d)
	if err != nil {
		return nil, err
	}
	record.Meaning, record.Covers, record.LastDrop = checked.Meaning, checked.Covers, checked.finishedDrop
	refund = func() {}
	if d.Charge != nil {
		refund, err = d.Charge()
		if err != nil {
			return nil, err
		}
	}
	if checked.mayLoseDigits && d.Rehearse != nil {
		if err := d.Rehearse(ctx, checked.Meaning); err != nil {
			refund()
			return nil, err
		}
	}
	adding, asked := record.Predicate(0, 0), c.LogTime()
	loads, silent, err := c.checkBacklog(ctx, record.Dataset, checked.shards, &adding, d.Limits)
	if err == nil {
		err = pass.Await(ctx)
	}
	if err != nil {
		refund()
		return nil, err
	}
	if isCrowded(len(loads), silent) {
		record.UnlessAfter = checked.at // and it announces no search, which would outlive a refusal
	} else if !record.Repeat {
		c.searchAhead(ctx, record, checked.shards, loads, asked)
	}
	return refund, nil
}

// finishRepeat is FinishDelete for a delete that the home has from another try.
func (c *Client) finishRepeat(ctx context.Context, d Deletion, record shard.Delete, home writer.Result, err error) (writer.Positions, error) {
	if err != nil {
		return nil, err
	}
	positions, err := c.finishKnown(ctx, record, home)
	if err == nil && d.WasRehearsed != nil {
		_ = c.Planning(ctx, record.Dataset.Tenant, func() error { // The delete is made, so nothing may fail it now.
			condition, err := writer.ParseCondition(d.Where, home.Meaning)
			if err == nil && condition.MayLoseDigits {
				d.WasRehearsed(home.Meaning)
			}
			return err
		})
	}
	return positions, err
}
