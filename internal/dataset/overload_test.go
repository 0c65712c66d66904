package dataset

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// K9: a delete calls every partition's log, and may come through any ingest node.
// The logs here can serve one such delete within its client's patience, and are given eight.
func TestWideDeletesThatDoNotFitAreRefusedAndNotLeftToTimeOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, logs := newClient(1024)
		width := shard.Width(1024)
		must(c.Configure(t.Context(), id, Change{Partitions: &width}))
		processor := make(chan struct{}, 1)
		logs.SetHook(func(ctx context.Context, _ logtest.Call) error {
			select {
			case processor <- struct{}{}:
				time.Sleep(time.Millisecond)
				<-processor
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		remove := func(key int) error {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			// Each goes through an ingest node of its own.
			_, err := New(writer.New(c.Config)).Delete(ctx, id, Deletion{Where: fmt.Sprint("k = ", key), Key: fmt.Sprint(key), Force: true})
			return err
		}
		if err := remove(0); err != nil {
			t.Fatal("one delete alone must fit, or this test shows nothing: ", err)
		}
		var done, refused atomic.Int64
		var deletes sync.WaitGroup
		for key := 1; key <= 8; key++ {
			deletes.Go(func() {
				if err := remove(key); err == nil {
					done.Add(1)
				} else if apierr.Is(err, apierr.OverLimit) {
					refused.Add(1)
				}
			})
		}
		deletes.Wait()
		if done.Load() == 0 || done.Load()+refused.Load() < 8 {
			t.Errorf("of 8 deletes, %d were done and %d refused, and the rest timed out", done.Load(), refused.Load())
		}
	})
}

// Giving way must not keep a delete from the shards that are up.
func TestAWideDeleteThatComesAloneIsNotRefusedForSilentShards(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, logs := newClient(writer.WideShards)
		width := shard.Width(writer.WideShards)
		must(c.Configure(t.Context(), id, Change{Partitions: &width}))
		logs.SetHook(func(ctx context.Context, call logtest.Call) error {
			if call.Shard != c.Layout.Home(id) {
				beat.Sleep(ctx, 2*backlogTimeout)
			}
			return ctx.Err()
		})
		for key := range 3 {
			if _, err := c.Delete(t.Context(), id, Deletion{Where: fmt.Sprint("k = ", key), Force: true}); err != nil {
				t.Errorf("delete %d: %v", key, err)
			}
		}
	})
}
