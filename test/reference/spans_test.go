package reference

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// testLastDigits is for RB1: times that are rounded to many places, spans between close times, and rows on the edge of a frame.
func testLastDigits(t *testing.T, pair *Pair) {
	for s := *seed; s < *seed+*seeds; s++ {
		r := random{rand.New(rand.NewPCG(s, 8))}
		var events []Event
		for id := range 24 {
			ns := 1799020800_000000000 + id/2*1000_000_007 + r.IntN(pick(r, 50, 5000, 3_000_000_000))
			n := []int{2, 4, 7, 8, 29999, 40001, 59999, 70001, -2, -7, 20, 100}[id/2] + id%2*3*pick(r, 1, 1, 20)
			events = append(events, Event{"id": id, "g": id / 2, "ns": ns, "end_ns": ns + r.IntN(100_000), "us": ns / 1000, "ms": ns / 1000_000,
				"n": n, "k": pick(r, 3, 3, 3, 6), "f": float64(ns/1000_000) + 0.5*float64(id%2)})
		}
		name := fmt.Sprint("lasts", s)
		pair.Load(t, name, "id bigint, g bigint, ns bigint, end_ns bigint, us bigint, ms bigint, n bigint, k bigint, f float8", events)
		counts := map[Verdict]int{}
		check := func(format string, args ...any) {
			text := strings.ReplaceAll(fmt.Sprintf(format, args...), "lasts", name)
			outcome := pair.Compare(t, Query{SQL: text, AllDigits: true, Ordered: strings.HasSuffix(text, "id DESC")})
			counts[outcome.Verdict]++
			if outcome.Verdict != Agrees {
				t.Errorf("%s\n\t%s", text, outcome)
			}
		}
		for _, key := range []string{
			"round(ns / 1e9, 8)", "trunc(ns / 1e9, 7)", "(ns / 1e6)::numeric(30, 5)", "round(ns::numeric / 1000000, 6) + 1",
			"round(ns / 1e9, 6)", "round(ns / 1e6, 3)", "trunc(us / 1e6, 9)", "round(n / 3.0, 12)", "round(ms / 1000.0, 10)",
		} {
			check("SELECT count(*) FROM lasts GROUP BY %s", key)
			check("SELECT count(DISTINCT %s) FROM lasts", key)
			check("SELECT id, rank() OVER (ORDER BY %s) FROM lasts", key)
			check("SELECT id FROM lasts ORDER BY %s, id DESC", key)
		}
		for _, span := range []string{
			"max(ns / 1e9) - min(ns / 1e9)", "max(end_ns / 1e6) - min(ns / 1e6)", "(max(ns / 3.6e12) - min(ns / 3.6e12)) * 1e6", "max(ns * 1e-9) - min(us * 1e-6)",
			"max(ms / 60000.0) - min(ms / 60000.0)", "abs(min(us / 1e6) - max(us / 1e6) FILTER (WHERE id % 2 = 0))", "max(ns / 1e9) - 1799020800",
			"(max(end_ns / 1e9) - min(ns / 1e9)) / count(*)", "max(f / 1000.0) - min(f / 1000.0)",
		} {
			check("SELECT g, %s FROM lasts GROUP BY g", span)
			check("SELECT %s FROM lasts WHERE g = 1", span)
			check("SELECT %s FROM lasts WHERE g < 0", span)
		}
		const span = "(SELECT max(ms / 7.0) - min(ms / 7.0) AS x FROM lasts"
		check("SELECT count(*) FROM " + span + ") t JOIN " + span + " JOIN generate_series(0, 30) s (i) ON i = id) u ON t.x::float8 = u.x::float8")
		check("SELECT x::float8 = y FROM (SELECT max(ms / 7.0) - min(ms / 7.0) AS x, (max(ms / 7.0) - min(ms / 7.0))::float8 AS y FROM lasts) t")
		for _, key := range []string{"n / 3.0", "n / 3.0 + 100", "n / 60.0", "n * 1.0 / k", "n::numeric / 3 * 10", "-n / 3.0", "(SELECT max(n / 3.0) FROM lasts WHERE id = e.id)"} {
			for g := range 12 {
				check("SELECT id, count(*) OVER w FROM lasts e WHERE g = %d WINDOW w AS (ORDER BY %s RANGE BETWEEN %[3]d PRECEDING AND %[3]d FOLLOWING)",
					g, key, 1+9*strings.Count(key, "* 10"))
			}
		}
		t.Log(s, counts)
	}
}
