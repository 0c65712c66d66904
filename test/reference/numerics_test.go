package reference

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"
)

// pastFloat64 depend on digits or places that a float64 does not have.
var pastFloat64 = []string{
	"SELECT floor(100 * (n * 0 + 1) * 0.29) FROM e",
	"SELECT id FROM e WHERE n * 0.1 > 0.3",
	"SELECT id FROM e WHERE n * 0.1 IN (0.3, 0.7)",
	"SELECT avg(id)::text FROM e",
	"SELECT x::text FROM generate_series(1, 2, 0.5) x",
	"SELECT x::text FROM generate_series(1.0, 2, 0.25) x",
	"SELECT sum(x::float8::numeric)::text FROM (VALUES (1.5), (2.5)) v (x)",
	"SELECT padded::numeric::text FROM unusual",
	`SELECT ('{"a": 1.50}'::jsonb->'a')::numeric::text`,
	"SELECT 0.12345678901234567890123::text",
	"SELECT 1.00000000000000000001 > 1",
	"SELECT '1.00000000000000000001'::numeric > 1",
	"SELECT digits::numeric > 0.1 FROM unusual",
	"SELECT (body::jsonb->'long')::numeric > 0.1 FROM unusual",
	"SELECT huge::numeric + 0.5 > huge FROM unusual",
	"SELECT floor(huge::numeric / 10) FROM unusual",
	"SELECT floor(huge / 10.0) FROM unusual",
	"SELECT round(2 / 3.0, 18)::text",
	"SELECT to_char(1 / 3.0, '0.99999999999999999999')",
	"SELECT floor(1 / 3.0 * 3)",
	"SELECT 1e15 + 0.001 - 1e15",
	"SELECT 1e20 + 1 > 1e20",
	"SELECT 1e23 = 99999999999999991611392",
	"SELECT huge + 0.5 > huge FROM unusual",
	"SELECT sum(extract(epoch FROM time))::text FROM e",
	"SELECT stddev(n * 100000007) FROM (VALUES (1), (2), (4)) v (n)",
	"SELECT avg(huge) FROM unusual",
	"SELECT avg(huge) OVER () FROM unusual",
	"SELECT to_jsonb(1 / 3.0)::text",
	"SELECT count(DISTINCT ns / 1e9) FROM (VALUES (1799020800000000513), (1799020800000000514), (1799020800000000914)) v (ns)",
}

const wholeColumns = "id bigint, time timestamptz, g bigint, a bigint, b bigint, k bigint"

// wholeEvents have integers of every length. b and k are positive.
func (r random) wholeEvents(firstID int) (events []Event) {
	anyLength := func() int64 { return 1 + r.Int64N(int64(math.Pow10(1+r.IntN(18)))) }
	for id := range 40 {
		at := time.Now().Add(-time.Duration(r.Int64N(int64(time.Minute)))).UTC().Truncate(time.Microsecond)
		events = append(events, Event{"id": firstID + id, "time": at.Format(time.RFC3339Nano), "g": r.IntN(4),
			"a": anyLength() * pick[int64](r, 1, 1, 1, -1, 0), "b": anyLength(), "k": 1 + r.IntN(12)})
	}
	return events
}

// numeric writes an expression of that type.
func (r random) numeric(depth int) string {
	if depth <= 0 {
		return pick(r, "a::numeric", "(a / 3.0)", "(b * 0.001)", "(a * 1.0 / b)", "(k / 7.0)", "(b / 1e9)", "(k * 1.50)", "(k + 0.5)", "extract(epoch FROM time)", "(k * 1e-25)")
	}
	x, y := r.numeric(depth-1), pick(r, r.numeric(r.IntN(depth)), r.numeric(0), "3", "0.7", "10000", "1e-7", "123456789012345678901234567890.5")
	positive, small := "nullif(abs("+x+"), 0)", "("+x+" % 20)"
	return pick(r, "("+x+" + "+y+")", "("+x+" - "+y+")", "("+x+" * "+y+")", "("+x+" / nullif("+y+" * 1.0, 0))", "("+y+" / "+positive+")", "("+x+" % nullif("+y+", 0))",
		"div("+y+", "+positive+")", pick(r, "round", "trunc")+"("+x+", "+pick(r, "-2", "0", "3", "25", "k::int")+")", pick(r, "floor", "ceil", "round", "trunc", "abs", "sign", "-")+"("+x+")",
		pick(r, "sqrt", "ln", "log")+"("+positive+")", "log(k + 0.001, "+positive+")", "exp("+small+")",
		"power(nullif("+small+", 0) + 21, "+pick(r, "2", "k - 5", "0.5", "k / 7.0", "-1.25")+")", "("+x+")::float8::numeric", "("+x+")::text::numeric")
}

// numericAggregate has no cast to text where a value is picked by its rank, since PostgreSQL's places then depend on the order of rows.
func (r random) numericAggregate(depth int) string {
	return fmt.Sprintf(pick(r, "sum(%s)::text", "avg(%s)::text", "stddev(%s)::text", "var_pop(%s)::text", "min(%s)", "max(%s)", "sum(DISTINCT %s)", "count(DISTINCT %s)",
		"percentile_disc(0.3) WITHIN GROUP (ORDER BY %s)", "mode() WITHIN GROUP (ORDER BY %s)"), r.numeric(depth))
}

func mustHaveAllDigits(t *testing.T, pair *Pair, statement string) {
	t.Helper()
	outcome := pair.Compare(t, Query{SQL: statement, AllDigits: true})
	if outcome.Verdict != Agrees {
		t.Errorf("%s\n\t%s", statement, outcome)
	}
}

// testNumerics compares as text where it can, so that the places must agree too.
func testNumerics(t *testing.T, pair *Pair, r random) {
	pair.Load(t, "thirds", "id bigint, n bigint, f float8", []Event{{"id": 1, "n": 1, "f": 2.0 / 3}, {"id": 2, "n": 2, "f": 1.0 / 3}, {"id": 3, "n": 4, "f": 0.5}})
	for _, from := range []string{"thirds", "(SELECT * FROM thirds LIMIT 9)"} {
		for _, rest := range []string{"JOIN thirds b ON a.n / 3.0 = b.f", "JOIN thirds b ON a.f * 1.0 = b.n / 3.0", "JOIN thirds b ON a.n / 3.0 >= b.f", "JOIN thirds b ON a.f >= b.n / 3.0",
			"WHERE n / 3.0 IN (SELECT f FROM thirds)", "WHERE f NOT IN (SELECT n / 3.0 FROM thirds)", "WHERE f IN (1 / 3.0, 0.50)"} {
			mustHaveAllDigits(t, pair, "SELECT a.id FROM "+from+" a "+rest)
		}
	}
	pair.Load(t, "wholes", wholeColumns, r.wholeEvents(0))
	for range *compositions {
		depth := r.IntN(4)
		from := " FROM " + pick(r, "wholes", "wholes", "(SELECT * FROM wholes ORDER BY id LIMIT 100) t", "wholes JOIN generate_series(0, 3) s (i) ON i >= g")
		mustHaveAllDigits(t, pair, pick(r,
			"SELECT id, ("+r.numeric(depth)+")::text"+from,
			"SELECT id, ("+r.numeric(depth)+")::text"+from,
			"SELECT g, "+r.numericAggregate(depth)+from+" GROUP BY g",
			"SELECT g, "+r.numericAggregate(depth)+from+" GROUP BY g",
			"SELECT "+r.numeric(depth)+", count(*)"+from+" GROUP BY 1",
			"SELECT id"+from+" WHERE "+r.numeric(depth)+pick(r, " < ", " >= ", " = ")+pick(r, r.numeric(0), "1", "1.5", "0.14285714285714285714"),
			"SELECT id, (avg("+r.numeric(depth)+") OVER (ORDER BY id ROWS 2 PRECEDING))::text FROM wholes",
		))
	}
}

// testNumericsThroughViews repeats statements while events arrive and are deleted, until each has had several answers from a view.
func testNumericsThroughViews(t *testing.T, pair *Pair, r random) {
	const eventsPerRound, answersFromViews, mostRounds = 40, 3, 200
	pair.Load(t, "viewed", wholeColumns, r.wholeEvents(0))
	from := fmt.Sprintf(" FROM viewed WHERE time > '%s' GROUP BY 1", time.Now().Add(-50*time.Second).UTC().Format(time.RFC3339))
	owed := map[string]int{"SELECT k / 7.0, sum(b / 3.0)" + from + " ORDER BY 2 DESC LIMIT 3": answersFromViews}
	for range *compositions / 40 {
		owed["SELECT g, "+r.numericAggregate(r.IntN(2))+from] = answersFromViews
	}
	served := func() float64 { return pair.Cluster.Metric("shardlog_query_view_events_total", `event="served"`) }
	for round := 1; len(owed) > 0 && !t.Failed(); round++ {
		if round > mostRounds {
			t.Fatalf("no view answers %v", owed)
		}
		for statement := range owed {
			before := served()
			mustHaveAllDigits(t, pair, statement)
			if served() > before {
				owed[statement]--
			}
		}
		maps.DeleteFunc(owed, func(_ string, answers int) bool { return answers == 0 })
		pair.Append(t, "viewed", r.wholeEvents(round*eventsPerRound))
		where := fmt.Sprintf("(id + %d) / 3.0 * 3 < id + %[1]d AND k > 9", round)
		pair.Exec(t, "DELETE FROM viewed WHERE "+where)
		if _, err := pair.Client.Delete(t.Context(), "viewed", where, ""); err != nil {
			t.Fatal(err)
		}
		time.Sleep(300 * time.Millisecond) // Views are built in the background.
	}
}
