package composite

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// These test what PostgreSQL can't be the reference for.

const mixedEvents = `
{"time":"2026-01-01T00:00:01Z","code":200,"x":1e16,"big":9223372036854775807,"at":"2026-01-01T01:00:02+01:00","http":{"status":200},"userId":1}
{"time":"2026-01-01T00:00:02Z","code":"200","x":1.5,"big":9223372036854775807,"http":{"status":500},"m":{"x":7}}
{"time":"2026-01-01T00:00:03Z","code":true,"x":-1e16,"big":3,"text":"it's a \\ \u0000"}
`

type asker struct {
	*testing.T
	api *client.Client
	// timeout is that of each query, or zero for the default.
	timeout time.Duration
}

// ask returns the rows, with a mark if there are warnings, or the error.
func (a asker) ask(text string) (string, *client.Answer) {
	answer, err := a.api.Query(a.Context(), client.Query{SQL: text, Timeout: a.timeout})
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code + ": " + refusal.Message, nil
	} else if err != nil {
		a.Fatal(err)
	}
	return fmt.Sprint(answer.Rows) + strings.Repeat(" warns", min(len(answer.Warnings), 1)), answer
}

// expect wants rows to match exactly, and an error to hold the text.
func (a asker) expect(cases ...string) {
	a.Helper()
	for i := 0; i < len(cases); i += 2 {
		if got, answer := a.ask(cases[i]); got != cases[i+1] && (answer != nil || !strings.Contains(got, cases[i+1])) {
			a.Errorf("%.300s\n got %.300s\nwant %s", cases[i], got, cases[i+1])
		}
	}
}

func TestOwnRules(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, "--log", "1", "--blob", "1", "--replicas", "1")
	token := cluster.Tenant("acme")
	post(t, cluster, token, "m", mixedEvents)
	post(t, cluster, token, "n", `{"time":"2026-01-01T00:00:02Z","code":200,"name":"web"}`)
	post(t, cluster, token, "pg_stats", `{"v":1}`)
	post(t, cluster, cluster.Tenant("other"), "secret", `{"v":1}`)
	for name, test := range map[string]func(asker){
		"types": testTypes, "names": testNames, "refusals": testRefusals, "coverage": testCoverage, "hostile texts": testHostileTexts,
		"many events": func(a asker) {
			send(a, cluster, token, 1_100_000)
			testManyEvents(a)
		},
	} {
		t.Run(name, func(t *testing.T) { test(asker{T: t, api: cluster.Client(token)}) })
	}
}

func testTypes(a asker) {
	a.expect(
		"SELECT count(*) FROM m JOIN n USING (code)", "[[1]] warns",
		"SELECT count(*) FROM m JOIN n ON m.code::text = n.code::text", "[[2]]",
		"SELECT count(*) FROM m WHERE code IN (SELECT code FROM n)", "[[1]] warns",
		"SELECT x FROM m WHERE code IN (SELECT code FROM m WHERE x = 1.5)", "[[1.5]] warns",
		"SELECT x FROM m WHERE code = (SELECT code FROM m WHERE x = 1.5)", "[[1.5]] warns",
		"SELECT count(*) FROM (SELECT code FROM m LIMIT 9) s WHERE code = '200'", "[[2]] warns",
		"SELECT count(*) FROM m, (SELECT '200' AS wanted) w WHERE code = wanted", "[[1]] warns",
		"SELECT '200' IN (SELECT code FROM n)", "[[true]]",
		"SELECT count(*) FROM m WHERE text IN (SELECT text FROM m)", "[[1]]",
		"SELECT typeof(code) FROM (SELECT code FROM m UNION SELECT code FROM n) u ORDER BY code", "[[boolean] [number] [string]]",
		"SELECT sum(code) OVER () FROM m LIMIT 1", "[[200]] warns",
		// Sums are exact wherever they are worked out.
		"SELECT sum(x), sum(big), avg(big) FROM m, n", "[[1.5 18446744073709551617 6148914691236517206]]",
		"SELECT sum(x), sum(big), avg(big) FROM (SELECT * FROM m LIMIT 9) s", "[[1.5 18446744073709551617 6148914691236517206]]",
		"SELECT sum(x), sum(big), avg(big) FROM m", "[[1.5 18446744073709551617 6148914691236517206]]",
		"SELECT sum(x) OVER (ORDER BY time ROWS 1 PRECEDING) FROM m WHERE x < 1e17 ORDER BY time", "[[10000000000000000] [10000000000000002] [-9999999999999998]]",
		"SELECT sum(total) + 1 FROM (SELECT sum(big) AS total FROM m GROUP BY big) s", "[[18446744073709551618]]",
		"SELECT sum(big) + 1 - (SELECT sum(big) FROM m) FROM m", "[[1]]",
		"SELECT approx_percentile(big, 0.1), approx_count_distinct(code) FROM m EXCEPT SELECT approx_percentile(big, 0.1), approx_count_distinct(m.code) FROM m, n", "[]",
		// A string that holds a time is one beside a time.
		"SELECT name FROM m JOIN n ON m.at = n.time", "[[web]]",
		"SELECT name FROM n WHERE time IN (SELECT at FROM m)", "[[web]]",
		"SELECT count(*) FROM m WHERE at IN (SELECT time FROM n)", "[[1]]",
		"SELECT count(*) / 2, count(*)::int / 2, count(*)::int / (SELECT 2::int), count(*)::int / (SELECT count(*) + 1 FROM n) FROM m", "[[1.5 1 1 1.5]]",
		"SELECT m.big::int / n.code::int, g / 2 FROM m, n, generate_series(1, 1) g WHERE x < 0", "[[0 0.5]]",
		"SELECT count(*) FROM m, n GROUP BY n.code / 3.0", "[[3]]",
	)
}

func testNames(a asker) {
	long := strings.Repeat("long", 30)
	a.expect(
		"WITH e AS (SELECT * FROM m) SELECT max(http.status), max(e.http.status) FROM e", "[[500 500]]",
		`SELECT http.status FROM (SELECT http.status FROM m ORDER BY 1 LIMIT 1) s`, "[[200]]",
		"SELECT sum(m.x), sum(m.big), sum(public.m.big) FROM m, n", "[[7 18446744073709551617 18446744073709551617]] warns",
		"SELECT name, x FROM m JOIN n USING (time)", "[[web 1.5]]",
		"SELECT code FROM m, n", `"code" is ambiguous`,
		"WITH e AS (SELECT nothing FROM m) SELECT count(nothing) FROM e", "[[0]] warns",
		"SELECT count(nothing) FROM m, n", "[[0]] warns",
		"WITH e AS (SELECT userId FROM m) SELECT count(userid) FROM e", "userId",
		"WITH e AS (SELECT x FROM m) SELECT big FROM e", `"big" does not exist`,
		"WITH "+long+" AS (SELECT 1 AS "+long+"a, 2 AS "+long+"b) SELECT "+long+"b FROM "+long, "[[2]]",
		"SELECT code, count(*) AS n FROM m JOIN n USING (code) GROUP BY code HAVING n > 0", "[[200 1]] warns",
		"SELECT v FROM pg_stats", "[[1]]",
		"SELECT count(*) FROM pg_catalog.pg_stats", "[[0]]",
		"SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' AND table_name <> 'requests' ORDER BY 1", "[[m] [n] [pg_stats]]",
		"SELECT * FROM m, secret", "not_found",
		"SELECT 1 FROM m JOIN secret ON true WHERE false LIMIT 0", "not_found",
	)
}

func testRefusals(a asker) {
	a.expect(
		"WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 3) SELECT * FROM r", "RECURSIVE",
		"WITH RECURSIVE r AS (SELECT 1) SELECT * FROM r", "[[1]]",
		"WITH d AS (DELETE FROM m RETURNING *) SELECT * FROM d", "only SELECT",
		"EXPLAIN DELETE FROM m", "only SELECT",
		"SELECT * FROM m TABLESAMPLE SYSTEM (1)", "TABLESAMPLE",
		"SELECT * FROM m, n FOR UPDATE", "FOR UPDATE",
		"SELECT 1 FROM m, n ORDER BY random()", "random",
		"SELECT (SELECT x FROM m)", "more than one row",
		"SELECT (SELECT code FROM n, generate_series(1, 2))", "more than one row",
		"SELECT x FROM m WHERE rank() OVER () = 1", "not allowed in WHERE",
		"SELECT x, count(*) OVER () FROM m GROUP BY code", "must appear in GROUP BY",
		"SELECT sum(sum(x)) FROM m, n", "not allowed in an aggregate",
		"SELECT (SELECT max(m.big)) FROM m", "outer query",
		"SELECT 1 UNION SELECT 1, 2", "same number of columns",
		"SELECT generate_series(1, 2, 0)", "must not be zero",
		"SELECT count(*) OVER (ROWS -1 PRECEDING) FROM m", "negative",
		"SELECT * FROM no_such_function(1)", "no_such_function",
		// NM6. PostgreSQL takes the subqueries for one key, and the columns for two.
		"SELECT (SELECT max(g.g) FROM generate_series(1, 8) g) + 1 GROUP BY ROLLUP ((SELECT max(g) FROM generate_series(1, 8) g))", "only once",
		"SELECT (SELECT 8), (SELECT 8) GROUP BY ROLLUP (1)", "only once",
		"SELECT a, a FROM generate_series(1, 2) a GROUP BY ROLLUP (1, 2)", "only once",
		"SELECT a AS p, a AS q FROM generate_series(1, 2) a GROUP BY a, ROLLUP (q)", "only once",
		"SELECT (SELECT max(8)) AS s, (SELECT count(*)) GROUP BY ROLLUP (s) ORDER BY s LIMIT 1", "[[8 1]]",
		"SELECT (SELECT 8) FROM generate_series(1, 1) a GROUP BY (SELECT 8), ROLLUP (a)", "[[8] [8]]",
		"SELECT a, a FROM generate_series(1, 1) a GROUP BY GROUPING SETS (a, a)", "[[1 1] [1 1]]",
	)
}

func testCoverage(a asker) {
	_, both := a.ask("SELECT (SELECT count(*) FROM m), (SELECT count(*) FROM n)")
	_, one := a.ask("SELECT (SELECT count(*) FROM m), (SELECT max(x) FROM m)")
	if len(both.ShardsByDataset) != 2 || len(both.ExpiredByDataset) != 2 || both.Expired != nil || one.ShardsByDataset != nil || one.Expired == nil {
		a.Fatalf("got %+v and %+v", both, one)
	}
	for name, shards := range both.ShardsByDataset {
		if len(shards) != 1 || both.Positions[shards[0]] == 0 {
			a.Errorf("%s has the shards %v, and the positions are %v", name, shards, both.Positions)
		}
	}
	_, empty := a.ask("WITH e AS (SELECT * FROM m, n WHERE false) SELECT name, big, http.status > 1, lag(name) OVER () FROM e")
	if got := fmt.Sprint(empty.Columns); got != "[{name string false} {big number false} {?column? boolean false} {lag string false}]" {
		a.Errorf("with no rows the columns are %s", got)
	}
}

// testHostileTexts wants any answer or refusal, and soon.
func testHostileTexts(a asker) {
	chain := func(n int, step string) string {
		text := "WITH c0 AS (SELECT x FROM m)"
		for i := range n {
			text += fmt.Sprintf(", c%d AS (%s)", i+1, strings.ReplaceAll(step, "@", fmt.Sprint("c", i)))
		}
		return text + fmt.Sprintf(" SELECT count(x) FROM c%d", n)
	}
	for _, text := range []string{
		chain(200, "SELECT x + x AS x FROM @"),
		chain(200, "SELECT a.x FROM @ a, @ b"),
		chain(200, "SELECT *, * FROM @"),
		chain(200, "SELECT x AND x AS x FROM @") + " WHERE x",
		chain(200, "SELECT x FROM @ JOIN @ b USING (x) NATURAL JOIN n"),
		"SELECT " + strings.Repeat("max(x || big), ", 1000) + "1 FROM (SELECT '" + strings.Repeat("a", 900_000) + "' AS x, big FROM m) s",
		"SELECT count(*) FROM m WHERE " + strings.Repeat("x IN (SELECT generate_series(1, 10001)) AND ", 300) + "true",
		"SELECT count(*) FROM m WHERE (" + strings.Repeat("x, ", 5000) + "x) < (" + strings.Repeat("1, ", 5000) + "1)",
		"SELECT count(*) FROM unnest(" + strings.Repeat("'{1}', ", 30_000) + "'{1}')",
		chain(200, "SELECT x FROM @ UNION ALL SELECT x FROM @"),
		chain(200, "SELECT (SELECT x) + (SELECT x) AS x FROM @"),
		chain(100, "SELECT x FROM m WHERE x IN (SELECT x FROM @) OR x IN (SELECT -x FROM @)"),
		chain(300, "SELECT max(x) AS x FROM @"),
		"SELECT 1 FROM m" + strings.Repeat(", (VALUES (1))", 1000),
		"SELECT " + strings.Repeat("(SELECT ", 250) + "x" + strings.Repeat(")", 250) + " FROM m",
		"SELECT count(*) FROM m GROUP BY CUBE (x, big, code, at, text, time, 1 + x, 2 + x, 3 + x)",
		"SELECT count(*) FROM (VALUES " + strings.Repeat("(1), ", 4000) + "(2)) v",
		"SELECT length(string_agg(name, '')) FROM n, m a, m b, m c, m d, m e, m f, m g, m h, m i, m j, m k, m l, m o, m p, m q, m r, m s, m t, m u, m v",
		"SELECT lag(x, -9223372036854775807) OVER (), sum(x) OVER (ROWS BETWEEN 9223372036854775807 FOLLOWING AND 9223372036854775807 FOLLOWING) FROM m",
		"SELECT generate_series(9223372036854775806, 9223372036854775807), generate_series(1e300, 1e300, 1e-300)",
	} {
		if got, _ := a.ask(text); strings.HasPrefix(got, "internal") || strings.HasPrefix(got, "timeout") {
			a.Errorf("%.100s: %s", text, got)
		}
	}
}

// testManyEvents has more events, and more different values of ms, than a scan may return.
func testManyEvents(a asker) {
	same := func(text, plain string) {
		a.Helper()
		want, answer := a.ask(plain)
		if answer == nil {
			a.Fatal(want)
		}
		a.expect(text, want)
	}
	same("SELECT count(*), sum(ms), avg(ms), min(ms), count(ms) FROM n LEFT JOIN requests ON service = name",
		"SELECT count(*), sum(ms), avg(ms), min(ms), count(ms) FROM requests WHERE service = 'web'")
	same("SELECT sum(ms), count(DISTINCT host) FROM requests LEFT JOIN n ON service = name", "SELECT sum(ms), count(DISTINCT host) FROM requests")
	const latest = "SELECT host, last(ms, time) FROM requests GROUP BY 1 ORDER BY 1"
	same("SELECT DISTINCT ON (host) host, ms FROM requests ORDER BY host, time DESC", latest)
	same("SELECT host, ms FROM (SELECT *, row_number() OVER (PARTITION BY host ORDER BY time DESC) AS n FROM requests) r WHERE n = 1 ORDER BY 1", latest)
	same("SELECT sum(ms) FROM requests r WHERE EXISTS (SELECT FROM n WHERE name = r.service)", "SELECT sum(ms) FROM requests WHERE service = 'web'")
	same("SELECT count(*) FROM (SELECT ms FROM requests ORDER BY ms DESC LIMIT 5) slow JOIN requests USING (ms)", "SELECT 5")
	// The subquery has too many values to be a filter.
	same("SELECT count(*) FROM requests WHERE status = 500 AND ms IN (SELECT ms FROM requests WHERE status = 500)", "SELECT count(*) FROM requests WHERE status = 500")
	// This is refused only once a million rows have been gathered. The race detector makes that about
	// ten times slower, so there the timeout is ten times the default, and the refusal must still come first.
	gathering := a
	if harness.Race() {
		gathering.timeout = 5 * time.Minute
	}
	gathering.expect("SELECT max(step) FROM (SELECT ms - lag(ms) OVER (ORDER BY time) AS step FROM requests) r", "query_too_large")

	const wrapped = "WITH c AS (SELECT service, count(*) AS n FROM requests WHERE status IN (SELECT 500) GROUP BY 1) SELECT service, rank() OVER (ORDER BY n) FROM c"
	if plan, _ := a.ask("EXPLAIN " + wrapped); !strings.Contains(plan, "IN (subquery)") || !strings.Contains(plan, "1100000 events") {
		a.Error(plan)
	}
	harness.Eventually(a, "the wrapped aggregation is cached", func() error {
		if plan, _ := a.ask("EXPLAIN ANALYZE " + wrapped); !strings.Contains(plan, "Events read: 0") || !strings.Contains(plan, "Result: 7 rows") {
			return errors.New(plan)
		}
		return nil
	})
}
