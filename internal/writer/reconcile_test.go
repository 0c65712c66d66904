package writer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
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

// A node is paused between a delete's record in the home shard, which is then lost, and its copy in another.
func TestACopyOfALostDeleteRemovesNothing(t *testing.T) {
	ctx, width := t.Context(), shard.Width(2)
	c, logs := newClient(2)
	must(c.Configure(ctx, id, Change{Partitions: &width}))
	home := c.Layout.Home(id)
	kept := must(logs.Committed(ctx, home))
	late := shard.Delete{Dataset: id, Where: "true", Covers: shard.Always, KeyWindow: c.KeyWindow}
	late.Origin = must(c.Append(ctx, home, &late)).Position
	if err := cmp.Or(logs.Lose(home, kept), c.Reconcile(ctx)); err != nil {
		t.Fatal(err)
	}

	c = New(c.Config)
	sendAll(t, c, 20, map[int]receipt{})
	must(c.Append(ctx, c.Layout.Partition(id, 1), &late))
	if got := visibleBatches(ctx, c); got != 20 {
		t.Errorf("%d of the 20 batches that were saved after the recovery are left", got)
	}
}

// loseAMerge saves ten batches, which the log keeps. The records that it then loses save some more, merge
// them all, write a checkpoint and collect an input. It returns the receipts that are kept, and the merged block.
func loseAMerge(t *testing.T, c *Client, logs *logtest.Log, lostBatches int) (first map[int]receipt, merged shard.Upload) {
	ctx, first := t.Context(), map[int]receipt{}
	sendAll(t, c, 10, first)
	kept := must(logs.Committed(ctx, 0))
	sendAll(t, c, 10+lostBatches, maps.Clone(first))

	merged = shard.Upload{Blob: must(c.NewBlob(ctx, 0, 0)), Rows: uint32(10 + lostBatches), Level: 1}
	before := must(c.takeStock(ctx, 0)).catalog
	merge := shard.Compaction{Dataset: id, Stamp: before.Position, Outputs: []shard.Upload{merged}}
	for _, b := range before.Dataset(id).Blocks {
		merge.Inputs = append(merge.Inputs, b.ID)
	}
	must(c.Append(ctx, 0, &merge))
	checkpoint, _ := must(c.takeStock(ctx, 0)).catalog.Encode()
	err := cmp.Or(
		c.Blobs.Put(ctx, merged.Blob.Name(0), []byte("SLB")), c.Blobs.Put(ctx, must(c.NewBlob(ctx, 0, 0)).Name(0), checkpoint),
		c.Blobs.Delete(ctx, []string{before.Dataset(id).Blocks[0].Blob.Name(0)}), logs.Lose(0, kept), c.Reconcile(ctx))
	if err != nil {
		t.Fatal(err)
	}
	return first, merged
}

func TestADatasetWhoseBlocksWereCollectedIsTakenFromACheckpoint(t *testing.T) {
	for _, lostBatches := range []int{0, 3} {
		ctx := t.Context()
		c, logs := newClient(1)
		first, merged := loseAMerge(t, c, logs, lostBatches)
		st := must(c.takeStock(ctx, 0))
		if blocks := st.catalog.Dataset(id).Blocks; len(blocks) != 1 || blocks[0].Upload != merged || len(st.gone) > 0 {
			t.Fatalf("the dataset has %d blocks, and not just the merged one", len(blocks))
		}
		if _, keyless := must(c.Keyless(ctx))[id]; keyless != (lostBatches > 0) {
			t.Errorf("with %d batches back, keyless is %v", lostBatches, keyless)
		}
		sendAll(t, New(c.Config), 10, first) // the survivor's keys still count
		if got := visibleBatches(ctx, c); got != 1 {
			t.Errorf("there are %d blocks after the same batches were sent again", got)
		}
	}
}

func TestASalvagedBatchThatIsSentAgainCountsOnce(t *testing.T) {
	isolate.ExpectFailure(t, "NR4", isolate.Limits{}, func(t *testing.T) {
		c, logs := newClient(1)
		first, _ := loseAMerge(t, c, logs, 3)
		sendAll(t, New(c.Config), 13, first)
		if got := visibleBatches(t.Context(), c); got != 1 {
			t.Errorf("%d batches were saved again", got-1)
		}
	})
}
