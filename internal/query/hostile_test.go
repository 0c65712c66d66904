package query

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/admit"
	"github.com/lanternwatch/shardlog/internal/admit/budget"
	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/query/leaf"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
	"github.com/lanternwatch/shardlog/internal/quota"
	"github.com/lanternwatch/shardlog/internal/shard"
)

func repeated(n int, format string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = strings.ReplaceAll(format, "#", fmt.Sprint(i))
	}
	return strings.Join(items, ", ")
}

// Each of these once took hundreds of megabytes before it was charged for any.
func TestWideRowsAreRefusedBeforeTheyAreBuilt(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.send(events(4000, 0))
	limited := Tenant{ID: tenant.ID, Limits: quota.Limits{quota.QueryMemoryBytes: 16 << 20}}
	const long = "repeat('x', 500000) || v"
	for _, text := range []string{
		"SELECT DISTINCT " + repeated(1000, "s") + " FROM (SELECT " + long + " AS s FROM d ORDER BY v LIMIT 1) one",
		"SELECT DISTINCT " + repeated(1000, "max(s)") + " FROM (SELECT " + long + " AS s FROM d ORDER BY v LIMIT 1) one",
		"SELECT " + repeated(600, "repeat(g, 999000 - #)") + " FROM unnest('{a}'::text[]) g",
		"WITH z AS (SELECT max(" + long + ") AS s FROM d WHERE v < 9) SELECT count(*) FROM d, z WHERE v::text IN (" + repeated(1000, "s || '#'") + ")",
		"SELECT v, " + repeated(700, "corr(v + #, v)") + " FROM d GROUP BY 1",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := c.nodes[0].Query(t.Context(), limited, Request{SQL: text})
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; !apierr.Is(err, apierr.QueryTooLarge) || allocated > 300<<20 {
			t.Errorf("%.60s: allocated %d MiB, and gave %v", text, allocated>>20, err)
		}
	}
}

func TestACostlyViewStopsOnceItsQueriesHaveTimedOut(t *testing.T) {
	s := newStage(t, 1)
	list := make([]event, 20_000)
	for i := range list {
		list[i] = event{s.clock.Load() - 200*second, 0, int64(i)}
	}
	s.send(list)
	const text = "SELECT count(*) FROM d WHERE md5(md5(repeat('x', 1000000) || v) || repeat('y', 1000000)) = '' AND time > now() - interval '5 minutes'"
	_, err := s.try(Request{SQL: text, Timeout: time.Second})
	wantCode(t, err, apierr.Timeout)
	deadline := time.Now().Add(20 * time.Second)
	for s.count(tally.Failed) == 0 || s.nodes[0].views.Active() > 0 {
		if time.Now().After(deadline) {
			t.Fatal("the view is still being built")
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestViewsKeepOnlySoManyLargePlans(t *testing.T) {
	s := newStage(t, 1)
	s.send([]event{{s.clock.Load() - second, 0, 1}})
	const queries = 100
	for i := range queries {
		s.expect(fmt.Sprintf("SELECT count(*) FROM d WHERE v::text <> repeat('x', 900000) || '%d' AND time > now() - interval '5 minutes'", i), "[[1]]")
	}
	if active := s.nodes[0].views.Active(); active > queries/2 {
		t.Errorf("%d views each hold a plan of megabytes", active)
	}
}

func TestColumnsCannotRepeatALongName(t *testing.T) {
	c := newCluster(t, 1, 1)
	text := "SELECT " + repeated(100, "*") + ` FROM (SELECT 1 AS "` + strings.Repeat("x", 100_000) + `") t`
	_, err := c.nodes[0].Query(t.Context(), tenant, Request{SQL: text})
	wantCode(t, err, apierr.BadQuery)
}

// A cursor, or a client that reads nothing, holds an answer and is charged only for its rows.
func TestASmallAnswerKeepsNothingElseAlive(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.send(events(4000, 0))
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // for what is pooled
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var answers []*Answer
	for range 100 {
		answer, err := c.nodes[0].Query(t.Context(), tenant, Request{SQL: "SELECT left(repeat('x', 900000) || g, 3) FROM generate_series(1, 1) g"})
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, answer)
	}
	for range 20 {
		answer, err := c.nodes[0].Query(t.Context(), tenant, Request{SQL: "SELECT v::text, lpad(v::text, 100), lpad(v::text, 400) FROM d GROUP BY 1, 2, 3 LIMIT 1", NoResultCache: true})
		if err != nil {
			t.Fatal(err)
		}
		answers = append(answers, answer)
	}
	with := live()
	clear(answers)
	if held := with - live(); held > 10<<20 {
		t.Errorf("%d answers of one short row hold %d MiB", len(answers), held>>20)
	}
}

func TestTextIsChargedByItsDecodedSize(t *testing.T) {
	c := newCluster(t, 1, 1)
	var rows []block.Row
	var fields []shard.Field
	for i := range 10 {
		name := fmt.Sprint("f", i)
		rows = append(rows, block.Row{Time: 1, Fields: map[string]any{name: strings.Repeat("x", 2<<20)}})
		fields = append(fields, shard.Field{Name: name, Types: shard.String})
	}
	c.saveKept(rows, fields...)
	limited := Tenant{ID: tenant.ID, Limits: quota.Limits{quota.QueryMemoryBytes: 8 << 20}}
	ask := func(fields int) error {
		_, err := c.nodes[0].Query(t.Context(), limited, Request{SQL: "SELECT " + repeated(fields, "max(length(f#))") + " FROM d", NoResultCache: true})
		return err
	}
	wantCode(t, ask(10), apierr.QueryTooLarge)
	c.must(ask(1))
}

func TestAQueryDoesNotWaitForTheMemoryOfItsOwnPlan(t *testing.T) {
	c := newCluster(t, 1, 1)
	n := c.nodes[0]
	ctx, cancel := context.WithCancel(countingPlans(t.Context()))
	defer cancel()
	c.must((&planning{Context: ctx, node: n, tenant: tenant.ID}).reserve(n.queryMemory / 2))
	request := leaf.Request{Dataset: c.id, MemoryBytes: n.queryMemory}
	needing := func(bytes int64) error {
		return n.attempt(ctx, request, nil, func(e *execution) error { return e.memory.Grow(bytes) })
	}
	if err := needing(n.queryMemory * 9 / 10); !errors.Is(err, budget.ErrTooLarge) {
		t.Errorf("with no room beside the plan: %v", err)
	}
	c.must(needing(n.queryMemory * 6 / 10))
}

func TestViewsAreBuiltWhileTheirTenantsScansHoldItsShare(t *testing.T) {
	s := newStage(t, 1, func(cfg *Config) { cfg.MemoryBytes = 128 << 20 })
	list := make([]event, 50_000)
	for i := range list {
		list[i] = event{s.clock.Load() - 200*second, int64(i), int64(i)}
	}
	s.send(list)
	n := s.nodes[0]
	scans := n.memory.Open(admit.Tenant(tenant.ID), admit.New, 0)
	defer scans.Close()
	s.must(scans.Grow(n.queryMemory * 9 / 8))
	const text = "SELECT v, count(*), sum(k) FROM d WHERE time > now() - interval '5 minutes' GROUP BY 1 ORDER BY 3 DESC LIMIT 1"
	s.within(2*time.Minute, "a view was read", func() bool {
		_, _ = s.try(Request{SQL: text, Timeout: 10 * time.Second}) // which may itself find no memory
		return s.count(tally.Served) > 0
	})
}
