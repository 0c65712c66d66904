package elastic

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// confirm finds the fates of items that this try has not saved itself.
func (x *index) confirm(ctx context.Context) error {
	return x.eachFate(ctx, true, func(it *item, fate writer.Fate) { it.fate = fate })
}

// excuseRepeats takes a quota's refusal back from the items that other requests have saved.
func (b *request) excuseRepeats(ctx context.Context, items []item) error {
	refused := map[string][]*item{}
	for i := range items {
		if it := &items[i]; it.refused() && it.refusal.Code == apierr.QuotaExceeded && it.hasID() {
			refused[it.index] = append(refused[it.index], it)
		}
	}
	for name, items := range refused {
		x := b.index(name, items)
		if err := x.keepReadable(ctx); err != nil {
			return err
		}
		if err := x.eachFate(ctx, false, excuse); err != nil {
			return err
		}
	}
	return nil
}

// keepReadable leaves out the bad items, which a quota may have refused unread.
func (x *index) keepReadable(ctx context.Context) error {
	return x.in.Convert(ctx, x.tenant, func() error {
		scratch := new(block.Builder)
		anyLength := quota.Limits{quota.ValueBytes: quota.MaxValue}
		x.items = slices.DeleteFunc(x.items, func(it *item) bool { return intake.CheckEvent(it.document, anyLength, scratch) != nil })
		return nil
	})
}

// eachFate asks in runs that fit any node. areSaved is set if the items are those of batches with receipts.
func (x *index) eachFate(ctx context.Context, areSaved bool, visit func(*item, writer.Fate)) error {
	for rest := x.items; len(rest) > 0; {
		run := rest[:runLength(rest, areSaved)]
		rest = rest[len(run):]
		batch := x.batch
		batch.Identity.Scope, batch.Key = x.scope, ""
		if areSaved {
			batch.Key, batch.PartKeys = x.keyOf(run[0]), func() []string { return x.partKeysOf(run) }
		}
		withIDs := slices.ContainsFunc(run, (*item).hasID)
		for _, it := range run {
			batch.Lines = append(append(batch.Lines, it.document...), '\n')
			if withIDs {
				it.appendID(&batch.Identity)
			}
		}
		fates, err := x.in.Confirm(ctx, batch, x.outerKeys...)
		if run[0].refused() && apierr.Is(errors.Unwrap(err), apierr.TooLarge) { // No try could save it here.
			continue
		} else if err != nil {
			return err
		}
		if len(fates) > 0 && len(fates) != len(run) {
			return apierr.New(apierr.Internal, "%d documents were read as %d events", len(run), len(fates))
		}
		for i, fate := range fates {
			visit(run[i], fate)
		}
	}
	return nil
}

// runLength counts the first items that are of one batch. Those that have never been one may have too many names for that.
func runLength(items []*item, areSaved bool) int {
	size, names := 0, 0
	for i, it := range items {
		size += len(it.document)
		if !areSaved || it.isRecalled {
			names += bytes.Count(it.document, []byte(":"))
		}
		if i > 0 && (size > largeBytes || names > event.MaxBatchFields || it.part != items[0].part) {
			return i
		}
	}
	return len(items)
}

func (x *index) keyOf(it *item) string {
	if it.part == 0 {
		return x.key
	}
	return partKey(x.key, int(it.part-1))
}
