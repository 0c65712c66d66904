package writer

import (
	"cmp"
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// These are the steps of a call, in the shard that judges it. The rules are in idempotency/call.go.

// Date returns the date of ctx's request, or refuses one that is too old.
func (c *Client) Date(ctx context.Context) (idempotency.Date, error) {
	return c.Clock.Date(ctx, clock.LifeFor(c.KeyWindow))
}

// lapseLate voids the batches that have outlived their lives by the agreed time. A shard goes by stamps, which may trail, and takes
// an end that lies beyond a try's life for one that wrong clocks have dated. So this must follow whatever a try has read of such ends.
func (c *Client) lapseLate(batches []shard.Batch) []shard.Batch {
	if c.Clock == nil {
		return batches
	}
	now := c.LogTime()
	if !slices.ContainsFunc(batches, func(b shard.Batch) bool { return b.Date.IsLate(now) }) {
		return batches
	}
	batches = slices.Clone(batches)
	for i, b := range batches {
		if b.Date.IsLate(now) {
			batches[i].Date = b.Date.Lapsed()
		}
	}
	return batches
}

func (c *Client) AskCall(ctx context.Context, at logtypes.Shard, call shard.Call) (shard.AskCall, logtypes.Position, error) {
	q := shard.AskCall{Call: call}
	position, err := shard.Ask(ctx, c.Log, at, &q)
	return q, position, err
}

// dateCall describes ctx's request. A key that tells its age is refused once it may have been forgotten, unless it has not been.
func (c *Client) dateCall(ctx context.Context, at logtypes.Shard, describe func(_ idempotency.Date, key string) shard.Call) (shard.Call, error) {
	date, refusal := c.Clock.DateOfCall(ctx, clock.LifeFor(c.KeyWindow))
	call := describe(date, clock.ArrivalOf(ctx).Key)
	if apierr.Is(refusal, apierr.KeyExpired) {
		if q, _, err := c.AskCall(ctx, at, call); err != nil || q.Known {
			return call, err
		}
	}
	return call, refusal
}

// BeginCall describes ctx's request, which sets some aspects of the tenant's thing of some kind and name.
// It must come before the request reads that thing.
func (c *Client) BeginCall(ctx context.Context, at logtypes.Shard, tenant shard.TenantID, kind, name, content string, sets idempotency.Aspects) (shard.Call, error) {
	call, err := c.dateCall(ctx, at, func(date idempotency.Date, key string) shard.Call {
		return shard.NewCall(date, tenant, kind, name, key, content)
	})
	if err != nil {
		return shard.Call{}, err
	}
	baseline, err := clock.BaselineOf(ctx, call.Date, func() (logtypes.Position, error) { return c.Log.Committed(ctx, at) })
	return call.WithContent(content, baseline).Setting(sets), err
}

// UnlessSucceeded returns a call's refusal, unless another try under its key has succeeded.
func (c *Client) UnlessSucceeded(ctx context.Context, at logtypes.Shard, call shard.Call, refusal error) error {
	if call.Key == (shard.Key{}) {
		return refusal
	}
	if q, _, err := c.AskCall(ctx, at, call); err != nil || q.Succeeded {
		return err
	}
	return refusal
}

// AwaitKeyless holds a call back until no first try without a key can undo it. changes is zero if it has found nothing to
// change, and confirms is then for its shard.NoteCall. If this sets call.Waited, the target must be read again.
func (c *Client) AwaitKeyless(ctx context.Context, at logtypes.Shard, call *shard.Call, changes idempotency.Aspects, mayWait bool) (confirms logtypes.Position, err error) {
	if call.Earliest == 0 {
		return 0, nil
	}
	q, position, err := c.AskCall(ctx, at, *call)
	call.Heed(q.History, changes)
	wait := call.WaitToChange(q.History, changes)
	if changes == 0 {
		wait = call.WaitToConfirm(q.History)
	}
	if err == nil && wait > 0 && mayWait && call.Waited == 0 { // one wait outlasts all that were answered before the call arrived
		call.Waited, err = wait, clock.Postpone(ctx, &call.Date, wait)
	}
	if call.Waited == 0 && !call.MustConfirm(q.History) {
		return 0, err
	}
	return position, err
}

// RefusalOfCall returns the error for a verdict that ends a call, or nil. missing is that for a target that does not exist.
func RefusalOfCall(o shard.Outcome, missing error) error {
	switch o {
	case shard.NoDataset:
		return missing
	case shard.Late:
		return clock.ErrLate
	case shard.KeyConflict:
		return apierr.New(apierr.KeyReused, "this key was used for another change")
	}
	return nil
}

// AppendCall is Append for a record that has a Call, which it may change. A try that is overtaken
// while it is alive goes once more and says so, since what overtook it may be misdated.
func (c *Client) AppendCall(ctx context.Context, to logtypes.Shard, r shard.Record) (Result, error) {
	first, err := c.Append(ctx, to, r)
	call := shard.CallOf(r)
	if err != nil || first.Outcome != shard.Late || !c.Clock.IsAlive(call.Date) {
		return first, err
	}
	call.Seen = first.Position
	result, err := c.Append(ctx, to, r)
	result.Resent = result.Resent || first.Resent
	return result, err
}

// NoteRefusedChange voids the earlier tries of a change that a quota has refused, since they may have passed it.
// The key stays free, so only its arrival tells them. A wait may have moved theirs as far as it has moved
// this one's, so the note waits that long too, and then until their order is beyond doubt.
func (c *Client) NoteRefusedChange(ctx context.Context, id shard.DatasetID, call shard.Call, outwaited bool) error {
	if outwaited {
		call.Waited = idempotency.RepeatAfter
	}
	return c.noteRefusedIn(ctx, []logtypes.Shard{c.Layout.Home(id)}, call)
}

// noteRefusedIn is NoteRefusedChange for all the shards that may judge a call.
func (c *Client) noteRefusedIn(ctx context.Context, shards []logtypes.Shard, call shard.Call) error {
	date, err := c.Date(ctx)
	if err != nil || date.Earliest == 0 {
		return err
	}
	if err := clock.Postpone(ctx, &date, call.Waited+idempotency.RepeatAfter); err != nil {
		return err
	}
	return c.NoteArrival(ctx, shards, shard.Call{Date: date, Target: call.Target, Identical: call.Identical})
}

// NoteArrival has shards remember a call that has no key.
func (c *Client) NoteArrival(ctx context.Context, shards []logtypes.Shard, call shard.Call) error {
	return ForEach(shards, func(_ int, to logtypes.Shard) error {
		result, err := c.AppendCall(ctx, to, &shard.NoteCall{Call: call})
		if err == nil && result.Outcome != shard.Applied {
			return clock.ErrLate
		}
		return err
	})
}

// Shed returns the answer to a drop or a change of settings that is over a rate. Its sender may give up on that
// refusal, so it is given only once no earlier try can be applied any more. Otherwise the outcome is unknown.
func (c *Client) Shed(ctx context.Context, id shard.DatasetID, refusal error) error {
	return c.shed(ctx, id, "dataset", refusal)
}

// ShedIn is Shed for a call that is one record, in one of some shards. call.Waited is the most that an earlier try may have waited.
func (c *Client) ShedIn(ctx context.Context, tenant shard.TenantID, shards []logtypes.Shard, call shard.Call, refusal error) error {
	if err := c.AdmitVoids(tenant, len(shards)); err != nil {
		return err
	}
	return cmp.Or(c.noteRefusedIn(ctx, shards, call), refusal)
}

func (c *Client) shed(ctx context.Context, id shard.DatasetID, kind string, refusal error) error {
	date, err := c.Date(ctx)
	if err != nil || date.Earliest == 0 {
		return cmp.Or(err, refusal)
	}
	if err := c.AdmitVoids(id.Tenant, 1); err != nil {
		return err
	}
	// The note has no key, which would be kept for an hour. And there is no telling here whether an earlier try has waited.
	if err := c.NoteRefusedChange(ctx, id, shard.NewCall(date, id.Tenant, kind, id.Name, "", ""), true); err != nil {
		return err
	}
	_, err = c.Converge(ctx, id) // one that got in before the note is finished
	return cmp.Or(err, refusal)
}
