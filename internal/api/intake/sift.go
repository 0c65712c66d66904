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
}

// SaveSifted is Save for senders that throw a whole request away if it is refused. If only some of its
// events are at fault, it saves the others, and for each of those the line that replace gives, if any.
// A resend is sifted in the same way, and so is the same batch.
func (in *Intake) SaveSifted(ctx context.Context, b Batch, replace func(line []byte, fault *apierr.Error) []byte) (ingest.Receipt, error) {
	receipt, refusal := in.Save(ctx, b)
	if !apierr.Is(refusal, apierr.BadEvent) && !apierr.Is(refusal, apierr.QuotaExceeded) {
		return receipt, refusal
	}
	var sifted []byte
	good, bad := 0, 0
	err := in.Convert(ctx, b.Tenant, func() (err error) {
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
	case good == 0 || bad == 0:
		return ingest.Receipt{}, refusal
	}
	b.Lines = sifted
	return in.Save(ctx, b)
}
