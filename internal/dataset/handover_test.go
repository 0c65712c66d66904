package dataset

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// slowPages is a log that takes a while over each page of receipts, one at a time.
type slowPages struct {
	log.Log
	processor chan struct{}
}

func (l slowPages) Inspect(ctx context.Context, s logtypes.Shard, question []byte) ([]byte, logtypes.Position, error) {
	reply, at, err := l.Log.Inspect(ctx, s, question)
	if len(reply) < 1024 {
		return reply, at, err
	}
	select {
	case l.processor <- struct{}{}:
		time.Sleep(800 * time.Millisecond)
		<-l.processor
		return reply, at, err
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

// One partition with 6 pages of keys splits in two, which is 5 s of work.
func TestALongHandoverFinishes(t *testing.T) {
	for _, c := range []struct {
		waitingNodes int
		tryFor       time.Duration
	}{{32, 30 * time.Second}, {0, 4 * time.Second}} {
		t.Run(fmt.Sprint(c.waitingNodes, " waiting, in tries of ", c.tryFor), func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) { testLongHandover(t, c.waitingNodes, c.tryFor) })
		})
	}
}

func testLongHandover(t *testing.T, waitingNodes int, tryFor time.Duration) {
	const pages, perPage = 6, 32768
	c, logs := newClient(2)
	var moving []shard.Batch
	for page := range pages {
		batches := make([]shard.Batch, perPage)
		for i := range batches {
			batches[i].Keyed = true
			binary.BigEndian.PutUint64(batches[i].Key[8:], uint64(page*perPage+i))
			if i%256 == 0 { // few move, only to keep this test small
				batches[i].Key[0] = 1
				moving = append(moving, batches[i])
			}
		}
		must(c.Save(t.Context(), id, c.Layout.Home(id), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: batches}))
	}
	cfg := c.Config
	cfg.Log = slowPages{logs, make(chan struct{}, 1)}

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var running sync.WaitGroup
	again := func(try func(context.Context, *Client) error) {
		node := New(writer.New(cfg))
		running.Go(func() {
			for done := false; !done && ctx.Err() == nil; {
				limited, cancel := context.WithTimeout(ctx, tryFor)
				done = try(limited, node) == nil
				cancel()
			}
		})
	}
	width := shard.Width(2)
	again(func(ctx context.Context, c *Client) error {
		_, err := c.Configure(ctx, id, Change{Partitions: &width})
		return err
	})
	time.Sleep(time.Millisecond)
	for range waitingNodes {
		again(func(ctx context.Context, c *Client) error { _, err := c.Route(ctx, id, shard.Key{1}); return err })
	}
	running.Wait()
	defer time.Sleep(time.Minute) // lets the work in the background end
	if ctx.Err() != nil {
		t.Fatal("the growth had not finished after a minute")
	}
	saved := must(c.Save(ctx, id, c.Layout.Partition(id, 1), writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: moving}))
	if len(saved.Conflicts) != len(moving) {
		t.Errorf("the taker knows %d of the %d keys that moved", len(saved.Conflicts), len(moving))
	}
}
