package writer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// visibleBatches counts the blocks that a query would read.
func visibleBatches(ctx context.Context, c *Client) (blocks int) {
	home := must(c.Metadata(ctx, id))
	if !home.Exists {
		return 0
	}
	for _, s := range c.Layout.ReadSet(id, home.Span) {
		q := shard.AskMetadata{Dataset: id}
		must(shard.Ask(ctx, c.Log, s, &q))
		blocks += int(q.Blocks)
	}
	return blocks
}

// A dataset changes width while batches arrive, and some shards then go back to any earlier
// record. Rounds are cut short at any call before one succeeds.
func TestReconcilingKeepsEveryBatchThatIsLeftJustOnce(t *testing.T) {
	const shards, changes, keysPerChange = 6, 4, 15
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			ctx, rng := t.Context(), rand.New(rand.NewPCG(seed, 0))
			c, logs := newClient(shards)
			first := map[int]receipt{}
			for i := range changes {
				sendAll(t, c, keysPerChange*(i+1), first)
				width := shard.Width(1 << rng.IntN(4))
				must(c.Configure(ctx, id, Change{Partitions: &width}))
			}

			for _, s := range rng.Perm(shards)[:1+rng.IntN(3)] {
				lossy := logtypes.Shard(s)
				kept := logtypes.Position(rng.Uint64N(uint64(must(logs.Committed(ctx, lossy))) + 1))
				if err := logs.Lose(lossy, kept); err != nil {
					t.Fatal(err)
				}
				for key, r := range first {
					if r.shard == lossy && r.position > kept {
						delete(first, key)
					}
				}
				_, err := shard.Ask(ctx, logs, lossy, &shard.AskStart{})
				if err == nil {
					t.Fatal("a reader can start on a shard that is not reconciled")
				}
			}

			c = New(c.Config) // as every node that sees the loss starts afresh
			for calls := int64(0); ; calls += 1 + rng.Int64N(10) {
				var made atomic.Int64
				logs.SetHook(func(context.Context, logtest.Call) error {
					if made.Add(1) > calls {
						return log.ErrUnavailable
					}
					return nil
				})
				if c.Reconcile(ctx) == nil {
					break
				}
			}
			logs.SetHook(nil)

			if got := visibleBatches(ctx, c); got != len(first) {
				t.Fatalf("queries would read %d batches, and %d are left", got, len(first))
			}
			if len(first) > 0 && !slices.Contains(must(c.List(ctx, id.Tenant)), id.Name) {
				t.Error("the dataset is not listed")
			}
			for _, width := range []shard.Width{8, 1} {
				sendAll(t, c, changes*keysPerChange, first)
				must(c.Configure(ctx, id, Change{Partitions: &width}))
			}
			if got := visibleBatches(ctx, c); got != changes*keysPerChange {
				t.Fatalf("queries would read %d batches after all %d were sent again", got, changes*keysPerChange)
			}
		})
	}
}
