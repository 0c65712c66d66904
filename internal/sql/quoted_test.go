package sql_test

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

var typedEvent = event{
	"time": value.Time(testNow + 90*value.Second),
	"n":    value.Int(200), "s": value.String("200"), "b": value.Bool(true), "half": value.Float(2.5), "minus": value.Int(-7),
	"odd": value.Int(1<<53 + 1), "lines": value.String("panic:\nin db"),
	"started": value.String("2027-01-04T10:00:30+01:00"), "day": value.String("2027-01-04"),
}

// checkExpressions takes each expression's value as JSON, followed by part of a warning if there is one.
func checkExpressions(t *testing.T, cases map[string]string, params ...value.Value) {
	t.Helper()
	for expr, want := range cases {
		want, warning, warns := strings.Cut(want, " ! ")
		plan := mustBind(t, "SELECT "+expr+" FROM d", params...)
		v, w := evalColumn(plan, typedEvent)
		warnings := strings.Join(plan.Explain(w), "\n")
		if got := string(value.AppendJSON(nil, v)); got != want || warns != (warnings != "") || !strings.Contains(warnings, warning) {
			t.Errorf("%s = %s with warnings %q, want %s and %q", expr, got, warnings, want, warning)
		}
	}
}

func TestAQuotedLiteralTakesTheTypeBesideIt(t *testing.T) {
	const null = "null ! wrong type"
	checkExpressions(t, map[string]string{
		"n = '200'": "true", "s = '200'": "true", "'200' = n": "true", "n <> '200'": "false", "n = '2e2'": "true", "s = '2e2'": "false",
		"n >= '30'": "true", "s >= '30'": "false ! written as text", "half < '2.75'": "true", "missing = '200'": "null",
		"odd = '9007199254740993'": "true", "odd = '9007199254740992'": "false", "odd = '9007199254740993.0'": "true",
		"n < '99999999999999999999'": "true",
		"b = 'TRUE'":                 "true", "b = 't'": "true", "b <> 'F'": "true", "(n > 1) = 'true'": "true",
		"n = ' 200'": null, "n = '0200'": null, "n = '+200'": null, "n = '200.'": null, "n <> ''": null, "n < '1e999'": null,
		"b = 'yes'": null, "b = '1'": null, "n = 't'": null, "length(s) = 'x'": null, "NOT (length(s) = 'x')": null,
		"n = '200'::text": null, "s = 200": null, "n = lower('200')": null,

		"n IN ('503', '200')": "true", "s IN ('503', '200')": "true", "n NOT IN ('503', '504')": "true", "n IN ('200')": "true",
		"n IN ('x', '200')": "true", "n IN ('x', '503')": null, "s IN ('503', 200)": null, "n IN ('503', NULL)": "null",
		"n IN ('503', '200'::text)": null, "n = ANY (ARRAY['200', '1'])": "true", "n = ANY (ARRAY['200', '1']::text[])": null,
		"'200' IN (half, n)": "true", "length(s) IN ('3', 'x')": "true",
		"n BETWEEN '30' AND '1000'": "true", "n NOT BETWEEN '30' AND '1000'": "false",
		"CASE n WHEN '200' THEN 'ok' END": `"ok"`, "nullif(n, '200')": "null", "nullif(n, '1')": "200",
		"n IS DISTINCT FROM '200'": "false", "'200' IS NOT DISTINCT FROM n": "true", "missing IS DISTINCT FROM '200'": "true",
		"n IS DISTINCT FROM 'x'": "true ! wrong type",

		"n + '1'": "201", "'1000' / n": "5", "n % '3'": "2", "n + 'x'": null, "n * ' 2'": null, "s + '1'": null,

		"coalesce(missing, '0')": `"0"`, "coalesce(missing::int, '0')": "0", "coalesce(missing::bool, 'f')": "false",
		"CASE WHEN b THEN '1' ELSE 2 END": "1", "CASE WHEN b THEN '1' ELSE n END": `"1"`, "CASE WHEN b THEN '1' END": `"1"`,
		"CASE WHEN b THEN 'x' ELSE 2 END": `"x"`, "coalesce(missing, '200') = 200": null, "n LIKE '200'": null,
	})
	checkExpressions(t, map[string]string{"n = $1": "true", "s = $1": "true", "n + $1": "400", "n = $1::text": null, "s = $2": null},
		value.String("200"), value.Int(200))
}

func TestPlansThatReadALiteralDifferentlyShareNoResults(t *testing.T) {
	seen := map[sql.Fingerprint]string{}
	for _, where := range []string{"n = '200'", "n = '200'::text", "n = 200", "n = '200.0'", "n <> '200'", "n IS NOT DISTINCT FROM '200'",
		"n IN ('1', '2')", "n IN ('1', '2'::text)", "n IN ('1'::text, '2'::text)", "n IN ('1', 2)", "n::int / 2 > 1", "n::int / 2.0 > 1"} {
		fingerprint := mustBind(t, "SELECT count(*) FROM d WHERE "+where).Fingerprint
		if other, ok := seen[fingerprint]; ok {
			t.Errorf("%s and %s have one fingerprint", where, other)
		}
		seen[fingerprint] = where
	}
}

func TestDivisionTruncatesBetweenIntegerCasts(t *testing.T) {
	checkExpressions(t, map[string]string{
		"(n::int / 60) * 60": "180", "minus::bigint / 2": "-3", "-minus::int / 2": "3", "1000 / half::int": "500", "7::int / 2": "3",
		"(n::int + 1) % 100 / 2": "0", "n::int / (7 / 2)": "57", "n::int / '60'": "3", "n::int / $1": "3", "n::int / 0": "null",
		"odd::bigint / 2": "4503599627370496", "(extract(epoch FROM time)::int / 60) * 60": "1799053260",
		"n / 80": "2.5", "7 / 2": "3.5", "n::int / 80.0": "2.5", "n::int / 8e1": "2.5", "n::numeric / 80": "2.5", "minus::int / half": "-2.8",
		"abs(n::int) / 80": "2.5", "(n::int * 1.0) / 80": "2.5",

		"n / 80 > 2": "true", "n / 80.0 = 2.5": "true", "floor(n / 80) = 2": "true", "n::int / 80 = 2": "true", "div(n, 80) = 2": "true",
	}, value.Int(60))
	for text, refused := range map[string]bool{
		"SELECT n / 80 = 2 FROM d": true, "SELECT n / 80 IN (2, 3) FROM d": true, "SELECT (n / 80) * 80 <> 160 FROM d": true,
		"SELECT CASE n / 80 WHEN 2 THEN 1 END FROM d": true, "SELECT DISTINCT date_trunc('day', to_timestamp(n / 1000)) FROM d": false,
		"SELECT n / 100, count(*) FROM d GROUP BY 1": true, "SELECT DISTINCT to_timestamp(n / 60 * 60) FROM d": true,
		"SELECT s FROM d GROUP BY s HAVING count(*) / 2 = 1": true, "SELECT n / 100 FROM d": false, "SELECT avg(n / 100) FROM d": false,
		"SELECT floor(extract(epoch FROM time) / 60) * 60 FROM d GROUP BY 1": false, "SELECT n / 100 > 1 FROM d GROUP BY 1": false,
	} {
		statement, err := parse.Query(text)
		if err != nil {
			t.Fatal(err)
		}
		plan, err := planner.Plan(statement, nil, testNow)
		if err == nil {
			err = plan.BadKey
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "div(x, y)") {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

func TestADotMatchesANewline(t *testing.T) {
	checkExpressions(t, map[string]string{
		"lines ~ 'panic.*db'": "true", "lines ~* 'PANIC.*DB'": "true", "lines !~ ':.in'": "false", "lines ~ '(?-s)panic.*db'": "false",
		"lines ~ '^in'": "false", "substring(lines FROM ':.(..)')": `"in"`, "regexp_replace(lines, ':.*', '')": `"panic"`,
		"lines ~ ('panic.*' || right(lines, 2))": "true", "lines ~ '" + addresses(20) + "|:.in'": "true",
	})
}

func TestAStringIsATimeBesideOne(t *testing.T) {
	const null = "null ! wrong type"
	checkExpressions(t, map[string]string{
		"started < time": "true", "started > now()": "true", "started = now() + interval '30 s'": "true",
		"started BETWEEN now() AND time": "true", "started IN (now(), time - interval '1 minute')": "true",
		"started < timestamptz '2027-01-04T09:30:00Z'": "true", "upper(started) < time": "true",
		"time - started": `"00:01:00"`, "started - now()": `"00:00:30"`, "started + interval '1 hour'": `"2027-01-04T10:00:30Z"`,
		"started - '1 hour'": `"2027-01-04T08:00:30Z"`, "started - '2027-01-04T09:00:00Z'": `"00:00:30"`,
		"date_trunc('minute', started)": `"2027-01-04T09:00:00Z"`, "extract(hour FROM started)": "9", "to_char(started, 'HH24:MI')": `"09:00"`,
		"date_bin('7 s', started, now())": `"2027-01-04T09:00:28Z"`, "coalesce(started, time)": `"2027-01-04T09:00:30Z"`,
		"least(started, time)": `"2027-01-04T09:00:30Z"`, "missing < time": "null",
		"'2016-12-31t23:59:60z'::text + interval '0'": `"2017-01-01T00:00:00Z"`,
		"day < time": null, "s < time": null, "n < time": null, "date_trunc('day', day)": null, "day + interval '1 day'": null,

		"started > '2027-01-04T08:00:00Z'": "true", "started = '2027-01-04T09:00:30Z'": "true",
		"started > '2027-01-04T09:30:00Z'": "false", "started::text > '2027-01-04T09:30:00Z'": "true ! ::timestamptz",
		"started < '2027-01-04 09:01'": "true", "started::text = '2027-01-04T09:00:30Z'": "false", "day >= '2027-01-04 00:00'": "true",
	})
}

func TestCastParams(t *testing.T) {
	got, err := parse.CastParams("SELECT '$1', $1, $2 /* $1 */ FROM d WHERE a=$1", []string{"text", ""})
	if want := "SELECT '$1', ($1::text), $2 /* $1 */ FROM d WHERE a=($1::text)"; got != want || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
}
