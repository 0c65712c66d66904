package ingest

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func wideTable(key string) Request {
	r := request(key, `{"id": "table", "a": 1, "b": 2, "c": 3}`)
	r.Replaces = true
	return r
}

// strictNode has a quota that refuses wideTable.
func (c *cluster) strictNode() *Node {
	return c.node(Config{KeyWindow: shortWindow, Clock: clocktest.Run(c.T, 0), Limits: func(shard.TenantID) quota.Limits {
		return quota.Limits{quota.FieldNames: 2, quota.EventsPerSecond: 100}
	}})
}

// COR2.
func TestNoReplacementStrikesAfterItsRepeatWasRefused(t *testing.T) {
	t.Parallel()
	for limit, want := range map[quota.Limit]apierr.Code{
		quota.FieldNames: apierr.QuotaExceeded, quota.DefinitionChangesPerMinute: apierr.OverLimit, quota.EventsPerSecond: apierr.OverLimit,
	} {
		for _, key := range []string{"", "k"} {
			for _, width := range []shard.Width{1, 2} {
				t.Run(fmt.Sprint(limit, key, width), func(t *testing.T) {
					simtime.Test(t, func(t *testing.T) {
						c := newCluster(t)
						held, strict := c.datingNode(0), c.strictNode()
						c.repartition(held, width)
						first := keyed(t, key)
						if want == apierr.OverLimit {
							c.must(strict.Take(acme, limit, 1<<20))
						}
						_, refusal := strict.Ingest(keyed(t, key), acme, wideTable(key))
						c.send(held, one("later"))
						if _, err := held.Ingest(first, acme, wideTable(key)); !apierr.Is(refusal, want) || !apierr.Is(err, apierr.Unavailable) {
							t.Fatalf("the repeat got %v, and then the first try %v", refusal, err)
						}
						_, err := held.Ingest(keyed(t, key), acme, wideTable(key))
						c.must(err)
						c.wantOnce("table")
					})
				})
			}
		}
	}
}

func TestAReplacementIsNotRefusedOnceAnotherTryHasMadeIt(t *testing.T) {
	t.Parallel()
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		held, strict := c.datingNode(0), c.strictNode()
		first, outcome := keyed(t, "k"), make(chan error)
		time.AfterFunc(time.Second, func() {
			_, err := held.Ingest(first, acme, wideTable("k"))
			outcome <- err
		})
		_, unknown := strict.Ingest(keyed(t, "k"), acme, wideTable("k"))
		c.must(<-outcome)
		receipt, err := strict.Ingest(keyed(t, "k"), acme, wideTable("k"))
		if !apierr.Is(unknown, apierr.Unavailable) || err != nil || !receipt.Duplicate {
			t.Errorf("the repeats got %v, and then %+v, %v", unknown, receipt, err)
		}
	})
}

func TestNoDeleteOfASourceStrikesAfterItsRepeatWasRefused(t *testing.T) {
	t.Parallel()
	for _, width := range []shard.Width{1, 2} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			held, busy := c.datingNode(0), c.datingNode(0)
			c.send(held, part(movingSource, 0, 1, 0))
			first, onItsWay := keyed(t, "k"), keyed(t, "")
			c.must(busy.Take(acme, quota.DefinitionChangesPerMinute, 1<<20))
			refusal := busy.ForgetSource(keyed(t, "k"), acme, "logs", movingSource)
			c.repartition(held, width)
			if err := held.ForgetSource(first, acme, "logs", movingSource); !apierr.Is(refusal, apierr.OverLimit) || !apierr.Is(err, apierr.Unavailable) {
				t.Fatalf("width %d: the repeat got %v, and then the first try %v", width, refusal, err)
			}
			_, err := held.Ingest(onItsWay, acme, part(movingSource, 1, 2, 0))
			c.must(err)
		})
	}
}

// COR3.
func TestAHeldDropOrDeleteSparesALaterReplacement(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(context.Context, *Node) error{
		"drop": func(ctx context.Context, n *Node) error { return n.Drop(ctx, acme, "logs") },
		"delete": func(ctx context.Context, n *Node) error {
			_, err := n.Delete(ctx, acme, Deletion{Dataset: "logs", Where: "a = 1", Key: clock.ArrivalOf(ctx).Key})
			return err
		},
	} {
		for _, key := range []string{"", "k"} {
			for _, width := range []shard.Width{1, 2} {
				simtime.Test(t, func(t *testing.T) {
					c := newCluster(t)
					n := c.datingNode(0)
					c.repartition(n, width)
					c.send(n, wideTable("old"))
					held := keyed(t, key)
					time.Sleep(4 * time.Second)
					c.send(n, wideTable("new"))
					if err := call(held, n); !apierr.Is(err, apierr.Unavailable) {
						t.Fatalf("%s, key %q, width %d: the held call got %v", name, key, width, err)
					}
					c.send(n, wideTable("newer"))
					c.must(call(keyed(t, key), n))
				})
			}
		}
	}
}

// LED6. The copy is held up, or fails and is left to a repeat. The dataset may have only its home when it is replaced.
func TestAHalfDoneDeleteSparesWhatFollowsALaterReplacement(t *testing.T) {
	t.Parallel()
	for i, failure := range []error{nil, log.ErrUnavailable, nil, log.ErrUnavailable} {
		narrows := i >= 2
		simtime.Test(t, func(t *testing.T) {
			d := newSpreadDataset(t)
			if !narrows {
				d.send(d.n, one(d.keyIn(1)))
			}
			deleteAll := func(key string) error {
				_, err := d.n.Delete(keyed(t, key), acme, Deletion{Dataset: "logs", Where: "true", Key: key})
				return err
			}
			wantBlocks := func(want int) {
				t.Helper()
				second := shard.AskBlocks{Dataset: d.id, First: shard.AllTimes.First, Last: shard.AllTimes.Last}
				if _, err := shard.Ask(t.Context(), d.log, d.n.datasets.Layout.Partition(d.id, 1), &second); err != nil || len(second.Found.Blocks) != want {
					t.Errorf("after %v, the second shard has %d blocks: %v", failure, len(second.Found.Blocks), err)
				}
			}
			wake, first := make(chan struct{}), make(chan error)
			d.log.SetHook(func(_ context.Context, call logtest.Call) error {
				record, _ := shard.Decode(call.Record)
				if r, ok := record.(*shard.Delete); !ok || r.Origin == 0 {
					return nil
				}
				<-wake
				return failure
			})
			go func() { first <- deleteAll("k") }()
			time.Sleep(4 * time.Second)
			d.log.SetHook(nil)
			if narrows {
				d.must(d.resize(t.Context(), 1))
				s, err := d.n.datasets.Metadata(t.Context(), d.id)
				d.must(errors.Join(err, d.n.datasets.Narrow(t.Context(), d.id, s)))
			}
			d.send(d.n, wideTable("table"))
			if narrows {
				d.must(d.resize(t.Context(), 2))
			}
			d.send(d.n, one(d.keyIn(3)))
			close(wake)
			if err := <-first; !errors.Is(err, failure) {
				t.Errorf("the first try got %v", err)
			}
			d.must(deleteAll("k"))
			wantBlocks(1)
			d.must(deleteAll("next"))
			wantBlocks(0)
		})
	}
}

func TestAHeldReplacementIsVoidAfterADropThatFoundNothing(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"", "k"} {
		simtime.Test(t, func(t *testing.T) {
			c := newCluster(t)
			n := c.datingNode(0)
			held := keyed(t, key)
			time.Sleep(4 * time.Second)
			missing := n.Drop(keyed(t, key), acme, "logs")
			c.send(n, one("later"))
			if _, err := n.Ingest(held, acme, wideTable(key)); !apierr.Is(missing, apierr.NotFound) || !apierr.Is(err, apierr.Unavailable) {
				t.Fatalf("key %q: the drop got %v, and then the replacement %v", key, missing, err)
			}
			c.send(n, wideTable(key))
		})
	}
}
