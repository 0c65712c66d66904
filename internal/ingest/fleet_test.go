package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
)

// K9: the blob store here is given twice what it can take,
// spread so thinly over the nodes that none of them has a queue.
func TestBatchesThatDoNotFitAFleetAreRefusedAndNotLeftToTimeOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const nodes, batches, takes, timeout = 20, 600, 100 * time.Millisecond, 4 * time.Second
		c, processor := newCluster(t), make(chan struct{}, 1)
		c.blobs.SetHook(func(context.Context, blobtest.Op, string) error {
			processor <- struct{}{}
			time.Sleep(takes)
			<-processor
			return nil
		})
		var fleet []*Node
		for range nodes {
			fleet = append(fleet, c.node(Config{Linger: -1}))
		}
		var answered atomic.Int64
		var senders sync.WaitGroup
		for i := range batches {
			senders.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := fleet[i%nodes].Ingest(ctx, acme, request("", "{}"))
				if ctx.Err() == nil && (err == nil || apierr.Is(err, apierr.OverLimit)) {
					answered.Add(1)
				}
			})
			time.Sleep(takes / 2)
		}
		senders.Wait()
		if answered.Load() < batches*3/4 {
			t.Errorf("of %d batches, %d were saved or refused in time", batches, answered.Load())
		}
	})
}
