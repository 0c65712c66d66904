package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/blob/blobtest"
	"github.com/lanternwatch/shardlog/internal/dataset"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// countedThrice gives three equal numbers just if its scans see the same events.
const countedThrice = "SELECT (SELECT count(v) FROM d), (SELECT sum(1 + k * 0) FROM d), (SELECT count(*) FROM (SELECT time FROM d) e JOIN (VALUES (1)) one ON time IS NOT NULL)"

func (c *cluster) restarts() (sum float64) {
	for _, n := range c.nodes {
		var m dto.Metric
		c.must(n.metrics.restarts.Write(&m))
		sum += m.GetCounter().GetValue()
	}
	return sum
}

func (c *cluster) expectNoHolds() {
	c.Helper()
	c.eventually("all holds are released", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *Node) bool { return n.leaf.Holds() > 0 || n.memory.Used() > 0 })
	})
}

func TestScansAgreeWhileEventsArriveAndPartitionsChange(t *testing.T) {
	c := newCluster(t, 3, 8)
	c.spread()
	var done atomic.Bool
	var writers sync.WaitGroup
	writers.Go(func() {
		for i := 0; !done.Load(); i++ {
			if _, err := c.trySend(events(10, 0)); err != nil {
				t.Error(err)
			}
			if i%20 == 0 {
				_ = c.resize(shard.Width(1 << (i / 20 % 4))) // One may meet the last, unfinished.
			}
			time.Sleep(200 * time.Microsecond)
		}
	})
	totals := map[string]bool{}
	for i := 0; i < 60 || len(totals) < 20; i++ {
		a, err := c.nodes[i%3].Query(t.Context(), tenant, Request{SQL: countedThrice})
		if err != nil || a.Rows[0][0] != a.Rows[0][1] || a.Rows[0][0] != a.Rows[0][2] {
			t.Errorf("%+v, %v", a, err)
			break
		}
		totals[a.Rows[0][0].String()] = true
	}
	done.Store(true)
	writers.Wait()
}

func TestAStatementStartsAgainIfItsHolderDies(t *testing.T) {
	// If the first scan were hedged, the asked node would hold every shard, and the other's death would not matter.
	c := newCluster(t, 2, 8, withoutHedging)
	shards, _, _ := c.spread()
	lastSaved := map[logtypes.Shard]logtypes.Position{}
	everywhere := func() {
		for missing := slices.Clone(shards); len(missing) > 0; {
			r := c.send(events(10, 0))
			lastSaved[r.shard] = r.position
			missing = slices.DeleteFunc(missing, func(s logtypes.Shard) bool { return s == r.shard })
		}
	}
	asked := oneIf(c.nodes[0].peers.IsFirst(shards[0]))
	// The first scan reads no block. While the second reads its first, events arrive and the other node dies.
	var once sync.Once
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get {
			once.Do(func() {
				everywhere()
				c.unplug[1-asked]()
			})
		}
		return ctx.Err()
	})
	a, err := c.nodes[asked].Query(t.Context(), tenant, Request{SQL: "SELECT (SELECT count(*) FROM d WHERE time < '1960-01-01'), (SELECT count(v) FROM d), (SELECT count(k) FROM d)"})
	c.must(err)
	all, err := c.nodes[asked].Query(t.Context(), tenant, Request{SQL: "SELECT 0, count(*), count(*) FROM d"})
	c.must(err)
	if fmt.Sprint(a.Rows) != fmt.Sprint(all.Rows) || len(a.Positions) != len(all.Positions) || c.restarts() == 0 {
		t.Errorf("after %v restarts got %v at %v, want %v at %v", c.restarts(), a.Rows, a.Positions, all.Rows, all.Positions)
	}
	// Readers append pins in the background, so the later answer's positions can be higher with no further event.
	for s, later := range all.Positions {
		if at := a.Positions[s]; lastSaved[s] == 0 || at < lastSaved[s] || at > later {
			t.Errorf("shard %d was read at %d, want from its last batch at %d to %d", s, at, lastSaved[s], later)
		}
	}
}

func TestAStatementsScansKeepItsDefinitions(t *testing.T) {
	c := newCluster(t, 1, 8)
	c.spread()
	c.configure(dataset.Change{Derived: map[string]string{"w": "v"}})
	node := c.nodes[0]
	hearOfDefinitions := func() *definitions {
		reply, err := node.describe(t.Context(), tenant, "d", time.Minute)
		c.must(err)
		return node.noteDefinitions(shard.DatasetID{Tenant: tenant.ID, Name: "d"}, reply.Home.Definitions)
	}
	hearOfDefinitions()
	// While the first scan reads, the node hears of newer definitions, as it would from another query.
	var once sync.Once
	var newer *definitions
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get {
			once.Do(func() {
				c.configure(dataset.Change{Derived: map[string]string{"w": "v * 2"}})
				newer = hearOfDefinitions()
			})
		}
		return ctx.Err()
	})
	c.expect("SELECT (SELECT max(w) FROM d), (SELECT max(w + 1) FROM d)", "[[9 10]]")
	// A scan that was planned by the newer ones would be wasted, and would put the older ones back for all queries.
	if known := node.definitionsOf(tenant, "d"); known != newer || c.restarts() != 0 {
		t.Errorf("after %v restarts the node knows %v, want %v", c.restarts(), known.stored, newer.stored)
	}
}

func TestHeldSnapshotsSpareAStatementARestart(t *testing.T) {
	c := newCluster(t, 1, 8)
	_, _, total := c.spread()
	var once sync.Once
	c.blobs.SetHook(func(ctx context.Context, op blobtest.Op, _ string) error {
		if op == blobtest.Get {
			once.Do(func() { c.send(events(10, 0)) })
		}
		return ctx.Err()
	})
	c.expect(countedThrice, fmt.Sprintf("[[%d %[1]d %[1]d]]", total))
	if c.restarts() != 0 {
		t.Errorf("%v restarts", c.restarts())
	}
	c.expectNoHolds()
}

// busySession has events arrive whenever a statement is planned, since that asks for the session's zone.
type busySession struct {
	relational.Session
	c *cluster
}

func (s busySession) OtherZone() string {
	s.c.send(events(10, 0))
	return ""
}

// SU1. Each statement has one scan, which meets a quotient with more digits than a float64 has.
func TestAStatementWithLongQuotientsEndsWhileEventsArrive(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.send(events(10, 0))
	const relation = "(SELECT max((v::bigint * 0 + 1799020800500000030) / 1e9) OVER () AS x FROM d) t"
	a, err := c.try(Request{SQL: "SELECT count(*) FROM " + relation + " WHERE x > 5", Session: busySession{c: c}})
	c.must(err)
	all, err := c.try(Request{SQL: "SELECT count(*) FROM d"})
	c.must(err)
	if a.Rows[0][0].Int() > all.Rows[0][0].Int() || (a.Rows[0][0] == all.Rows[0][0]) != maps.Equal(a.Positions, all.Positions) {
		t.Errorf("got %v at %v, and then %v at %v", a.Rows, a.Positions, all.Rows, all.Positions)
	}
	_, err = c.try(Request{SQL: "SELECT x FROM " + relation + " WHERE x > 5 ORDER BY x", Session: busySession{c: c}})
	c.must(err)
	c.expectNoHolds()
}

func TestOnlyWindowsAndGroupingSetsMayBePartial(t *testing.T) {
	c := newCluster(t, 2, 8)
	shards, rows, total := c.spread()
	c.silence(shards[2])
	for text, partial := range map[string]bool{
		"SELECT sum(count(*)) OVER () FROM d":                        true,
		"SELECT count(*) FROM d GROUP BY ROLLUP (k) ORDER BY 1 DESC": true,
		"WITH e AS (SELECT * FROM d) SELECT count(*) FROM e":         false,
		"SELECT count(*) FROM d WHERE k IN (SELECT 1)":               false,
		"SELECT count(*) FROM d, (VALUES (1)) one":                   false,
		"SELECT count(*) FROM d UNION SELECT 1":                      false,
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			a, err := c.try(Request{SQL: text, AllowPartial: true, Timeout: 6 * time.Second})
			switch {
			case !partial:
				wantCode(t, err, apierr.ShardsUnavailable)
			case err != nil || !a.Partial || a.Rows[0][0].Int() != int64(total-rows[shards[2]]) || !slices.Equal(a.MissingShards, shards[2:3]):
				t.Errorf("%+v, %v", a, err)
			}
		})
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func TestACompositeStatementThatIsTooLargeFailsAlone(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(20_000, 0))
	limited := Tenant{ID: tenant.ID, Limits: quota.Limits{quota.QueryMemoryBytes: 16 << 20}}
	for _, text := range []string{
		"SELECT a.v, b.v FROM d a, d b",
		"SELECT a.v + b.v FROM d a, d b ORDER BY 1 LIMIT 1",
		"SELECT count(DISTINCT a.v * 100000 + b.v) FROM d a, d b",
		"SELECT row_number() OVER () FROM d a, d b LIMIT 1",
		"SELECT repeat('x', 1000000) || v FROM d, generate_series(1, 2) g WHERE g > v * 0 ORDER BY 1",
		"SELECT count(*) FROM generate_series(1, 1e12)",
		"SELECT count(*) FROM generate_series(now(), now() + interval '100 years', interval '1 second')",
		"SELECT count(*) FROM d a, d b, d c, d e, d f",
	} {
		_, err := c.nodes[0].Query(t.Context(), limited, Request{SQL: text, Timeout: MaxTimeout})
		if !apierr.Is(err, apierr.QueryTooLarge) {
			t.Errorf("%s: %v", text, err)
		}
	}
	// Passes can't make a scan's rows fit, and would only put the refusal off.
	if passes := c.total(passesOf, "ok") + c.total(passesOf, "too_large"); passes > 0 {
		t.Errorf("the statements took %d passes", passes)
	}
	c.expect("SELECT count(*) FROM d a, d b, d c", "[[8000000000000]]")
	c.expectNoHolds()
}

func TestACompositeStatementStopsAtItsTimeout(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(20_000, 0))
	_, err := c.try(Request{SQL: "SELECT count(*) FROM d a JOIN d b ON md5(a.v || '-' || b.v) = ''", Timeout: 300 * time.Millisecond})
	wantCode(t, err, apierr.Timeout)
	c.expectNoHolds()
}
