package sql_test

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
)

// CLI2. JDBC's setDate sends the date with the offset of its machine.
func TestADateWithAnOffsetIsThatDateBesideADate(t *testing.T) {
	// The three days, and then midnight in New York.
	days := []string{"2026-01-01", "2026-01-02", "2026-01-03", "2026-01-02T05:00:00Z"}
	for literal, midnight := range map[string]string{"2026-01-02 +00": ">", "2026-01-02 -05": "=", "2026-01-02 +05:30": ">", "2026-01-02 -08": "<"} {
		for condition, signs := range map[string]string{
			"day = $1": "=", "$1 = day": "=", "day <> $1": "<>", "day IN ($1)": "=", "day IN ('x', $1, 'y')": "=", "day NOT IN ($1, 'x')": "<>",
			"day >= $1": "=>", "$1 > day": "<", "day BETWEEN $1 AND $1": "=", "day IS DISTINCT FROM $1": "<>", "nullif(day, $1) IS NULL": "=",
			"CASE day WHEN $1 THEN true ELSE false END": "=", "day = ANY (ARRAY[$1])": "=", "day::text = $1": "",
		} {
			plan := mustBind(t, "SELECT "+condition+" FROM d", value.String(literal))
			for i, sign := range []string{"<", "=", ">", midnight} {
				if got, w := evalColumn(plan, event{"day": value.String(days[i])}); got != value.Bool(strings.Contains(signs, sign)) || w != 0 {
					t.Errorf("%s with %q is %v for %s, and warns %q", condition, literal, got, days[i], plan.Explain(w))
				}
			}
		}
	}
	checkExpressions(t, map[string]string{"missing = '2026-01-02 +00'": "null", "s = '2026-01-02 +00'": "false", "n = '2026-01-02 +00'": "null ! wrong type"})
	// An hour in a partition's name is no offset.
	if got, _ := evalColumn(mustBind(t, "SELECT day = '2026-01-02-05' FROM d"), event{"day": value.String("2026-01-02")}); got.Bool() {
		t.Error("a day equals one of its hours")
	}
}

// CLI5.
func TestTextBesideATimeOfDayIsNoInterval(t *testing.T) {
	const nine = "('2026-01-02T09:00:00Z'::timestamptz + (n - n) * interval '1 hour')::time"
	for _, form := range []string{
		"@ >= ?", "? = @", "@ IN (?, '10:00')", "@ BETWEEN ? AND ?", "@ IS NOT DISTINCT FROM ?", "nullif(@, ?) IS NULL", "@ = ANY (ARRAY[?])",
		"CASE @ WHEN ? THEN true END", "CASE WHEN n < 0 THEN @ ELSE ? END = @", "coalesce(@, ?) = @", "greatest(@, ?) = @", "least(?, @) = @",
	} {
		with := func(literal string) string { return strings.NewReplacer("@", nine, "?", literal).Replace(form) }
		for _, literal := range []string{"'09:00'", "'09:00:00+05:30'", "'9:00 AM'"} {
			checkExpressions(t, map[string]string{with(literal): "true"})
		}
		for _, literal := range []string{"'0900'", "'090000'", "'25:00'", "'9 hours'"} {
			if _, err := planAt("SELECT "+with(literal)+" FROM d", 0); err == nil || !strings.Contains(err.Error(), "not a valid time of day") {
				t.Errorf("%s with %s gives %v", form, literal, err)
			}
		}
	}
	checkExpressions(t, map[string]string{nine + " - '1 hour' = '08:00'": "true", nine + " < '24:00'": "true"})
}

// A delete that is stored keeps its meaning. A new one is refused, since a query with its condition would select other events.
func TestADeleteThatMisreadsALiteralKeepsItsMeaning(t *testing.T) {
	e := event{"day": value.String("2026-01-02"), "at": value.String("2026-01-02T05:00:00Z")}
	for where, want := range map[string]struct{ matches, misreads bool }{
		"day = '2026-01-02 +00'":                         {false, true},
		"day IN ('2026-01-02 +05:30', 'x')":              {false, true},
		"day >= '2026-01-02 -05'":                        {false, true},
		"at::time >= '0900'":                             {true, true},
		"greatest(at::time, '09:00:00+01') = '09:00:00'": {false, true},
		"day >= '2026-01-02 +00'":                        {true, false},
		"day = '2026-01-02'":                             {true, false},
		"day::text <> '2026-01-02 +00'":                  {true, false},
		"at::time < '09:00'":                             {true, false},
		"greatest(at::time, '09:00') = '09:00'":          {true, false},
	} {
		condition, err := planner.Condition(sql.DialectObjects, where, nil)
		if err != nil {
			t.Fatal(where, err)
		}
		if matches, _ := matchesEvent(condition, e); matches != want.matches || (condition.Misread != "") != want.misreads {
			t.Errorf("%s matches: %v, and misreads %q", where, matches, condition.Misread)
		}
	}
}
