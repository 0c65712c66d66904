package reference

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

const longColumns = "id bigint, big bigint, next bigint, small bigint, price float8, digits text"

var longEvents = []Event{
	{"id": 1, "big": 1<<53 + 1, "next": 1 << 53, "small": 3, "price": 2.5, "digits": "0.10000000000000000001"},
	{"id": 2, "big": 1 << 53, "next": 1<<53 + 1, "small": 2, "price": 0.25, "digits": "0.1"},
	{"id": 3, "big": 1<<60 + 513, "next": 1<<60 + 514, "small": 7, "price": -1.5, "digits": "1e-400"},
	{"id": 4, "big": -1<<60 - 1, "next": -1 << 60, "small": -2, "digits": "1152921504606846976.5"},
	{"id": 5, "big": 1<<52 + 2, "next": 1<<52 + 3, "small": 1<<24 + 1, "price": 0.5, "digits": "0"},
	{"id": 6, "big": 7, "next": 8, "small": 1, "price": 7.5, "digits": "-0.10000000000000000001"},
	{"id": 7},
}

// testDeletesOfLateEvents evaluates conditions as the nodes do for events that were saved after the delete had been checked.
func testDeletesOfLateEvents(t *testing.T, pair *Pair) {
	for _, where := range []string{
		"big + 0.5 > big", "big - 0.5 < big", "NOT big + 0.5 > next", "big + 0.5 BETWEEN big AND next", "big * 1.5 > next * 1.5",
		"big / 2.0 = next / 2.0", "big / 2.0 < next / 2.0", "big / 4.0 * 4 = big", "big / 2.0 IN (4503599627370496, 1)",
		"big / 2.0 NOT IN (4503599627370496, 1, NULL)", "big / 2.0 IS DISTINCT FROM 4503599627370496", "big / (small - 3.0 + 0.5) > next * 2",
		"floor(big / 2.0) * 2 = big", "ceil(big / 2.0) * 2 > big", "round(big / 2.0) * 2 > big", "trunc(big / 2.0) * 2 < big",
		"round(big + 0.25, 1) > big", "trunc(big + 0.25, -1) < big", "(big / 2.0)::bigint * 2 > big", "(big + 0.5)::bigint % 2 = 0",
		"abs(big + 0.5) > abs(big)", "sign(big + 0.5 - big) = 1", "-(big + 0.5) < -big", "div(big + 0.5, 0.5) % 2 = 1", "(big + 0.5) % 2 > 1",
		"greatest(big + 0.5, big) > big", "least(big - 0.5, big, NULL) < big", "coalesce(big + 0.5, next, 1) > coalesce(big, 0)",
		"CASE WHEN big + 0.5 > next THEN big - 0.5 ELSE next - 0.5 END < big", "coalesce(big / 2.0, small) = '4503599627370496'",
		"nullif(big + 0.5, big) IS NULL", "big::numeric * big - 1 < big::numeric * big", "big::numeric(30, 2)::text LIKE '%3.00'",
		"(big::numeric(30, 1) + 0.5)::text LIKE '%.5'", "digits::numeric = 0.1", "digits::numeric > 0", "digits::numeric + big > big",
		"floor(digits::numeric) = digits::numeric", "big / 2.0 + price > big / 2.0", "(big + 0.5 - big)::float8 = 0.5", "(big + 0.5 - big) * price > 1",
		"big / 3.0 * 3 > big", "big / 7.0 * 7 < big", "floor(big / 1e18 * 1e18) = big", "(big * 0.25) / 3 * 3 > big * 0.25", "digits::numeric / 3 * 3 < digits::numeric",
	} {
		condition, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err == nil {
			err = bind.CheckCost(condition)
		}
		if err != nil {
			t.Errorf("%s: %v", where, err)
			continue
		}
		var got, want []string
		for _, e := range longEvents {
			if condition.Filter.Eval(rowOf(condition.Fields, e), new(sql.Warnings)).Bool() {
				got = append(got, fmt.Sprint(e["id"]))
			}
		}
		theirs := pair.askPostgres(t, "SELECT id FROM longs WHERE "+where+" ORDER BY id")
		for _, row := range theirs.Rows {
			want = append(want, string(row[0]))
		}
		if theirs.Err != nil || !slices.Equal(got, want) {
			t.Errorf("a delete of %s matches %v, and in PostgreSQL %v %v", where, got, want, theirs.Err)
		}
	}
}

// testDeletesThatCancel has conditions that the dry run lets through, so that the cluster applies them to long integers.
func testDeletesThatCancel(t *testing.T, pair *Pair) {
	conditions := []string{"(big + 0.5 - big)::float8 = 0.5", "id = 3 AND next / 1024.0 - big / 1024.0 > 0.0005"}
	for i, outcome := range compareDeletes(t, pair, "cancelling", longColumns, longEvents, conditions) {
		if outcome.Verdict != Agrees {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
	}
}

func rowOf(fields []string, e Event) []value.Value {
	row := make([]value.Value, len(fields))
	for i, name := range fields {
		switch v := e[name].(type) {
		case int:
			row[i] = value.Int(int64(v))
		case float64:
			row[i] = value.Float(v)
		case string:
			row[i] = value.String(v)
		}
	}
	return row
}

func testIntegersBesideFloats(t *testing.T, pair *Pair) {
	conditions := []string{
		"coalesce(big, 0.5::float8) = 9007199254740992", "coalesce(big, price::float8) = 9007199254740993", "coalesce(big, sqrt(4::float8))::bigint % 2 = 1",
		"CASE WHEN id > 0 THEN big ELSE 0::float8 END = next", "greatest(big, 0.5::float8) > least(next, 1e18::float8)", "nullif(big, 1::float8)::bigint = big",
		"coalesce(small, 0::real)::bigint = small", "coalesce(9007199254740993, price::float8)::bigint = big",
		"big = big::float8", "big::float8 < next", "big::float8 IS DISTINCT FROM next", "big::float8 BETWEEN next AND next", "floor(big) = 9007199254740993",
		"big::float8 IN (9007199254740993, 1)", "big IN (9007199254740992::float8, 1)", "big IN (9007199254740993, 0.5::float8)",
		"CASE big::float8 WHEN next THEN true END", "(big::float8 + 1)::bigint % 2 = 1", "big - next::float8 = 0", "(big::float8 * 3)::bigint % 4 = 2",
		"coalesce(big, 0.5) = 9007199254740993", "greatest(big, 0.5) > next", "big % 2.5 = 0.5",
	}
	for i, outcome := range compareDeletes(t, pair, "long_copies", longColumns, longEvents, conditions) {
		if outcome.Verdict != Agrees {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
	}
	var statements []string
	for _, where := range conditions {
		statements = append(statements, "SELECT id FROM longs WHERE "+where)
	}
	statements = append(statements,
		"SELECT count(DISTINCT coalesce(big, 0.5::float8)) FROM longs",
		"SELECT count(*) FROM longs GROUP BY greatest(big, 0.5::float8)",
		"SELECT coalesce(max(big), avg(price::float8))::bigint FROM longs",
		"SELECT (ARRAY[big, 0.5::float8])[1]::bigint FROM longs",
		"SELECT count(*) FROM (SELECT big FROM longs UNION SELECT 0.5::float8) u",
		"SELECT count(*) FROM (SELECT big FROM longs INTERSECT SELECT next::float8 FROM longs) u",
		"SELECT count(DISTINCT x) FROM (VALUES (9007199254740993), (9007199254740992), (0.5::float8)) v (x)",
		"SELECT id FROM longs WHERE big IN (SELECT next::float8 FROM longs)",
		"SELECT id FROM longs WHERE big::float8 NOT IN (SELECT next FROM longs WHERE id < 4)",
		"SELECT id FROM longs a WHERE EXISTS (SELECT FROM longs b WHERE b.next::float8 = a.big)",
		"SELECT id FROM longs WHERE big = (SELECT max(next)::float8 FROM longs)",
		"SELECT a.id, b.id FROM (SELECT id, next::float8 AS f FROM longs ORDER BY id LIMIT 3) a LEFT JOIN longs b ON b.big <= a.f",
		"SELECT id FROM longs WHERE big = ANY (ARRAY[9007199254740992::float8, 1])",
		"SELECT a.id, b.id FROM longs a JOIN (SELECT id, next::float8 AS f FROM longs) b ON a.big = b.f",
		"SELECT id, lag(big, 1, 0.5::float8) OVER (ORDER BY id)::bigint FROM longs",
	)
	for _, statement := range statements {
		pair.MustAgree(t, statement)
		pair.MustAgree(t, strings.ReplaceAll(statement, "FROM longs WHERE", "FROM (SELECT * FROM longs ORDER BY id LIMIT 100) t WHERE"))
	}
	for _, where := range []string{"id = 3 AND big / 1024.0 < next / 1024.0", "id = 5 AND big + 0.5 > big"} {
		for _, from := range []string{"longs", "(SELECT * FROM longs ORDER BY id LIMIT 100) t"} {
			pair.MustAgree(t, "SELECT id FROM "+from+" WHERE "+where)
		}
	}
	pair.MustAgree(t, "SELECT id FROM longs WHERE id = 3 AND big / 1024.0 = (next - 1) / 1024.0")
	// Fields have no declared type. By the contract each value keeps its own, and integers are exact.
	for ours, theirs := range map[string]string{"coalesce(big, price)": "big", "greatest(big, price - 10)": "greatest(big, price::numeric - 10)"} {
		q := Query{SQL: "SELECT " + ours + " FROM longs", Postgres: "SELECT " + theirs + " FROM longs"}
		if outcome := pair.Compare(t, q); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", q.SQL, outcome)
		}
	}
}
