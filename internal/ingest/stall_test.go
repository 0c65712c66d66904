package ingest

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// spreadDataset is "logs" on two partitions, with a node that serves.
type spreadDataset struct {
	*cluster
	n  *Node
	id shard.DatasetID
}

func newSpreadDataset(t *testing.T) spreadDataset {
	d := spreadDataset{cluster: newCluster(t), id: shard.DatasetID{Tenant: acme.ID, Name: "logs"}}
	d.n, _ = d.servingNode()
	d.must(d.resize(t.Context(), 2))
	return d
}

func (d spreadDataset) resize(ctx context.Context, to shard.Width) error {
	_, err := d.n.Configure(ctx, acme, "logs", dataset.Change{Partitions: &to})
	return err
}

// keyIn returns a key of that partition, out of four.
func (d spreadDataset) keyIn(partition uint32) string {
	for i, layout := 0, d.n.datasets.Layout; ; i++ {
		if key := fmt.Sprint(i); layout.Owner(d.id, shard.KeyOf(key), 4) == layout.Partition(d.id, partition) {
			return key
		}
	}
}

func (d spreadDataset) silence(partition uint32) {
	d.log.SetHook(func(ctx context.Context, call logtest.Call) error {
		if call.Shard == d.n.datasets.Layout.Partition(d.id, partition) {
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	})
}

// silenceAt has a partition fall silent when the call sends it a record of that type.
func silenceAt[R shard.Record](ctx context.Context, d spreadDataset, partition uint32, call func(context.Context) error) {
	var reached atomic.Bool
	d.log.SetHook(func(_ context.Context, call logtest.Call) error {
		record, _ := shard.Decode(call.Record)
		if _, isIt := record.(R); isIt && call.Shard == d.n.datasets.Layout.Partition(d.id, partition) {
			reached.Store(true)
			return log.ErrUnavailable
		}
		return nil
	})
	if err := call(ctx); err == nil || !reached.Load() {
		d.Fatalf("the call is not half done: %v", err)
	}
	d.silence(partition)
}

// endOutage comes back to a cluster that has served for a while since.
func (d spreadDataset) endOutage() {
	d.log.SetHook(nil)
	_, err := d.n.datasets.Converge(d.Context(), d.id)
	d.must(err)
	time.Sleep(29 * time.Minute)
	d.sweep(d.n)
}

// LED1. A neighbour keeps the key's shard busy, and its own keys age as ever.
func TestKeysDoNotAgeWhileAnotherShardOfTheirDatasetIsSilent(t *testing.T) {
	for silent := range uint32(2) {
		simtime.Test(t, func(t *testing.T) {
			d := newSpreadDataset(t)
			batch, neighbour := one(d.keyIn(1-silent)), one("k")
			for l := d.n.datasets.Layout; neighbour.Dataset == "logs" || l.Home(shard.DatasetID{Tenant: acme.ID, Name: neighbour.Dataset}) != l.Partition(d.id, 1-silent); {
				neighbour.Dataset += "x"
			}
			d.send(d.n, batch)
			time.Sleep(30 * time.Minute)
			d.silence(silent)
			saved := 0
			for range longOutage / time.Minute {
				again := one("k")
				again.Dataset = neighbour.Dataset
				if !d.send(d.n, again).Duplicate {
					saved++
				}
				time.Sleep(time.Minute)
			}
			if saved != 3 {
				t.Errorf("another dataset's key was new %d times in three hours", saved)
			}
			d.endOutage()
			if !d.send(d.n, one(batch.Key)).Duplicate {
				t.Fatalf("a key has aged while partition %d was silent", silent)
			}
			time.Sleep(15 * time.Minute)
			if d.send(d.n, one(batch.Key)).Duplicate {
				t.Error("a key is left after its window of service")
			}
		})
	}
}

func TestAGiversKeysDoNotAgeWhileTheirTakerIsSilent(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d := newSpreadDataset(t)
		d.send(d.n, one(d.keyIn(3)))
		silenceAt[*shard.Open](t.Context(), d, 3, func(ctx context.Context) error { return d.resize(ctx, 4) })
		time.Sleep(longOutage)
		d.endOutage()
		d.send(d.n, one(d.keyIn(3)))
		d.wantOnce(d.keyIn(3))
	})
}

func TestTheKeyOfAHalfDoneRemovalDoesNotAge(t *testing.T) {
	for name, remove := range map[string]func(context.Context, *Node) error{
		"drop": func(ctx context.Context, n *Node) error { return n.Drop(ctx, acme, "logs") },
		"delete": func(ctx context.Context, n *Node) error {
			_, err := n.Delete(ctx, acme, Deletion{Dataset: "logs", Where: "true", Key: "removal"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				d := newSpreadDataset(t)
				d.send(d.n, one(d.keyIn(1)))
				silenceAt[*shard.Delete](clocktest.Arrive(t.Context(), "removal"), d, 1, func(ctx context.Context) error { return remove(ctx, d.n) })
				time.Sleep(longOutage)
				d.endOutage()
				d.send(d.n, one(d.keyIn(0)))
				d.must(remove(clocktest.Arrive(t.Context(), "removal"), d.n))
				home := shard.AskMetadata{Dataset: d.id}
				if _, err := shard.Ask(t.Context(), d.log, d.n.datasets.Layout.Home(d.id), &home); home.Blocks != 1 {
					t.Errorf("its repeat has taken a later event: %v", err)
				}
			})
		})
	}
}

// HLD1. A dropped dataset can't be made again while its tenant's directory is silent.
func TestARepeatAfterADropGetsItsReceiptWhileTheDirectoryIsSilent(t *testing.T) {
	for _, node := range []string{"the first", "another"} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n, _ := c.servingNode()
			layout, id := n.datasets.Layout, shard.DatasetID{Tenant: acme.ID, Name: "logs"}
			for layout.Home(id) == layout.Directory(acme.ID) {
				id.Name += "x"
			}
			send := func(r Request) (Receipt, error) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second) // an impatient sender
				defer cancel()
				r.Dataset = id.Name
				return n.Ingest(ctx, acme, r)
			}
			first, err := send(one("k"))
			c.must(err)
			c.must(n.Drop(clocktest.Arrive(t.Context(), "drop"), acme, id.Name))
			c.log.SetHook(func(ctx context.Context, call logtest.Call) error {
				if call.Shard == layout.Directory(acme.ID) {
					<-ctx.Done()
					return ctx.Err()
				}
				return nil
			})
			if node == "another" {
				n, _ = c.servingNode()
			}
			if _, err := send(one("new")); err == nil {
				t.Error("the dataset was made again")
			}
			first.Duplicate = true
			if again, err := send(one("k")); again != first {
				t.Errorf("at %s node the repeat got %+v, %v; want %+v", node, again, err, first)
			}
			other := one("other")
			other.Key = "k"
			if _, err := send(other); !apierr.Is(err, apierr.KeyReused) {
				t.Errorf("at %s node other content under the key got %v", node, err)
			}
		})
	}
}

// impatiently gives up a try after five seconds, and waits until the node has too.
func (d spreadDataset) impatiently(r Request) (Receipt, error) {
	ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
	defer cancel()
	receipt, err := d.n.Ingest(ctx, acme, r)
	time.Sleep(time.Minute)
	return receipt, err
}

// RET1. Another node has dropped or shrunk the dataset, so this one has its old route.
func TestARetryLeavesASilentShardThatItsDatasetHasLeft(t *testing.T) {
	for _, change := range []string{"drop", "shrink"} {
		simtime.Test(t, func(t *testing.T) {
			d := newSpreadDataset(t)
			d.must(d.resize(t.Context(), 4))
			key, other := d.keyIn(1), d
			first := d.send(d.n, one(key))
			other.n, _ = d.servingNode()
			if change == "drop" {
				d.must(other.n.Drop(clocktest.Arrive(t.Context(), "drop"), acme, "logs"))
			} else {
				d.must(other.resize(t.Context(), 1))
			}
			d.silence(1)
			if _, err := d.impatiently(one(key)); err == nil {
				t.Fatal("the node had no old route")
			}
			first.Duplicate = true
			if again, err := d.impatiently(one(key)); again != first {
				t.Errorf("after a %s the second retry got %+v, %v; want %+v", change, again, err, first)
			}
		})
	}
}

// RET1. A source's batch first asks its shard whose turn it is.
func TestASourceLeavesASilentShardThatItsDatasetHasLeft(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d := newSpreadDataset(t)
		layout, other := d.n.datasets.Layout, d
		d.send(d.n, one("k"))
		other.n, _ = d.servingNode()
		d.must(other.resize(t.Context(), 1))
		d.silence(1)
		source := "s"
		for layout.Owner(d.id, shard.SourceKey(source), 2) == layout.Home(d.id) {
			source += "s"
		}
		batch := func() Request {
			r := one("")
			r.Source, r.Offsets = source, &shard.Offsets{To: 1}
			return r
		}
		if _, err := d.impatiently(batch()); err == nil {
			t.Fatal("the node had no old route")
		}
		if _, err := d.impatiently(batch()); err != nil {
			t.Errorf("the retry got %v", err)
		}
	})
}

func TestAFailureCostsNoRouteWhileTheHomeIsSilent(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		d := newSpreadDataset(t)
		d.must(d.resize(t.Context(), 4))
		d.send(d.n, one(d.keyIn(2)))
		layout := d.n.datasets.Layout
		d.log.SetHook(func(ctx context.Context, call logtest.Call) error {
			if call.Shard == layout.Home(d.id) || call.Shard == layout.Partition(d.id, 1) {
				<-ctx.Done()
				return ctx.Err()
			}
			return nil
		})
		if _, err := d.impatiently(one(d.keyIn(1))); err == nil {
			t.Fatal("a silent shard has saved a batch")
		}
		if again, err := d.impatiently(one(d.keyIn(2))); !again.Duplicate {
			t.Errorf("a shard that serves gave %+v, %v", again, err)
		}
	})
}
