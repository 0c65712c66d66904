package dataset

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/rollback"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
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

			c = New(writer.New(c.Config)) // as every node that sees the loss starts afresh
			for calls := int64(0); ; calls += 1 + rng.Int64N(10) {
				var made atomic.Int64
				logs.SetHook(func(context.Context, logtest.Call) error {
					if made.Add(1) > calls {
						return log.ErrUnavailable
					}
					return nil
				})
				if c.cluster().Reconcile(ctx) == nil {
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
	if err := cmp.Or(logs.Lose(home, kept), c.cluster().Reconcile(ctx)); err != nil {
		t.Fatal(err)
	}

	c = New(writer.New(c.Config))
	sendAll(t, c, 20, map[int]receipt{})
	must(c.Append(ctx, c.Layout.Partition(id, 1), &late))
	if got := visibleBatches(ctx, c); got != 20 {
		t.Errorf("%d of the 20 batches that were saved after the recovery are left", got)
	}
}

// loseAMerge saves ten batches, which the log keeps. The records that it then loses save some more, merge
// them all, write a checkpoint and collect an input. It returns the receipts that are kept, and the merged block.
func loseAMerge(t *testing.T, c *Client, logs *logtest.Log, lostBatches int, withKeys bool) (first map[int]receipt, merged shard.Upload) {
	ctx, first, home := t.Context(), map[int]receipt{}, c.Layout.Home(id)
	sendAll(t, c, 10, first)
	kept := must(logs.Committed(ctx, home))
	sendAll(t, c, 10+lostBatches, first)

	merged = shard.Upload{Blob: must(c.NewBlob(ctx, home, 0)), Rows: uint32(10 + lostBatches), Level: 1}
	before := c.catalog(ctx, home)
	merge := shard.Compaction{Dataset: id, Stamp: before.Position, Outputs: []shard.Upload{merged}}
	for _, b := range before.Dataset(id).Blocks {
		merge.Inputs = append(merge.Inputs, b.ID)
	}
	must(c.Append(ctx, home, &merge))
	later := c.catalog(ctx, home)
	checkpoint, _ := later.Encode()
	send(ctx, c, "after the checkpoint")
	if withKeys {
		keys := shard.AskRecentKeys{Through: later.Position}
		must(shard.Ask(ctx, logs, home, &keys))
		checkpoint = append(checkpoint, keys.Trailer...)
	}
	err := cmp.Or(
		c.Blobs.Put(ctx, merged.Blob.Name(home), []byte("SLB")), c.Blobs.Put(ctx, must(c.NewBlob(ctx, home, 0)).Name(home), checkpoint),
		c.Blobs.Delete(ctx, []string{before.Dataset(id).Blocks[0].Blob.Name(home)}), logs.Lose(home, kept), c.cluster().Reconcile(ctx))
	if err != nil {
		t.Fatal(err)
	}
	return first, merged
}

func TestADatasetWhoseBlocksWereCollectedIsTakenFromACheckpoint(t *testing.T) {
	for _, lostBatches := range []int{0, 3} {
		ctx := t.Context()
		c, logs := newClient(1)
		first, merged := loseAMerge(t, c, logs, lostBatches, false)
		if blocks := c.catalog(ctx, 0).Dataset(id).Blocks; len(blocks) != 1 || blocks[0].Upload != merged || must(c.cluster().LacksBlocks(ctx, 0)) {
			t.Fatalf("the dataset has %d blocks, and not just the merged one", len(blocks))
		}
		if _, keyless := must(c.cluster().Aftermath(ctx)).Keyless[id]; keyless != (lostBatches > 0) {
			t.Errorf("with %d batches back, keyless is %v", lostBatches, keyless)
		}
		sendAll(t, New(writer.New(c.Config)), 10, first) // the survivor's keys still count
		if got := visibleBatches(ctx, c); got != 1 {
			t.Errorf("there are %d blocks after the same batches were sent again", got)
		}
	}
}

func TestASalvagedBatchThatIsSentAgainCountsOnce(t *testing.T) {
	for _, tc := range []struct {
		lostBatches int
		width       shard.Width
	}{{3, 1}, {3, 4}, {shard.MaxCheckpointKeys, 1}} {
		ctx := t.Context()
		c, logs := newClient(4)
		first, _ := loseAMerge(t, c, logs, tc.lostBatches, true)
		must(c.Configure(ctx, id, Change{Partitions: &tc.width}))
		sendAll(t, New(writer.New(c.Config)), 10+tc.lostBatches+5, first)
		if _, refused := send(ctx, c, "after the checkpoint"); refused || len(must(c.cluster().Aftermath(ctx)).Keyless) > 0 {
			t.Errorf("%+v: a batch that is lost can't be sent again", tc)
		}
		if got := visibleBatches(ctx, c); got != 1+5+1 {
			t.Errorf("%+v: there are %d blocks", tc, got)
		}
	}
}

func TestASalvageKnowsThatACheckpointHasTooFewKeys(t *testing.T) {
	c, logs := newClient(1)
	loseAMerge(t, c, logs, shard.MaxCheckpointKeys+1, true)
	if _, refused := send(t.Context(), c, "10"); !refused || len(must(c.cluster().Aftermath(t.Context())).Keyless) != 1 {
		t.Error("the batch whose key the checkpoint had no room for counts twice")
	}
}

// The checkpoint brings back batches 10 to 12, without their keys.
func TestKeysThatASalvagedBatchMayHaveHadAreRefused(t *testing.T) {
	for _, width := range []shard.Width{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			ctx := t.Context()
			c, logs := newClient(4)
			first, _ := loseAMerge(t, c, logs, 3, false)
			salvaged := logtypes.TimeOf(time.Now())
			must(c.Configure(ctx, id, Change{Partitions: &width}))
			isSaved := func(b shard.Batch) bool {
				block := writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{b}}
				saved := must(c.Save(ctx, id, must(c.Route(ctx, id, b.Key)), block))
				if len(saved.Conflicts) > 0 && saved.Conflicts[0].Clash == shard.Duplicate {
					t.Errorf("%+v is called a duplicate, which nobody can know", b)
				}
				return saved.Position != 0
			}
			sendAll(t, c, 10, first)

			// A sender's clock may be ahead, so a UUIDv7 key can be later than the checkpoint.
			for _, wait := range []time.Duration{0, time.Hour} {
				time.Sleep(wait)
				for _, keyTime := range []logtypes.Time{0, salvaged, salvaged.Add(4 * time.Minute)} {
					for _, key := range []string{"10", "11", "12"} {
						if isSaved(shard.Batch{Key: shard.KeyOf(key), Keyed: true, KeyTime: keyTime}) {
							t.Fatalf("at width %d, batch %s was saved again after %v, with a key's time of %v", width, key, wait, keyTime)
						}
					}
				}
			}
			if !isSaved(shard.Batch{}) || !isSaved(shard.Batch{Key: shard.KeyOf("later"), Keyed: true, KeyTime: logtypes.TimeOf(time.Now())}) {
				t.Error("a batch without a key, or with a later UUIDv7, is refused")
			}
			time.Sleep(6 * time.Minute)
			if !isSaved(shard.Batch{Key: shard.KeyOf("new"), Keyed: true}) {
				t.Error("the refusal outlasts the key window")
			}
		})
	}
}

func TestABackupKeepsTheRefusalOfSalvagedKeys(t *testing.T) {
	ctx := t.Context()
	c, logs := newClient(4)
	loseAMerge(t, c, logs, 3, false)
	var machines []*shard.Machine
	for s := range logtypes.Shard(4) {
		var q shard.AskSnapshot
		must(shard.Ask(ctx, logs, s, &q))
		machines = append(machines, shard.NewMachine(c.Layout, s))
		if err := machines[s].Restore(q.Snapshot); err != nil {
			t.Fatal(err)
		}
	}
	start, home := rollback.Restore(machines, shard.Restoration{Epoch: 1, KeyWindow: time.Hour, KeepsLineage: true}), c.Layout.Home(id)
	resent := &shard.Data{
		Dataset: id, Batches: []shard.Batch{{Key: shard.KeyOf("10"), Keyed: true}},
		Block: shard.Upload{Blob: must(c.NewBlob(ctx, home, 0)), Rows: 1}, KeyWindow: time.Hour, Version: c.ClusterVersion(),
	}
	verdict := must(shard.DecodeVerdict(must(machines[home].Apply(start+1, logtypes.TimeOf(time.Now()), shard.Encode(resent)))))
	if verdict.Outcome != shard.KeyConflict {
		t.Errorf("the restored cluster's verdict is %+v", verdict)
	}
}

func (c *Client) cluster() *rollback.Cluster {
	return &rollback.Cluster{Log: c.Log, Blobs: c.Blobs, Layout: c.Layout, KeyWindow: c.KeyWindow, Clock: c.Clock}
}

func (c *Client) catalog(ctx context.Context, s logtypes.Shard) *shard.Catalog {
	var q shard.AskSurvivor
	must(shard.Ask(ctx, c.Log, s, &q))
	return must(shard.LoadCatalog(c.Layout, s, q.Encoded, q.Digest))
}
