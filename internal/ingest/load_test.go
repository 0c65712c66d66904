package ingest

import (
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// These tests run on a simulated clock, so their times are no matter of speed.

const saveTakes = 5 * time.Millisecond

// traffic sends for half a minute, and returns the batches saved, their blocks, and
// the longest wait. Senders with a period are on a timer; those without wait for
// each receipt.
func traffic(t *testing.T, cfg Config, nodeCount, senders int, period time.Duration) (batches, blocks int, longest time.Duration) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.slowBlobs(saveTakes)
		var nodes []*Node
		for range nodeCount {
			nodes = append(nodes, c.node(cfg))
		}
		var mu sync.Mutex
		var wg sync.WaitGroup
		end := time.Now().Add(30 * time.Second)
		for sender := range senders {
			wg.Go(func() {
				r := rand.New(rand.NewPCG(1, uint64(sender)))
				for due := time.Now(); time.Now().Before(end); due = due.Add(period) {
					time.Sleep(time.Until(due) + time.Duration(r.Int64N(int64(period/2+time.Millisecond))) + period/2*time.Duration(sender%2))
					start := time.Now()
					if _, err := nodes[r.IntN(nodeCount)].Ingest(t.Context(), acme, request("", "{}")); err != nil {
						t.Error(err)
					}
					mu.Lock()
					batches, longest = batches+1, max(longest, time.Since(start))
					mu.Unlock()
				}
			})
		}
		wg.Wait()
		blocks = len(c.blobs.Names())
	})
	t.Logf("%d senders, period %v, %d nodes, join wait %v: %d batches, %d blocks, longest wait %v",
		senders, period, nodeCount, cfg.Linger, batches, blocks, longest)
	return batches, blocks, longest
}

func TestProducersOnTimersShareBlocks(t *testing.T) {
	batches, blocks, longest := traffic(t, Config{}, 1, 20, time.Second)
	if blocks > batches/4 || longest > 250*time.Millisecond+saveTakes { // the manual's tick
		t.Fail()
	}
}

func TestLoneSenderNeverWaits(t *testing.T) {
	for _, period := range []time.Duration{0, 50 * time.Millisecond} {
		if _, _, longest := traffic(t, Config{}, 1, 1, period); longest != saveTakes {
			t.Fail()
		}
	}
}

func TestSendersThatAwaitReceiptsKeepTheirRate(t *testing.T) {
	for _, nodes := range []int{1, 2} {
		unjoined, _, _ := traffic(t, Config{Linger: -1}, nodes, 2, 0)
		if joined, _, _ := traffic(t, Config{}, nodes, 2, 0); joined < unjoined*9/10 {
			t.Fail()
		}
	}
}

func TestSendersThatAwaitReceiptsTravelTogether(t *testing.T) {
	const senders = 8
	unjoined, _, _ := traffic(t, Config{Linger: -1}, 1, senders, 0)
	if batches, blocks, _ := traffic(t, Config{}, 1, senders, 0); batches < unjoined*8/10 || blocks > batches/(senders-1) {
		t.Fail()
	}
	// Spread over nodes at random, they never come in the numbers expected.
	if batches, _, _ := traffic(t, Config{}, 2, senders, 0); batches < unjoined*7/10 {
		t.Fail()
	}
}

func TestFloodLeavesMemoryForOtherTenants(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.slowBlobs(time.Second)
		n := c.node(Config{MemoryBytes: 16 << 20})
		body := strings.Repeat(`{"id":"x","n":1}`+"\n", 5000)
		var saved, refused atomic.Int64
		var wg sync.WaitGroup
		for range 200 {
			wg.Go(func() {
				if _, err := n.Ingest(t.Context(), acme, request("", body)); err == nil {
					saved.Add(1)
				} else if apierr.Is(err, apierr.OverLimit) {
					refused.Add(1)
				}
			})
		}
		synctest.Wait()
		if used := n.memory.InUse(); used > 8<<20 {
			t.Errorf("%d bytes in use", used)
		}
		_, err := n.Ingest(t.Context(), Tenant{ID: 2}, request("", strings.ReplaceAll(body, "x", "y")))
		c.must(err)
		wg.Wait()
		if spots, _ := c.saved(); saved.Load() == 0 || refused.Load() == 0 || saved.Load()+refused.Load() != 200 || len(spots["x"]) != 5000*int(saved.Load()) {
			t.Fatalf("%d saved, %d refused, %d events", saved.Load(), refused.Load(), len(spots["x"]))
		}
	})
}

func TestSlowSendersGiveMemoryBack(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{MemoryBytes: 16 << 20})
		var wg sync.WaitGroup
		stall := func(sent int) {
			r, w := io.Pipe()
			body := io.MultiReader(strings.NewReader(strings.Repeat(" ", sent)), r)
			wg.Go(func() {
				wantCode(t, n, acme, Request{Dataset: "logs", Body: body, Length: 60 << 20, Interrupt: func() { w.Close() }}, apierr.OverLimit)
			})
			synctest.Wait()
		}
		for range 100 {
			stall(0)
		}
		_, err := n.Ingest(t.Context(), acme, one("claims cost next to nothing"))
		c.must(err)
		for range 100 {
			stall(50 << 10)
		}
		big := strings.Repeat("{}\n", 200_000)
		wantCode(t, n, acme, request("", big), apierr.OverLimit)
		time.Sleep(memory.SlowUpload + time.Second)
		_, _ = n.Ingest(t.Context(), acme, request("", big))
		wg.Wait()
		_, err = n.Ingest(t.Context(), acme, request("", big))
		c.must(err)
	})
}

func TestRateLimit(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		limits := func(shard.TenantID) quota.Limits { return quota.Limits{quota.EventsPerSecond: 100} }
		n, limited := newCluster(t).node(Config{Limits: limits}), Tenant{ID: 1}
		accepted := 0
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			r, err := n.Ingest(t.Context(), limited, request("", strings.Repeat("{}\n", 250)))
			accepted += r.Events
			if err != nil {
				f := apierr.From(err)
				if f.Code != apierr.OverLimit || f.RetryAfter <= 0 {
					t.Fatal(err)
				}
				time.Sleep(f.RetryAfter)
			}
		}
		if accepted < 6000 || accepted > 6350 {
			t.Fatalf("accepted %d events in a minute", accepted)
		}
	})
}
