package sql_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// Each line of this file has a column for each dialect, and then a condition. A
// column has a bit for each event of events.ndjson that the condition matches, or
// says that the dialect refused it. The first column was written by bc6673b.
const (
	dialectTable = "testdata/dialects/matches.tsv"
	refused      = "----"
)

func dialectEvents(t *testing.T) []event {
	text, err := os.ReadFile("testdata/dialects/events.ndjson")
	if err != nil {
		t.Fatal(err)
	}
	var events []event
	for line := range strings.Lines(string(text)) {
		decoder := json.NewDecoder(strings.NewReader(line))
		decoder.UseNumber()
		var fields map[string]any
		if err := decoder.Decode(&fields); err != nil {
			t.Fatal(err)
		}
		e := event{}
		for name, field := range fields {
			switch v := field.(type) {
			case bool:
				e[name] = value.Bool(v)
			case json.Number:
				e[name] = sql.ParseNumber(v.String())
			case string:
				e[name] = value.String(v)
			}
		}
		at, _ := sql.ParseTime(e[sql.TimeField].Str())
		e[sql.TimeField] = value.Time(at.UnixNano())
		events = append(events, e)
	}
	return events
}

func matchesEvent(c *sql.Condition, e event) (bool, sql.Warnings) {
	var w sql.Warnings
	return c.Range.Contains(e[sql.TimeField].Nanos()) && (c.Filter == nil || c.Filter.Eval(rowOf(c.Fields, e), &w).Bool()), w
}

func matchedEvents(d sql.Dialect, where string, events []event) string {
	c, err := planner.Condition(d, where, nil)
	if err != nil {
		return refused
	}
	matched := 0
	for i, e := range events {
		if matches, _ := matchesEvent(c, e); matches {
			matched |= 1 << i
		}
	}
	return fmt.Sprintf("%04x", matched)
}

// If this fails, an upgrade would bring deleted events back, or delete others. Keep
// the old behaviour for the old dialect, as docs/internals/formats.md says. Only while the current
// dialect is unreleased may SHARDLOG_WRITE_DIALECT=1 rewrite its column.
func TestStoredDeletesKeepTheirMeaning(t *testing.T) {
	text, err := os.ReadFile(dialectTable)
	if err != nil {
		t.Fatal(err)
	}
	events, rewrite := dialectEvents(t), os.Getenv("SHARDLOG_WRITE_DIALECT") != ""
	var rewritten strings.Builder
	for line := range strings.Lines(string(text)) {
		columns := strings.SplitN(strings.TrimSuffix(line, "\n"), "\t", int(sql.CurrentDialect)+2)
		where := columns[sql.CurrentDialect+1]
		for d := range sql.CurrentDialect + 1 {
			got := matchedEvents(d, where, events)
			if rewrite && d == sql.CurrentDialect {
				columns[d] = got
			}
			// No log holds what its dialect refused, so that may be accepted later.
			if columns[d] != refused && got != columns[d] {
				t.Errorf("in dialect %d, %s matched the events %s, and now %s", d, where, columns[d], got)
			}
		}
		rewritten.WriteString(strings.Join(columns, "\t") + "\n")
	}
	if rewrite {
		if err := os.WriteFile(dialectTable, []byte(rewritten.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALaterDialectIsNotGuessedAt(t *testing.T) {
	if _, err := planner.Condition(sql.CurrentDialect+1, "a = 1", nil); !errors.Is(err, planner.ErrUnknownDialect) {
		t.Errorf("got %v", err)
	}
}

func addresses(n int) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf("%x.person%d@example.com", i*2654435761%(1<<20), i)
	}
	return strings.Join(list, "|")
}

// The original dialect gave up on each of these, and so must go on doing.
func TestADeleteIsExactHoweverLongTheValue(t *testing.T) {
	e := event{sql.TimeField: value.Time(testNow), "s": value.String(strings.Repeat("a", 1<<20) + " 0.person0@example.com")}
	for _, where := range []string{
		"s ~ '" + addresses(500) + "'",
		"s ~* '" + strings.ToUpper(addresses(500)) + "'",
		"s !~ '(a|b){300}c'",
		"s LIKE '%" + strings.Repeat("a_", 200) + "%.com'",
		"s ILIKE '%" + strings.Repeat("A_", 200) + "%.COM'",
		"length(s || s) > 2000000",
	} {
		for d, want := range map[sql.Dialect]bool{sql.DialectOriginal: false, sql.DialectExact: true, sql.DialectStrict: true, sql.DialectDecimal: true, sql.DialectNumeric: true, sql.DialectTyped: true} {
			c, err := planner.Condition(d, where, nil)
			if err == nil && d == sql.CurrentDialect {
				err = bind.CheckCost(c)
			}
			if err != nil {
				t.Fatalf("%s: %v", sql.Abbreviate(where), err)
			}
			if matches, w := matchesEvent(c, e); matches != want || (w == 0) != want {
				t.Errorf("in dialect %d, %s gave %t with warnings %b", d, sql.Abbreviate(where), matches, w)
			}
		}
	}
}

func TestWhichConditionsANewDeleteMayHave(t *testing.T) {
	check := func(where string) error {
		c, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err != nil {
			return err
		}
		return bind.CheckCost(c)
	}
	many := func(format string) string {
		var terms []string
		for size := 0; size < 16<<10; size += len(terms[len(terms)-1]) + len(" OR ") {
			terms = append(terms, fmt.Sprintf(format, len(terms)))
		}
		return strings.Join(terms, " OR ")
	}
	for _, where := range []string{
		many("lower(s) LIKE '%%_%d%%'"), many("length(s) = %d"), many("s ILIKE '%d%%'"), many(`s ~ '^u%d\d+'`), many("upper(s) = '%d'"),
		"s LIKE '" + strings.Repeat("%_", 8000) + "'", `s ~ '^[\w.+-]{1,64}@(\w+\.)+\w{2,}$'`, "s ~ 'a.{100}b'",
		"a || ':' || b = 'x:y'", "replace(s, '-', '') = 'x'", "trim(s) = ''", "split_part(s, '@', 2) = 'x'", "substring(s FROM '@(.*)') = 'x'",
		"md5(lower(s)) IN ('x', 'y')", "a::int / 100 = 4", "s > timestamptz '2027-01-04'",
	} {
		if err := check(where); err != nil {
			t.Errorf("%s: %v", sql.Abbreviate(where), err)
		}
	}
	for _, where := range []string{
		"s ~ u", "s LIKE u", "repeat(s, 2) = ''", "lpad(s, b) = ''", "replace(s, 'a', 'bb') = ''", "replace(s, 'a', u) = ''",
		"regexp_replace(s, 'a', 'b', 'g') = ''", "translate(s, u, '') = ''", "btrim(s, repeat('a', 2000)) = ''",
		strings.Repeat("translate(", 200) + "s" + strings.Repeat(", 'a', 'b')", 200) + " = ''",
		strings.Repeat("lower(", 200) + "s" + strings.Repeat(")", 200) + " = ''",
		"s" + strings.Repeat(" || s", 100) + " = ''", "substring(s FROM '" + addresses(500) + "') = ''",
		"s ~ '(a?){1000}(b?){1000}(c?){1000}d'", "time > now()", "time > current_date", "a IN (SELECT 1)", "a = random()",
		"time AT TIME ZONE 'Europe/Paris' > '2027-01-04'",
	} {
		if check(where) == nil {
			t.Errorf("%s was accepted", sql.Abbreviate(where))
		}
	}
}

func TestAConditionListsTheTypesThatItExpects(t *testing.T) {
	for where, want := range map[string]string{
		"a = '7'":                             "a: number or string",
		"a IS DISTINCT FROM 't'":              "a: boolean or string",
		"a IN (7, 'x') AND b IS NULL":         "a: number; a: string",
		"'7'::text < coalesce(a, b)":          "a: string; b: string",
		"a + 1 > 2 OR lower(b) = 'x' OR c":    "a: number; b: string; c: boolean",
		"a > timestamptz '2027-01-04'":        "a: string",
		"a + interval '1 hour' > time":        "a: string",
		"a = b":                               "a: b; b: a",
		"a::text = '7' AND b::int = 7":        "",
		"false AND d.a LIKE 'x' AND b = NULL": "a: string",
	} {
		c, err := planner.Condition(sql.CurrentDialect, where, map[string]string{"d.a": "a"})
		if err != nil {
			t.Fatalf("%s: %v", where, err)
		}
		var uses []string
		for _, use := range c.Uses {
			uses = append(uses, use.Field+": "+use.Types.String()+use.Other)
		}
		if got := strings.Join(uses, "; "); got != want || c.Named[0] != "a" {
			t.Errorf("%s names %q and expects %q, want %q", where, c.Named, got, want)
		}
	}
}

func TestADeleteComputesWithAllDigits(t *testing.T) {
	c, err := planner.Condition(sql.CurrentDialect, "big + 0.5 > big", nil)
	if err != nil {
		t.Fatal(err)
	}
	if matches, _ := matchesEvent(c, event{sql.TimeField: value.Time(testNow), "big": value.Int(1<<60 + 1)}); !matches {
		t.Error("a half was lost")
	}
	for _, where := range []string{"sqrt(n / 2.0) = 1.5", "power(n / 2.0, 2) = 5.0625", "to_char(n::numeric, '9') = ' 5'", "m" + strings.Repeat(" / 2.0", 20) + " = 1"} {
		c, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err != nil {
			t.Fatal(err)
		}
		if matches, _ := matchesEvent(c, event{sql.TimeField: value.Time(testNow), "n": value.Float(4.5), "m": value.Int(1 << 20)}); !matches {
			t.Errorf("%s does not match", sql.Abbreviate(where))
		}
	}
}

func TestWhichDeletesMayLoseDigits(t *testing.T) {
	for where, want := range map[string]bool{
		"n + 0.5 > n": false, "n / 1000 > 5": false, "floor(n / m) = 5": false, "n * 1e300 > 5": true, "s::numeric = 5": true, "n::numeric * 0.1 > 3": true,
		"n = 5": false, "n > 0.5": false, "n + m > 5": false, "n * 2 > m": false, "n % 7 = 0": false, "div(n, 100) = 4": false,
		"n::float8 / 3 > 5": false, "s LIKE 'a%'": false, "s = 'a'": false, "s || 'a' = 'ba'": false, "true": false, "length(s) > 5": false,
	} {
		c, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err != nil || c.MayLoseDigits != want {
			t.Errorf("%s: got %+v, %v", where, c, err)
		}
	}
}

func TestADeleteMayNotKeepDigitsAtAnyCost(t *testing.T) {
	tiny := "n::numeric" + strings.Repeat(" * 1.234567e-300", 60) + " > 1"
	for where, isAccepted := range map[string]bool{
		"(stop - start) / 1e6 > 5 AND round(100.0 * bad / total, 2) > 1.5 AND price::numeric * 1.2 > s::numeric": true,
		tiny: false,
		"round(n::numeric, 1100)" + strings.Repeat(" / 7", 60) + " < 1": false,
		"n / 2.0 < 1" + strings.Repeat(" OR n / 2.0 < k", 1000):         false,
	} {
		c, err := planner.Condition(sql.CurrentDialect, where, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := bind.CheckCost(c); (err == nil) != isAccepted {
			t.Errorf("%s: got %v", sql.Abbreviate(where), err)
		}
	}
}

// CHK3.
func TestOnlyNewDeletesComputeExactlyPastUint64(t *testing.T) {
	events := []event{{sql.TimeField: value.Time(testNow), "n": value.Float(0x1p70)}}
	for _, where := range []string{"n - 3 < n", "n::numeric % 10 = 4", "div(n, 10) % 10 = 2", "round(n, 1) % 10 = 4", "trunc(n, 1) % 10 = 4"} {
		if old, now := matchedEvents(sql.DialectNumeric, where, events), matchedEvents(sql.DialectTyped, where, events); old != "0000" || now != "0001" {
			t.Errorf("%s matches %s in dialect 4, and %s in dialect 5", where, old, now)
		}
	}
}
