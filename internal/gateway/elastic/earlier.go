package elastic

import (
	"context"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
)

// takeEarlierKey gives a request the key that an earlier build did, if any of its indexes knows that. The keys of its parts
// and refusals are made from it, and have receipts only once it has. No such build runs beside this one, so all tries agree.
func (b *request) takeEarlierKey(ctx context.Context, indexes map[string][]*item) error {
	if b.hasUniqueKey {
		return nil
	}
	key := sync.OnceValues(func() (key string, err error) {
		err = b.in.Convert(ctx, b.tenant, func() error { key = b.earlierKey(); return nil })
		return key, err
	})
	var known atomic.Bool
	err := forEach(slices.Collect(maps.Keys(indexes)), func(name string) error {
		x := b.index(name, nil)
		if !b.in.NeedsEarlierKeys(ctx, x.batch) {
			return nil
		}
		earlier, err := key()
		if err != nil {
			return err
		}
		first, err := x.recall(ctx, earlier, nil)
		known.CompareAndSwap(false, first.Known())
		return err
	})
	if err == nil && known.Load() {
		b.key, err = key()
	}
	return err
}

// A receipt says that its batch had the items that were good, and not which those were. Builds up to ab18a17
// took fewer for good. So where the receipt is theirs, a resend must not be told that the others are saved.

var errLeftOutEarlier = apierr.New(apierr.BadEvent, "an earlier version saved this request without the item, for its text or its time: send the item in a new request")

var strictTime = regexp.MustCompile(`^"\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?([Zz]|([+-]|\\u002[Bb])\d\d:\d\d)"$`)

// refuseAsEarlierBuildsDid follows judge.
func (x *index) refuseAsEarlierBuildsDid() {
	for _, it := range x.items {
		if it.saved() && (it.repaired || hasLooseTime(it.document)) {
			it.refusal = errLeftOutEarlier
		}
	}
}

func hasLooseTime(document []byte) (loose bool) {
	_ = event.Members(document, func(name, value []byte) { // judge has read it
		if string(name) == block.TimeField && string(value) != "null" && string(value) != "{}" {
			_, err := event.ParseTime(value)
			loose = err != nil || value[0] == '"' && !strictTime.Match(value)
		}
	})
	return loose
}
