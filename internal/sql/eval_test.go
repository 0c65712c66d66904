package sql_test

import (
	"os"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// testNow is 2027-01-04T09:00:00Z.
const testNow = 1799053200 * value.Second

func planAt(text string, now int64, params ...value.Value) (*sql.Plan, error) {
	s, err := parse.Query(text)
	if err != nil {
		return nil, err
	}
	return planner.Plan(s, nil, now, params...)
}

func mustBind(t testing.TB, text string, params ...value.Value) *sql.Plan {
	t.Helper()
	plan, err := planAt(text, testNow, params...)
	if err != nil {
		t.Fatalf("%s: %v", sql.Abbreviate(text), err)
	}
	return plan
}

type event = map[string]value.Value

func rowOf(fields []string, e event) []value.Value {
	row := make([]value.Value, len(fields))
	for i, name := range fields {
		row[i] = e[name]
	}
	return row
}

// evalColumn computes the first column of a plan without aggregates.
func evalColumn(plan *sql.Plan, e event) (value.Value, sql.Warnings) {
	var w sql.Warnings
	row := rowOf(plan.Fields, e)
	keys := make([]value.Value, len(plan.Keys))
	for i, key := range plan.Keys {
		keys[i] = key.Eval(row, &w)
	}
	return plan.Columns[0].Expr.Eval(keys, &w), w
}

// Each line of the file is an expression, a tab, and what PostgreSQL made of it.
func TestAgreesWithPostgreSQL(t *testing.T) {
	text, err := os.ReadFile("testdata/postgres.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		expr, want, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		plan, err := planAt("SELECT "+expr, testNow)
		if err != nil {
			t.Errorf("%s: %v", expr, err)
			continue
		}
		if v, w := evalColumn(plan, nil); string(value.AppendJSON(nil, v)) != want || w != 0 {
			t.Errorf("%s = %s with warnings %b, want %s", expr, value.AppendJSON(nil, v), w, want)
		}
	}
}

func TestOverEvents(t *testing.T) {
	e := event{
		"time": value.Time(testNow + 299*value.Second + 999_999_999),
		"n":    value.Int(200), "s": value.String("200"), "b": value.Bool(true), "half": value.Float(2.5),
		"max": value.Int(1<<63 - 1), "odd": value.Int(1<<53 + 1), "huge": value.Float(0x1p64),
		"http.status": value.Int(404), "userId": value.String("U"), "user": value.String("u"), "group.order": value.Int(3),
		strings.Repeat("a", 200) + "1": value.Int(1), strings.Repeat("a", 200) + "2": value.Int(2),
	}
	check := func(expr, want string, warns bool) {
		t.Helper()
		plan := mustBind(t, "SELECT "+expr+" FROM http e")
		v, w := evalColumn(plan, e)
		if got := string(value.AppendJSON(nil, v)); got != want || (len(plan.Explain(w)) > 0) != warns {
			t.Errorf("%s = %s with warnings %q, want %s", expr, got, plan.Explain(w), want)
		}
	}
	gives := func(expr, want string) { t.Helper(); check(expr, want, false) }

	for _, expr := range []string{
		"s = 200", "s <> 200", "n <> 'x'", "b > 0", "s + 1", "-s", "lower(n)", "n LIKE '2%'", "n ~ '2'", "NOT n", "s AND true",
		"s IN (1, 2)", "s NOT IN (1, 2)", "n IN (1, 'a')", "s BETWEEN 1 AND 300", "abs(b)", "s / 0", "time > s", "date_trunc('day', n)",
		"ln(n - 200)", "sqrt(-n)", "huge ^ 99", `"userId"::int`, "huge::bigint", "ln(0)", "substr(s, 1, -n)", "s ~ (s || '(')",
	} {
		check(expr, "null", true)
	}
	check("coalesce(s + 1, 0)", "0", true)
	check("CASE WHEN s > 1 THEN 1 ELSE 2 END", "2", true)
	check("greatest(s, 0)", "0", true)

	gives("missing + 1", "null")
	gives("missing IN (1, 'a')", "null")
	gives("n IN (1, NULL)", "null")
	gives("n IN (200.0, 'a')", "true")
	gives("n / 0", "null")
	gives("half % 0", "null")
	gives("n / 400", "0.5")
	gives("7 / 2", "3.5")
	gives("max / 7", "1317624576693539401")
	gives("max - 1", "9223372036854775806")
	gives("max + 1", "9223372036854775808")
	gives("-max - 1", "-9223372036854775808")
	gives("max < 9223372036854775808", "true")
	gives("odd > 9007199254740992.0", "true")
	gives("huge = 18446744073709551615", "false")
	gives("huge = 18446744073709551616", "true")
	gives("huge IN (1, 18446744073709551615)", "false")
	gives("half * 2", "5")
	gives("half::int", "2")
	gives("round(half)", "2")
	gives("s::int + 1", "201")
	gives("n || s", `"200200"`)
	gives("coalesce(missing, s, n)", `"200"`)
	check("n IS DISTINCT FROM s", "true", true)
	gives("typeof(s)", `"string"`)
	gives("'ΟΔΟΣ' ILIKE 'οδος'", "true")
	gives("time", `"2027-01-04T09:04:59.999999999Z"`)
	gives("time AT TIME ZONE 'UTC' - now()", `"00:04:59.999999999"`)
	gives("floor(extract(epoch FROM time) / 300) * 300", "1799053200")
	gives(`to_char(time, 'Dy YYYY-MM-DD"T"HH24:MI:SS.MS')`, `"Mon 2027-01-04T09:04:59.999"`)
	gives("time_bucket('300.000s', time)", `"2027-01-04T09:00:00Z"`)

	gives(`http.status + "http.status" + e.http.status + HTTP.Status`, "1616")
	gives(`"userId"`, `"U"`)
	gives(`userId`, "null")
	gives("user", `"u"`)
	gives("group.order /* a /* nested */ comment */ -- and another\n", "3")
	gives(strings.Repeat("A", 200)+`1 + 10 * "`+strings.Repeat("a", 200)+`2"`, "21")
}

func TestSumsStayExactAfterAggregation(t *testing.T) {
	plan := mustBind(t, "SELECT sum(x) + sum(x) FROM d HAVING sum(x) * 2 IN (1, 18446744073709551614)")
	row := []value.Value{value.Int(1<<63 - 1)}
	var w sql.Warnings
	if got := plan.Columns[0].Expr.Eval(row, &w).String(); got != "18446744073709551614" || !plan.Having.Eval(row, &w).Bool() {
		t.Errorf("got %s, HAVING %s", got, plan.Having.Eval(row, &w))
	}
}

func TestWorkOnStringsIsBounded(t *testing.T) {
	e := event{"s": value.String(strings.Repeat("a", 600_000))}
	for _, expr := range []string{"s || s", "repeat(s, 1e15)", "replace(s, 'a', s)", "lpad(s, 1e9)", "regexp_replace(s, '', s, 'g')",
		"s ~ '(a?){999}(c?){999}b'", "s ~ repeat(left(s, 1), 20000)", "s ~ left(s, 999)", "regexp_replace(s, 'a', '', 'g')"} {
		if v, w := evalColumn(mustBind(t, "SELECT "+expr+" FROM d"), e); !v.IsNull() || w != sql.TooLarge {
			t.Errorf("%s gave %d bytes and warnings %b", expr, len(v.Str()), w)
		}
	}
}

const typicalFilter = "SELECT count(*) FROM d WHERE status >= 500 AND (path LIKE '/api/%' OR lower(method) IN ('get', 'put')) AND ms / 1000 > 0.1"

var typicalEvent = event{"status": value.Int(503), "path": value.String("/x"), "method": value.String("get"), "ms": value.Float(270.5)}

func TestEvalDoesNotAllocate(t *testing.T) {
	plan := mustBind(t, typicalFilter)
	row := rowOf(plan.Fields, typicalEvent)
	var w sql.Warnings
	if n := testing.AllocsPerRun(10, func() { plan.Filter.Eval(row, &w) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkEval(b *testing.B) {
	plan := mustBind(b, typicalFilter)
	row := rowOf(plan.Fields, typicalEvent)
	var w sql.Warnings
	for b.Loop() {
		plan.Filter.Eval(row, &w)
	}
}

func BenchmarkArithmetic(b *testing.B) {
	plan := mustBind(b, "SELECT ms / 1000 + status FROM d")
	row := rowOf(plan.Fields, typicalEvent)
	var w sql.Warnings
	for b.Loop() {
		plan.Keys[0].Eval(row, &w)
	}
}

func mustHoldOrBeRefused(t *testing.T, e event, exprs ...string) {
	t.Helper()
	for _, expr := range exprs {
		plan := mustBind(t, "SELECT "+expr+" FROM d")
		if v, w := evalColumn(plan, e); !v.Bool() && plan.Refusal(w) == nil {
			t.Errorf("%s is false, and is not refused", expr)
		}
	}
}

func TestAQueryKeepsOrRefusesDigitsThatCancel(t *testing.T) {
	e := event{"a": value.Int(1<<60 + 513), "b": value.Int(1<<60 + 514), "n": value.Int(1<<52 + 2)}
	mustHoldOrBeRefused(t, e, "b / 1024.0 - a / 1024.0 > 0.0005", "n + 0.5 > 4503599627370498", "abs(b / 1024.0) > abs(a / 1024.0)")
}

func TestAQueryKeepsOrRefusesDigitsThatCancelledEarlier(t *testing.T) {
	mustHoldOrBeRefused(t, event{"a": value.Int(1799020800001), "b": value.Int(1799020800002)}, "(b / 1000.0 - a / 1000.0)::float8 = 0.001")
}

func TestRoundingDecidesNoComparisonWithADouble(t *testing.T) {
	mustHoldOrBeRefused(t, event{"n": value.Int(14), "k": value.Int(14)}, "n / 100.0 * 100 = floor(k)", "k::float8 >= n / 100.0 * 100")
}

func TestRoundingDecidesNoArithmeticWithADouble(t *testing.T) {
	mustHoldOrBeRefused(t, event{"n": value.Int(14), "k": value.Int(14)}, "n / 100.0 * 100 - floor(k) = k - n")
}

func TestTheLargestWholeQuotientsAreExact(t *testing.T) {
	plan := mustBind(t, "SELECT div(x::numeric + 1, 1) - x::numeric FROM d")
	if got, _ := evalColumn(plan, event{"x": value.Float(1.5e308)}); got.String() != "1" {
		t.Errorf("got %v", got)
	}
}

func TestRoundingDecidesNoRemainder(t *testing.T) {
	e := event{sql.TimeField: value.Time(testNow), "n": value.Int(10)}
	for _, where := range []string{"n % coalesce(step, 0.1) = 0", "n % least(n, 0.1) < 0.05", "trunc(10.1 % n, 1) > 0"} {
		mustHoldOrBeRefused(t, e, where)
		if c, err := planner.Condition(sql.CurrentDialect, where, nil); err == nil {
			if matches, _ := matchesEvent(c, e); !matches {
				t.Errorf("a delete of %s is accepted, and does not match", where)
			}
		}
	}
}
