package reference

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

var recurring = flag.Bool("recurring", false, "generate ties of recurring decimals only")

const tieColumns = "id bigint, g bigint, d bigint, n bigint, k bigint, ns bigint, sec bigint, price float8"

// tieEvents has groups whose d add up to little or nothing, and times in nanoseconds that are close together.
func (r random) tieEvents() (events []Event) {
	for id := range 18 {
		d := pick(r, 1, 2, 3, 7, 29, 115, 100003) * pick(r, 1, -1)
		if id%3 == 2 {
			d = pick(r, 0, 0, 1, 1, 2) - events[id-1]["d"].(int) - events[id-2]["d"].(int)
		}
		events = append(events, Event{"id": id, "g": id / 3, "d": d, "n": pick(r, 1, 2, 3, 4, 7), "k": pick(r, 1, 2, 3, 6),
			"ns": 1799020800000000513 + r.IntN(4)*pick(r, 1, 30, 1000), "sec": 1799020800 + r.IntN(2), "price": pick(r, 0.5, 0.25, 1.5, 7.125)})
	}
	return events
}

// ways to compute an aggregate A as a column x, with a key id. Each has a path of its own through the planner.
var tieAggregations = []string{
	"SELECT g AS id, A AS x FROM ties GROUP BY g",
	"SELECT g AS id, A AS x FROM ties GROUP BY GROUPING SETS ((g), (g, g + 1))",
	"SELECT id, A OVER (PARTITION BY g) AS x FROM ties",
	"SELECT id, A OVER (ORDER BY id ROWS 2 PRECEDING) AS x FROM ties",
	"SELECT g AS id, A AS x FROM ties JOIN generate_series(0, 20) s (i) ON i = id GROUP BY g",
	"SELECT g AS id, A AS x FROM (SELECT * FROM ties ORDER BY id LIMIT 100) s GROUP BY g",
	"SELECT i AS id, (SELECT A FROM ties WHERE g = i) AS x FROM generate_series(0, 5) s (i)",
}

// keyUses group or sort a relation R. Those with ORDER BY at their end are compared in order.
var keyUses = []string{
	"SELECT count(DISTINCT x) FROM (R) t", "SELECT count(*) FROM (R) t GROUP BY x", "SELECT count(*) FROM (SELECT DISTINCT x FROM (R) t) u",
	"SELECT id, rank() OVER (ORDER BY x) FROM (R) t", "SELECT id, count(*) OVER (PARTITION BY x) FROM (R) t",
	"WITH t AS (R) SELECT count(*) FROM (SELECT x FROM t WHERE id < 3 UNION SELECT x FROM t WHERE id >= 3) u",
	"SELECT id FROM (R) t ORDER BY x, id DESC", "SELECT id FROM (R LIMIT 100) t ORDER BY x DESC, id",
}

// tieUses may also compare it, with itself or with a constant C.
var tieUses = append([]string{
	"SELECT id, x * 1e6 FROM (R) t", "SELECT id FROM (R) t WHERE x = C", "SELECT id FROM (R) t WHERE x > C", "SELECT id, x <= C FROM (R LIMIT 100) t",
	"SELECT id, sign(x), ceil(x * 10) FROM (R) t", "SELECT id, x > lag(x) OVER (ORDER BY id) FROM (R) t",
	"WITH t AS (R) SELECT id FROM t WHERE x = (SELECT max(x) FROM t)", "WITH t AS (R) SELECT a.id, b.id FROM t a JOIN t b USING (x)",
	"WITH t AS (R) SELECT id FROM t WHERE x IN (SELECT x FROM t WHERE id < 2)",
}, keyUses...)

func (r random) tie() Query {
	terms := []string{"d / 10.0", "d * 0.1", "d / 1000.0", "d::numeric / 100", "d * 0.07", "n / 1000.0", "n * 0.1 - 0.3", "d * price",
		"ns / 1e6", "ns * 0.000001", "ns / 1e9", "sign(d)::bigint * ns / 1e9", "sec + n / 1e9"}
	if *recurring || r.IntN(3) == 0 {
		terms = []string{"d / 3.0", "n * 100.0 / k", "n / 3.0"}
	}
	term := pick(r, terms...)
	relation := "SELECT id, " + term + " AS x FROM ties"
	use := pick(r, tieUses...)
	switch r.IntN(6) {
	case 0:
	case 1: // Arithmetic over recurring decimals.
		relation = "SELECT id, " + pick(r, "a % 0.1", "a - b", "a + b", "abs(a - 2)", "a * 100") + " AS x FROM (" +
			pick(r, "SELECT id, n / 3.0 AS a, k / 7.0 AS b FROM ties ORDER BY id LIMIT 100", "SELECT g AS id, avg(n) AS a, avg(k) / 7 AS b FROM ties GROUP BY g") + ") q"
	default:
		way, aggregates := pick(r, tieAggregations...), []string{"sum(%s)", "sum(%s)", "avg(%s)", "avg(%s)", "max(%s)"}
		if !strings.Contains(way, "OVER") {
			aggregates = append(aggregates, "sum(DISTINCT %s)")
		}
		relation = strings.ReplaceAll(way, "A ", fmt.Sprintf(pick(r, aggregates...), term)+" ")
	}
	text := strings.NewReplacer("(R", "("+relation, " C", " "+pick(r, "0", "0", "0.1", "0.001", "0.2", "1", "2")).Replace(use)
	return Query{SQL: text, Ordered: strings.Contains(text, "t ORDER BY x")}
}

func testTies(t *testing.T, pair *Pair) {
	for s := *seed; s < *seed+*seeds; s++ {
		r := random{rand.New(rand.NewPCG(s, 7))}
		name := fmt.Sprint("ties", s)
		pair.Load(t, name, tieColumns, r.tieEvents())
		counts := map[Verdict]int{}
		check := func(q Query) {
			q.SQL, q.AllDigits = strings.ReplaceAll(q.SQL, "ties", name), true
			outcome := pair.Compare(t, q)
			counts[outcome.Verdict]++
			if outcome.Verdict != Agrees {
				t.Errorf("%s\n\t%s", q.SQL, outcome)
			}
		}
		for range *compositions / 2 {
			check(r.tie())
		}
		for _, way := range tieAggregations {
			check(Query{SQL: "SELECT id FROM (" + strings.ReplaceAll(way, "A ", "sum(d / 3.0) ") + ") t WHERE x = 0"})
		}
		for _, way := range tieAggregations {
			for _, spread := range []string{"stddev(ns / 1e6)", "var_pop(ns * 0.000001)", "stddev_pop(sec + n * 0.001)", "variance(d / 10.0)", "stddev(n * 0.1)"} {
				check(Query{SQL: "SELECT id, x * 1000 FROM (" + strings.ReplaceAll(way, "A ", spread+" ") + ") t"})
			}
		}
		// Each group is asked for by itself, so that one refusal hides no other's wrong answer.
		for g := range 6 {
			for _, decision := range []string{"sum(d / 3.0) > 0", "sum(d / 3.0) = 0", "floor(sum(n / 3.0))", "avg(n * 3.0 / k) >= 4", "sum(n / 3.0) * 3 = sum(n)"} {
				check(Query{SQL: fmt.Sprintf("SELECT %s FROM ties WHERE g = %d", decision, g)})
			}
		}
		t.Log(s, counts)
		for _, text := range []string{
			"SELECT id FROM ties ORDER BY ns / 1e6, id DESC", "SELECT id FROM ties ORDER BY ns * 0.000001 DESC, id LIMIT 5", "SELECT id FROM ties ORDER BY sec + n / 1e9, id",
			"SELECT g FROM ties GROUP BY g ORDER BY avg(n / 1000.0), g", "SELECT g FROM ties GROUP BY g ORDER BY avg(d * 0.1) DESC, g",
			"SELECT g, x = 0, x > 0.1 FROM (SELECT g, sum(d / 10.0) AS x FROM ties GROUP BY g) t ORDER BY g",
			"SELECT id, sum(d / 10.0) OVER (ORDER BY id) = 0 FROM ties ORDER BY id",
			"SELECT g, max(ns / 1e6), rank() OVER (ORDER BY avg(n / 1000.0)) FROM ties GROUP BY g HAVING max(ns) / 1e9 < extract(epoch FROM now()) + 1e9 ORDER BY g",
			"SELECT g, sum(n / 4.0) >= 2, sum(n * 3 / 6.0) >= 4, avg(k * 100.0 / k) >= 100, avg(n * 100.0 / k) > 123.4 FROM ties GROUP BY g ORDER BY g",
			"SELECT g FROM ties GROUP BY g ORDER BY sum(ns) * 0.000000001, g DESC", "SELECT g FROM ties GROUP BY g ORDER BY max(ns) / 1e6 DESC, g",
			"WITH t AS (SELECT g, sum(ns - g * 1000000000000) / 1e9 AS x FROM ties GROUP BY g) " +
				"SELECT g, x > 100, x = max(x) OVER (), rank() OVER (ORDER BY x) FROM t ORDER BY g",
			"SELECT id, ns / 1e9 FROM ties JOIN generate_series(0, 20) s (i) ON i = id ORDER BY id",
			"SELECT id, (n - avg(n) OVER ()) / stddev(n) OVER () AS z FROM ties ORDER BY z DESC, id",
			"SELECT id FROM ties CROSS JOIN (SELECT k, avg(n) / avg(k + 10) AS x FROM ties GROUP BY k ORDER BY k LIMIT 1) t ORDER BY x, id",
			"SELECT g, stddev(n / 1000.0), stddev(price * 1.5), sum((price - 1) * 1.5) FROM ties GROUP BY g ORDER BY g",
		} {
			q := Query{SQL: strings.ReplaceAll(text, "ties", name), Ordered: true}
			if outcome := pair.Compare(t, q); outcome.Verdict != Agrees {
				t.Errorf("%s\n\t%s", q.SQL, outcome)
			}
		}
	}
}
