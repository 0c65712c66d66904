package intake

import (
	"bytes"
	"context"
	"errors"
	"slices"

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

// CheckTimedEvent is CheckEvent, but also returns the event's own time. That is zero if it has none or can't be read.
func CheckTimedEvent(line []byte, limits quota.Limits, scratch *block.Builder) (int64, *apierr.Error) {
	defer scratch.Reset()
	fault := readEvent(line, limits, scratch)
	return timeRead(scratch, fault), fault
}

func timeRead(scratch *block.Builder, fault *apierr.Error) int64 {
	if fault != nil && fault.Code != apierr.QuotaExceeded {
		return 0
	}
	return scratch.Time(0)
}

// FieldsOf returns the fields of one event, and whether it could be saved.
func FieldsOf(line []byte, limits quota.Limits, scratch *block.Builder) (fields []shard.FieldHash, ok bool) {
	defer scratch.Reset()
	if readEvent(line, limits, scratch) != nil {
		return nil, false
	}
	return NewNames(scratch, nil), true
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
	// time is the own time of the last event, unless that has a string in idField.
	time    int64
	idField string
}

func (s *sifter) check(line []byte) *apierr.Error {
	defer s.scratch.Reset()
	fault := readEvent(line, s.limits, &s.scratch)
	s.time = timeRead(&s.scratch, fault)
	if s.idField != "" && len(s.scratch.TextRows(s.idField)) > 0 {
		s.time = 0
	}
	if fault != nil {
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

// Batch is a request, or some of its events.
type Batch struct {
	Protocol     Protocol
	Tenant       ingest.Tenant
	Limits       quota.Limits
	Dataset, Key string
	// Whole is the request itself. If it is nil, the events are in Lines.
	Whole     *Body
	Lines     []byte
	Memory    *Reservation
	Prepaid   bool
	Selection Selection
	// PartKeys is as in ingest.Repeat.
	PartKeys func() []string
	// LeftOutTime, SliceKeys, HasRoom, HomeOnly and Identity are as in ingest.Request.
	LeftOutTime int64
	SliceKeys   []string
	HasRoom     bool
	HomeOnly    bool
	Identity    ingest.EventIdentity
	// Waiver is that of its whole request.
	Waiver *ingest.Waiver
	// EarlierKeys are those that earlier builds gave the request: see keys.go.
	EarlierKeys []string
	// Identified is set if the request has a key or an id: see equal.go. SaveSifted looks into its events itself.
	Identified bool
	// hasFineTime keeps event.Notes.FineTime once the batch is lines.
	hasFineTime bool
	// unpaid is set if it was answered by its key's receipt after a bad event had kept it from being charged.
	unpaid bool
}

// Saved is what came of SaveSifted.
type Saved struct {
	Receipt ingest.Receipt
	// Ambiguous is set if the sender must be told ErrRepeat.
	Ambiguous bool
	// Notes tells of the records that never became events, and Events counts the others that were not sifted out, if it is Ambiguous.
	Notes  event.Notes
	Events int
	// Doubted counts the repeats that may not be in the dataset, and Doubt is what the sender must be told of them.
	Doubted int
	Doubt   *apierr.Error
}

// Refused is an event that SaveSifted can't save as it is.
type Refused struct {
	Line  []byte
	Fault *apierr.Error
	// Known has the fields of the request's earlier events.
	Known map[shard.FieldHash]bool
}

// SaveSifted is Save for senders that throw a whole request away if it is refused. If only some of its
// events are at fault, it saves the others, and for each of those the line that replace gives, if any.
// A resend is sifted by the limits of the try that was saved.
func (in *Intake) SaveSifted(ctx context.Context, b Batch, replace func(Refused) []byte) (saved Saved, err error) {
	if err := b.Tenant.Datasets.CheckWrite(b.Dataset); err != nil {
		return saved, err
	}
	defer func() { in.ExpectRetry(ctx, b.Tenant, slices.Values([]string{b.Dataset}), b.Key, err) }()
	b.Waiver = new(ingest.Waiver)
	err = in.takeEarlierKey(ctx, &b)
	if err == nil {
		saved.Receipt, err = in.saveOnce(ctx, &b, &saved.Notes, replace)
	}
	if err != nil || saved.Receipt.HasSavedAll() || b.Whole == nil && len(b.Lines) == 0 {
		return saved, err
	}
	if saved.Receipt.Position != 0 && !saved.Receipt.Duplicate {
		err = in.confirmSaved(ctx, b, &saved)
		return saved, err
	}
	if !b.Identified {
		err = in.Convert(ctx, b.Tenant, func() (err error) {
			b.Identified, saved.Events, err = identify(b)
			return err
		})
	}
	var newKey string
	if err == nil {
		newKey, err = in.JudgeRepeat(ctx, b, b.Identified)
	}
	if err == nil && b.Identified {
		err = in.confirmSaved(ctx, b, &saved)
	}
	if err != nil || newKey == "" {
		saved.Ambiguous = !b.Identified
		return saved, err
	}
	b.Key, b.Prepaid = newKey, !b.unpaid
	saved.Receipt, err = in.saveOnce(ctx, &b, &saved.Notes, replace)
	return saved, err
}

// saveOnce leaves the sifted lines in b, so that no line is replaced twice.
func (in *Intake) saveOnce(ctx context.Context, b *Batch, notes *event.Notes, replace func(Refused) []byte) (ingest.Receipt, error) {
	if whole := b.Whole; whole != nil && in.odd.has(b) {
		if odd, err := in.toLines(ctx, b, notes); err != nil || !odd { // the answer must not depend on this look
			b.Memory.Adjust(-cap(b.Lines))
			b.Whole, b.Lines, *notes = whole, nil, event.Notes{}
		} else if len(b.Lines) == 0 {
			return ingest.Receipt{}, nil
		}
	}
	receipt, refusal := in.Save(ctx, *b)
	if receipt.Position != 0 || refusal != nil && !apierr.Is(refusal, apierr.BadEvent) && !apierr.Is(refusal, apierr.QuotaExceeded) {
		return receipt, refusal
	}
	if b.Whole != nil {
		odd, err := in.toLines(ctx, b, notes)
		if err != nil || len(b.Lines) == 0 {
			return ingest.Receipt{}, err
		}
		if apierr.Is(refusal, apierr.BadEvent) && odd { // which may have been all that was wrong
			return in.saveOnce(ctx, b, notes, replace)
		}
	}
	first, err := in.Recall(ctx, *b)
	if err != nil {
		return ingest.Receipt{}, err
	}
	b.unpaid = first.Known() && apierr.Is(refusal, apierr.BadEvent)
	if Selection(first.Selection()) == All || first.Known() && first.IsOf(b.Lines) {
		return first.Receipt, nil
	}
	b.Limits = Selection(first.Selection()).Limits(b.Limits)
	var sifted []byte
	var times []ingest.OwnTime
	var latest Latest
	good, bad := 0, 0
	err = in.Convert(ctx, b.Tenant, func() (err error) {
		sift, counted := &sifter{limits: b.Limits, names: map[shard.FieldHash]bool{}, idField: b.Identity.Field}, 0
		for line := range bytes.Lines(b.Lines) {
			const copies = 3 // of the one line that is being read and replaced
			err = b.Memory.Grow(max(0, copies*len(line)-counted))
			if err != nil {
				return err
			}
			counted = max(counted, copies*len(line))
			fault := sift.check(line)
			latest.Add(sift.time, fault == nil)
			if sift.time != 0 {
				times = append(times, ingest.OwnTime{Time: sift.time})
			}
			if fault == nil {
				good++
			} else {
				bad++
				original := line
				line = replace(Refused{original, fault, sift.names})
				if line != nil && fault != ErrTooManyNames && sift.check(line) == ErrTooManyNames {
					line = replace(Refused{original, ErrTooManyNames, sift.names})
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
	if found, err := in.RecallByMarks(ctx, *b, times); found.Duplicate || err != nil {
		b.unpaid = apierr.Is(refusal, apierr.BadEvent)
		return found, err
	}
	b.LeftOutTime = latest.LeftOut()
	// A batch that a quota refused has been charged to the rates. If what it used up
	// could refuse it now, the same would happen to every resend.
	b.Selection, b.Prepaid = WithinLenient(b.Limits), quota.ValueBytes.Refused(refusal)
	receipt, err = in.Save(ctx, *b)
	if err == nil && receipt.Position == 0 { // another try has just saved another selection
		return receipt, ErrRaced
	}
	return receipt, err
}
