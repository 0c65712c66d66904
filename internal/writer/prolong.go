package writer

import (
	"context"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/version"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// mostProlonged is the age, in key windows, past which a request that keeps failing no longer holds up a dataset's keys.
const mostProlonged = 24

// ProlongKey is for a request that has failed, and has a batch for each of a tenant's datasets. It keeps those that know
// its key from forgetting it before the next try. Keys are forgotten in order, so all of theirs stall.
func (c *Client) ProlongKey(ctx context.Context, ids []shard.DatasetID, key shard.Key) {
	if c.ClusterVersion() < version.V3 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leastSilence) // its sender may have given up this try
	defer cancel()
	var all sync.WaitGroup
	for _, id := range ids { // at once, or the silent would use up the others' time
		all.Go(func() { c.prolongKeyIn(ctx, id, key) })
	}
	all.Wait()
}

// prolongKeyIn leaves what fails to the next try.
func (c *Client) prolongKeyIn(ctx context.Context, id shard.DatasetID, key shard.Key) {
	receipt, known, _ := c.Receipt(ctx, id, key)
	age := time.Since(receipt.Kept.Std())
	if !known || age < c.KeyWindow/4 || age/mostProlonged > c.KeyWindow {
		return
	}
	if room := shard.Capacity(ctx, c.Log, receipt.Shard, id.Tenant, shard.StockKeys); room.Node.All > room.NodeBound/2 {
		return // or one failing sender could have the others refused
	}
	s, err := c.Metadata(ctx, id)
	if err != nil {
		return
	}
	_ = forEach(c.Layout.ReadSet(id, max(s.Span, 1)), func(_ int, to logtypes.Shard) error {
		_, err := c.Append(ctx, to, &shard.Stall{Datasets: []shard.DatasetID{id}, Lasted: min(age, c.KeyWindow/2)})
		return err
	})
}
