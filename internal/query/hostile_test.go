package query

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/query/views"
	"github.com/lanternwatch/shardlog/internal/quota"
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
	for s.count(views.Failed) == 0 || s.nodes[0].views.Active() > 0 {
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
