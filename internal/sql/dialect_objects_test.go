package sql_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/value"
	"github.com/lanternwatch/shardlog/internal/sql"
	"github.com/lanternwatch/shardlog/internal/sql/bind"
	"github.com/lanternwatch/shardlog/internal/sql/parse"
	"github.com/lanternwatch/shardlog/internal/sql/planner"
	"github.com/lanternwatch/shardlog/internal/sql/zone"
)

// RG6 and U3. Only an event that is saved after a delete's check meets its condition with such a value.
func TestAnUnforcedDeleteSparesAnEventInDoubt(t *testing.T) {
	members := sql.Derived{Kind: sql.DerivedHasMembers, Argument: "day"}.Name()
	object := event{members: value.Bool(true)}
	for _, c := range []struct {
		where string
		event event
		// taken has a letter for a delete of DialectTyped, a forced one, and one that is not forced.
		taken string
	}{
		{`day !~ '^[\w-]+$'`, event{"day": value.String("é")}, "yyn"},
		{`day !~ '^[\w-]+$'`, event{"day": value.String("a b")}, "yyy"},
		{"lower(day) IS NULL", event{"day": value.Int(7)}, "yyn"},
		{"lower(day) IS NULL", object, "yyn"},
		{"lower(day) IS NULL", event{}, "yyy"},
		{"day || day LIKE '%][%'", event{"day": value.String("[1]")}, "yyn"},
		{"day || day LIKE '%][%'", event{"day": value.String("][")}, "yyy"},
		{"coalesce(day, '') = '' OR n = 1", event{members: value.Bool(true), "n": value.Int(1)}, "yyy"},
		{"day::date IS NULL", event{"day": value.String("2027/01/04")}, "nnn"},
		{"day IS NULL", object, "ynn"},
		{"day IS NOT NULL", object, "nyy"},
		{"typeof(day) = 'object'", object, "nyy"},
		{"to_timestamp(n * 0.001) = '2027-01-05 20:00:00.123102'", event{"n": value.Float(1799179200123.102)}, "nyy"},
	} {
		taken := ""
		for i, d := range []sql.Dialect{sql.DialectTyped, sql.DialectObjects, sql.DialectObjects} {
			var options sql.Options
			if i != 1 {
				options = options.With(sql.BeyondDoubt)
			}
			condition, err := planner.Condition(d, c.where, options)
			if err != nil {
				t.Fatal(err)
			}
			matches, _ := matchesEvent(condition, c.event)
			taken += map[bool]string{true: "y", false: "n"}[matches]
		}
		if taken != c.taken {
			t.Errorf("%s takes %v as %s, want %s", c.where, c.event, taken, c.taken)
		}
	}
}

func TestToTimestampKeepsTheNanosecondsOfExactNumbers(t *testing.T) {
	checkExpressions(t, map[string]string{
		"to_timestamp(1799179200.123456789)":         `"2027-01-05T20:00:00.123456789Z"`,
		"to_timestamp(1799179200 + n * 0.000000001)": `"2027-01-05T20:00:00.0000002Z"`,
		"to_timestamp($1::numeric)":                  `"2027-01-05T20:00:00.123456789Z"`,
		"to_timestamp($1)":                           `"2027-01-05T20:00:00.123457Z"`,
		"to_timestamp(1799179200.123456789::float8)": `"2027-01-05T20:00:00.123457Z"`,
		"to_timestamp(half * 1e300)":                 "null ! out of range",
	}, value.String("1799179200.123456789"))
}

// Around every change of some zones' clocks, a bucket starts at or before its events, and no later one starts earlier.
func TestTimeBucketInAZoneFollowsItsClocks(t *testing.T) {
	for name, year := range map[string]int{"Europe/Paris": 2026, "Australia/Lord_Howe": 2026, "America/Havana": 2026, "America/Sao_Paulo": 2018, "Pacific/Apia": 2011} {
		z := zone.Load(name)
		change := time.Date(year+1, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
		for range 2 {
			change = z.LastChange(change - 1)
			for _, minutes := range []int64{5, 15, 45, 60, 120, 150, 360, 1440, 10080} {
				width := minutes * value.Minute
				plan := mustBind(t, fmt.Sprintf("SELECT time_bucket('%d minutes', time, '%s') FROM d", minutes, name))
				grid, _ := plan.Keys[0].Grid()
				bucketOf := func(at int64) int64 {
					v, _ := evalColumn(plan, event{"time": value.Time(at)})
					return v.Nanos()
				}
				last := int64(0)
				for at := change - 26*value.Hour + 7; at < change+26*value.Hour; at += 5 * value.Minute {
					start := bucketOf(at)
					isOnTheClock := (start+z.Offset(start)-4*value.Day)%min(width, value.Day) == 0 || start == change || value.Day%width != 0
					if start > at || start < last || at-start >= width+value.Hour || bucketOf(start) != start || bucketOf(grid.Floor(at)) != start || !isOnTheClock {
						t.Fatalf("in %s, the bucket of %d minutes for %v starts at %v", name, minutes, value.Time(at), value.Time(start))
					}
					if width == value.Day && start != last && last != 0 && start-last < 23*value.Hour {
						t.Fatalf("in %s, the day of %v is split", name, value.Time(at))
					}
					last = start
				}
			}
		}
	}
}

func TestTimeBucketTakesAZoneOrAnOrigin(t *testing.T) {
	at := value.Time(time.Date(2026, 10, 25, 0, 40, 0, 0, time.UTC).UnixNano())
	for third, want := range map[string]string{
		"Europe/Paris": "2026-10-25T00:00:00Z", "Asia/Kolkata": "2026-10-25T00:30:00Z", "2026-01-01T00:10:00Z": "2026-10-25T00:10:00Z",
	} {
		for _, written := range []string{"third", "'" + third + "'"} {
			v, w := evalColumn(mustBind(t, "SELECT time_bucket('1 hour', time, "+written+") FROM d"), event{"time": at, "third": value.String(third)})
			if v.String() != want || w != 0 {
				t.Errorf("%s as %s gave %v with the warnings %x, want %s", third, written, v, w, want)
			}
		}
	}
	for _, misspelt := range []string{"Asia/Tokio", "Etc/GMT+99", "CETT"} {
		_, err := planAt("SELECT time_bucket('1 day', time, '"+misspelt+"') FROM d", testNow)
		if want := fmt.Sprintf("the time zone '%s' is not known; use a name such as 'Europe/Berlin'", misspelt); fmt.Sprint(err) != want {
			t.Errorf("%s gave %v", misspelt, err)
		}
	}
}

// A delete's check and its guard must have a result wherever the delete has one, and the same one where nothing is in doubt.
func TestTheCheckOfADeleteMeetsNoLimit(t *testing.T) {
	long := event{"s": value.String(strings.Repeat("ab ", 349_000) + "z"), "t": value.String(strings.Repeat("x", 1<<20))}
	for _, where := range []string{
		"length(s || s || s) > 3000000", "length(concat(s, t, s)) > 3000000", "length(concat_ws('-', s, t, s)) > 3000000", "(s || t || s) ~ 'b+ zx'",
		"upper(s || t) LIKE '%ZX%'", "s ~ '(a|ab)+ z$'", "coalesce(s || t, '') <> ''", "length(reverse(s || s) || lower(t)) > 0", "md5(s || t || s) > ''",
		"substring(s FROM ' (z)') = 'z'", "length(replace(s || s, 'a', '')) > 0", "position('zx' IN s || t) > 0", "split_part(s || t, 'z', 2) = t",
		"length(translate(s || s, 'a', 'b')) > 0", "greatest(s, t) || t > ''", "length(btrim(s || t || s, 'a')) > 0", "s || t SIMILAR TO '%zx%'",
	} {
		stored, err := planner.NewCondition(t.Context(), sql.CurrentDialect, where, sql.Options{}.With(sql.BeyondDoubt))
		if err == nil {
			err = bind.CheckCost(stored)
		}
		if err != nil {
			t.Errorf("%s: %v", where, err)
			continue
		}
		statement, _ := parse.Query("SELECT count(*) FROM d WHERE " + where)
		check, err := planner.Plan(statement.Resolve(sql.Checking(sql.CurrentDialect)), nil, testNow)
		if err != nil {
			t.Fatalf("%s: %v", where, err)
		}
		for name, c := range map[string]*sql.Condition{"the delete": stored, "its check": {Range: sql.AllTime, Filter: check.Filter, Fields: check.Fields}} {
			if matches, w := matchesEvent(c, long); !matches || w&sql.TooLarge != 0 {
				t.Errorf("%s is %t for %s, with the warnings %x", where, matches, name, w)
			}
		}
	}
}
