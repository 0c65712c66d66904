package intake

import (
	"context"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Selection says which of a request's events a batch has.
//
// What is left out depends on the tenant's limits and on the dataset's fields, which may change before the
// request comes again. Only the first batch under a key is saved, so a resend must be answered by that
// batch's selection and not by its own. The key's receipt keeps the selection in place of the content's hash,
// which it can spare since the key is itself a hash of the request. That makes this a stored format.
type Selection uint64

// A selection's highest bits tell its kind, and tell it from a hash.
const (
	limitTag, limitBits = 0x5e1ec7ed, 32
	lenientTag          = idempotency.LenientSelectionTag
	partTag, partBits   = 0x2d17, 18

	// PartEvents is the most events that OfPart can choose among.
	PartEvents = 32
	// MaxParts bounds the number of a part.
	MaxParts = 1 << partBits
)

// All selects every event of a request that was saved as it was sent, which so needs no second hash.
const All Selection = idempotency.WholeSelectionTag << limitBits

// InSlices selects no event, and says that the request's are saved under other keys, slice by slice.
const InSlices Selection = 0x5e1ec7f0 << limitBits

// Within is how earlier builds selected the events that pass a sifting under these limits.
func Within(limits quota.Limits) Selection {
	return limitTag<<limitBits | Selection(min(limits.Get(quota.ValueBytes), 1<<limitBits-1))
}

// WithinLenient is this build's Within. Those repaired no text, read fewer forms of time, and had other keys.
func WithinLenient(limits quota.Limits) Selection {
	return lenientTag<<limitBits | Selection(uint32(Within(limits)))
}

// IsLenient reports whether s came from WithinLenient.
func (s Selection) IsLenient() bool { return s>>limitBits == lenientTag }

// Limits undoes Within and WithinLenient. For any other selection it returns present.
func (s Selection) Limits(present quota.Limits) quota.Limits {
	if s>>limitBits == limitTag || s.IsLenient() {
		present[quota.ValueBytes] = int64(uint32(s))
	}
	return present
}

// OfPart selects, in one part of a request, the events whose bits are set.
func OfPart(part int, events uint32) Selection {
	return (partTag<<partBits|Selection(part))<<PartEvents | Selection(events)
}

// Part undoes OfPart.
func (s Selection) Part() (part int, events uint32, ok bool) {
	return int(s >> PartEvents % MaxParts), uint32(s), s>>(PartEvents+partBits) == partTag
}

// ErrRaced is for a request that can be answered rightly only when it comes again.
var ErrRaced = apierr.New(apierr.Unavailable, "the tenant's limits changed while the request was being saved: send it again")

// Recall returns what the cluster remembers of a batch's key.
func (in *Intake) Recall(ctx context.Context, b Batch) (ingest.Recalled, error) {
	return in.to.Recall(ctx, b.Tenant, b.Dataset, b.Key)
}

// RecallByMarks is as in ingest.Node. It must precede the choice of a Selection.
func (in *Intake) RecallByMarks(ctx context.Context, b Batch, events []ingest.OwnTime) (ingest.Receipt, error) {
	return in.to.RecallByMarks(ctx, b.Tenant, b.Dataset, b.Key, events)
}

// Latest finds the Batch.LeftOutTime of a selection.
type Latest struct{ selected, leftOut int64 }

// Add takes the own time of an event without an id, or zero.
func (l *Latest) Add(at int64, isSelected bool) {
	if isSelected {
		l.selected = max(l.selected, at)
	} else {
		l.leftOut = max(l.leftOut, at)
	}
}

// LeftOut is zero if the selection has the latest time itself.
func (l *Latest) LeftOut() int64 {
	if l.leftOut > l.selected {
		return l.leftOut
	}
	return 0
}

// AbortKey has the cluster remember a batch's key with a Selection of no events. It reports whether the key was new.
// Without a Selection it only voids the tries that are under way.
func (in *Intake) AbortKey(ctx context.Context, b Batch) (bool, error) {
	return in.to.AbortKey(ctx, b.Tenant, b.Dataset, b.Key, uint64(b.Selection))
}

// ReserveKey is AbortKey, but also for a dataset that has yet to be made, unless a quota refuses that.
func (in *Intake) ReserveKey(ctx context.Context, b Batch) error {
	return in.to.ReserveKey(ctx, b.Tenant, b.Dataset, b.Key, uint64(b.Selection))
}

// ReserveForSlices is ReserveKey with InSlices, unless the request proves to have been saved whole. times are as in writer.Way.
func (in *Intake) ReserveForSlices(ctx context.Context, b Batch, times shard.TimeRanges) error {
	way := writer.Way{Times: times, InSlices: uint64(InSlices), Whole: uint64(WithinLenient(b.Limits))}
	return in.to.ReserveForSlices(ctx, b.Tenant, b.Dataset, b.Key, way)
}

// Age says for how long a batch's dataset is known to have been one.
func (in *Intake) Age(ctx context.Context, b Batch) (writer.Age, error) {
	return in.to.Age(ctx, b.Tenant, b.Dataset)
}

// FieldNames returns the names that count against the quota of a batch's dataset.
func (in *Intake) FieldNames(ctx context.Context, b Batch) (map[shard.FieldHash]bool, error) {
	return in.to.FieldNames(ctx, b.Tenant, b.Dataset)
}
