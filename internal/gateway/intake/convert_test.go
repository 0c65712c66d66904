package intake

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/ingest"
)

func TestALaterTenantGetsTheNextProcessorDuringAFlood(t *testing.T) {
	// The longer wait outlasts the time for which the queue counts a tenant as active.
	for _, wait := range []time.Duration{0, time.Millisecond, 20 * time.Second} {
		simtime.Test(t, func(t *testing.T) {
			in := New(nil, 64<<20, nil, prometheus.NewRegistry())
			processors := int64(max(2, runtime.GOMAXPROCS(0)))
			ctx, cancel := context.WithCancel(t.Context())
			var requests sync.WaitGroup
			defer requests.Wait()
			defer cancel()

			finishOne := make(chan struct{})
			send := func(tenant ingest.Tenant, started *atomic.Int64) {
				requests.Go(func() {
					_ = in.Convert(ctx, tenant, func() error {
						started.Add(1)
						select {
						case <-finishOne:
						case <-ctx.Done():
						}
						return nil
					})
				})
				synctest.Wait()
			}

			var flood, later atomic.Int64
			for range 10 * processors {
				send(ingest.Tenant{ID: 1}, &flood)
			}
			before := flood.Load()
			if before > processors {
				t.Fatalf("%d conversions run on %d processors", before, processors)
			}
			send(ingest.Tenant{ID: 2}, &later)
			time.Sleep(wait)
			finishOne <- struct{}{}
			synctest.Wait()
			if later.Load() != 1 || flood.Load() != before {
				t.Errorf("a processor came free after %v: the later tenant began %d conversions, and the flood %d more", wait, later.Load(), flood.Load()-before)
			}
		})
	}
}
