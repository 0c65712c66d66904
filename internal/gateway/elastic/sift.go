package elastic

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// A shipper drops each item that is refused, so an item may be refused only for its own faults, and
// every try of a request must tell truly which items are saved. One index's items are saved in the first
// of these ways that works:
//
//  1. As one batch.
//  2. As one batch, without the items that are bad or too long.
//  3. If they have too many field names, in parts that depend on the request alone. One part goes
//     under the request's key, and only then the others, each under a key of its own.
//
// So whatever is first saved under the request's key settles the way for all tries, also for those that
// race. Its receipt, and each part's, has an intake.Selection of the items.
//
// Once any item is saved, a refusal is told only after it has a receipt too. So a part or an index with nothing to
// save aborts its key, and no other try can save its items. A request that saves nothing must leave
// its key free, so that it can be sent again once there is room. It voids only the tries that are under way.

// concurrentParts is how many of an index's parts are saved at once.
const concurrentParts = 8

var errLeftOut = apierr.New(apierr.QuotaExceeded, "the item would have passed one of the tenant's limits, such as %s or %s, when this request first came",
	quota.ValueBytes, quota.FieldNames)

// index is the items for one dataset, while they are saved.
type index struct {
	*request
	batch intake.Batch
	items []*item
	// alone is set if nothing else of the request is being saved, or has been by this try.
	alone bool
	// known has the dataset's field names, once they are needed.
	known map[shard.FieldHash]bool
}

func (b *request) index(name string, items []*item) *index {
	return &index{request: b, items: items,
		batch: intake.Batch{Protocol: intake.Elasticsearch, Tenant: b.tenant, Dataset: name, Key: b.key, Memory: b.memory, Prepaid: b.prepaid, Waiver: b.waiver, HasRoom: b.hasRoom}}
}

// abortRefused settles the indexes that a quota has refused whole.
func (b *request) abortRefused(ctx context.Context, batches map[string][]*item) error {
	var refused []*index
	var saved []string
	for name, items := range batches {
		if slices.ContainsFunc(items, (*item).saved) {
			saved = append(saved, name)
		} else if slices.ContainsFunc(items, func(it *item) bool { return it.refusal.Code == apierr.QuotaExceeded }) {
			refused = append(refused, b.index(name, items))
		}
	}
	var selection intake.Selection
	if b.isSlice { // another may have saved some
		selection = intake.OfPart(0, 0)
	} else if len(saved) > 0 {
		selection = intake.OfPart(0, 0)
		if err := b.lodge(ctx, slices.Min(saved), refused); err != nil {
			return partlySaved(err)
		}
	}
	err := forEach(refused, func(x *index) error {
		first, err := x.abortKey(ctx, x.key, selection)
		if err == nil && !first {
			_, err = x.followFirst(ctx)
		}
		return err
	})
	if err == nil && selection == 0 && slices.ContainsFunc(refused, func(x *index) bool { return slices.ContainsFunc(x.items, (*item).saved) }) {
		return b.abortRefused(ctx, batches) // another try has saved something, so the rest need receipts after all
	}
	return partlySaved(err)
}

func (x *index) abortKey(ctx context.Context, key string, selection intake.Selection) (first bool, err error) {
	batch := x.batch
	batch.Key, batch.Selection = key, selection
	return x.in.AbortKey(ctx, batch)
}

func (x *index) reserveKey(ctx context.Context, key string, selection intake.Selection) error {
	batch := x.batch
	batch.Key, batch.Selection = key, selection
	return x.in.ReserveKey(ctx, batch)
}

// partlySaved is for a failure after some items may have been saved, when neither a 429 nor an error for every item would be true.
func partlySaved(err error) error {
	if err == nil || err == errNeedsSlices {
		return err
	}
	return apierr.New(apierr.Unavailable, "some of the items may be saved, so send the same request again: %v", err)
}

// refuseIfFinal gives the items a failure that will not pass, and returns any other.
func (b *request) refuseIfFinal(items []*item, err error) error {
	if err == nil {
		return nil
	}
	if quota.ValueBytes.Refused(err) { // which the items were within
		return intake.ErrRaced
	}
	failure := apierr.From(err)
	if _, passing := intake.Status(failure); passing {
		return err
	}
	if b.waitsOut(failure) {
		return apierr.New(apierr.Unavailable, "%s", failure.Message)
	}
	for _, it := range items {
		it.refusal = cmp.Or(it.refusal, failure)
	}
	return nil
}

func mayBeOneItemsFault(err error) bool {
	return apierr.Is(err, apierr.BadEvent) || quota.FieldNames.Refused(err)
}

func (x *index) saveAsAWhole(ctx context.Context) (receipt ingest.Receipt, err error) {
	if x.lodged[x.batch.Dataset] { // abortRefused finds out whether another try has saved it all the same
		err := x.judge(ctx, x.limits)
		x.leaveOut()
		return receipt, err
	}
	x.batch.HomeOnly = x.ages[x.batch.Dataset] == writer.Unborn
	var refusal error
	anyTooLong := slices.ContainsFunc(x.items, func(it *item) bool { return it.tooLong })
	if !anyTooLong {
		// The items need no errors of their own unless this fails, so the batch may have that room meanwhile.
		lent := 0
		if x.alone && sizeOf(x.items) >= largeBytes {
			lent = errorBytes * len(x.items)
			x.memory.Adjust(-lent)
		}
		receipt, refusal = x.send(ctx, x.key, x.items, 0)
		if refusal != nil {
			if _, passing := intake.Status(apierr.From(refusal)); passing {
				return receipt, refusal // the batch may be saved, so a lack of that room must not take its place
			}
		}
		if lent > 0 && receipt.Position == 0 {
			if err := x.memory.Grow(lent); err != nil {
				return receipt, err
			}
		}
		if receipt.Position != 0 || refusal != nil && !mayBeOneItemsFault(refusal) {
			return receipt, refusal
		}
	}
	// The rates are charged once, or else what one way had used up could refuse the next for ever.
	if !x.batch.Prepaid && (anyTooLong || apierr.Is(refusal, apierr.BadEvent)) {
		if err := x.charge(ctx, []string{x.batch.Dataset}, len(x.items)); err != nil {
			return receipt, err
		}
	}
	x.batch.Prepaid = true
	x.charged.Store(true)
	if err := x.judge(ctx, x.limits); err != nil {
		return receipt, err
	}
	if found, err := x.recallByMarks(ctx); found.Duplicate || err != nil {
		return found, err
	}
	if refusal == nil || slices.ContainsFunc(x.items, (*item).refused) {
		receipt, refusal = x.send(ctx, x.key, x.items, intake.WithinLenient(x.limits))
	}
	if mayBeOneItemsFault(refusal) {
		receipt, refusal = x.beginParts(ctx)
	} else if receipt.Position != 0 {
		return receipt, nil
	}
	if refusal != nil {
		return receipt, refusal
	}
	return x.followFirst(ctx)
}

func (it *item) refused() bool { return it.refusal != nil }
func (it *item) saved() bool   { return it.refusal == nil }

// leaveOut refuses all items, as an earlier try did. Those that are bad in themselves keep their own refusals.
func (x *index) leaveOut() {
	for _, it := range x.items {
		it.refusal = cmp.Or(it.refusal, errLeftOut)
	}
}

func sizeOf(items []*item) (size int) {
	for _, it := range items {
		size += len(it.document) + 1
	}
	return size
}

func linesOf(items []*item) []byte {
	lines := make([]byte, 0, sizeOf(items))
	for _, it := range items {
		if !it.refused() {
			lines = append(append(lines, it.document...), '\n')
		}
	}
	return lines
}

// send saves the items that are not refused. The receipt is empty if there are none, or if others have the key.
func (x *index) send(ctx context.Context, key string, items []*item, selection intake.Selection) (ingest.Receipt, error) {
	batch := x.batch
	batch.Key, batch.Selection = key, selection
	if selection == 0 && x.whole != nil {
		batch.Whole = x.whole
	} else {
		batch.Lines = linesOf(items)
	}
	batch.Identity = x.identityOf(withoutRefused(items))
	batch.HomeOnly = batch.HomeOnly && key == x.key
	if key == x.key {
		batch.SliceKeys, batch.LeftOutTime = x.sliceKeys(), x.leftOutTime(items, selection)
	}
	if batch.Whole == nil && len(batch.Lines) == 0 {
		return ingest.Receipt{}, nil
	}
	receipt, err := x.in.Save(ctx, batch)
	row := 0
	for _, it := range items {
		if it.saved() {
			it.savedNow = it.savedNow || receipt.HasSaved(row)
			row++
		}
	}
	return receipt, err
}

// recall is for items that send gave no receipt.
func (x *index) recall(ctx context.Context, key string, items []*item) (ingest.Recalled, error) {
	batch := x.batch
	batch.Key = key
	first, err := x.in.Recall(ctx, batch)
	if err == nil && !first.Known() && slices.ContainsFunc(items, func(it *item) bool { return !it.refused() }) {
		err = intake.ErrRaced // The key has just been forgotten.
	}
	return first, err
}

// judge reads each document alone.
func (x *index) judge(ctx context.Context, limits quota.Limits) error {
	return x.in.Convert(ctx, x.tenant, func() error {
		scratch := new(block.Builder)
		for _, it := range x.items {
			it.time, it.refusal = intake.CheckTimedEvent(it.document, limits, scratch)
		}
		return nil
	})
}

// followFirst goes on in the way of whichever try was first to save something.
func (x *index) followFirst(ctx context.Context) (ingest.Receipt, error) {
	first, err := x.recall(ctx, x.key, x.items)
	if err != nil || !first.Known() {
		return ingest.Receipt{}, err
	}
	for _, it := range x.items {
		it.refusal = nil
	}
	selection := intake.Selection(first.Selection())
	if selection == intake.InSlices {
		return ingest.Receipt{}, errNeedsSlices
	}
	if selection == intake.All || first.IsOf(linesOf(x.items)) {
		return first.Receipt, nil
	}
	if err := x.judge(ctx, selection.Limits(x.limits)); err != nil {
		return ingest.Receipt{}, err
	}
	number, events, inParts := selection.Part()
	if inParts && events == 0 { // the whole index was aborted
		x.leaveOut()
		return ingest.Receipt{}, nil
	}
	if parts := cut(x.items); inParts && number < len(parts) {
		return ingest.Receipt{}, x.finishParts(ctx, parts, number, events)
	}
	if !selection.IsLenient() {
		x.refuseAsEarlierBuildsDid()
	}
	return first.Receipt, nil
}

// cut makes parts that can't have too many names, since each name has a colon after it.
// To change it would save some items of a resend twice, and others not at all.
func cut(items []*item) (parts [][]*item) {
	start, names := 0, 0
	for i, it := range items {
		own := bytes.Count(it.document, []byte(":"))
		if i > start && (i-start == intake.PartEvents || names+own > event.MaxBatchFields) {
			parts, start, names = append(parts, items[start:i]), i, 0
		}
		names += own
	}
	return append(parts, items[start:])
}

// beginParts tries to save the first part that has anything to save, under the request's key.
func (x *index) beginParts(ctx context.Context) (ingest.Receipt, error) {
	parts := cut(x.items)
	if len(parts) > intake.MaxParts {
		return ingest.Receipt{}, intake.ErrTooLarge
	}
	if err := x.rationNames(ctx); err != nil {
		return ingest.Receipt{}, err
	}
	for number, part := range parts {
		_, err := x.sendPart(ctx, x.key, number, part)
		if err != nil || selected(part) != 0 {
			return ingest.Receipt{}, err
		}
	}
	return ingest.Receipt{}, nil
}

// finishParts saves the other parts, given the one that is under the request's key.
func (x *index) finishParts(ctx context.Context, parts [][]*item, first int, events uint32) error {
	x.admitRest()
	x.batch.HasRoom = x.hasRoom
	err := x.rationNames(ctx)
	if err == nil {
		markSaved(parts[first], events)
		var saves errgroup.Group
		saves.SetLimit(concurrentParts)
		for number, part := range parts {
			if number != first {
				saves.Go(func() error { return x.finishPart(ctx, number, part) })
			}
		}
		err = saves.Wait()
	}
	return partlySaved(err)
}

func partKey(requestKey string, number int) string { return fmt.Sprintf("%s-%d", requestKey, number) }

func (x *index) finishPart(ctx context.Context, number int, part []*item) error {
	key := partKey(x.key, number)
	for _, it := range part {
		it.part = int32(number + 1)
	}
	receipt, err := x.sendPart(ctx, key, number, part)
	if err := x.refuseIfFinal(part, err); err != nil || receipt.Position != 0 {
		return err
	}
	if selected(part) == 0 {
		if first, err := x.abortKey(ctx, key, intake.OfPart(number, 0)); first || err != nil {
			return err
		}
	}
	first, err := x.recall(ctx, key, part)
	if _, events, _ := intake.Selection(first.Selection()).Part(); first.Known() {
		markSaved(part, events)
	}
	return err
}

func (x *index) sendPart(ctx context.Context, key string, number int, part []*item) (ingest.Receipt, error) {
	receipt, refusal := x.send(ctx, key, part, intake.OfPart(number, selected(part)))
	if !quota.FieldNames.Refused(refusal) {
		return receipt, refusal
	}
	// Another request has taken the room, so only the items with no new name can be saved.
	err := x.in.Convert(ctx, x.tenant, func() error {
		refuseNewNames(part, x.known, func(int) error { return refusal })
		return nil
	})
	if err != nil {
		return ingest.Receipt{}, err
	}
	return x.send(ctx, key, part, intake.OfPart(number, selected(part)))
}

func selected(part []*item) (events uint32) {
	for i, it := range part {
		if !it.refused() {
			events |= 1 << i
		}
	}
	return events
}

// markSaved undoes selected.
func markSaved(part []*item, events uint32) {
	for i, it := range part {
		it.refusal = cmp.Or(it.refusal, errLeftOut)
		if events&(1<<i) != 0 {
			it.refusal = nil
		}
	}
}

// rationNames gives the room that the dataset has for new names to the items in their order.
func (x *index) rationNames(ctx context.Context) (err error) {
	x.known, err = x.in.FieldNames(ctx, x.batch)
	if err != nil {
		return err
	}
	return x.in.Convert(ctx, x.tenant, func() error {
		refuseNewNames(x.items, maps.Clone(x.known), func(names int) error { return x.limits.Check(quota.FieldNames, int64(names)) })
		return nil
	})
}

// refuseNewNames refuses each item that would bring the names to a number that check refuses, and adds the others' names.
func refuseNewNames(items []*item, names map[shard.FieldHash]bool, check func(names int) error) {
	scratch := new(block.Builder)
	for _, it := range items {
		if it.refused() {
			continue
		}
		scratch.Reset()
		_ = event.Parse(scratch, event.Body{Format: event.NDJSON, Data: it.document}) // judge has read it
		added := intake.NewNames(scratch, names)
		if len(added) == 0 {
			continue
		}
		if err := check(len(names) + len(added)); err != nil {
			it.refusal = apierr.From(err)
			continue
		}
		for _, hash := range added {
			names[hash] = true
		}
	}
}
