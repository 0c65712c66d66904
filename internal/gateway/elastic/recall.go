package elastic

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// Which items a request has saved depends on the limits of its first try, and only its receipt says that. Once the receipt is
// forgotten, any row with the request's mark, or with that of one of its parts, shows that it was saved. No selection is made
// again then. The blocks tell what has become of each item.

// recallByMarks follows judge. If it returns a receipt, it leaves refused only the items that are refused today and are not stored.
func (x *index) recallByMarks(ctx context.Context) (ingest.Receipt, error) {
	var events []ingest.OwnTime
	for number, part := range cut(x.items) {
		key := partKey(x.key, number)
		for _, it := range part {
			if it.isKnownByTime() {
				events = append(events, ingest.OwnTime{Time: it.time, PartKey: key})
			}
		}
	}
	found, err := x.in.RecallByMarks(ctx, x.batch, events)
	if err != nil || !found.Duplicate {
		return found, err
	}
	if err := x.rationNames(ctx); err != nil {
		return found, partlySaved(err)
	}
	var refused []*item
	for _, it := range x.items {
		it.isRecalled = true
		if it.refused() && it.refusal.Code == apierr.QuotaExceeded && it.isKnownByTime() {
			refused = append(refused, it)
		}
	}
	return found, x.index(x.batch.Dataset, refused).eachFate(ctx, true, excuse)
}

// isKnownByTime reports whether an item that has been judged would be found by its time and its batch's mark.
func (it *item) isKnownByTime() bool { return it.time != 0 && !it.hasID() }

// excuse takes the refusal back from an item that is stored.
func excuse(it *item, fate writer.Fate) {
	if fate == writer.Kept {
		it.refusal = nil
	}
}

// leftOutTime is intake.Batch.LeftOutTime, for a batch of those of some items that are not refused.
func (x *index) leftOutTime(items []*item, selection intake.Selection) int64 {
	if selection == 0 {
		return 0
	}
	var latest intake.Latest
	for _, it := range x.items {
		if it.isKnownByTime() {
			latest.Add(it.time, false)
		}
	}
	for _, it := range items {
		if it.isKnownByTime() {
			latest.Add(it.time, it.saved())
		}
	}
	return latest.LeftOut()
}

// partKeysOf returns the keys of the parts that some of the index's items would be in.
func (x *index) partKeysOf(items []*item) (keys []string) {
	isAmong := make(map[*item]bool, len(items))
	for _, it := range items {
		isAmong[it] = true
	}
	for number, part := range cut(x.batches[x.batch.Dataset]) {
		if slices.ContainsFunc(part, func(it *item) bool { return isAmong[it] }) {
			keys = append(keys, partKey(x.key, number))
		}
	}
	return keys
}
