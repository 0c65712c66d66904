package sql_test

import (
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Queries refuse these since RG6 and RG7, or give other results. A delete in a log matches what it did.
func TestStoredDeletesKeepTheirGaps(t *testing.T) {
	e := event{"n": value.Int(1), "s": value.String("ab"), "day": value.String("2027/01/04"), "flag": value.String("tru"), "span": value.String("1 2:03")}
	for _, where := range []string{
		"n >> 40 IS NULL", "n << 31 IS NULL", "to_hex(-n) IS NULL", "day::date IS NULL", "to_date(day, 'YYYY-MM-DD') IS NULL",
		"s NOT SIMILAR TO '[a:]%'", `substring(s FROM '(\w|\w+).*') = 'a'`, "n = cardinality((ARRAY[1, 2])[1:1][1:1])",
		"flag::bool IS NULL", "span::interval IS NULL", "n = extract(day FROM '2027-01-31 24:00'::date)", `substring(s FROM '(?:a|\w+|.)(.*)') = 'b'`,
		"n * 0.5 * interval '1 month' = interval '15 days'",
	} {
		for d := sql.DialectExact; d <= sql.DialectDecimal; d++ {
			c, err := planner.Condition(d, where, nil)
			if err != nil {
				t.Errorf("dialect %d: %s: %v", d, where, err)
				continue
			}
			var w sql.Warnings
			if !c.Filter.Eval(rowOf(c.Fields, e), &w).Bool() {
				t.Errorf("in dialect %d, %s no longer matches", d, where)
			}
		}
	}
}

// RG6: only an event that is saved after a delete's rehearsal meets it with such values.
func TestADeleteTakesNoEventForWantOfAResult(t *testing.T) {
	e := event{"n": value.Int(1), "s": value.String("ab"), "day": value.String("2027/01/04"), "plain": value.String("2027-01-04"),
		"flag": value.String("tru"), "tags": value.String("[]"), "big": value.String("1e300")}
	for where, want := range map[string]bool{
		"day::date IS NULL":                           false,
		"day::date IS DISTINCT FROM '2027-01-04'":     false,
		"NOT (day::date IS NOT NULL AND n = 1)":       false,
		"n = 1 AND flag::bool IS NOT TRUE":            false,
		"coalesce(n::bigint << 31, 0) = 0":            false,
		"tags <> '{}'":                                false,
		"tags NOT IN ('{}', '{a}')":                   false,
		`substring(s FROM '(\w|\w+).*') = 'a'`:        false,
		"big::numeric * big::numeric IS NULL":         false,
		"day::date IS NULL OR n = 1":                  true,
		"NOT (day::date = '2027-01-04' AND n = 2)":    true,
		"plain::date = '2027-01-04' AND n << 1 = 2":   true,
		"s::date IS NULL AND absent::date IS NULL":    true,
		"tags IN ('{}', '[]')":                        true,
		`substring(s FROM '(a|x)b') = 'a'`:            true,
		"big::numeric * 2 > 1 AND n::numeric / 3 < 1": true,
	} {
		c, err := planner.Condition(sql.DialectTyped, where, nil)
		if err != nil {
			t.Fatal(where, err)
		}
		if got := c.Filter.Eval(rowOf(c.Fields, e), new(sql.Warnings)).Bool(); got != want {
			t.Errorf("%s is %t", where, got)
		}
	}
}

func TestRareFormsAgreeWithPostgreSQL(t *testing.T) {
	e := event{"span": value.String("1 2:03"), "flag": value.String("tru"), "grid": value.String("{{1,2},{3,4}}")}
	for expr, want := range map[string]string{
		"'2027-01-04 24:00'::date::text":                          "2027-01-04",
		"'2027-01-04 23:59:59.999'::timestamp::time(2)::text":     "24:00:00",
		"(interval '-1 month 3 days' * -1234.5)::text":            "102 years 10 mons -3688 days -12:00:00",
		"span::interval::text":                                    "1 day 02:03:00",
		"flag::bool::text":                                        "true",
		"cardinality(grid::int[])::text":                          "4",
		"('[]'::jsonb #- '{a}')::text":                            "[]",
		"substring('ab' FROM '(?:a|\\w+|.)(.*)') || length(span)": "6",
	} {
		plan, err := planAt("SELECT "+expr+" FROM d", testNow)
		if err != nil {
			continue // A refusal would do.
		}
		if got, w := evalColumn(plan, e); got.Str() != want && plan.Refusal(w) == nil {
			t.Errorf("%s is %s, and in PostgreSQL %s", expr, got, want)
		}
	}
}
