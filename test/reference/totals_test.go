package reference

import (
	"encoding/json"
	"strings"
	"testing"
)

func testLongTotals(t *testing.T, pair *Pair) {
	pair.Load(t, "terms", "id bigint, days bigint", []Event{{"id": 1, "days": 60_000}, {"id": 2, "days": 60_000}, {"id": 3}})
	// SQL6.
	for _, sql := range []string{
		"SELECT sum(days * interval '1 day') FROM terms",
		"SELECT count(*) FROM terms HAVING sum(days * interval '24 hours') > interval '1 day'",
		"SELECT sum(days * interval '1 day') OVER () FROM terms",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "292 years") {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	pair.MustAgree(t, "SELECT id, extract(epoch FROM sum(days * interval '1 day')) FROM terms GROUP BY id")
	pair.MustAgree(t, "SELECT extract(epoch FROM avg(days * interval '1 day')) FROM terms")
}

// CHK2 and CHK3. A float64 holds each of the integers.
func testLongIntegers(t *testing.T, pair *Pair) {
	var events []Event
	for i, n := range []json.Number{"10000000000000000000", "2", "1180591620717411303424", "-4", "-9223372036854777856", "6"} {
		events = append(events, Event{"id": i, "g": i / 2, "n": n})
	}
	pair.Load(t, "past_int64", "id bigint, g bigint, n numeric, f float8", append(events, Event{"f": 1e30}))
	for _, sql := range []string{
		"SELECT g, sum(n), avg(n), sum(DISTINCT n) FROM past_int64 GROUP BY g",
		"SELECT id, sum(n) OVER (ORDER BY id) FROM past_int64",
		"SELECT b.g, sum(a.n) FROM past_int64 a JOIN past_int64 b USING (id) GROUP BY 1",
		"SELECT n - 3, n * 3, n % 1000, n::numeric, div(n, 7), round(n, -1), f::numeric FROM past_int64",
		"SELECT sum(n - 3), count(*) FILTER (WHERE n - 3 < n) FROM past_int64",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql, AllDigits: true}); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
}

// KN68. PostgreSQL 15 takes such a key for a constant even above the grouping sets that make it NULL.
// So it is asked with the grouping in a subquery of its own.
func testRollUpsBySubqueries(t *testing.T, pair *Pair) {
	const grouped = "(SELECT max(id) FROM e) AS k, 1 AS one FROM e GROUP BY ROLLUP (1)"
	for _, q := range []Query{
		{SQL: "SELECT DISTINCT " + grouped, Postgres: "SELECT DISTINCT * FROM (SELECT " + grouped + " OFFSET 0) t"},
		{SQL: "SELECT " + grouped + " ORDER BY 1 NULLS FIRST", Postgres: "SELECT * FROM (SELECT " + grouped + " OFFSET 0) t ORDER BY 1 NULLS FIRST", Ordered: true},
		{SQL: "SELECT " + grouped + " ORDER BY 1", Postgres: "SELECT * FROM (SELECT " + grouped + " OFFSET 0) t ORDER BY 1", Ordered: true},
	} {
		if outcome := pair.Compare(t, q); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", q.SQL, outcome)
		}
	}
}
