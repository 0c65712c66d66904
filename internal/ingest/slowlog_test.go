package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// slowDisks has every append, and every call to the blob store, take so long.
func (c *cluster) slowDisks(d time.Duration) {
	c.slowBlobs(d)
	c.log.SetHook(func(_ context.Context, call logtest.Call) error {
		if call.Method == "Append" && !call.Done {
			time.Sleep(d)
		}
		return nil
	})
}

// HLF4. An undisturbed batch takes two writes to a disk. The drop and the change take a dozen.
func TestABatchDoesNotWaitOutADropAndThenAChange(t *testing.T) {
	const write, mostWrites, batches = 300 * time.Millisecond, 10, 50
	for _, widths := range [][2]shard.Width{{4, 4}, {4, 2}, {2, 4}, {1, 4}} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			manager, n := c.node(Config{}), c.node(Config{})
			resize := func(w shard.Width) error {
				_, err := manager.Configure(t.Context(), acme, "logs", dataset.Change{Partitions: &w})
				return err
			}
			c.must(resize(widths[0]))
			for i := range 30 { // so that the node knows the route, and each shard's fields
				c.send(n, one(fmt.Sprint("earlier ", i)))
			}
			c.slowDisks(write)
			var calls sync.WaitGroup
			calls.Go(func() {
				time.Sleep(2 * time.Second)
				if err := errors.Join(manager.Drop(t.Context(), acme, "logs"), resize(widths[1])); err != nil {
					t.Error(err)
				}
			})
			for i := range batches {
				calls.Go(func() {
					began := time.Now()
					_, err := n.Ingest(t.Context(), acme, one(fmt.Sprint(i)))
					if took := time.Since(began); err != nil || took > mostWrites*write {
						t.Errorf("from %d to %d partitions, batch %d took %v: %v", widths[0], widths[1], i, took, err)
					}
				})
				time.Sleep(200 * time.Millisecond)
			}
			calls.Wait()
		})
	}
}

// SIK1. A batch that does not seem large is parsed only once its dataset has been found to be new.
func TestASlowParseLeavesTheLogItsTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		var n *Node
		n = c.node(Config{SaveTimeout: time.Second, Limits: func(shard.TenantID) quota.Limits {
			if !n.processors.Idle() { // so a block is being built
				time.Sleep(2 * time.Second)
			}
			return quota.Limits{}
		}})
		frame := bytes.Repeat([]byte(`{"id":"a"}`+"\n"), 1000)
		if receipt := c.send(n, encoded("", Zstd, compressed(Zstd, frame, frame))); receipt.Events != 2000 {
			t.Errorf("got %+v", receipt)
		}
	})
}
