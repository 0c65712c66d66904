package writer

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// Date returns the date of ctx's request, or refuses one that is too old.
func (c *Client) Date(ctx context.Context) (logtypes.Date, error) {
	return c.Clock.Date(ctx, clock.LifeFor(c.KeyWindow))
}

// callOn describes ctx's request, which changes a dataset's settings or drops it.
func (c *Client) callOn(ctx context.Context, id shard.DatasetID, content string, sets logtypes.Aspects) (shard.Call, error) {
	date, err := c.Clock.DateOfCall(ctx, clock.LifeFor(c.KeyWindow))
	call := shard.NewCall(date, id.Tenant, "dataset", id.Name, clock.ArrivalOf(ctx).Key, content)
	if err := shard.UnlessRemembered(ctx, c.Log, c.Layout.Home(id), call, err); err != nil {
		return shard.Call{}, err
	}
	outset, err := clock.OutsetOf(ctx, date, func() (logtypes.Position, error) { return c.Log.Committed(ctx, c.Layout.Home(id)) })
	return call.WithTwins(content, outset).Setting(sets), err
}

// outwait makes a call overtake all tries that arrived before it: see clock.Outwait.
func (c *Client) outwait(ctx context.Context, call *shard.Call) error {
	ctx, err := c.Clock.Outwait(ctx)
	if err != nil {
		return err
	}
	// This wait takes the place of a shorter one.
	call.Earliest, call.Latest, call.Waited = call.Earliest.Add(-call.Waited), call.Latest.Add(-call.Waited), 0
	date, err := c.Date(ctx)
	call.Latest = max(call.Latest, date.Latest)
	// Its key or its outset tells this call's repeat, so it may count as arriving only now, as if the network
	// had held it up. Otherwise any call that came during the wait would overtake it, at every try.
	if call.Key != (shard.Key{}) || call.Outset != (logtypes.Outset{}) {
		call.Earliest = call.Earliest.Add(logtypes.RepeatAfter)
	}
	return err
}

// awaitKeyless holds a call back until no first try without a key can undo its changes: see logtypes.Keyless.
func (c *Client) awaitKeyless(ctx context.Context, id shard.DatasetID, call *shard.Call, changes logtypes.Aspects) (waited bool, err error) {
	if call.Earliest == 0 || call.Waited > 0 {
		return false, nil
	}
	q := shard.AskKeyless{Target: call.Target}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil {
		return false, err
	}
	call.Waited = q.Keyless.Wait(call.Date, changes, q.Last)
	if call.Waited == 0 {
		return false, nil
	}
	return true, clock.Postpone(ctx, &call.Date, call.Waited)
}

// noteJobDone is noteCall for a call that has found the dataset as it wants it, with those settings.
// It returns errOvertaken if the call must look again: see logtypes.LastChange.Passed.
func (c *Client) noteJobDone(ctx context.Context, id shard.DatasetID, call *shard.Call, found shard.Settings, missing, outwaited bool) error {
	if call.Sets.Named() == 0 {
		return c.noteCall(ctx, id, *call, missing)
	}
	q := shard.AskKeyless{Target: call.Target}
	position, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q)
	if err != nil {
		return err
	}
	wait, confirm := q.WaitToConfirm(call)
	if wait > 0 && !outwaited {
		call.Waited = wait
		return cmp.Or(clock.Postpone(ctx, &call.Date, wait), errOvertaken)
	}
	// What has passed is forgotten with the next change, which may be the first try itself.
	if now, err := c.Metadata(ctx, id); err != nil || now.Settings != found {
		return cmp.Or(err, errOvertaken)
	}
	note := &shard.NoteCall{Call: *call, Missing: missing}
	if confirm {
		note.Confirms = position
	}
	return c.stepOfCall(ctx, id, note)
}

// appendCall is Append for a record that has a Call, which it may change. A try that is overtaken
// while it is alive goes once more and says so, since what overtook it may be misdated.
func (c *Client) appendCall(ctx context.Context, to logtypes.Shard, r shard.Record) (Result, error) {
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

// noteCall has the home shard remember a call that found nothing to change, so that an
// earlier try of it will change nothing either. missing says that there was no dataset.
func (c *Client) noteCall(ctx context.Context, id shard.DatasetID, call shard.Call, missing bool) error {
	if call == (shard.Call{}) && missing {
		return notFound(id)
	}
	if call == (shard.Call{}) {
		return nil
	}
	return c.stepOfCall(ctx, id, &shard.NoteCall{Call: call, Missing: missing})
}

// noteRefusedChange voids the earlier tries of a change that a quota has refused, since they may have passed it.
// The key stays free, so only its arrival tells them. A wait may have moved theirs as far as it has moved
// this one's, so the note waits that long too, and then until their order is beyond doubt.
func (c *Client) noteRefusedChange(ctx context.Context, id shard.DatasetID, call shard.Call, outwaited bool) error {
	date, err := c.Date(ctx)
	if err != nil || date.Earliest == 0 {
		return err
	}
	moved := call.Waited
	if outwaited {
		moved = logtypes.RepeatAfter
	}
	if err := clock.Postpone(ctx, &date, moved+logtypes.RepeatAfter); err != nil {
		return err
	}
	return c.noteCall(ctx, id, shard.Call{Date: date, Target: call.Target, Twins: call.Twins}, false)
}

// Shed returns the answer to a drop or a change of settings that is over a rate. Its sender may give up on that
// refusal, so it is given only once no earlier try can strike any more. Otherwise the outcome is unknown.
func (c *Client) Shed(ctx context.Context, id shard.DatasetID, refusal error) error {
	date, err := c.Date(ctx)
	if err != nil || date.Earliest == 0 {
		return cmp.Or(err, refusal)
	}
	if err := c.admitVoids(id.Tenant, 1); err != nil {
		return err
	}
	// The note has no key, which would be kept for an hour. And there is no telling here whether an earlier try has waited.
	if err := c.noteRefusedChange(ctx, id, shard.NewCall(date, id.Tenant, "dataset", id.Name, "", ""), true); err != nil {
		return err
	}
	_, err = c.Settle(ctx, id) // one that got in before the note is finished
	return cmp.Or(err, refusal)
}

// unlessMade returns a call's refusal, unless another try under its key has succeeded. That one may
// only have begun its work. So it is finished here, or a drop would go on to take batches from after its answer.
func (c *Client) unlessMade(ctx context.Context, id shard.DatasetID, call shard.Call, refusal error) (shard.Metadata, error) {
	if call.Key == (shard.Key{}) {
		return shard.Metadata{}, refusal
	}
	q := shard.AskCall{Call: call}
	if _, err := shard.Ask(ctx, c.Log, c.Layout.Home(id), &q); err != nil || !q.Succeeded {
		return shard.Metadata{}, cmp.Or(err, refusal)
	}
	return c.Settle(ctx, id)
}

// stepOfCall is step for a record that has a Call. If an earlier try has made that call, it succeeds and changes nothing.
func (c *Client) stepOfCall(ctx context.Context, id shard.DatasetID, r shard.Record) error {
	result, err := c.appendCall(ctx, c.Layout.Home(id), r)
	_, isNote := r.(*shard.NoteCall)
	switch {
	case err == nil && result.Outcome == shard.Applied && result.First != 0 && isNote:
		_, err = c.Settle(ctx, id) // that try may have begun its work since this one looked
		return err
	case err != nil || result.Outcome == shard.Applied:
		return err
	case result.Outcome == shard.NoDataset:
		return notFound(id)
	case result.Outcome == shard.Late || result.Outcome == shard.EpochRequired: // an epoch has begun since the check
		return clock.ErrLate
	case result.Outcome == shard.KeyConflict:
		return apierr.New(apierr.KeyReused, "this key was used for another change")
	}
	return errOvertaken
}
