package dataset

import (
	"cmp"
	"context"

	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// These are the steps of a call that changes a dataset, in its home shard. The rules are in idempotency/call.go.

// callOn is BeginCall for a change of a dataset's settings, or its drop.
func (c *Client) callOn(ctx context.Context, id shard.DatasetID, content string, sets idempotency.Aspects) (shard.Call, error) {
	return c.BeginCall(ctx, c.Layout.Home(id), id.Tenant, "dataset", id.Name, content, sets)
}

// awaitKeyless is AwaitKeyless for a call that will change a dataset.
func (c *Client) awaitKeyless(ctx context.Context, id shard.DatasetID, call *shard.Call, changes idempotency.Aspects, mayWait bool) (waited bool, err error) {
	before := call.Waited
	_, err = c.AwaitKeyless(ctx, c.Layout.Home(id), call, changes, mayWait)
	return call.Waited > before, err
}

// noteJobDone is noteCall for a call that has found the dataset as it wants it, with those settings.
// It returns ErrOvertaken if the call must look again.
func (c *Client) noteJobDone(ctx context.Context, id shard.DatasetID, call *shard.Call, found shard.Settings, missing, outwaited bool) error {
	if call.Sets.Named() == 0 {
		return c.noteCall(ctx, id, *call, missing)
	}
	waited := call.Waited
	confirms, err := c.AwaitKeyless(ctx, c.Layout.Home(id), call, 0, !outwaited)
	if err != nil || call.Waited != waited {
		return cmp.Or(err, writer.ErrOvertaken)
	}
	// Concurrent calls are forgotten with the next change, which may be the first try itself.
	if now, err := c.Metadata(ctx, id); err != nil || now.Settings != found {
		return cmp.Or(err, writer.ErrOvertaken)
	}
	return c.stepOfCall(ctx, id, &shard.NoteCall{Call: *call, Missing: missing, Confirms: confirms})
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
	// Its key or its baseline tells this call's repeat, so it may count as arriving only now, as if the network
	// had held it up. Otherwise any call that came during the wait would overtake it, at every try.
	if call.Key != (shard.Key{}) || call.Baseline != (idempotency.Baseline{}) {
		call.Earliest = call.Earliest.Add(idempotency.RepeatAfter)
	}
	return err
}

// noteCall has the home shard remember a call that found nothing to change, so that an
// earlier try of it will change nothing either. missing says that there was no dataset.
func (c *Client) noteCall(ctx context.Context, id shard.DatasetID, call shard.Call, missing bool) error {
	if call == (shard.Call{}) && missing {
		return writer.NotFound(id)
	}
	if call == (shard.Call{}) {
		return nil
	}
	return c.stepOfCall(ctx, id, &shard.NoteCall{Call: call, Missing: missing})
}

// unlessMade returns a call's refusal, unless another try under its key has succeeded. That one may
// only have begun its work. So it is finished here, or a drop would go on to take batches from after its answer.
func (c *Client) unlessMade(ctx context.Context, id shard.DatasetID, call shard.Call, refusal error) (shard.Metadata, error) {
	if err := c.UnlessSucceeded(ctx, c.Layout.Home(id), call, refusal); err != nil {
		return shard.Metadata{}, err
	}
	return c.Converge(ctx, id)
}

// stepOfCall is step for a record that has a Call. If an earlier try has made that call, it succeeds and changes nothing.
func (c *Client) stepOfCall(ctx context.Context, id shard.DatasetID, r shard.Record) error {
	result, err := c.AppendCall(ctx, c.Layout.Home(id), r)
	_, isNote := r.(*shard.NoteCall)
	switch {
	case err == nil && result.Outcome == shard.Applied && result.First != 0 && isNote:
		_, err = c.Converge(ctx, id) // that try may have begun its work since this one looked
		return err
	case err != nil || result.Outcome == shard.Applied:
		return err
	}
	return cmp.Or(writer.RefusalOfCall(result.Outcome, writer.NotFound(id)), writer.ErrOvertaken)
}
