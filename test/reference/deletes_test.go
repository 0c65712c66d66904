package reference

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

const trapColumns = `id bigint, time timestamptz, name text, n bigint, big bigint, ok boolean, price float8, status bigint, local text, msg text`

var trapEvents = []Event{
	{"id": 1, "time": "2027-01-04T00:30:00Z", "name": "mike", "n": 5, "big": 1<<53 + 1, "ok": true, "price": 2.5, "status": 404,
		"local": "2027-01-03T20:00:00-08:00", "msg": "panic: boom\nat db.go"},
	{"id": 2, "time": "2027-01-04T10:15:00Z", "name": "mıke", "n": 0, "big": 1 << 53, "ok": false, "price": 0.1, "status": 503,
		"local": "2027-01-04T01:00:00+02:00"},
	{"id": 3, "time": "2027-01-05T00:00:00Z", "name": "bob  ", "n": 36, "big": -1 << 63, "ok": true, "price": 7, "status": 400,
		"local": "2027-01-04T12:00:00Z"},
	{"id": 4, "time": "2027-01-31T12:00:00Z"},
	{"id": 5, "time": "2027-01-03T12:00:00Z", "name": "0", "n": 3, "big": 1, "price": 1.25, "status": 200, "local": "2027-01-04 23:30:00-05"},
}

// agreeing conditions select, and delete, just what they do in PostgreSQL.
var agreeing = []string{
	"status IN ('503')", "status >= '500'", "ok = 't'", "div(status, 100) = 4", "status::int / 100 = 4", "status / 100.0 = 4",
	"floor(status / 100) = 4", "msg ~ 'panic.*db'", "(extract(epoch FROM time)::int / 3600) * 3600 = 1799020800",
	"time::date::text = '2027-01-04'", "time::date - date '2027-01-03' = 1", "(n * 0.5)::int = 3", "(price * 1.0)::int = 2", "round(price * 2.0) = 2",
	"time::date = '2027-01-04T00:00:00+02:00'::date", "time::date BETWEEN '2027-01-04T09:00:00Z' AND '2027-01-05T09:00:00Z'",
	"time::date < '2027-01-04 23:59:59'", "time < date '2027-01-04 23:00:00-05'", "time < timestamp '2027-01-04 02:00:00+02'",
	"local::date = '2027-01-04'", "date(local) = '2027-01-03'", "local::timestamp < '2027-01-04 02:00'", "local::timestamp::time > '19:00'",
	"local::timestamptz::date = '2027-01-04'", "local::timestamptz BETWEEN '2027-01-04T00:00:00Z' AND '2027-01-04T05:00:00Z'",
	"big = 9007199254740993.0", "big = 9.007199254740993e15", "big IN (9007199254740993.00, 1)", "big < 9007199254740993.0",
	"big = '9007199254740993.0'::numeric", "substr(name, '2') = 'ike'", "substr(name, '2') IS NULL", "name ILIKE 'MIKE'", "name ILIKE 'Mı%'", "name ~* 'MIKE'",
	"coalesce(n, '0') IS NOT DISTINCT FROM 0", "coalesce(n, '0') = 0", "coalesce(n + 1, '0') < 2", "NOT coalesce(ok, 'f')", "coalesce(name, '0') = '0'",
	"CASE WHEN ok THEN n ELSE '9' END > 8", "greatest(n, '4') = 4", "least(price, '1') = 1",
	"time - timestamptz '2026-12-06' < interval '1 month'", "time - timestamptz '2026-12-06' >= interval '1 month'",
	"time - timestamptz '2026-12-06' = interval '1 month'", "time < timestamptz '2027-01-04' + interval '5:30.5'",
	"time > timestamptz '2027-01-03' + interval '1 day 5:30.5'", "time < timestamptz '2025-12-04' + interval '1.1 years'",
	"extract(hour FROM n * interval '1 hour') > 24", "extract(day FROM make_interval(hours => n::int)) = 0",
	"time::text LIKE '2027-01-04 %'", "concat(ok, '') = 't'", "price::numeric(10, 2)::text = '2.50'", "price::real::text = '0.1'",
	"coalesce(price, '.5') = 0.5", "coalesce(ok, 'yes')", "greatest(time::date, '2027-01-04 23:00') = '2027-01-04'",
	"big::float8 = 9007199254740993", "big = 9007199254740993::float8",
	"big > 9007199254740992.5", "big < 1.00000000000000000001", "n * 0.1 > 0.3", "(n * 0.5)::text = '18.0'",
	"big::numeric * big > big::numeric * big - 1", "big IN (-9223372036854775809, 1)",
	"n::numeric * 0.1 > 0.3", "n::float8 * 0.1 > 0.3",
	"time::timestamp - '2027-01-04 02:00+03' > interval '0'", "'2027-01-04 02:00+03' - time::timestamp > interval '0'",
	"date_bin('1 day', time::timestamp, '2027-01-01 02:00+03') = '2027-01-04 02:00'",
}

// unanswerable conditions would select other events than in PostgreSQL.
var unanswerable = []string{
	"status / 100 = 4", "status / 100 IN (4, 5)", "status / 100 <> 4", "(status / 100) * 100 = 400", "status / 100 IS NOT DISTINCT FROM 4",
	"status / (50 + 50) = 4", "status / 100::int = 4",
	"CASE status / 100 WHEN 4 THEN true END",
	"name::char(5) = 'bob'", "name::bpchar = 'bob'", "pg_typeof(n)::text = 'bigint'",
	"substring(name FROM '2' FOR '3') IS NULL",
}

func testConditions(t *testing.T, pair *Pair) {
	pair.Load(t, "traps", trapColumns, trapEvents)
	conditions := slices.Concat(agreeing, unanswerable)
	deleted := compareDeletes(t, pair, "trap_copies", trapColumns, trapEvents, conditions)
	for i, where := range conditions {
		want := Agrees
		if i >= len(agreeing) {
			want = Refused
		}
		for _, from := range []string{"traps", "(SELECT * FROM traps ORDER BY id LIMIT 100) t"} {
			if outcome := pair.Compare(t, Query{SQL: "SELECT id FROM " + from + " WHERE " + where}); outcome.Verdict != want {
				t.Errorf("FROM %s WHERE %s\n\t%s", from, where, outcome)
			}
		}
		if deleted[i].Verdict != want {
			t.Errorf("a delete of %s\n\t%s", where, deleted[i])
		}
	}
	const span = "CASE WHEN ok THEN interval '1 month' WHEN n = 0 THEN interval '720 hours' ELSE interval '30 days' END"
	for _, sql := range []string{
		"SELECT max(coalesce(n, '0')), coalesce(max(n), '0'), min(CASE WHEN n > 0 THEN 10 ELSE '9' END) FROM traps",
		"SELECT coalesce(traps.n, '0'), count(*) FROM traps GROUP BY 1",
		"SELECT a.id, coalesce(b.n, '0') FROM traps a LEFT JOIN traps b ON a.id = b.id + 2",
		"WITH w AS (SELECT max(coalesce(n, '0')) AS m FROM traps) SELECT m, row_number() OVER () FROM w",
		"SELECT avg(n)::int, round(avg(n)), to_char(avg(n), '9') FROM traps WHERE id IN (1, 2)",
		"SELECT avg(price)::int, round(avg(price)), to_char(avg(price), '9') FROM traps WHERE id = 1",
		"SELECT count(DISTINCT " + span + ") FROM traps",
		"SELECT count(*), extract(epoch FROM " + span + ") FROM traps GROUP BY " + span,
		"SELECT count(*) FROM (SELECT * FROM traps ORDER BY id LIMIT 100) t GROUP BY " + span,
		"SELECT count(DISTINCT " + span + ") FROM (SELECT * FROM traps ORDER BY id LIMIT 100) t",
		"SELECT count(*) FROM (SELECT DISTINCT " + span + " FROM traps) t",
		"SELECT n * interval '1 hour', count(*) FROM traps GROUP BY 1",
		"SELECT sum(a.price / 2), count(a.price / 2) FROM traps a JOIN traps b ON a.id = b.id",
		"WITH w AS (SELECT id, price / 2 AS half FROM traps) SELECT count(*), max(half) FROM w JOIN traps USING (id)",
		"SELECT id, lag(n, 1, '0') OVER (ORDER BY id), lead(time, 1, '2027-01-01') OVER (ORDER BY id) FROM traps",
		"SELECT n FROM traps UNION SELECT '5'",
		"SELECT id, nullif('3', n) FROM traps",
		"SELECT id FROM traps ORDER BY " + span + ", id LIMIT 2",
		"SELECT id, count(*) FROM traps GROUP BY id ORDER BY max(" + span + "), id LIMIT 2",
		"SELECT count(*) FROM traps WHERE '2027-01-04 10:00' IN (SELECT time::date FROM traps)",
		"SELECT count(*) FROM generate_series('2027-01-01'::timestamp, '2027-01-04 01:00+03', '1 day')",
		"SELECT id, price / nullif(price / 2, 0) FROM traps",
		"SELECT date_trunc('minute', to_timestamp(price / 2)), count(*) FROM traps GROUP BY 1",
	} {
		pair.MustAgree(t, sql)
	}
	for _, sql := range []string{
		`SELECT name::"char" FROM traps`,
		"SELECT count(*) FROM traps GROUP BY ARRAY[" + span + "]",
		"SELECT DISTINCT status / 100, count(*) OVER () FROM traps",
		"SELECT DISTINCT status / 100, count(*) FROM traps GROUP BY status",
		"SELECT status / 100, count(*) FROM traps GROUP BY 1",
		"SELECT DISTINCT status / 100 FROM traps",
		"SELECT DISTINCT ON (status / 100) id FROM traps ORDER BY status / 100, id",
		"SELECT count(*) OVER (PARTITION BY status / 100) FROM traps",
		"SELECT status / 100, count(*), rank() OVER () FROM traps GROUP BY 1",
		"SELECT count(*) FROM (SELECT status / 100 AS class FROM traps) t WHERE class = 4",
		"SELECT class, count(*) FROM (SELECT status / 100 AS class FROM traps ORDER BY id LIMIT 100) t GROUP BY 1",
		"SELECT ok AS name, count(*) FROM traps GROUP BY ok, name",
		"WITH w AS (SELECT ok AS name, count(*) FROM traps GROUP BY ok, name) SELECT * FROM w",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
}

func testGeneratedDeletes(t *testing.T, pair *Pair, r random) {
	conditions := make([]string, 100)
	for i := range conditions {
		conditions[i] = r.expand("<bool>", 2+r.IntN(2))
	}
	agreed := 0
	for i, outcome := range compareDeletes(t, pair, "copies", columns, r.events(), conditions) {
		if outcome.Verdict == Differs || outcome.Verdict == Warned {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
		if outcome.Verdict == Agrees {
			agreed++
		}
	}
	if agreed < len(conditions)/3 {
		t.Errorf("only %d deletes were compared", agreed)
	}
}

// compareDeletes applies each condition to a copy of the events of its own, and compares what is left.
func compareDeletes(t *testing.T, pair *Pair, name, columns string, events []Event, conditions []string) []Outcome {
	var copies []Event
	for i := range conditions {
		for _, e := range events {
			copies = append(copies, maps.Clone(e))
			copies[len(copies)-1]["copy_number"] = i
		}
	}
	pair.Load(t, name, columns+", copy_number bigint", copies)
	outcomes := make([]Outcome, len(conditions))
	for i, condition := range conditions {
		where := fmt.Sprintf("copy_number = %d AND (%s)", i, condition)
		left := fmt.Sprintf("SELECT id FROM %s WHERE copy_number = %d", name, i)
		_, err := pair.Client.DeleteEvents(t.Context(), name, client.Deletion{Where: where})
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusBadRequest {
			outcomes[i] = Outcome{Verdict: Refused, Detail: refusal.Message}
			continue
		}
		if err != nil {
			t.Fatalf("%s: %v", where, err)
		}
		outcomes[i] = pair.Compare(t, Query{SQL: left, Postgres: left + " AND (" + condition + ") IS NOT TRUE"})
	}
	return outcomes
}
