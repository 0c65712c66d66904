package sql_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

func TestTimeRangeIsSplitOut(t *testing.T) {
	const first, last, hour = math.MinInt64, math.MaxInt64, value.Hour
	check := func(where string, want sql.Range, filter string) {
		t.Helper()
		plan := mustBind(t, "SELECT count(*) FROM d WHERE "+where, value.String("2027-01-04T09:00:00Z"))
		got := ""
		if plan.Filter != nil {
			got = plan.Filter.String()
		}
		if plan.Range != want && !(plan.Range.Empty() && want.Empty()) || got != filter && filter != "?" {
			t.Errorf("%s: range %v and filter %s, want %v and %s", where, plan.Range, got, want, filter)
		}
	}
	check("time > now() - interval '1 hour'", sql.Range{Min: testNow - hour + 1, Max: last}, "")
	check("now() - '1h'::interval <= time AND time < now() AND a = 1", sql.Range{Min: testNow - hour, Max: testNow - 1}, `("a" = 1)`)
	check("time BETWEEN '2027-01-04T08:00:00Z' AND '2027-01-04T10:00:00+01:00'", sql.Range{Min: testNow - hour, Max: testNow}, "")
	check("time = $1", sql.Range{Min: testNow, Max: testNow}, "")
	check("NOT (time < now() OR a > 1)", sql.Range{Min: testNow, Max: last}, `("a" <= 1)`)
	check("now() - time < interval '1 hour'", sql.Range{Min: testNow - hour + 1, Max: last}, "")
	check("time + interval '1 hour' <= now()", sql.Range{Min: first, Max: testNow - hour}, "")
	check("time::date = current_date", sql.Range{Min: testNow - 9*hour, Max: testNow + 15*hour - 1}, "")
	check("date_trunc('hour', time) = now() + interval '1 second'", sql.NoTime, "")
	check("time < '9999-12-31' AND time > '-infinity'", sql.AllTime, "")
	check("time > 'infinity'", sql.NoTime, "")
	check("time > NULL", sql.NoTime, "")
	check("1 = 2", sql.NoTime, "")
	check("1 = 1", sql.AllTime, "")
	check("time <> now()", sql.AllTime, "?")
	check("time > now() OR a = 1", sql.AllTime, "?")
	check("time = now() OR time = now() - interval '1h' AND a", sql.Range{Min: testNow - hour, Max: testNow}, "?")
}

func TestFingerprint(t *testing.T) {
	// Queries in one group share a fingerprint, and no two groups do.
	groups := [][]string{{
		"SELECT s, count(*) FROM d WHERE time > now() - interval '5m' AND a > 1 GROUP BY s",
		"select count(1) * 2 as n, S from other where 1 < a and time between '2027-01-01' and '2027-01-02' group by 2 having n > 3 order by n limit 5",
	}, {
		"SELECT count(*) FROM d GROUP BY date_trunc('minute', time)",
		"SELECT count(time) FROM d GROUP BY date_bin('60 s', time, '2001-01-01')",
		"SELECT count(*) FROM d GROUP BY date_bin('1m', time, now())",
	},
		{"SELECT s, count(*) FROM d WHERE a > '1' GROUP BY s"},
		{"SELECT s, count(*) FROM d WHERE a >= 1 GROUP BY s"},
		{`SELECT "S", count(*) FROM d WHERE a > 1 GROUP BY 1`},
		{"SELECT count(a) FROM d"}, {"SELECT count(DISTINCT a) FROM d"}, {"SELECT count(a) FILTER (WHERE b) FROM d"},
		{"SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY a) FROM d"},
		{"SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY a) FROM d"},
		{"SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY a DESC) FROM d"},
		{"SELECT a FROM d"}, {"SELECT DISTINCT a FROM d"}, {"SELECT a FROM d LIMIT 1"}, {"SELECT a FROM d ORDER BY a LIMIT 1"},
		{"SELECT a FROM d ORDER BY a DESC NULLS LAST LIMIT 1"}, {"SELECT a, * FROM d"}, {"SELECT *, a FROM d"},
		{"SELECT a ~ 'x' FROM d"}, {"SELECT a ~* 'x' FROM d"}, {"SELECT a LIKE 'x' FROM d"}, {"SELECT a LIKE 'x' ESCAPE '#' FROM d"},
		// These compute the same, but number their warnings differently.
		{"SELECT count(*) FROM d WHERE a * 2 > b AND a * 2 < c"}, {"SELECT count(*) FROM d WHERE a * 2 > b AND a * 2.0 < c"},
		{"SELECT a IN ('x', 'y', 'z') FROM d"}, {"SELECT a IN ('x'', ''y', 'z') FROM d"},
	}
	seen := map[sql.Fingerprint]string{}
	for _, group := range groups {
		want := mustBind(t, group[0]).Fingerprint
		if other, ok := seen[want]; ok {
			t.Errorf("same fingerprint: %s and %s", other, group[0])
		}
		seen[want] = group[0]
		for _, text := range group {
			if later, _ := planAt(text, testNow+value.Minute); later.Fingerprint != want {
				t.Errorf("different fingerprints: %s and %s", group[0], text)
			}
		}
	}
	text := "SELECT count(*) FILTER (WHERE time > now() - interval '1m') FROM d"
	if later, _ := planAt(text, testNow+1); later.Fingerprint == mustBind(t, text).Fingerprint {
		t.Error("now() in a FILTER is missing from the fingerprint")
	}
}

func TestGrid(t *testing.T) {
	for key, want := range map[string]sql.Grid{
		"date_bin('5 minutes', time, '1970-01-01 00:06')":       {Width: 5 * value.Minute, Origin: value.Minute},
		"date_trunc('week', time)":                              {Width: 7 * value.Day, Origin: 4 * value.Day},
		"date_trunc('month', time)":                             {Width: value.Day, Origin: 0},
		"floor(extract(epoch from time)/300)*300":               {Width: 300 * value.Second, Origin: 0},
		"floor(extract(epoch from time)/0.2)*0.2":               {Width: value.Second / 5, Origin: 0},
		"floor(extract(epoch from time)/2.592e+06)*2.592e+06":   {Width: 30 * value.Day, Origin: 0},
		"extract(epoch from date_trunc('hour', time)) * 1000":   {Width: value.Hour, Origin: 0},
		"extract(dow from time) * 24 + extract(hour from time)": {Width: value.Hour, Origin: 0},
		"time":                        {},
		"extract(epoch from time)":    {},
		"extract(hour from time) + a": {},
		"date_trunc('day', time + interval '2 hours')": {},
	} {
		if got, ok := mustBind(t, "SELECT 1 FROM d GROUP BY "+key).Keys[0].Grid(); got != want || ok != (want.Width > 0) {
			t.Errorf("%s: grid %v, want %v", key, got, want)
		}
	}
}

func TestShape(t *testing.T) {
	check := func(text, want string) {
		t.Helper()
		p := mustBind(t, text)
		var names []string
		for _, c := range p.Columns {
			names = append(names, c.Name)
		}
		if got := fmt.Sprint(names, p.Grouped, p.Keys, p.Aggs, p.OrderBy, p.Offset, p.Limit); got != want {
			t.Errorf("%s\n got %s\nwant %s", text, got, want)
		}
	}
	check("SELECT a / 100 AS class, count(*), count(*) + 1 FROM d GROUP BY class ORDER BY 2 DESC LIMIT 3 OFFSET 1",
		`[class count ?column?] true [canonical_number(("a" / 100))] [min(("a" / 100)) count(*)] [{count(*) true true}] 1 3`)
	check("SELECT lower(a) AS a FROM d GROUP BY a ORDER BY a NULLS FIRST", `[a] true ["a"] [] [{lower("a") false true}] 0 -1`)
	check("SELECT DISTINCT a.b, 1 FROM d LIMIT ALL", `[a.b ?column?] true ["a.b" 1] [] [] 0 -1`)
	check("SELECT * FROM d ORDER BY time DESC FETCH FIRST 5 ROWS ONLY;", `[*] false ["time"] [] [{"time" true true}] 0 5`)
	check("SELECT count(*) + NULL FROM d", `[?column?] true [] [] [] 0 -1`)
	check("SELECT 1 FROM d ORDER BY max(a)", `[?column?] true [] [max("a")] [{max("a") false false}] 0 -1`)
	check("SELECT sum(a) AS a FROM d HAVING a > 1 AND min(a) > 0", `[a] true [] [sum("a") min("a")] [] 0 -1`)

	if got := mustBind(t, "SELECT b + NULL FROM d WHERE time > now() AND (true OR a) ORDER BY b").Named; !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("named %q", got)
	}
}

func TestRefusals(t *testing.T) {
	nested := func(open, core, shut string, n int) string {
		return "SELECT " + strings.Repeat(open, n) + core + strings.Repeat(shut, n) + " FROM d"
	}
	for text, want := range map[string]string{
		"":                                               "one statement",
		"SELECT 1; SELECT 2":                             "one statement",
		"SELEC 1":                                        "syntax error",
		"SELECT 'a":                                      "unterminated",
		"SELECT 1\x00, 2":                                "NUL",
		"SELECT E'\\xff'":                                "invalid",
		"DROP TABLE d":                                   "only SELECT",
		"SELECT":                                         "empty",
		"SELECT a":                                       "FROM",
		"SELECT *":                                       "*",
		"SELECT $1":                                      "$1",
		"SELECT $4294967297":                             "parameters",
		"SELECT 1e999":                                   "valid number",
		"SELECT 'x'::int":                                "valid number",
		"SELECT '3000-01-01'::timestamp":                 "out of range",
		"SELECT 1 UNION SELECT 2":                        "UNION",
		"WITH x AS (SELECT 1) SELECT 1":                  "WITH",
		"SELECT 1 INTO x":                                "INTO",
		"SELECT 1 FROM a, b":                             "joins",
		"SELECT 1 FROM a JOIN b ON true":                 "joins",
		"SELECT 1 FROM other.d":                          "schema",
		"SELECT 1 FROM d TABLESAMPLE system (1)":         "one dataset",
		"SELECT 1 FROM d FOR UPDATE":                     "FOR UPDATE",
		"SELECT 1 FROM d WHERE a IN (SELECT 1)":          "subqueries",
		"SELECT DISTINCT ON (a) a FROM d":                "DISTINCT ON",
		"SELECT DISTINCT a FROM d ORDER BY b":            "DISTINCT",
		"SELECT count(*) OVER () FROM d":                 "window",
		"SELECT a FROM d GROUP BY ROLLUP (a)":            "ROLLUP",
		"SELECT a, count(*) FROM d":                      "GROUP BY",
		"SELECT a FROM d GROUP BY a ORDER BY b":          "GROUP BY",
		"SELECT * FROM d GROUP BY a":                     "*",
		"SELECT count(*) FROM d GROUP BY 1":              "aggregates",
		"SELECT a FROM d ORDER BY 2":                     "position",
		"SELECT a FROM d ORDER BY 'a'":                   "position",
		"SELECT a x, b x FROM d ORDER BY x":              "ambiguous",
		"SELECT 1 FROM d WHERE sum(a) > 1":               "WHERE",
		"SELECT sum(max(a)) FROM d":                      "another aggregate",
		"SELECT stddev(DISTINCT a) FROM d":               "DISTINCT",
		"SELECT sum(time) FROM d":                        "type number",
		"SELECT sum(*) FROM d":                           "one argument",
		"SELECT approx_percentile(a, 99) FROM d":         "fraction",
		"SELECT percentile_disc(0.5) FROM d":             "WITHIN GROUP",
		"SELECT lower(a) FILTER (WHERE b) FROM d":        "not an aggregate",
		"SELECT nope(a) FROM d":                          "no function nope",
		"SELECT lower(a, a) FROM d":                      "arguments",
		"SELECT a FROM d LIMIT -1":                       "LIMIT",
		"SELECT a FROM d LIMIT a":                        "LIMIT",
		"SELECT a FROM d WHERE 1":                        "boolean",
		"SELECT a FROM d WHERE time > 5":                 "compare",
		"SELECT a FROM d WHERE time > '2027-02-30'":      "valid time",
		"SELECT time - 5 FROM d":                         "no operator",
		"SELECT time AT TIME ZONE 'Europe/Bonn' FROM d":  "time zone",
		"SELECT date_bin('0s', time, 'epoch') FROM d":    "width",
		"SELECT date_bin('1 mon', time, 'epoch') FROM d": "months",
		"SELECT date_trunc('fortnight', time) FROM d":    "unit",
		"SELECT interval '1 parsec'":                     "valid interval",
		`SELECT a ~ '(a)\1' FROM d`:                      "pattern",
		`SELECT a LIKE 'a\' FROM d`:                      "escape",
		`SELECT a COLLATE "de_DE" FROM d`:                "collation",
		"SELECT a @? 'b' FROM d":                         "@?",
		"SELECT to_char(time, 'RM') FROM d":              "code",
		"SELECT a::xml FROM d":                           "xml",

		"SELECT a ~ '" + strings.Repeat("a{1000}", 100) + "' FROM d": "too large",
		"SELECT repeat(repeat('a', 9999), 9999)":                     "too large",
		nested("+-", "a", "", 400_000):                               "in a row",
		nested("(", "a", ")", 100_000):                               "deeply",
		nested("", "a", "+1", 400_000):                               "too complex",
		nested("", "a", "+1", 4000):                                  "deeply",
		nested("NOT ", "a", "", 4000):                                "deeply",
		nested("", "a", "::b", 4000):                                 "casting",
		nested("", "1", " UNION SELECT 1", 2000):                     "UNION",
		nested("(", "a", " BETWEEN b AND c)", 60):                    "too large",
		nested("", "a", " ", parse.MaxTextBytes):                     "longer",
	} {
		var refusal *sql.Error
		if _, err := planAt(text, testNow); !errors.As(err, &refusal) || !strings.Contains(refusal.Message, want) {
			t.Errorf("%q: got %v, want an error about %q", sql.Abbreviate(text), err, want)
		}
	}
}

func TestLongListsAreAccepted(t *testing.T) {
	var ids []string
	for i := range 50_000 {
		ids = append(ids, fmt.Sprint(-i))
	}
	mustBind(t, "SELECT count(*) FROM d WHERE id IN ("+strings.Join(ids, ", ")+")")
	mustBind(t, "SELECT count(*) FROM d WHERE id = "+strings.Join(ids[:1000], " OR id = "))
}

func TestCondition(t *testing.T) {
	c, err := planner.Condition(sql.CurrentDialect, "time < '2027-01-04T09:00:00Z' -- old", nil)
	if err != nil {
		t.Fatal(err)
	}
	if r, ok := c.Covered(); !ok || r != (sql.Range{Min: math.MinInt64, Max: testNow - 1}) {
		t.Errorf("covers %v, %v", r, ok)
	}
	c, err = planner.Condition(sql.CurrentDialect, "user_id = 'u7' AND time < '2027-01-04'", nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := c.Covered(); ok || !slices.Equal(c.Fields, []string{"user_id"}) {
		t.Errorf("a filter on %q covers a range", c.Fields)
	}
	for _, text := range []string{"", "time < now()", "time < current_date", "true OR time < now()", "time < 'now'", "count(*) > 1", "a = $1", "1",
		"a LIMIT 1", "a LIMIT ALL", "a OFFSET 1", "a ORDER BY a", "a GROUP BY a", "a HAVING b", "a; SELECT 1", "a UNION SELECT", "a\x00 AND b", "a) OR (b"} {
		if _, err := planner.Condition(sql.CurrentDialect, text, nil); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

const typicalPanel = `SELECT date_bin('1 minute', time, '1970-01-01') AS t, service, count(*) FILTER (WHERE status >= 500) / count(*), avg(duration_ms)
FROM requests WHERE time > now() - interval '1 hour' AND region = 'eu-west-1' GROUP BY 1, 2 ORDER BY 1, 3 DESC LIMIT 1000`

func BenchmarkParse(b *testing.B) {
	for b.Loop() {
		if _, err := parse.Query(typicalPanel); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkBind(b *testing.B) {
	s, _ := parse.Query(typicalPanel)
	for b.Loop() {
		if _, err := planner.Plan(s, nil, testNow); err != nil {
			b.Fatal(err)
		}
	}
}

// Rounding is checked by the operands' types, so these may give other results or refusals.
func TestQuotientsOfOtherTypesShareNoResults(t *testing.T) {
	seen := map[sql.Fingerprint]string{}
	for _, divisor := range []string{"3", "3.0", "3.00000000"} {
		plan := mustBind(t, "SELECT sum(b / "+divisor+" - a / "+divisor+") FROM d")
		if other, isShared := seen[plan.Fingerprint]; isShared {
			t.Errorf("dividing by %s has the fingerprint of dividing by %s", divisor, other)
		}
		seen[plan.Fingerprint] = divisor
	}
}

func TestAMalformedPlanIsNoticed(t *testing.T) {
	for name, spoil := range map[string]func(*sql.Plan){
		"a field is gone":       func(p *sql.Plan) { p.Fields = p.Fields[:1]; p.AssertWellFormed() },
		"an aggregate is gone":  func(p *sql.Plan) { p.Aggs = nil; p.AssertWellFormed() },
		"a list has a field":    func(p *sql.Plan) { p.Filter.Args[1] = p.Filter.Args[0]; p.Filter.AssertWellFormed() },
		"an operand is missing": func(p *sql.Plan) { p.Having.Args = p.Having.Args[:1]; p.Having.AssertWellFormed() },
	} {
		t.Run(name, func(t *testing.T) {
			plan := mustBind(t, "SELECT k, sum(x) FROM d WHERE a IN (1, 2) GROUP BY 1 HAVING sum(x) > 1")
			defer func() {
				if got, _ := recover().(string); !strings.HasPrefix(got, "sql: ") {
					t.Errorf("got %q", got)
				}
			}()
			spoil(plan)
		})
	}
}
