package intake

import (
	"bytes"
	"context"
	"errors"

	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// eachLine gives emit the batch's events as lines of JSON, each good only during the call.
func (b *Batch) eachLine(emit func(line []byte) error) (event.Notes, error) {
	if b.Whole == nil {
		for line := range bytes.Lines(b.Lines) {
			if err := emit(line); err != nil {
				return event.Notes{}, err
			}
		}
		return event.Notes{}, nil
	}
	body, reserved := ingest.BodyOf(b.Whole.Format, b.Whole.Text), 0
	// A lowered limit cuts nothing more, since an earlier try may be known by the hash of its lines.
	body.MaxTextBytes = int(max(b.Limits.Get(quota.ValueBytes), quota.Limits{}.Get(quota.ValueBytes)))
	body.Reserve = func(bytes int) error {
		err := b.Memory.Grow(bytes)
		if err == nil {
			reserved += bytes
		}
		return err
	}
	notes, err := event.Lines(body, emit)
	b.Memory.Adjust(-reserved)
	if errors.Is(err, event.ErrTooLarge) {
		err = ErrTooLarge
	}
	return notes, err
}

// toLines replaces a batch's Whole with Lines. odd reports whether it has no events, or notes that ingest can't give.
func (in *Intake) toLines(ctx context.Context, b *Batch, notes *event.Notes) (odd bool, err error) {
	err = in.Convert(ctx, b.Tenant, func() (err error) {
		*notes, err = b.eachLine(b.addLine)
		return err
	})
	b.Whole, b.Identified, b.hasFineTime = nil, b.Identified || notes.Identified, notes.FineTime != 0
	noted := notes.Rejected > 0 || notes.Ignored != ""
	if noted {
		in.odd.note(b)
	}
	return noted || len(b.Lines) == 0, err
}

func (b *Batch) addLine(line []byte) (err error) {
	if len(b.Lines)+len(line) > event.MaxBodyBytes {
		return ErrTooLarge
	}
	b.Lines, err = b.Memory.Extend(b.Lines, len(line))
	if err == nil {
		b.Lines = append(b.Lines, line...)
	}
	return err
}
