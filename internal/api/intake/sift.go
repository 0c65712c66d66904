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
	"github.com/lanternwatch/shardlog/internal/shard"
)

// CheckEvent reads one event as a batch of its own, and returns what is wrong with it, or nil.
func CheckEvent(line []byte, limits quota.Limits, scratch *block.Builder) *apierr.Error {
	defer scratch.Reset()
	return readEvent(line, limits, scratch)
}

func readEvent(line []byte, limits quota.Limits, scratch *block.Builder) *apierr.Error {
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

// ErrTooManyNames is the fault of an event whose new field names don't fit beside those of the events before it.
var ErrTooManyNames = apierr.New(apierr.BadEvent, "its fields would bring the request past %d distinct names", event.MaxBatchFields)

// SpareNames is how many names the replacements for ErrTooManyNames may have between them.
const SpareNames = 3

// sifter checks a request's events in their order.
type sifter struct {
	limits  quota.Limits
	scratch block.Builder
	names   map[shard.FieldHash]bool // of the events that it has passed
}

func (s *sifter) check(line []byte) *apierr.Error {
	defer s.scratch.Reset()
	if fault := readEvent(line, s.limits, &s.scratch); fault != nil {
		return fault
	}
	added := NewNames(&s.scratch, s.names)
	if len(s.names)+len(added) > event.MaxBatchFields-SpareNames {
		return ErrTooManyNames
	}
	for _, name := range added {
		s.names[name] = true
	}
	return nil
}

// NewNames returns the events' field names that are not known.
func NewNames(events *block.Builder, known map[shard.FieldHash]bool) (added []shard.FieldHash) {
	for name := range events.Names() {
		if hash := (shard.Field{Name: string(name)}).Hash(); !known[hash] {
			added = append(added, hash)
		}
	}
	return added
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
	// HomeOnly is as in ingest.Request.
	HomeOnly bool
	// EarlierKey, if set, is the key that earlier builds gave the request. SaveSifted looks it up, and saves nothing under it.
	EarlierKey string
	// Identified is set if the request has a key or an id: see equal.go. SaveSifted looks for times in Lines itself.
	Identified bool
}

// Saved is what came of SaveSifted.
type Saved struct {
	ingest.Receipt
	// Ambiguous is set if the sender must be told ErrRepeat.
	Ambiguous bool
}

// SaveSifted is Save for senders that throw a whole request away if it is refused. If only some of its
// events are at fault, it saves the others, and for each of those the line that replace gives, if any.
// A resend is sifted by the limits of the try that was saved.
func (in *Intake) SaveSifted(ctx context.Context, b Batch, replace func(line []byte, fault *apierr.Error) []byte) (Saved, error) {
	receipt, err := in.saveOnce(ctx, &b, replace)
	if err != nil || receipt.Position != 0 && !receipt.Duplicate {
		return Saved{Receipt: receipt}, err
	}
	err = in.Convert(ctx, b.Tenant, func() error {
		b.Identified = b.Identified || HasFineTime(b.Lines, new(block.Builder))
		return nil
	})
	if err == nil {
		b.Key, err = in.JudgeRepeat(ctx, b, b.Identified)
	}
	if err != nil || b.Key == "" {
		return Saved{receipt, !b.Identified}, err
	}
	b.EarlierKey, b.Prepaid = "", true
	receipt, err = in.saveOnce(ctx, &b, replace)
	return Saved{Receipt: receipt}, err
}

// saveOnce leaves the sifted lines in b, so that no line is replaced twice.
func (in *Intake) saveOnce(ctx context.Context, b *Batch, replace func(line []byte, fault *apierr.Error) []byte) (ingest.Receipt, error) {
	if b.EarlierKey != "" {
		first, err := in.to.Recall(ctx, b.Tenant, b.Dataset, b.EarlierKey)
		if err != nil {
			return ingest.Receipt{}, err
		}
		if first.Known() {
			return first.Receipt, nil
		}
	}
	receipt, refusal := in.Save(ctx, *b)
	if receipt.Position != 0 || refusal != nil && !apierr.Is(refusal, apierr.BadEvent) && !apierr.Is(refusal, apierr.QuotaExceeded) {
		return receipt, refusal
	}
	first, err := in.Recall(ctx, *b)
	if err != nil {
		return ingest.Receipt{}, err
	}
	b.Limits = Selection(first.Selection()).Limits(b.Limits)
	var sifted []byte
	good, bad := 0, 0
	err = in.Convert(ctx, b.Tenant, func() (err error) {
		sift, counted := &sifter{limits: b.Limits, names: map[shard.FieldHash]bool{}}, 0
		for line := range bytes.Lines(b.Lines) {
			const copies = 3 // of the one line that is being read and replaced
			err = b.Memory.Grow(max(0, copies*len(line)-counted))
			if err != nil {
				return err
			}
			counted = max(counted, copies*len(line))
			if fault := sift.check(line); fault == nil {
				good++
			} else {
				bad++
				original := line
				line = replace(original, fault)
				if line != nil && fault != ErrTooManyNames && sift.check(line) == ErrTooManyNames {
					line = replace(original, ErrTooManyNames)
				}
			}
			sifted, err = b.Memory.Extend(sifted, len(line))
			if err != nil {
				return err
			}
			sifted = append(sifted, line...)
		}
		return nil
	})
	b.Lines = sifted
	switch {
	case err != nil:
		return ingest.Receipt{}, err
	case first.Known():
		return first.Receipt, nil
	case good == 0 || bad == 0:
		return ingest.Receipt{}, refusal
	}
	// A batch that a quota refused has been charged to the rates. If what it used up
	// could refuse it now, the same would happen to every resend.
	b.Selection, b.Prepaid = Within(b.Limits), Exceeds(refusal, quota.ValueBytes)
	receipt, err = in.Save(ctx, *b)
	if err == nil && receipt.Position == 0 { // another try has just saved another selection
		return receipt, ErrRaced
	}
	return receipt, err
}
