package dataset

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/idempotency"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

func TestEarlierReceiptsAreFoundInAnyPartition(t *testing.T) {
	for key := range 16 {
		c, _ := newClient(4)
		send(t.Context(), c, fmt.Sprint(key)) // with no tail
		for _, width := range []shard.Width{4, 2} {
			must(c.Configure(t.Context(), id, Change{Partitions: &width}))
			if !New(writer.New(c.Config)).HasEarlierReceipts(t.Context(), id) {
				t.Errorf("key %d was not found among %d partitions", key, width)
			}
		}
	}
}

func TestTheLogIsAskedForEarlierReceiptsUntilItHasSaidNo(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, logs := newClient(4)
		batch := shard.Batch{Key: shard.KeyOf("k"), Keyed: true, Tail: idempotency.SelectionTail, Content: idempotency.WholeSelectionTag << 32}
		must(c.Save(t.Context(), id, must(c.Route(t.Context(), id, batch.Key)), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}}))
		var down atomic.Bool
		logs.SetHook(func(context.Context, logtest.Call) error {
			if down.Load() {
				return log.ErrUnavailable
			}
			return nil
		})
		for step, want := range []bool{true, false, false} {
			down.Store(step != 1)
			if c.HasEarlierReceipts(t.Context(), id) != want {
				t.Errorf("step %d: the answer should be %t", step, want)
			}
			time.Sleep(earlierRecheck)
		}
	})
}
