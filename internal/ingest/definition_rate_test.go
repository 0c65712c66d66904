package ingest

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/clock/clocktest"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// RE1. Each tenant keeps within its rate, and each of its keys is remembered for an hour.
func TestRememberedCallsAreHeldToTheNodesBudget(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const budget, tenants, senders = 4 << 20, 4, 8
		c := newClusterOnOneLogNode(t, budget)
		n := c.datingNode(0)
		_, err := n.Ingest(t.Context(), acme, request("", `{"n":1}`))
		c.must(err)
		var remembered, told atomic.Int64
		var sending sync.WaitGroup
		end := time.Now().Add(time.Minute)
		for sender := range shard.TenantID(tenants * senders) {
			sending.Go(func() {
				for i := 0; time.Now().Before(end); i++ {
					err := n.Drop(clocktest.Arrive(t.Context(), fmt.Sprint(sender, "-", i)), Tenant{ID: 100 + sender/senders}, "none")
					if apierr.Is(err, apierr.NotFound) {
						remembered.Add(1)
					} else if apierr.Is(err, apierr.OverLimit) && strings.Contains(err.Error(), "all tenants together") {
						told.Add(1)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		sending.Wait()
		if bytes := remembered.Load() * shard.KeyBytes; bytes < budget/64 || bytes > budget/8 || told.Load() == 0 {
			t.Errorf("%d calls are remembered, and %d were told why they were refused", remembered.Load(), told.Load())
		}
		if err := n.Drop(clocktest.Arrive(t.Context(), "drop"), acme, "logs"); err != nil {
			t.Errorf("a quiet tenant's drop got %v", err)
		}
	})
}
