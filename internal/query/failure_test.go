package query

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
)

// spread gives each of four shards at least two blocks of ten events, and
// returns the shards, home first, and their numbers of events.
func (c *cluster) spread() (shards []logtypes.Shard, rows map[logtypes.Shard]int, total int) {
	c.must(c.resize(4))
	shards, rows = c.layout.ReadSet(c.id, 4), map[logtypes.Shard]int{}
	for slices.ContainsFunc(shards, func(s logtypes.Shard) bool { return rows[s] < 20 }) {
		rows[c.send(events(10, 0)).shard] += 10
		total += 10
	}
	return shards, rows, total
}

// expectMissing checks both ways of reporting that just that shard is unreadable.
func (c *cluster) expectMissing(t *testing.T, lost logtypes.Shard, rest int) {
	t.Helper()
	const text = "SELECT count(v), max(v) FROM d"
	_, err := c.try(Request{SQL: text, Timeout: 2 * time.Second})
	if f := wantCode(t, err, apierr.ShardsUnavailable); !slices.Equal(f.MissingShards, []logtypes.Shard{lost}) {
		t.Errorf("missing %v, want %d", f.MissingShards, lost)
	}
	a, err := c.try(Request{SQL: text, Timeout: 2 * time.Second, AllowPartial: true})
	c.must(err)
	if _, listed := a.Positions[lost]; listed || len(a.Positions) != 3 || !a.Partial ||
		!slices.Equal(a.MissingShards, []logtypes.Shard{lost}) || fmt.Sprint(a.Rows) != fmt.Sprintf("[[%d 9]]", rest) {
		t.Errorf("want %d events without shard %d: %+v", rest, lost, a)
	}
}

func TestAnUnreadableBlockFailsItsWholeShardAndNoOther(t *testing.T) {
	for name, spoil := range map[string]func(c *cluster, blobName string){
		"lost": func(c *cluster, name string) { c.must(c.blobs.Delete(c.Context(), []string{name})) },
		"damaged": func(c *cluster, name string) {
			data, err := c.blobs.Get(c.Context(), name, 0, blob.ToEnd)
			c.must(err)
			data[len(data)-1] ^= 1
			c.must(errors.Join(c.blobs.Delete(c.Context(), []string{name}), c.blobs.Put(c.Context(), name, data)))
		},
		"silent": func(c *cluster, name string) {
			c.blobs.SetHook(func(ctx context.Context, _ blobtest.Op, asked string) error {
				if asked == name {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		},
	} {
		for _, partition := range []int{0, 2} {
			t.Run(fmt.Sprint(name, partition), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 2, 8)
				shards, rows, total := c.spread()
				lost := shards[partition]
				spoil(c, c.snapshot(lost).Blocks[1].Blob.Name(lost))
				c.expectMissing(t, lost, total-rows[lost])
			})
		}
	}
}

func (c *cluster) silence(s logtypes.Shard) {
	c.log.SetHook(func(ctx context.Context, call logtest.Call) error {
		if call.Shard == s {
			<-ctx.Done()
		}
		return ctx.Err()
	})
}

// It runs alone, since its queries have less than a second between giving up on the shard and their timeout.
func TestAShardWhoseLogIsSilentIsNamedThoughItsSnapshotIsAtHand(t *testing.T) {
	c := newCluster(t, 2, 8)
	shards, rows, total := c.spread()
	c.expect(countAll, fmt.Sprintf("[[%d]]", total))
	c.silence(shards[1])
	c.expectMissing(t, shards[1], total-rows[shards[1]])
	_, err := c.try(Request{SQL: countAll, Timeout: 50 * time.Millisecond, AllowPartial: true})
	wantCode(t, err, apierr.Timeout)
}

// cutLog is a log that one node cannot reach.
type cutLog struct{ log.Log }

func (cutLog) Committed(context.Context, logtypes.Shard) (logtypes.Position, error) {
	return 0, log.ErrUnavailable
}

func TestANodeCutOffFromTheLogHasOthersRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, 8, func(cfg *Config) {
		if cfg.Name == "query-0" {
			cfg.Log = cutLog{cfg.Log}
		}
	})
	_, _, total := c.spread()
	c.expect(countAll, fmt.Sprintf("[[%d]]", total))
}

func TestABlockCollectedUnderAQueryIsReadFromItsSuccessor(t *testing.T) {
	c := newCluster(t, 1, 1)
	s := c.send(events(10, 0)).shard
	var raced atomic.Bool
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op != blobtest.Get || raced.Swap(true) {
			return nil
		}
		replaced, err := c.compact(s)
		return errors.Join(err, c.blobs.Delete(ctx, replaced))
	})
	c.expect("SELECT sum(v) FROM d", "[[45]]")
	if n := c.nodes[0].leaf.Rescans(); n != 1 {
		t.Errorf("%d rescans", n)
	}
}

func TestAQueryEndsOnEveryNodeWhenItsClientLeaves(t *testing.T) {
	c := newCluster(t, 2, 8)
	c.spread()
	var reading atomic.Int64
	c.blobs.SetHook(func(ctx context.Context, _ blobtest.Op, _ string) error {
		reading.Add(1)
		defer reading.Add(-1)
		<-ctx.Done()
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.Error("a read went on after the client had left")
		}
		return ctx.Err()
	})
	ctx, leave := context.WithCancel(t.Context())
	var client sync.WaitGroup
	client.Go(func() {
		if _, err := c.nodes[0].Query(ctx, tenant, Request{SQL: "SELECT sum(v) FROM d"}); !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	c.eventually("reads begin", func() bool { return reading.Load() >= 8 })
	leave()
	client.Wait()
	c.eventually("all is let go", func() bool { return reading.Load()+c.nodes[0].memory.Used()+c.nodes[1].memory.Used() == 0 })
}

func TestAMonstrousQueryFailsAlone(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(100_000, 0))
	limited := Tenant{ID: tenant.ID, Limits: quota.Limits{quota.QueryMemoryBytes: 1 << 20}}
	for _, n := range c.nodes { // One reads the shard itself, and the other does not.
		_, err := n.Query(t.Context(), limited, Request{SQL: "SELECT v, count(*) FROM d GROUP BY v"})
		wantCode(t, err, apierr.QueryTooLarge)
		_, err = n.Query(t.Context(), limited, Request{SQL: "SELECT k, count(*) FROM d GROUP BY k"})
		c.must(err)
	}
}

func TestAPanicEndsOneQuery(t *testing.T) {
	list := events(100_000, 0)
	for i := range list {
		list[i].v = int64(uint64(i) * 0x9e3779b97f4a7c15)
	}
	const text = "SELECT count(*) FROM d WHERE v = 0"
	for _, warm := range []string{"SELECT 1", "SELECT sum(k) FROM d"} { // In the header, then in a column.
		// Each round has its own cluster, or the first round's view could read the column before the second.
		c := newCluster(t, 2, 1)
		c.send(list)
		_, err := c.try(Request{SQL: warm})
		c.must(err)
		c.blobs.SetHook(func(context.Context, blobtest.Op, string) error { panic("a bug") })
		for _, n := range c.nodes {
			_, err := n.Query(t.Context(), tenant, Request{SQL: text})
			wantCode(t, err, apierr.Internal)
		}
		c.blobs.SetHook(nil)
		c.expect(text, "[[1]]")
	}
}
