package ingest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/base/wire"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/test/isolate"
)

const shortWindow = time.Minute

func (c *cluster) datingNode(skew time.Duration) *Node {
	return c.node(Config{KeyWindow: shortWindow, Clock: clocktest.Run(c.T, skew), Now: func() time.Time { return time.Now().Add(skew) }})
}

// trailStamps has stamps stand still until the function that it returns is called.
func (c *cluster) trailStamps() (catchUp func()) {
	stuck := time.Now()
	c.log.SetClock(func() time.Time { return stuck })
	return func() { c.log.SetClock(time.Now) }
}

func (c *cluster) send(n *Node, r Request) Receipt {
	c.Helper()
	receipt, err := n.Ingest(c.Context(), acme, r)
	c.must(err)
	return receipt
}

func (c *cluster) wantOnce(id string) {
	c.Helper()
	if spots, _ := c.saved(); len(spots[id]) != 1 {
		c.Errorf("%s was saved at %v", id, spots[id])
	}
}

func uuid7At(t time.Time) string {
	ms := t.UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
}

// S1.
func TestKeysLastTheirWindowHoweverFarStampsTrail(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, catchUp := c.datingNode(0), c.trailStamps()
		time.Sleep(time.Hour)
		c.send(n, one("k"))
		c.send(n, request(uuid7At(time.Now()), "{}"))
		wantCode(t, n, acme, request(uuid7At(time.Now().Add(10*time.Minute)), "{}"), apierr.KeyExpired)
		catchUp()
		time.Sleep(shortWindow - time.Second)
		c.send(n, one("k"))
		c.wantOnce("k")
	})
}

// S2. The late try waits in the node's socket, or at the gatherer, for every length of time.
func TestALateTryNeverCountsAgain(t *testing.T) {
	for pause := time.Duration(0); pause < 5*shortWindow; pause += 7 * time.Second {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n := c.datingNode(0)
			c.send(n, one("k"))
			time.Sleep(shortWindow - time.Second)

			inSocket := clocktest.Arrive(t.Context(), "")
			passed := &batch{tenant: acme, dataset: shard.DatasetID{Tenant: acme.ID, Name: "logs"}}
			passed.Key = shard.KeyOf("k")
			var err error
			passed.Date, err = n.datasets.Date(t.Context())
			c.must(err)

			time.Sleep(pause)
			c.send(n, one("other")) // which has the shard forget
			if _, err := n.Ingest(inSocket, acme, one("k")); err != nil && !apierr.Is(err, apierr.Unavailable) {
				t.Fatal(err)
			}
			_, err = n.gather(t.Context(), readHead(wire.NewReader(passed.appendHead(nil))), []byte(`{"id":"k"}`))
			if err != nil && !apierr.Is(err, apierr.Unavailable) {
				t.Fatal(err)
			}
			c.wantOnce("k")
		})
	}
}

// AUD2.
func TestARepeatedReplacementIsNotHeldOffByADebt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.datingNode(0)
		send := func(key string) (Receipt, error) {
			r := one(key)
			r.Replaces = true
			return n.Ingest(clocktest.Arrive(t.Context(), key), acme, r)
		}
		_, err := send("k")
		c.must(err)
		c.must(n.Take(acme, quota.EventsPerSecond, 1<<40))
		if got, err := send("k"); !got.Duplicate {
			t.Errorf("the repeat got %+v, %v", got, err)
		}
		if _, err := send("new"); !apierr.Is(err, apierr.OverLimit) {
			t.Errorf("a new one got %v", err)
		}
	})
}

// AUD5.
func TestABatchPastItsLifeGetsOnlyItsOwnReceipt(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, late := c.datingNode(0), clocktest.Arrive(t.Context(), "")
		time.Sleep(shortWindow)
		want := c.send(n, one("k"))
		want.Duplicate = true
		if got, err := n.Ingest(late, acme, one("k")); got != want {
			t.Errorf("the repeat got %+v, %v; want %+v", got, err, want)
		}
		for _, r := range []Request{one("new"), request("k", `{"other":1}`), request("k", "")} {
			if _, err := n.Ingest(late, acme, r); !apierr.Is(err, apierr.Unavailable) {
				t.Errorf("another batch under %q got %v", r.Key, err)
			}
		}
		c.wantOnce("k")
	})
}

func TestACallPastItsLifeGetsItsFirstAnswer(t *testing.T) {
	isolate.ExpectFailure(t, "AUD5", isolate.Limits{}, func(t *testing.T) {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n := c.datingNode(0)
			c.send(n, one("k"))
			c.must(n.Drop(clocktest.Arrive(t.Context(), "drop"), acme, "logs"))
			late := clocktest.Arrive(t.Context(), "drop")
			time.Sleep(shortWindow)
			if err := n.Drop(late, acme, "logs"); err != nil {
				t.Errorf("the repeat got %v", err)
			}
		})
	})
}

// S3.
func TestEventsArriveAtTheAgreedTime(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receipt := c.send(c.datingNode(-2*time.Hour), one("k"))
		page, err := c.log.Read(context.Background(), receipt.Shard, receipt.Position-1, 1)
		c.must(err)
		record, err := shard.Decode(page.Entries[0].Record)
		c.must(err)
		if age := time.Since(record.(*shard.Data).Block.MinTime.Std()); age.Abs() > time.Second {
			t.Errorf("the event is %v old", age)
		}
	})
}

// NT1. The node is not running in between, so the shard has no service.
func TestATryHeldUpOutsideTheClusterCountsOnce(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.datingNode(0)
		c.send(n, one("k"))
		time.Sleep(10 * shortWindow)
		_, _ = n.Ingest(t.Context(), acme, one("k"))
		c.wantOnce("k")
	})
}

// SV2. The first try waits in its node's socket until the repeat has been refused by the rate on definitions.
func TestNoTryStrikesAfterAnotherWasOverTheRateOfDefinitions(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Node) error{
		"drop": func(ctx context.Context, n *Node) error { return n.Drop(ctx, acme, "logs") },
		"put": func(ctx context.Context, n *Node) error {
			_, err := n.Configure(ctx, acme, "logs", dataset.Change{Retention: new(time.Second)})
			return err
		},
		"delete": func(ctx context.Context, n *Node) error { // whose refusal for the field counts against that rate
			_, err := n.Delete(ctx, acme, Deletion{Dataset: "logs", Where: "later = 1", Key: clock.ArrivalOf(ctx).Key})
			return err
		},
	} {
		for _, key := range []string{"", "k"} {
			simtime.Test(t, func(t *testing.T) {
				c := newCluster(t)
				held, busy := c.datingNode(0), c.datingNode(0)
				c.send(held, one("before"))
				first := clocktest.Arrive(t.Context(), key)
				c.must(busy.Take(acme, quota.DefinitionChangesPerMinute, 1<<20))
				refusal := call(clocktest.Arrive(t.Context(), key), busy)
				c.send(held, request("", `{"later": 1}`))
				if err := call(first, held); !apierr.Is(refusal, apierr.OverLimit) || !apierr.Is(err, apierr.Unavailable) {
					t.Errorf("%s, key %q: the repeat got %v, and then the first try %v", name, key, refusal, err)
				}
			})
		}
	}
}
