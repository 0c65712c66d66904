package intake

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/writer"
)

const asNew = ": to have it saved, send it with a new Idempotency-Key"

// Doubts has what the sender is told of a repeat that may not be in the dataset, in a way that it does not retry.
var Doubts = map[writer.Fate]*apierr.Error{
	writer.Removed: apierr.New(apierr.BadRequest, "an event is not saved again, since it was saved before and this may be a retry, "+
		"but a shorter retention, a delete, a replacement or a drop may have removed it since"+asNew),
}

// Confirm is ingest.Node.Confirm. otherKeys are for a batch whose own has no receipt.
func (in *Intake) Confirm(ctx context.Context, b Batch, otherKeys ...string) ([]writer.Fate, error) {
	r := ingest.Repeat{Dataset: b.Dataset, Format: event.NDJSON, Text: b.Lines, Identity: b.Identity, ConversionBytes: b.Memory.Bytes()}
	if b.Key != "" {
		r.Keys, r.PartKeys = append([]string{b.Key}, otherKeys...), b.PartKeys
	}
	if b.Whole != nil {
		r.Format, r.Text = b.Whole.Format, b.Whole.Text
	}
	fates, err := in.to.Confirm(ctx, b.Tenant, r)
	if err != nil { // no refusal would be true of a request that is saved
		return nil, apierr.New(apierr.Unavailable, "some of the events were saved before, and this node can't tell whether they are still there: send the same request again: %w", err)
	}
	return fates, nil
}

// confirmSaved counts those of a batch's events that this try has not saved, and that may not be in the dataset.
func (in *Intake) confirmSaved(ctx context.Context, b Batch, saved *Saved) error {
	fates, err := in.Confirm(ctx, b)
	for row, fate := range fates {
		if fate != writer.Kept && !saved.Receipt.HasSaved(row) {
			saved.Doubted, saved.Doubt = saved.Doubted+1, Doubts[fate]
		}
	}
	return err
}
