package query

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/test/isolate"
)

// These show, at a small size, what is left of the bugs of overload. Only each one's last check is excused.

func TestAQueryThatCannotGetItsMemoryIsRefusedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1, func(cfg *Config) { cfg.MemoryBytes = 128 << 20 })
	c.send(events(50_000, 0))
	others := c.nodes[0].memory.Open(admit.Tenant(tenant.ID), admit.New, 0)
	defer others.Close()
	c.must(others.Grow(c.nodes[0].queryMemory * 9 / 8))
	_, err := c.try(Request{SQL: "SELECT v, count(*), sum(k) FROM d GROUP BY 1 ORDER BY 3 LIMIT 1", NoResultCache: true, Timeout: 2 * time.Second})
	isolate.ExpectFailure(t, "UA2", isolate.Limits{}, func(t *testing.T) {
		if apierr.Is(err, apierr.Timeout) {
			t.Error(err)
		}
	})
}

func TestTheFirstQueryOfAColdTenantIsAnsweredOrRefusedInTime(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	c := newCluster(t, 1, 1, func(cfg *Config) {
		cfg.Blobs = hookedStore{cfg.Blobs, func(ctx context.Context, _ string) error {
			if slow.Load() { // as if each block were large
				beat.Sleep(ctx, 300*time.Millisecond)
			}
			return nil
		}}
	})
	for i := range int64(320) {
		c.send(events(10, 10*i))
	}
	slow.Store(true)
	_, err := c.try(Request{SQL: "SELECT sum(k) FROM d", Timeout: 2 * time.Second})
	isolate.ExpectFailure(t, "NV5", isolate.Limits{}, func(t *testing.T) {
		if apierr.Is(err, apierr.Timeout) {
			t.Error(err)
		}
	})
}

func TestAStandbyTakesOverWithoutReadingTheWindow(t *testing.T) {
	t.Parallel()
	h := newHandover(t)
	h.unplug[slices.Index(h.nodes, h.owner)]()
	h.nodes[0] = h.standIn
	before := h.standIn.cache.Stats().Fetches
	for text, rows := range handedQueries {
		h.expect(text, rows)
	}
	isolate.ExpectFailure(t, "ZL1", isolate.Limits{}, func(t *testing.T) {
		if n := h.standIn.cache.Stats().Fetches - before; n > 0 {
			t.Errorf("it made %d fetches", n)
		}
	})
}

func TestAnAlertsViewIsNotMadeFromEventsAgainAfterAColdStart(t *testing.T) {
	t.Parallel()
	const text = "SELECT sum(k) FROM d WHERE time > now() - interval '5 minutes'"
	s := newStage(t, 1)
	s.send(events(1000, s.clock.Load()-200*second))
	made := func() int64 { return s.count(tally.PaneBuilt) + s.count(tally.PaneFolded) + s.count(tally.PaneSwept) }
	s.untilServed(text, "[[4500]]", 0)
	before := made()
	s.nodes[0].views.DropAll()
	s.untilServed(text, "[[4500]]", 0)
	isolate.ExpectFailure(t, "UA1", isolate.Limits{}, func(t *testing.T) {
		if n := made() - before; n > 0 {
			t.Errorf("%d panes were made again", n)
		}
	})
}

func TestADeleteSpoilsNoPaneOfAMode(t *testing.T) {
	t.Parallel()
	const text = "SELECT mode() WITHIN GROUP (ORDER BY k) FROM d"
	c := newCluster(t, 1, 1)
	c.send(events(1001, 0))
	c.untilServed(text, "[[0]]", 0)
	_, err := c.deleteKey(3)
	c.must(err)
	c.untilServed(text, "[[0]]", 0)
	isolate.ExpectFailure(t, "DP1", isolate.Limits{}, func(t *testing.T) {
		if n := c.nodes[0].views.Count(tally.PaneSpoiled); n > 0 {
			t.Errorf("%d panes were spoiled", n)
		}
	})
}

func TestATenantRunsNoMoreQueriesThanItsLimit(t *testing.T) {
	t.Parallel()
	node, limited := newCluster(t, 1, 1).nodes[0], tenant
	limited.Limits[quota.ConcurrentQueries] = 1
	// Each query that is let in begins the next, and so keeps its place meanwhile.
	var nest func(...admit.Priority) int
	nest = func(priorities ...admit.Priority) (running int) {
		if len(priorities) > 0 {
			_ = node.admit(admit.WithPriority(t.Context(), priorities[0]), limited, 0, true, func(context.Context, time.Duration) error {
				running = 1 + nest(priorities[1:]...)
				return nil
			})
		}
		return running
	}
	running := nest(admit.New, admit.Alert, admit.New, admit.Alert)
	isolate.ExpectFailure(t, "KN47", isolate.Limits{}, func(t *testing.T) {
		if running != 1 {
			t.Errorf("%d queries ran at once, with a limit of 1", running)
		}
	})
}
