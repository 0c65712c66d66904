package intake

import (
	"bytes"
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// CheckEvent reads one event as a batch of its own, and returns what is wrong with it, or nil.
func CheckEvent(line []byte, limits quota.Limits, scratch *block.Builder) *apierr.Error {
	defer scratch.Reset()
	err := event.Parse(scratch, event.Body{Format: event.NDJSON, Data: line})
	if bad, ok := errors.AsType[*event.Error](err); ok {
		return apierr.New(apierr.BadEvent, "%s", bad.Reason)
	}
	if err != nil {
		return ErrTooLarge
	}
	longest := scratch.LongestText(int(limits.Get(quota.ValueBytes)))
	if err := limits.Check(quota.ValueBytes, int64(longest)); err != nil {
		return apierr.From(err)
	}
	return nil
}

// Batch is a converted request.
type Batch struct {
	Protocol     Protocol
	Tenant       ingest.Tenant
	Limits       quota.Limits
	Dataset, Key string
	Lines        []byte
	Memory       *Reservation
	Prepaid      bool
	Selection    Selection
}

// SaveSifted is Save for senders that throw a whole request away if it is refused. If only some of its
// events are at fault, it saves the others, and for each of those the line that replace gives, if any.
// A resend is sifted by the limits of the try that was saved.
func (in *Intake) SaveSifted(ctx context.Context, b Batch, replace func(line []byte, fault *apierr.Error) []byte) (ingest.Receipt, error) {
	receipt, refusal := in.Save(ctx, b)
	if receipt.Position != 0 || refusal != nil && !apierr.Is(refusal, apierr.BadEvent) && !apierr.Is(refusal, apierr.QuotaExceeded) {
		return receipt, refusal
	}
	first, err := in.Recall(ctx, b)
	if err != nil {
		return ingest.Receipt{}, err
	}
	b.Limits = Selection(first.Content).Limits(b.Limits)
	var sifted []byte
	good, bad := 0, 0
	err = in.Convert(ctx, b.Tenant, func() (err error) {
		scratch, counted := new(block.Builder), 0
		for line := range bytes.Lines(b.Lines) {
			const copies = 3 // of the one line that is being read and replaced
			err = b.Memory.Grow(max(0, copies*len(line)-counted))
			if err != nil {
				return err
			}
			counted = max(counted, copies*len(line))
			if fault := CheckEvent(line, b.Limits, scratch); fault == nil {
				good++
			} else {
				bad++
				line = replace(line, fault)
			}
			sifted, err = b.Memory.Extend(sifted, len(line))
			if err != nil {
				return err
			}
			sifted = append(sifted, line...)
		}
		return nil
	})
	switch {
	case err != nil:
		return ingest.Receipt{}, err
	case first.Known():
		if refusal != nil { // Save has counted any other
			in.duplicates.WithLabelValues(string(b.Protocol)).Inc()
		}
		return first.Receipt, nil
	case good == 0 || bad == 0:
		return ingest.Receipt{}, refusal
	}
	// A batch that a quota refused has been charged to the rates. If what it used up
	// could refuse it now, the same would happen to every resend.
	b.Lines, b.Selection, b.Prepaid = sifted, Within(b.Limits), Exceeds(refusal, quota.ValueBytes)
	receipt, err = in.Save(ctx, b)
	if err == nil && receipt.Position == 0 { // another try has just saved another selection
		return receipt, ErrRaced
	}
	return receipt, err
}
