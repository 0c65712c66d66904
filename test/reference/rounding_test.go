package reference

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

const spanColumns = "id bigint, a bigint, b bigint, k bigint"

// spanEvents has pairs of close numbers: small ones, and times in seconds, milliseconds, microseconds and nanoseconds.
func spanEvents() (events []Event) {
	for _, start := range []int{1, 7, 1799020801, 1799020800001, 1799020800000001, 1<<52 + 2, 1799020800000000513} {
		for _, span := range []int{1, 5000} {
			events = append(events, Event{"id": len(events), "a": start, "b": start + span, "k": len(events)%3 + 1})
		}
	}
	return events
}

func testRoundingErrors(t *testing.T, pair *Pair, r random) {
	events := spanEvents()
	pair.Load(t, "spans", spanColumns, events)
	for _, statement := range []string{
		"SELECT id FROM spans WHERE (b - a) / 1000.0 >= 5", "SELECT id FROM spans WHERE (b - a) / 1e6 > 0.001", "SELECT id, floor((b - a) / 1000.0) FROM spans",
		"SELECT id FROM spans WHERE b / 1000.0 - a / 1000.0 > 2 AND id < 12", "SELECT id FROM spans WHERE 100.0 * k / nullif(b - a, 0) >= 100",
		"SELECT id FROM spans WHERE id >= 8 AND b / 1024.0 - a / 1024.0 > 0.0005", "SELECT sum(b / 1024.0 - a / 1024.0) FROM spans WHERE id >= 8",
		"SELECT id, (b / 1000.0 - a / 1000.0)::float8 FROM spans WHERE id IN (8, 9, 10, 11)",
	} {
		pair.MustAgree(t, statement)
	}

	conditions := []string{
		"b / 1000.0 - a / 1000.0 >= 0.001", "b / 1000.0 - a / 1000.0 IN (0.001, 5)", "b / 1000.0 - a / 1000.0 = '0.001'", "a + 0.0001220703125 > a", "a + 0.5 > 4503599627370498",
		"a / 10.0 + b / 10.0 = 0.3", "floor((b / 1000.0 - a / 1000.0) * 1000) = 1", "abs(a / 1000.0 - b / 1000.0) >= 0.001", "sign(a + 0.0001220703125 - a) = 1",
		"coalesce(b / 1000.0, 0) - a / 1000.0 IS NOT DISTINCT FROM 0.001", "a < 1e13 AND a * 1000 + 0.125 > a * 1000",
	}
	var term func(depth int) string
	term = func(depth int) string {
		if depth == 0 {
			return pick(r, "a", "b", "k", "(b / 1000.0 - a / 1000.0)", "(a / 10.0)", "(b / 10.0)", "(a + 0.125)", "(k / 100.0 * 100)")
		}
		form := pick(r, "(%s + %s)", "(%s - %s)", "(%s - %s)", "greatest(%s, %s)", "(floor(%s) - %s)", "(abs(%s) - ceil(%s))", "(CASE WHEN k > 1 THEN %s ELSE %s END)")
		return fmt.Sprintf(form, term(depth-1), term(r.IntN(depth)))
	}
	for range 40 {
		conditions = append(conditions, term(1+r.IntN(2))+pick(r, " = ", " < ", " >= ")+pick(r, "0", "1", "0.125", "0.001", "b - a"))
	}
	for _, where := range conditions {
		// Each event is asked for by itself, so that one refusal hides no other's wrong answer.
		for id := 0; id < len(events); id += 2 {
			for _, from := range []string{"spans", "(SELECT * FROM spans ORDER BY id LIMIT 100) t"} {
				statement := fmt.Sprintf("SELECT id FROM %s WHERE id = %d AND (%s)", from, id, where)
				if outcome := pair.Compare(t, Query{SQL: statement}); outcome.Verdict == Differs || outcome.Verdict == Warned {
					t.Errorf("%s\n\t%s", statement, outcome)
				}
			}
		}
		condition, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err != nil {
			continue
		}
		var got, want []string
		for _, e := range events {
			if condition.Filter.Eval(rowOf(condition.Fields, e), new(sql.Warnings)).Bool() {
				got = append(got, fmt.Sprint(e["id"]))
			}
		}
		theirs := pair.askPostgres(t, "SELECT id FROM spans WHERE "+where+" ORDER BY id")
		for _, row := range theirs.Rows {
			want = append(want, string(row[0]))
		}
		if theirs.Err == nil && !slices.Equal(got, want) {
			t.Errorf("a delete of %s matches %v, and in PostgreSQL %v", where, got, want)
		}
	}
}
