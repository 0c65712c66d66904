package ingest

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/simtime"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
	"github.com/lanternwatch/shardlog/internal/log/logtest"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func TestWaitingBodiesLeaveRoomToParse(t *testing.T) {
	m := newBudget(Config{MemoryBytes: 512 << 20, Processors: 2})
	var admitted []*memory.Reservation
	for i := range 10_000 {
		if h := m.Reserve(shard.TenantID(i % 500)); h.Grow(128<<10) == nil {
			admitted = append(admitted, h)
		}
	}
	for _, h := range admitted[:2] {
		if err := h.ForWork().Grow(4 * fullBytes); err != nil {
			t.Fatalf("with %d bodies waiting: %v", len(admitted), err)
		}
	}
}

func TestTooManyBatchesLeaveRoomForAModestTenant(t *testing.T) {
	const most, tenants = 100, 20
	o := newOverload(1, most)
	for i := range 100 * most {
		o.enter(shard.TenantID(i % tenants))
	}
	if o.batches != most || !o.enter(tenants) {
		t.Fatalf("%d batches are in progress, or a newcomer was refused", o.batches)
	}
	o.leave(tenants)
	o.leave(0)
	if !o.enter(1) {
		t.Error("a place that came free was not given out")
	}
}

// In a queue that is longer than its senders' queueTimeout, every batch is saved just too late.
func TestImpatientSendersStillGetReceipts(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		const takes, timeout, span = 200 * time.Millisecond, time.Second, 30 * time.Second
		const capacity = int64(maxSaves * span / takes)
		c := newCluster(t)
		c.slowBlobs(takes)
		n := c.node(Config{Linger: -1})
		var inTime atomic.Int64
		var wg sync.WaitGroup
		for range 3 * capacity {
			wg.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := n.Ingest(ctx, acme, request("", "{}")); err == nil && ctx.Err() == nil {
					inTime.Add(1)
				}
			})
			time.Sleep(span / time.Duration(3*capacity))
		}
		wg.Wait()
		if _, saved := c.saved(); inTime.Load() < capacity*9/10 || int64(saved) > inTime.Load()*11/10 {
			t.Errorf("of a possible %d, %d were saved and %d acknowledged in time", capacity, saved, inTime.Load())
		}
		if n.overload.sweep(time.Now().Add(calmAfter+1)) || n.overload.queueTimeout(acme.ID) != maxWait {
			t.Error("the node has not calmed down")
		}
	})
}

func TestRefusedBatchesComeBackSpreadOut(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		n := newCluster(t).node(Config{MemoryBytes: 1 << 20, Processors: 1})
		hog := n.memory.Reserve(9)
		defer hog.Release()
		hog.Adjust(n.memory.Total() * 3 / 4)
		retryAfter := func(tenant Tenant) time.Duration {
			_, err := n.Ingest(t.Context(), tenant, request("", "{}"))
			if !apierr.Is(err, apierr.OverLimit) {
				t.Fatal(err)
			}
			return apierr.From(err).RetryAfter
		}
		bySecond := map[time.Duration]int{}
		for range 10 * returnsPerProcessor {
			if at := retryAfter(acme).Truncate(time.Second); bySecond[at] == returnsPerProcessor {
				t.Fatalf("too many are due back after %v", at)
			} else {
				bySecond[at]++
			}
		}
		for range 100 * returnsPerProcessor {
			if wait := retryAfter(acme); wait > maxRetryAfter {
				t.Fatalf("asked to wait %v", wait)
			}
		}
		if wait := retryAfter(Tenant{ID: 2}); wait > time.Second {
			t.Errorf("another tenant is asked to wait %v", wait)
		}
	})
}

func TestProcessorsRestOnlyForACompactorThatIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		alive, overloaded bool
		after             time.Duration
		rests             bool
	}{
		"keeping up":    {true, true, 10 * time.Second, false},
		"behind":        {true, true, 90 * time.Second, true},
		"catching up":   {true, false, 90 * time.Second, false},
		"far behind":    {true, false, 6 * time.Minute, true},
		"has been dead": {false, true, 6 * time.Minute, false},
	} {
		simtime.Test(t, func(t *testing.T) {
			cluster := newCluster(t)
			n := cluster.node(Config{Processors: 1})
			n.SetCompactors([]string{"compactor"})
			go n.Run(t.Context())
			time.Sleep(time.Second / 2) // between the node's samples
			for i := range c.after / time.Second {
				r, err := n.Ingest(t.Context(), acme, request("", "{}"))
				cluster.must(err)
				pin := shard.Pin{Reader: "query"}
				if c.alive || i == 0 {
					pin.Reader = "compactor"
				}
				_, err = cluster.log.Append(t.Context(), r.Shard, shard.Encode(&pin))
				cluster.must(err)
				if c.overloaded {
					n.overload.shed(2, time.Now())
				}
				time.Sleep(time.Second)
			}
			synctest.Wait()
			const work = time.Millisecond
			start := time.Now()
			for range 10 {
				done, err := n.processors.Acquire(t.Context(), acme.ID, maxWait)
				cluster.must(err)
				time.Sleep(work)
				done()
			}
			if took := time.Since(start); c.rests && took < 50*work || !c.rests && took != 10*work {
				t.Errorf("%s: ten turns took %v", name, took)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestTinyEventsTakeNoMoreThanTheyAreCharged(t *testing.T) {
	body := "{}\n" + `{"time":1.000000001}` + "\n" + strings.Repeat("{}\n", 5<<20)
	n := newCluster(t).node(Config{})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := n.Ingest(t.Context(), acme, request("", body))
	runtime.ReadMemStats(&after)
	columns, _ := measure([]byte(body))
	// Receiving a body of unknown length grows its buffer fourfold at a time.
	if took, charged := int(after.TotalAlloc-before.TotalAlloc), columns+2*len(body); err != nil || took > charged {
		t.Errorf("allocated %d MiB where %d are charged: %v", took>>20, charged>>20, err)
	}
}

func TestArrowUnfoldsNoFurtherThanTheBudget(t *testing.T) {
	for _, limit := range []int{1 << 20, 400 << 20} {
		m := newBudget(Config{MemoryBytes: 2 * int64(limit), Processors: 1})
		work := newWorkspace(m, m.Reserve(1))
		if work.unfold(max(limit, leastUnfoldBytes)) != nil || !errors.Is(work.unfold(1), event.ErrTooLarge) {
			t.Errorf("%d bytes were unfolded with a limit of %d", work.Bytes(), limit)
		}
	}
}

func TestShedRefusesWhatIngestWouldAndAsksNoLog(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		n := newCluster(t).fleet(2, func(cfg *Config) { cfg.MaxBatches, cfg.Log = 4, askedLog{cfg.Log, &asked} })[0]
		id := shard.DatasetID{Tenant: acme.ID, Name: "logs"}
		for range 4 {
			if _, _, refused := n.Shed(id, "k"); refused || n.IsShedding() {
				t.Fatal("a node with room refuses")
			}
			n.overload.enter(acme.ID)
		}
		var a advice
		_, err := n.Ingest(WithSender(t.Context(), &a), acme, one("k"))
		wait, hint, refused := n.Shed(id, "k")
		if !apierr.Is(err, apierr.OverLimit) || !n.IsShedding() || !refused || wait <= 0 || hint == nil || *hint != a.hint || asked.Load() > 0 {
			t.Errorf("Ingest gave %v and %v, and Shed %v, %v and %v, after %d questions", err, a.hint, wait, hint, refused, asked.Load())
		}
		if _, _, refused := n.Shed(shard.DatasetID{Tenant: 2, Name: "logs"}, "k"); refused {
			t.Error("a tenant with nothing in progress is refused")
		}
	})
}

func TestAGroupWhoseSendersHaveLeftIsNotStored(t *testing.T) {
	simtime.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.node(Config{Limits: func(shard.TenantID) quota.Limits { return quota.Limits{} }})
		_, err := n.Ingest(t.Context(), acme, one("first"))
		c.must(err)
		// A new field has the writer ask the log, after the block is built.
		c.log.SetHook(func(context.Context, logtest.Call) error { time.Sleep(time.Second); return nil })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = n.Ingest(ctx, acme, request("k", `{"id":"k","new":1}`))
		if blobs := len(c.blobs.Names()); !apierr.Is(err, apierr.OverLimit) || blobs != 1 {
			t.Errorf("got %v, and there are %d blobs", err, blobs)
		}
	})
}
