package query

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/sql"
)

// B2.
func TestAnAnswerSaysWhenItsWindowReachesExpiredEvents(t *testing.T) {
	const day = 24 * time.Hour
	c := newCluster(t, 2, 1)
	c.send([]event{{time: time.Now().Add(-20 * day).UnixNano()}, {time: time.Now().Add(-time.Hour).UnixNano()}})
	c.expire(14*day, logtypes.Shard(0))
	now := time.Now().Add(time.Minute)
	for text, length := range map[string]time.Duration{
		"SELECT count(*) FROM d": 0,
		"SELECT count(*) FROM d WHERE time < now() - interval '20 days'":                                                         0,
		"SELECT count(*) FROM d WHERE time >= now() - interval '14 days'":                                                        14 * day,
		"SELECT count(*) FROM d WHERE time >= now() - interval '30 days'":                                                        30 * day,
		"SELECT * FROM d WHERE now() - time <= interval '30 days' LIMIT 1":                                                       30 * day,
		"SELECT count(*) FROM d WHERE time >= now() - interval '1 day' OR time = now() - interval '30 days'":                     30 * day,
		"SELECT count(*) FILTER (WHERE time >= now() - interval '30 days') FROM d":                                               30 * day,
		"SELECT sum(CASE WHEN time >= now() - interval '30 days' THEN 1 END) FROM d":                                             30 * day,
		"SELECT count(*) FILTER (WHERE time >= now() - interval '30 days') FROM d WHERE time >= now() - interval '1 day'":        day,
		"SELECT k FROM d WHERE time >= now() - interval '1 day' EXCEPT SELECT k FROM d WHERE time >= now() - interval '30 days'": 30 * day,
	} {
		for range 3 { // The later runs use a kept plan.
			a, err := c.try(Request{SQL: text, Now: now})
			c.must(err)
			w, bounded := a.Windows[c.id.Name]
			if bounded != (length > 0) || bounded && (w.Length(now) != length || w.Retention != 14*day) {
				t.Errorf("%s has the windows %+v, want a length of %v", text, a.Windows, length)
			}
			if slices.ContainsFunc(a.Warnings, IsExpiryWarning) != (length > 14*day) {
				t.Errorf("%s warns %q", text, a.Warnings)
			}
		}
	}
}

// PGR8. A rule goes by each of them.
func TestAWindowHasTheTimesOfEachScanAndCondition(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.send(events(1, 1))
	now := time.Now().Truncate(time.Second)
	for text, want := range map[string]string{
		"SELECT count(*) FROM d WHERE time BETWEEN now() - interval '6m' AND now() - interval '5m'":                      "[6m0s 5m0s]",
		"SELECT count(*) FILTER (WHERE time >= now() - interval '1m') FROM d WHERE time >= now() - interval '1h'":        "[1m0s 0s 1h0m0s 0s]",
		"SELECT k FROM d WHERE time >= now() - interval '1m' EXCEPT SELECT k FROM d WHERE time >= now() - interval '2m'": "[1m0s 0s 2m0s 0s]",
		// VAL7.
		"SELECT count(*) FROM d WHERE k = 'a' AND time >= now() - interval '1m' OR k = 'b' AND time >= now() - interval '1h'": "[1m0s 0s 1h0m0s 0s 1h0m0s 0s]",
		"SELECT k FROM d WHERE time >= now() - interval '1h' GROUP BY k HAVING max(time) > now() - interval '1m'":             "[1m0s 0s 1h0m0s 0s]",
		"SELECT k FROM d GROUP BY k HAVING count(*) > 0 AND now() - interval '1m' < max(time)":                                "[1m0s 0s]",
		"SELECT k FROM d GROUP BY k HAVING max(time) < now() - interval '1m'":                                                 "[]",
	} {
		for range 3 { // The later runs use a kept plan.
			now = now.Add(time.Second)
			a, err := c.try(Request{SQL: text, Now: now})
			c.must(err)
			var ago []time.Duration
			for _, r := range slices.SortedFunc(slices.Values(a.Windows[c.id.Name].Ranges), func(a, b sql.Range) int { return int(b.Min - a.Min) }) {
				ago = append(ago, now.Sub(time.Unix(0, r.Min)), max(0, now.Sub(time.Unix(0, r.Max))))
			}
			if got := fmt.Sprint(ago); got != want {
				t.Errorf("%s has the ranges %s, want %s", text, got, want)
			}
		}
	}
}

func TestABoundOnAGroupedSubquerysTimeIsItsWindow(t *testing.T) {
	const day = 24 * time.Hour
	c := newCluster(t, 2, 1)
	c.send([]event{{time: time.Now().Add(-10 * day).UnixNano()}, {time: time.Now().Add(-time.Hour).UnixNano()}})
	c.expire(14*day, logtypes.Shard(0))
	const daily = "WITH daily AS (SELECT date_trunc('day', time) AS day, count(*) AS n%s FROM d GROUP BY 1%s) SELECT %s FROM daily WHERE day > now() - interval '%d days'"
	for _, want := range []struct {
		column, end, result string
		days                int
		rows                string
		warns               bool
	}{
		{"", "", "count(*)", 30, "[[2]]", true},
		{"", "", "count(*)", 5, "[[1]]", false},
		// These depend on the groups that the bound leaves out.
		{", count(*) OVER () AS days", "", "days", 5, "[[2]]", false},
		{"", " ORDER BY 1 LIMIT 1", "count(*)", 5, "[[0]]", false},
	} {
		text := fmt.Sprintf(daily, want.column, want.end, want.result, want.days)
		for range 3 {
			if a := c.expect(text, want.rows); slices.ContainsFunc(a.Warnings, IsExpiryWarning) != want.warns {
				t.Errorf("%s warns %q", text, a.Warnings)
			}
		}
	}
}
