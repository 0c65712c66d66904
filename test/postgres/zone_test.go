package postgres

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

// sessionZone logs in as JDBC does, which sends its machine's zone.
func (f fixture) sessionZone(t *testing.T) {
	f.send(t, "zoned", `{"time": "2027-03-27T23:30:00Z", "n": 1, "at": "2027-03-28 10:00", "started": "2027-03-27T20:00:00+01:00"}`)
	const local = "(time AT TIME ZONE 'Asia/Tokyo')"
	independent := []string{
		"n", "time", "min(time)", "time - started", "time > now() - interval '1000 hours'", "time > '2027-03-28T00:00:00+01:00'", "time < '2027-03-28 00:00 Europe/Oslo'",
		"timestamptz '2027-01-09 00:00Z' - interval '7 days'", "time + n * interval '1 hour'", "time + make_interval(mins => n)", "extract(epoch FROM time)",
		"floor(extract(epoch FROM time) / 60)", "date_trunc('hour', time)", "date_trunc('day', time, 'Asia/Tokyo')", "date_trunc('hour', time, 'Asia/Tokyo')",
		"date_bin('1 day', time, '2027-01-01Z')", "to_timestamp(n)", local + "::date", local + "::text", local + " + interval '1 month'", local + " > '2027-03-28'",
		"date_trunc('day', " + local + ") AT TIME ZONE 'Asia/Tokyo'", "to_char(" + local + ", 'DD')", "extract(dow FROM " + local + ")", "(time AT TIME ZONE 'UTC')::date",
		"to_date(at, 'YYYY-MM-DD') - date '2027-01-01'", "to_date('2027', 'YYYY')", "make_timestamp(2027, 1, 1, 0, 0, 0)", "greatest(time, started)", "min_by(n, time)",
		"(SELECT count(*) FROM generate_series(timestamptz '2027-01-01Z', '2027-01-02Z', interval '1 hour'))",
	}
	dependent := []string{
		"time::date", "date(time)", "time::timestamp", "time::time", "time::text", "'at ' || time", "to_json(time)", "ARRAY[time]::text", "json_agg(time)", "to_char(time, 'HH24')",
		"date_trunc('day', time)", "date_trunc('week', time)", "date_trunc('month', started)", "date_trunc('day', to_date(at, 'YYYY-MM-DD'))", "extract(hour FROM time)", "date_part('dow', started)",
		"current_date", "localtimestamp", "localtime", "'now'::timestamp", "'today'::date", "time > 'yesterday'", "time > '2027-03-28'", "time IN ('2027-03-28 00:30', now())",
		"time > date '2027-03-28'", "time - (time AT TIME ZONE 'UTC')", "coalesce((time AT TIME ZONE 'UTC'), time)", "at::timestamptz", "started::date", "started::time", "to_date(at, 'YYYY-MM-DD')::timestamptz", "to_date(at, 'YYYY-MM-DD') AT TIME ZONE 'UTC'",
		"time + interval '1 day'", "time - n * interval '1 month'", "timestamptz '2027-03-29 00:00Z' - interval '7 days'", "timestamptz '2027-01-30 23:30Z' + interval '1 month'",
		"age(time, now())", "make_timestamptz(2027, 1, 1, 0, 0, 0)", "to_timestamp(at, 'YYYY-MM-DD')", "date_bin('1 day', time, '2027-01-01')",
		"date_bin('1 day', time, timestamp '2027-01-01')", "date_trunc('day', (time AT TIME ZONE 'UTC'), 'UTC')", "to_char(to_date(at, 'YYYY-MM-DD'), 'TZ')", "time = ANY ('{2027-03-28}')",
		"count(*) OVER (ORDER BY time RANGE interval '1 day' PRECEDING)", "time IN (SELECT to_date(at, 'YYYY-MM-DD') FROM zoned)", "lag(time, 1, date '2027-01-01') OVER ()",
		"(SELECT min(x) FROM (SELECT time AS x FROM zoned UNION SELECT date '2027-01-01') u)",
		"(SELECT max(x) FROM generate_series(timestamptz '2027-01-01Z', '2027-06-01Z', interval '1 day') x)",
		"(SELECT count(*) FROM generate_series(timestamp '2027-03-27', time, '1 hour') x)",
		"(SELECT max(x) FROM (SELECT started AS x FROM zoned UNION SELECT date '2027-04-01') u)",
	}
	const refusal = "SET TIME ZONE 'UTC'"
	utc, oslo := f.connect(t, ""), f.connect(t, "?TimeZone=Europe/Oslo&DateStyle=ISO")
	for _, from := range []string{"zoned", "(SELECT * FROM zoned ORDER BY n LIMIT 9) z"} {
		for _, expr := range independent {
			statement := "SELECT " + expr + " FROM " + from
			if want := utc.ask(statement); strings.Contains(want, "SQLSTATE") {
				t.Errorf("%s: %s", statement, want)
			} else {
				oslo.want(want, statement)
			}
		}
		for _, expr := range dependent {
			statement := "SELECT " + expr + " FROM " + from
			for range 3 { // The plan that is kept for one session must not answer the other.
				if got := utc.ask(statement); strings.Contains(got, "SQLSTATE") {
					t.Errorf("%s: %s", statement, got)
				}
			}
			if got := oslo.ask(statement); !strings.Contains(got, refusal) {
				t.Errorf("in Oslo, %s gave %s", statement, got)
			}
		}
	}
	const after = "SELECT count(*) FROM zoned WHERE time > $1"
	oslo.want("1", after, "2027-03-28 00:00:00+01")
	for _, got := range []string{
		oslo.ask(after, "2027-03-28 00:00:00"), oslo.ask(after+"::date", "2027-03-28"),
		f.connect(t, "?TimeZone=Asia/Kolkata&DateStyle=ISO").ask("SELECT date_trunc('hour', time) FROM zoned"),
	} {
		if !strings.Contains(got, refusal) {
			t.Errorf("got %s", got)
		}
	}
	const day = "SELECT time::date::text FROM zoned"
	oslo.want("Europe/Oslo", "SHOW TIME ZONE")
	oslo.want("", refusal)
	oslo.want("UTC", "SHOW TIME ZONE")
	oslo.want("2027-03-27", day)
	oslo.want("", "RESET ALL")
	oslo.want("42601", day)
	f.connect(t, "?TimeZone=Europe/Oslo&DateStyle=ISO&options=-c%20TimeZone%3DUTC").want("2027-03-27", day)
}

// CLI5 and CLI2. JDBC's setTime and setDate send untyped text with the offset of its machine.
func (f fixture) timesOfDayAsParameters(t *testing.T) {
	f.send(t, "clocks", `{"time": "2026-01-02T08:00:00Z", "day": "2026-01-01"}
{"time": "2026-01-02T09:00:00Z", "day": "2026-01-02"}
{"time": "2026-01-02T10:00:00Z", "day": "2026-01-03"}`)
	c := f.connect(t, "")
	for _, from := range []string{"clocks", "(SELECT * FROM clocks LIMIT 9) c"} {
		for _, test := range []struct{ where, text, want string }{
			{"time::time >= $1", "09:00:00+05:30", "2"}, {"time::time = $1", "09:00:00+01", "1"}, {"time::time = $1::time", "09:00:00-05", "1"},
			{"time::time = ANY ($1)", "{09:00:00+01,10:00}", "2"}, {"time::time >= $1", "24:00", "0"}, {"time::time >= $1", "0900", "refused"},
			{"day = $1", "2026-01-02 +00", "1"}, {"day BETWEEN $1 AND $1", "2026-01-02 -05", "1"}, {"day <= $1", "2026-01-02 +05:30", "2"},
		} {
			got := "refused"
			result := c.PgConn().ExecParams(t.Context(), "SELECT count(*) FROM "+from+" WHERE "+test.where, [][]byte{[]byte(test.text)}, nil, nil, nil).Read()
			if result.Err == nil {
				got = string(result.Rows[0][0])
			}
			if got != test.want {
				t.Errorf("%s from %s with %q gives %s, want %s: %v", test.where, from, test.text, got, test.want, result.Err)
			}
		}
		for hour, want := range map[int64]string{9: "2", 24: "0"} {
			c.want(want, "SELECT count(*) FROM "+from+" WHERE time::time >= $1", pgtype.Time{Microseconds: hour * 3600e6, Valid: true})
		}
	}
}
