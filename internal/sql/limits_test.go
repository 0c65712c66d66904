package sql_test

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/jsontext"
)

// Each of these would build far more than it reads, or take minutes. It must
// fail the query instead, and never pass for a NULL.
func TestJSONAndArraysHaveLimits(t *testing.T) {
	e := event{
		"ones":     value.String("[" + strings.Repeat("1,", 500_000) + "1]"),
		"powers":   value.String("[" + strings.Repeat("1e300,", 100_000) + "1]"),
		"text":     value.String(strings.Repeat("\x01a", 500_000)),
		"enormous": value.String(`"` + strings.Repeat("a", jsontext.MaxBytes) + `"`),
	}
	for _, expr := range []string{
		"enormous::jsonb", "enormous->>'a'", "to_jsonb(enormous)", "powers::jsonb", "ones::jsonb @> ones::jsonb", "ones::text[]", "2 = ANY(ones)",
		"ones::jsonb || ones::jsonb || ones::jsonb", "array_to_string(ones, text)", "string_to_array(text, NULL)", "ARRAY[text, text]",
		"regexp_split_to_array(text, '')", "regexp_match(text, '((((((.*))))))')", "regexp_count(text, '(a?){900}b')", "format('%s%s', text, text)",
	} {
		_, w := evalColumn(mustBind(t, "SELECT "+expr+" FROM d"), e)
		if w&sql.TooLarge == 0 {
			t.Errorf("%s was not too large", expr)
		}
	}
}

func TestALocalTimeHasAGridAndARange(t *testing.T) {
	for key, want := range map[string]int64{
		"date_trunc('day', time, 'Europe/Berlin')":                  value.Hour,
		"(time AT TIME ZONE 'Asia/Kolkata')::date":                  30 * value.Minute,
		"to_char(time AT TIME ZONE 'America/New_York', 'Dy HH24')":  value.Hour,
		"extract(minute FROM time AT TIME ZONE 'America/New_York')": value.Minute,
	} {
		got, _ := mustBind(t, "SELECT 1 FROM d GROUP BY "+key).Keys[0].Grid()
		if got != (sql.Grid{Width: want}) {
			t.Errorf("%s: grid %v, want the width %d", key, got, want)
		}
	}
	for _, condition := range []string{"(time AT TIME ZONE 'Asia/Tokyo')::date = '2027-01-04'", "date_trunc('day', time, 'Asia/Tokyo') = '2027-01-03 15:00'"} {
		plan := mustBind(t, "SELECT 1 FROM d WHERE "+condition)
		const start = testNow - 18*value.Hour
		if !plan.Range.Covers(start, start+value.Day-1) || plan.Range.Max-plan.Range.Min > 5*value.Day || plan.Filter == nil {
			t.Errorf("%s has the range %v and the filter %v", condition, plan.Range, plan.Filter)
		}
	}
}

// A field that is read as JSON is known if it has members. Read plainly too, it is still reported as unknown.
func TestAnObjectIsNamedByItsMembers(t *testing.T) {
	object := sql.Derived{Kind: sql.DerivedHasMembers, Argument: "a"}.Name()
	for text, want := range map[string]string{
		"SELECT a->>'b', a ? 'c' FROM d":            object,
		"SELECT jsonb_agg(a) FROM d":                object,
		"SELECT a->>'b' FROM d WHERE a IS NOT NULL": "a",
	} {
		got := mustBind(t, text).Named
		if len(got) != 1 || got[0] != want {
			t.Errorf("%s names %q, want %q", text, got, want)
		}
	}
}
