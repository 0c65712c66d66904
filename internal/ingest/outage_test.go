package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// longOutage is past the window of every kind of key.
const longOutage = 3 * time.Hour

// servingNode runs a node under the default key window until stop is called, or the test ends.
func (c *cluster) servingNode() (n *Node, stop func()) {
	n = c.node(Config{Clock: clocktest.Run(c.T, 0)})
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = n.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	c.Cleanup(stop)
	return n, stop
}

// sweep has every shard forget what it may, as a retention worker's round does.
func (c *cluster) sweep(n *Node) {
	for s := range logtypes.Shard(testShards) {
		_, err := n.datasets.Append(c.Context(), s, &shard.Release{Grace: time.Minute})
		c.must(err)
	}
}

// afterEachOutage runs before, and then what that returns, with an outage in between. Each is given the node that serves.
func afterEachOutage(t *testing.T, before func(*cluster, *Node) (after func(*Node))) {
	for _, down := range []string{"ingest", "log", "blob"} {
		t.Run(down, func(t *testing.T) {
			simtime.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n, stop := c.servingNode()
				after := before(c, n)
				time.Sleep(25 * time.Minute)
				switch down {
				case "ingest":
					stop()
				case "log":
					c.log.SetHook(func(context.Context, logtest.Call) error { return log.ErrUnavailable })
				case "blob":
					c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { return errors.New("down") })
				}
				time.Sleep(longOutage)
				c.log.SetHook(nil)
				c.blobs.SetHook(nil)
				n, _ = c.servingNode()
				time.Sleep(25 * time.Minute)
				c.sweep(n)
				after(n)
			})
		})
	}
}

// NT1.
func TestAnOutageAgesNoKeyOfABatchOrADelete(t *testing.T) {
	afterEachOutage(t, func(c *cluster, n *Node) func(*Node) {
		dated, unsent := uuid7At(time.Now()), uuid7At(time.Now().Add(time.Second))
		deletion := Deletion{Dataset: "logs", Where: "id = 'deleted'", Key: "delete"}
		first := map[string]Receipt{}
		for _, key := range []string{"opaque", dated, "deleted"} {
			first[key] = c.send(n, one(key))
		}
		deletedAt, err := n.Delete(c.Context(), acme, deletion)
		c.must(err)
		return func(n *Node) {
			_, err := n.Configure(c.Context(), acme, "logs", dataset.Change{Partitions: new(shard.Width(4))})
			c.must(err)
			for key, want := range first {
				want.Duplicate = true
				if got, err := n.Ingest(c.Context(), acme, one(key)); got != want {
					c.Errorf("the repeat of %s got %+v, %v; want %+v", key, got, err, want)
				}
			}
			if again, err := n.Delete(c.Context(), acme, deletion); fmt.Sprint(again) != fmt.Sprint(deletedAt) {
				c.Errorf("the delete at %v was repeated at %v: %v", deletedAt, again, err)
			}
			wantCode(c.T, n, acme, one(unsent), apierr.KeyExpired)
		}
	})
}

func TestAnOutageAgesNoKeyOfADrop(t *testing.T) {
	afterEachOutage(t, func(c *cluster, n *Node) func(*Node) {
		keys, unsent := []string{"opaque", uuid7At(time.Now())}, uuid7At(time.Now().Add(time.Second))
		for _, key := range keys {
			c.send(n, request("", "{}"))
			c.must(n.Drop(clocktest.Arrive(c.Context(), key), acme, "logs"))
		}
		c.send(n, request("", "{}"))
		return func(n *Node) {
			for _, key := range keys {
				c.must(n.Drop(clocktest.Arrive(c.Context(), key), acme, "logs"))
			}
			if err := n.Drop(clocktest.Arrive(c.Context(), unsent), acme, "logs"); !apierr.Is(err, apierr.KeyExpired) {
				c.Errorf("a drop under an old key that is unknown got %v", err)
			}
			if left, err := n.datasets.Metadata(c.Context(), shard.DatasetID{Tenant: acme.ID, Name: "logs"}); !left.Exists {
				c.Errorf("a repeat has dropped the next dataset: %v", err)
			}
		}
	})
}

// Keys move to a second shard, which is then down while the first serves on, and back.
func TestAnotherShardsServiceAgesNoKey(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c, id := newCluster(t), shard.DatasetID{Tenant: acme.ID, Name: "logs"}
		n, _ := c.servingNode()
		resize := func(to shard.Width) {
			_, err := n.Configure(t.Context(), acme, "logs", dataset.Change{Partitions: &to})
			c.must(err)
		}
		second := n.datasets.Layout.Partition(id, 1)
		var moved []string
		for i := range 100 {
			if key := fmt.Sprint(i); n.datasets.Layout.Owner(id, shard.KeyOf(key), 2) == second {
				moved = append(moved, key)
				c.send(n, one(key))
			}
		}
		resize(2)
		c.log.SetHook(func(_ context.Context, call logtest.Call) error {
			if call.Shard == second {
				return log.ErrUnavailable
			}
			return nil
		})
		time.Sleep(55 * time.Minute)
		c.log.SetHook(nil)
		resize(1)
		time.Sleep(55 * time.Minute)
		for _, key := range moved {
			if !c.send(n, one(key)).Duplicate {
				t.Fatalf("key %s was saved again", key)
			}
		}
	})
}

// LED5. Such a store may take the heartbeats' probes, so keys age.
func TestARepeatGetsItsReceiptFromAStoreThatTakesNoBlock(t *testing.T) {
	for _, failure := range []error{blob.ErrFull, blob.ErrBusy, context.DeadlineExceeded} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n, _ := c.servingNode()
			send := func(key string) (Receipt, error) {
				r := one(key)
				r.Replaces = key == "table"
				return n.Ingest(clocktest.Arrive(t.Context(), key), acme, r)
			}
			first := map[string]Receipt{}
			for _, key := range []string{"table", "batch"} {
				receipt, err := send(key)
				c.must(err)
				first[key] = receipt
			}
			c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { return failure })
			for key, want := range first {
				want.Duplicate = true
				if got, err := send(key); got != want {
					t.Errorf("the repeat of a %s got %+v, %v; want %+v", key, got, err, want)
				}
			}
			if _, err := send("new"); err == nil {
				t.Errorf("a new batch succeeded despite %v", failure)
			}
		})
	}
}

// The second try has waited in a balancer while the cluster served. Under an opaque key, nothing tells
// it from a new batch with the same bytes, such as a daily report. So it counts once for just the window.
func TestATryHeldUpOutsideTheClusterCountsOnceForTheWindow(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, _ := c.servingNode()
		dated := uuid7At(time.Now())
		c.send(n, one(dated))
		for range 3 {
			if c.send(n, one("k")).Duplicate {
				t.Fatal("an idle shard has kept a key past its window")
			}
			time.Sleep(time.Hour)
			if !c.send(n, one("k")).Duplicate {
				t.Fatal("a key went within its window")
			}
			time.Sleep(6 * time.Minute)
			wantCode(t, n, acme, one(dated), apierr.KeyExpired)
		}
		c.wantOnce(dated)
		if _, blocks := c.saved(); len(c.blobs.Names()) != blocks {
			t.Errorf("there are %d blocks, and the blobs %v", blocks, c.blobs.Names())
		}
	})
}

func timed(key, id string) Request {
	return request(key, fmt.Sprintf(`{"id":%q,"time":"1999-12-31T00:00:00Z"}`, id))
}

// NT1.
func TestARetryAfterTheKeyWindowCountsOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, _ := c.servingNode()
		first := c.send(n, timed("k", "first"))
		time.Sleep(2 * time.Hour)
		if again := c.send(n, timed("k", "first")); !again.Duplicate || again.Events != 1 || again.Shard != first.Shard || again.Position < first.Position {
			t.Errorf("the retry got %+v, after %+v", again, first)
		}
		// The key is free for other content, and within its window that has one answer.
		second := c.send(n, timed("k", "second"))
		second.Duplicate = true
		if again := c.send(n, timed("k", "second")); again != second {
			t.Errorf("its retry got %+v, want %+v", again, second)
		}
		c.wantOnce("first")
		c.wantOnce("second")
	})
}

func TestOnlyKeysThatAreForgottenCostAMark(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, _ := c.servingNode()
		for key, want := range map[string]int{"": 0, uuid7At(time.Now()): 0, "k": 1} {
			before := c.blobs.Names()
			c.send(n, timed(key, key))
			name := slices.DeleteFunc(c.blobs.Names(), func(name string) bool { return slices.Contains(before, name) })[0]
			data, err := c.blobs.Get(t.Context(), name, 0, blob.ToEnd)
			c.must(err)
			if header, err := block.ReadHeader(data); err != nil || header.MarkedRows() != want {
				t.Errorf("under the key %q, %d rows are marked: %v", key, header.MarkedRows(), err)
			}
		}
	})
}
