package reference

import (
	"strings"
	"testing"
)

// Each group has one value, so PostgreSQL's totals of floats are exact. cpu * 100 is 56.99999999999999 for 0.57, and
// a mean of 0.57 over the integers of hits is a numeric, of which that is 57.
func testTiesOfFloatsAndOfIntegers(t *testing.T, pair *Pair) {
	var events []Event
	for id := range 100 {
		e := Event{"id": id, "g": 9, "hits": 0}
		if id < 57 {
			e["hits"] = 1
		}
		if id < 5 {
			e["g"], e["cpu"] = id, []float64{0.57, 0.07, 0.29, 0.3, 0.1}[id]
		}
		events = append(events, e)
	}
	pair.Load(t, "loads", "id bigint, g bigint, hits bigint, cpu float8", events)
	uses := []string{"X * 100 >= 57", "X * 100 > 7", "X * 100 > 15", "X * 100 >= 45", "X >= 0.45", "X * 3 = 1.35", "floor(X * 100)", "ceil(X * 100)", "(X * 100)::float8::text"}
	for _, use := range uses {
		for _, statement := range []string{
			"SELECT g, " + strings.ReplaceAll(use, "X", "avg(cpu)") + " FROM loads GROUP BY g",
			"SELECT g, " + strings.ReplaceAll(use, "X", "sum(cpu * 1.5)") + " FROM loads GROUP BY g",
			"SELECT g FROM loads GROUP BY g ORDER BY " + strings.ReplaceAll(use, "X", "max(cpu * 1.5)") + ", g LIMIT 3",
			"SELECT g, " + use + " FROM (SELECT g, avg(cpu) AS x FROM loads GROUP BY g) t",
			"SELECT g, " + use + " FROM (SELECT g, cpu * 1.5 AS x FROM loads ORDER BY id LIMIT 7) t",
			"SELECT " + use + " FROM (SELECT DISTINCT cpu * 1.5 AS x FROM loads) t",
			"SELECT " + use + " FROM (SELECT DISTINCT cpu * 1.5 AS x FROM loads ORDER BY 1 OFFSET 1) t",
			"SELECT g, " + use + " FROM (SELECT g, avg(cpu) OVER (PARTITION BY g) AS x FROM loads) t",
			"SELECT g, " + use + " FROM (SELECT a.g, avg(b.cpu) AS x FROM loads a JOIN loads b USING (id) GROUP BY a.g) t",
			"SELECT g, " + strings.ReplaceAll(use, "X", "(SELECT avg(cpu) FROM loads WHERE g = 0)") + " FROM loads GROUP BY g",
		} {
			if outcome := pair.Compare(t, Query{SQL: statement}); outcome.Verdict != Agrees || len(outcome.Answer.Warnings) > 0 {
				t.Errorf("%s\n\t%s, %v", statement, outcome, outcome.Answer)
			}
		}
	}
	// The terms are -0.3, 0.1 and 0.2, whose float64s add up to 2.8e-17.
	const term = "(CASE WHEN id = 0 THEN -3 ELSE id END) / 10.0"
	for _, use := range []string{"sum(X) > 0", "avg(X) = 0", "ceil(sum(X))", "sum(X) FILTER (WHERE hits = 1) <= 0", "sum((X)::numeric(5, 1)) > 0"} {
		statement := "SELECT " + strings.ReplaceAll(use, "X", term) + " FROM loads WHERE id < 3"
		if outcome := pair.Compare(t, Query{SQL: statement}); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", statement, outcome)
		}
	}
	pair.MustAgree(t, "SELECT sum("+term+") > 0.001, sum("+term+") > -1e-9, (sum("+term+") * 100)::float8::text FROM loads WHERE id < 3")
	// A field with fractions that only chooses or counts rows makes nothing a double precision.
	for _, mean := range []string{"avg(hits)", "avg(CASE WHEN cpu > 9.5 THEN 0 ELSE hits END)", "(sum(hits) + 5 - count(cpu)) / 100.0"} {
		pair.MustAgree(t, "SELECT ("+mean+" * 100)::float8::text, (max(cpu * 1.0) * 100)::float8::text FROM loads")
		pair.MustAgree(t, "SELECT (x * 100)::float8::text, (y * 100)::float8::text FROM (SELECT "+mean+" AS x, max(cpu * 1.0) AS y FROM loads) t")
	}
}
