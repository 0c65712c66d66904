package writer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwatch/shardlog/internal/shard"
)

// earlierRecheck is how often a dataset is asked whether it still has an earlier build's receipts.
const earlierRecheck = time.Minute

// A request waits earlierTimeout for those answers, since it may need none of the shards that are slow to give them.
const earlierTimeout, concurrentAsks = time.Second, 16

type earlierReceipts struct {
	found bool
	at    time.Time
}

// HasEarlierReceipts reports whether a dataset may have receipts that are MayBeOfEarlierBuild. No build that
// can run beside this one writes those, so once they have all been forgotten the log is not asked again.
func (c *Client) HasEarlierReceipts(ctx context.Context, id shard.DatasetID) bool {
	k := c.knowledge(id)
	if last := k.earlier.Load(); last != nil && (!last.found || time.Since(last.at) < earlierRecheck) {
		return last.found
	}
	// While this call asks every partition, the others take it that there are some.
	k.earlier.Store(&earlierReceipts{true, time.Now()})
	ctx, cancel := context.WithTimeout(ctx, earlierTimeout)
	defer cancel()
	before, err := c.Metadata(ctx, id)
	if err != nil || before.Route.Changing() {
		return true
	}
	asks, askCtx := errgroup.WithContext(ctx)
	asks.SetLimit(concurrentAsks)
	var found atomic.Bool
	for _, s := range c.Layout.ReadSet(id, c.Layout.Span(before.Route.To)) {
		asks.Go(func() error {
			q := shard.AskReceipt{Dataset: id, AnyEarlier: true}
			_, err := shard.Ask(askCtx, c.Log, s, &q)
			found.CompareAndSwap(false, q.Known)
			return err
		})
	}
	if asks.Wait() != nil || found.Load() {
		return true
	}
	after, err := c.Metadata(ctx, id)
	if err != nil || after.Route != before.Route { // receipts may have moved past the questions
		return true
	}
	k.earlier.Store(new(earlierReceipts))
	return false
}
