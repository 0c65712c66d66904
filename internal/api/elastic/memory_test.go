package elastic

import (
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/api/intake"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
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
