package dataset

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/shard"
	"github.com/lanternwatch/shardlog/internal/writer"
)

// These are package writer's limits, which the tests wait out or exceed.
const (
	helpAfter, helpTimeout, liftTimeout = time.Second, 30 * time.Second, time.Second
	earlierRecheck, screenLife          = time.Minute, time.Second
	leaseAppends, voidsPerMinute        = 6, 16 << 10
)

var id = shard.DatasetID{Tenant: 1, Name: "d"}

func newClient(shards uint32) (*Client, *logtest.Log) {
	layout := shard.Layout{Shards: shards}
	logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(layout, s) })
	return New(writer.New(writer.Config{Log: logs, Blobs: blobtest.NewStore(), Layout: layout, KeyWindow: time.Hour})), logs
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type receipt struct {
	shard    logtypes.Shard
	position logtypes.Position
}

func send(ctx context.Context, c *Client, key string) (r receipt, duplicate bool) {
	batch := shard.Batch{Key: shard.KeyOf(key), Keyed: true}
	for {
		to := must(c.Route(ctx, id, batch.Key))
		saved := must(c.Save(ctx, id, to, writer.Block{Bytes: []byte("x"), Upload: shard.Upload{Rows: 1}, Batches: []shard.Batch{batch}}))
		if len(saved.Conflicts) > 0 {
			return receipt{saved.Conflicts[0].Shard, saved.Conflicts[0].Position}, true
		}
		if saved.Position != 0 {
			return receipt{to, saved.Position}, false
		}
	}
}

func sendAll(t *testing.T, c *Client, keys int, first map[int]receipt) {
	t.Helper()
	for i := range keys {
		want, sent := first[i]
		got, duplicate := send(t.Context(), c, fmt.Sprint(i))
		first[i] = got
		if duplicate != sent || sent && got != want {
			t.Fatalf("key %d got %v (duplicate: %v) after %v", i, got, duplicate, want)
		}
	}
}

func TestKeysSurviveEveryWidth(t *testing.T) {
	for _, shards := range []uint32{1, 6, 64, 8192} {
		c, _ := newClient(shards)
		first := map[int]receipt{}
		for i, width := range []shard.Width{1, 32, 8192, 4, 16, 1} {
			if s := must(c.Configure(t.Context(), id, Change{Partitions: &width})); s.Route.To != width || s.Converging() {
				t.Fatalf("%+v", s)
			}
			sendAll(t, c, 100*(i+1), first)
		}
	}
}

func TestHandoverOfManyPages(t *testing.T) {
	c, _ := newClient(2)
	first, width := map[int]receipt{}, shard.Width(2)
	sendAll(t, c, 35_000, first)
	must(c.Configure(t.Context(), id, Change{Partitions: &width}))
	sendAll(t, c, 35_000, first)
}

// The node that began a change stops after each number of calls in turn, and
// the batches that wait for it finish the job.
func TestChangeIsResumedAfterACrashAtAnyStep(t *testing.T) {
	for calls, finished := int64(0), false; !finished; calls++ {
		simtime.Test(t, func(t *testing.T) {
			c, logs := newClient(3)
			first, width := map[int]receipt{}, shard.Width(2)
			must(c.Configure(t.Context(), id, Change{Partitions: &width}))
			sendAll(t, c, 30, first)

			var made atomic.Int64
			logs.SetHook(func(context.Context, logtest.Call) error {
				if made.Add(1) > calls {
					return log.ErrUnavailable
				}
				return nil
			})
			width = 8
			_, err := New(writer.New(c.Config)).Configure(t.Context(), id, Change{Partitions: &width})
			finished = err == nil
			logs.SetHook(nil)
			sendAll(t, c, 60, first)
		})
	}
}

func TestDropThenCreateAgain(t *testing.T) {
	c, _ := newClient(8)
	ctx, width, keep := t.Context(), shard.Width(4), time.Hour
	must(c.Configure(ctx, id, Change{Partitions: &width, Retention: &keep}))
	sendAll(t, c, 20, map[int]receipt{})
	if err := c.Drop(ctx, id, ""); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Delete(ctx, id, Deletion{Where: "true"}); !apierr.Is(err, apierr.NotFound) || len(must(c.List(ctx, id.Tenant))) != 0 {
		t.Fatalf("still there: %v", err)
	}
	for s := range logtypes.Shard(8) {
		q := shard.AskMetadata{Dataset: id}
		must(shard.Ask(ctx, c.Log, s, &q))
		if q.Blocks != 0 {
			t.Errorf("shard %d keeps %d blocks", s, q.Blocks)
		}
	}
	send(ctx, c, "new")
	if s := must(c.Metadata(ctx, id)); !s.Exists || s.Span != 1 || s.Settings.Retention != 0 || !slices.Equal(must(c.List(ctx, id.Tenant)), []string{"d"}) {
		t.Errorf("created anew as %+v", s)
	}
}
