package elastic

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/gateway/intake"
	"github.com/lanternwatch/shardlog/internal/ingest"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// NA9. The body has 7 MiB, which its conversion holds about twice, and parsing takes twice as much again.
func TestARequestAndItsBatchesShareANodesMemory(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		blobs, mu, saving, most := blobtest.NewStore(), sync.Mutex{}, 0, 0
		blobs.SetHook(func(context.Context, blobtest.Op, string) error {
			mu.Lock()
			saving++
			most = max(most, saving)
			mu.Unlock()
			time.Sleep(time.Second)
			mu.Lock()
			defer mu.Unlock()
			saving--
			return nil
		})
		send := func(requestBytes int64, indexes int) error {
			ceiling := memory.NewCeiling(requestBytes)
			cfg := ingest.Config{Log: logs, Blobs: blobs, Shards: 4, MemoryBytes: 2 * requestBytes, MaxBatchBytes: requestBytes, Ceiling: ceiling}
			in := intake.New(ingest.New(cfg, slog.New(slog.DiscardHandler), nil), requestBytes/2, ceiling, nil)
			var body strings.Builder
			for i := range 70 {
				fmt.Fprintf(&body, `{"index":{"_index":"d%d"}}`+"\n"+`{"text":%q}`+"\n", i%indexes, strings.Repeat("x", 100<<10))
			}
			outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body.String())), ingest.Tenant{ID: 1}, quota.Limits{})
			if err == nil {
				if refusal := outcome.items[0].refusal; refusal != nil {
					t.Errorf("with %d MiB, an item got %v", requestBytes>>20, refusal)
				}
				outcome.release()
			}
			if ceiling.InUse() != 0 {
				t.Errorf("%d bytes are still held", ceiling.InUse())
			}
			return err
		}
		if err := send(24<<20, 1); !apierr.Is(err, apierr.TooLarge) {
			t.Errorf("where the two fit only one by one: %v", err)
		}
		if err := send(32<<20, 1); err != nil {
			t.Errorf("where they fit if the events are not copied: %v", err)
		}
		if err := send(24<<20, 1); err != nil {
			t.Errorf("a repeat, on the smaller node: %v", err)
		}
		if err := send(32<<20, 2); err != nil || most > 1 {
			t.Errorf("%d large batches of one request were saved at once: %v", most, err)
		}
	})
}

// SK2. A shipper drops items that are refused, but may split a request that is. The small node has no room for slices.
func TestARequestForSeveralIndexesIsTooLargeAsAWhole(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		blobs := blobtest.NewStore()
		var puts atomic.Int64
		blobs.SetHook(func(context.Context, blobtest.Op, string) error { puts.Add(1); return nil })
		node := func(requestBytes int64) *intake.Intake {
			ceiling := memory.NewCeiling(requestBytes)
			cfg := ingest.Config{Log: logs, Blobs: blobs, Shards: 4, MemoryBytes: 2 * requestBytes, MaxBatchBytes: requestBytes, Ceiling: ceiling}
			return intake.New(ingest.New(cfg, slog.New(slog.DiscardHandler), nil), requestBytes/2, ceiling, nil)
		}
		// A colon counts as a value, so the first batch does not fit.
		lines := func(index, text string) string {
			return fmt.Sprintf(`{"index":{"_index":%q}}`+"\n"+`{"text":%q}`+"\n", index, text)
		}
		body := strings.Repeat(lines("costly", strings.Repeat(":xxx", 25<<10)), 42) + strings.Repeat(lines("long", strings.Repeat("x", 100<<10)), 4) + lines("small", "x")
		send := func(in *intake.Intake) (refused int, err error) {
			outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), ingest.Tenant{ID: 1}, quota.Limits{})
			if err != nil {
				return 0, err
			}
			defer outcome.release()
			return len(slices.DeleteFunc(outcome.items, func(it item) bool { return !it.refused() })), nil
		}
		small, large := node(sliceRoomBytes), node(64<<20)
		if refused, err := send(small); !apierr.Is(err, apierr.TooLarge) || puts.Load() > 0 {
			t.Fatalf("%d items were refused and %d blocks stored, and the request got %v", refused, puts.Load(), err)
		}

		// An earlier try has saved one of the batches, which the request's halves would save again.
		key := intake.QuickKey(intake.Elasticsearch, "", httptest.NewRequest("POST", "/_bulk", nil), []byte(body))
		tenant := ingest.Tenant{ID: 1}
		if _, err := large.Save(t.Context(), intake.Batch{Tenant: tenant, Dataset: "small", Key: key, Lines: []byte(`{"text":"x"}` + "\n"), Memory: large.Reserve(tenant)}); err != nil {
			t.Fatal(err)
		}
		if refused, err := send(small); err != nil || refused != 42 {
			t.Errorf("with a batch saved before, %d items were refused, and the request got %v", refused, err)
		}
		for _, in := range []*intake.Intake{large, small} {
			if refused, err := send(in); err != nil || refused > 0 {
				t.Errorf("once a larger node has had it, %d items were refused, and the request got %v", refused, err)
			}
		}

		// The batch that does not fit is now not the longest, and must still be tried first.
		body += strings.Repeat(lines("long", strings.Repeat("x", 100<<10)), 40)
		if refused, err := send(node(42 << 20)); err != nil || refused > 0 {
			t.Errorf("with slices, %d items were refused, and the request got %v", refused, err)
		}
	})
}

// SK2. Most of what such a request reserves is for its items' errors, and these have none.
func TestSmallDocumentsAreNotRefusedForErrorsThatTheyLack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const requestBytes = 22 << 20
		logs := logtest.New(func(s logtypes.Shard) log.Machine { return shard.NewMachine(shard.Layout{Shards: 4}, s) })
		ceiling := memory.NewCeiling(requestBytes)
		cfg := ingest.Config{Log: logs, Blobs: blobtest.NewStore(), Shards: 4, MemoryBytes: 2 * requestBytes, MaxBatchBytes: requestBytes, Ceiling: ceiling}
		in := intake.New(ingest.New(cfg, slog.New(slog.DiscardHandler), nil), requestBytes/2, ceiling, nil)
		body := strings.Repeat(`{"index":{"_index":"d"}}`+"\n"+`{"text":"`+strings.Repeat("x", 64)+`"}`+"\n", 30_000)
		outcome, err := Bulk(in, httptest.NewRequest("POST", "/_bulk", strings.NewReader(body)), ingest.Tenant{ID: 1}, quota.Limits{})
		if err != nil || outcome.receipt.Events != 30_000 {
			t.Fatalf("not saved: %v", err)
		}
		outcome.release()
		if ceiling.InUse() != 0 {
			t.Errorf("%d bytes are still held", ceiling.InUse())
		}
	})
}
