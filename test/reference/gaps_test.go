package reference

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// onceWrong has, by the bug, statements that gave other rows than PostgreSQL, and others near them that must still be answered.
var onceWrong = map[string]struct{ agree, refused []string }{
	"RG2 grouping sets": {agree: []string{
		"SELECT coalesce(x, 0), 1, count(*) FROM (SELECT 1 AS x FROM few) t GROUP BY ROLLUP (x)",
		"SELECT x, (SELECT x) AS y, count(*) FROM (SELECT 1 AS x FROM few) t GROUP BY ROLLUP (x) HAVING x IS NULL",
		"SELECT x, y, count(*) FROM (SELECT n AS x, n AS y FROM few) t GROUP BY GROUPING SETS (x, y)",
		"SELECT n, y, count(*) FROM (SELECT *, n AS y FROM few) t GROUP BY GROUPING SETS (n, y)",
		"SELECT x, y, count(*) FROM (SELECT 'all' AS x, 'all' AS y FROM few) t GROUP BY ROLLUP (x, y)",
		"WITH t AS (SELECT s, upper(s) AS u FROM few) SELECT upper(s), u, grouping(u), count(*) FROM t GROUP BY CUBE (s, u)",
	}},
	"RG3 frames": {agree: []string{
		"SELECT id, count(*) OVER (ORDER BY time::time RANGE BETWEEN '2 hours' PRECEDING AND '2 hours' FOLLOWING) FROM few",
		"SELECT id, count(*) OVER (ORDER BY started::timestamptz RANGE '2 hours' PRECEDING) FROM few",
		"SELECT id, count(*) OVER (ORDER BY n RANGE 9223372036854775807 PRECEDING) FROM few",
	}, refused: []string{
		"SELECT id, count(*) OVER (ORDER BY time RANGE interval '1000 years' PRECEDING) FROM few",
		"SELECT id, count(*) OVER (ORDER BY started RANGE interval '2 hours' PRECEDING) FROM few",
		"SELECT id, count(*) OVER (ORDER BY time::time RANGE interval '1 day' PRECEDING) FROM few",
	}},
	"RG4 equal values": {agree: []string{
		"SELECT d FROM (VALUES (interval '1 month'), ('30 days')) v (i), generate_series(timestamp '2027-01-01', '2027-02-15', i) d",
		"SELECT x FROM (VALUES ('1.0'::jsonb), ('1')) v (j), LATERAL (SELECT j::text AS x OFFSET 0) d",
		"SELECT count(DISTINCT (i, j)) FROM (VALUES (interval '1 day', '1'::jsonb), ('24 hours', '1.0')) v (i, j)",
	}},
	"RG5 clauses and names": {agree: []string{
		"SELECT DISTINCT ON (s, id) s, id FROM few ORDER BY s FETCH FIRST 1 ROW WITH TIES",
		"SELECT j.n FROM few a JOIN few b USING (n) AS j",
		"SELECT d::text FROM (VALUES (date '2027-01-01')) v (d) JOIN (VALUES (timestamptz '2027-01-01')) w (d) USING (d)",
		"SELECT id, (SELECT count(*) AS n FROM (VALUES (1)) v HAVING n > 1) FROM few",
	}, refused: []string{
		"WITH RECURSIVE x AS (SELECT id FROM few), few AS (SELECT 1 AS id) SELECT * FROM x",
		"SELECT (SELECT grouping(a.s) FROM few GROUP BY a.s) FROM few a GROUP BY ROLLUP (s)",
	}},
	"RG6 NULL for want of a result": {agree: []string{
		"SELECT n << 3, n >> '1', to_hex(n), to_char(time - '2027-01-01', 'DD HH24'), started::date FROM few",
		"SELECT to_date(written, 'YYYY/MM/DD') FROM few",
	}, refused: []string{
		"SELECT n::bigint << 31 FROM few",
		"SELECT count(*) FROM few WHERE n >> 40 = 0",
		"SELECT to_hex(-n) FROM few",
		"SELECT to_char(timestamptz '2027-01-01' - time, 'HH24:MI') FROM few",
		"SELECT count(*) FROM few WHERE written::date = '2027-01-04'",
		"SELECT (time::date || ' 09:00 Europe/Berlin')::timestamptz FROM few",
		"SELECT (id || ':30 PM')::time FROM few",
		"SELECT to_date(written, 'YYYY-MM-DD') FROM few",
		"SELECT to_timestamp(written, 'YYYY/MM/DD HH24:MI') FROM few",
	}},
	"RG8 rare forms": {agree: []string{
		"SELECT '2027-01-04 24:00'::timestamp, '24:00'::time::text, time::time::time(2)::text, '23:59:59.9'::time(0)::text, ('tr' || left(s, 0) || 'ue')::bool, (id || ' days 2:03')::interval::text FROM few",
		"SELECT (interval '1 month' * 1.5)::text, (interval '1 year' / n)::text, (n * interval '1 month -1 hour')::text, ((time - started) / 7)::text FROM few",
		"SELECT time + id * interval '1 month', (interval '1 month' * (id / 2.0))::text, ('{1,' || id || '}')::int[], '[]'::jsonb #- '{0}', '[1]'::jsonb || '2' FROM few",
		`SELECT regexp_match(s, '(\w+|\d|.)(.*)'), regexp_match(s, '(a|b+|c+)(.*)'), substring(s FROM '\w{1}\w*') FROM few`,
	}, refused: []string{
		"SELECT '2027-01-04 24:00'::date",
		"SELECT (time::date || 'T23:59:60Z')::date FROM few",
		"SELECT (time::date + interval '23:59:59.999')::time(2)::time FROM few",
		"SELECT interval '-1 month 3 days' * -1234.5",
		"SELECT interval '1 month' / (n * 7919) FROM few",
		`SELECT substring(s FROM '(?:a|\w+|.)(.*)') FROM few`,
		`SELECT substring(s FROM '\w{1,1}?\w*') FROM few`,
		`SELECT '[1]'::json || '2'`,
		"SELECT (id || ' 2:03')::interval FROM few",
		"SELECT (id || '-2')::interval FROM few",
		"SELECT (id || ' century')::interval FROM few",
		"SELECT left('true', id::int + 1)::bool FROM few",
		"SELECT ('{{' || id || '},{2}}')::int[] FROM few",
		"SELECT ('093' || id)::time FROM few",
		"SELECT '[]'::jsonb #- '{a}'",
		"SELECT jsonb_set('{}', '{a,NULL}', '1')",
	}},
	"RM2 whole matches": {agree: []string{`SELECT regexp_replace(s, '(\w+\.?)+', '<\&>', 'g') FROM few`}},
	"RG7 patterns and arrays": {agree: []string{
		"SELECT regexp_matches(s, '(a)?', 'g') FROM few",
		`SELECT regexp_match(s, '(\w+|[a-z])(.*)'), regexp_match(s, '^(?:(\w)\.?)+'), regexp_replace(s, '(\w|\w+)(.*)', '-') FROM few`,
		"SELECT s SIMILAR TO '[:[:alpha:]]%' FROM few",
		"SELECT ((ARRAY[n, 1, 2])[2:3])[1], ARRAY['1'::jsonb, NULL]::text, jsonb_build_array('null'::jsonb) FROM few",
	}, refused: []string{
		`SELECT regexp_match(s, '(\w|\w+)(.*)') FROM few`,
		`SELECT regexp_replace(s, '(\w|\w+)(.*)', '\1') FROM few`,
		"SELECT regexp_match(s, '(?:(a)|(b))*') FROM few",
		"SELECT regexp_match(s, '(a*)+') FROM few",
		`SELECT regexp_match(s, '(\w+\.?)+') FROM few`,
		"SELECT s SIMILAR TO '[a-z:]%' FROM few",
		"SELECT s SIMILAR TO '[^]_]' FROM few",
		"SELECT (ARRAY[n, 1])[1:2][1:2] FROM few",
		"SELECT count(j) FROM (SELECT unnest(array_agg(coalesce(n::text, 'null')::jsonb)) AS j FROM few) t",
	}},
}

func TestOnceWrong(t *testing.T) {
	pair := Start(t, "--log", "1", "--blob", "1", "--replicas", "1", "--shards", "4")
	pair.Load(t, "few", "time timestamptz, id bigint, n bigint, s text, started timestamptz, written text", []Event{
		{"time": "2027-01-04T00:30:00Z", "id": 1, "n": 1, "s": "ab", "started": "2027-01-04T00:00:00Z", "written": "2027/01/04"},
		{"time": "2027-01-04T01:00:00Z", "id": 2, "n": 90, "s": "ab", "started": "2027-01-04T01:00:00Z"},
		{"time": "2027-01-06T23:00:00Z", "id": 3, "s": "b", "started": "2027-01-04T09:00:00Z"},
	})
	for name, c := range onceWrong {
		t.Run(name, func(t *testing.T) {
			for _, sql := range c.agree {
				pair.MustAgree(t, sql)
			}
			for _, sql := range c.refused {
				if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused {
					t.Errorf("%s\n\t%s", sql, outcome)
				}
			}
		})
	}
	t.Run("RG6 deletes", func(t *testing.T) {
		conditions := []string{"n >> 2 = 22", "n >> 40 = 0", "written::date = '2027-01-04'", `substring(written FROM '(\d|\d+).*') = '2027'`}
		events := []Event{{"id": 1, "n": 90, "written": "2027/01/04"}, {"id": 2, "n": 1}}
		for i, outcome := range compareDeletes(t, pair, "copies", "id bigint, n bigint, written text", events, conditions) {
			if want := []Verdict{Agrees, Refused}[min(i, 1)]; outcome.Verdict != want {
				t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
			}
		}
	})
	t.Run("RG1 parameters", func(t *testing.T) { testTypedParameters(t, pair) })
}

func testTypedParameters(t *testing.T, pair *Pair) {
	address := url.URL{Scheme: "postgres", User: url.UserPassword("acme", pair.Token), Host: pair.Cluster.Role("query")[0].Postgres, RawQuery: "sslmode=disable"}
	ours, err := pgconn.Connect(t.Context(), address.String())
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close(t.Context())
	for _, c := range []struct {
		oid             uint32
		value, selected string
	}{
		{pgtype.DateOID, "2027-01-01", "time::date - $1"},
		{pgtype.TimestampOID, "2027-01-04 09:30:00", "time > $1 AT TIME ZONE 'Asia/Tokyo'"},
		{pgtype.TimeOID, "09:30:00", "$1 + interval '15 hours'"},
		{pgtype.Float8OID, "60", "n::int / $1"},
		{pgtype.Float8OID, "2.5", "round($1)"},
		{pgtype.Float4OID, "0.1", "$1 = 0.1"},
		{pgtype.NumericOID, "60.0", "n::int / $1 > 1"},
		{pgtype.NumericOID, "1.50", "$1"},
		{pgtype.JSONBOID, `{"b":1, "a":2}`, "jsonb_build_object('x', $1) || $1"},
		{pgtype.UUIDOID, "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "$1"},
		{pgtype.Int8ArrayOID, "{1,2}", "$1 || $1"},
		{pgtype.DateArrayOID, "{2027-01-01}", "time::date - ($1)[1]"},
		{pgtype.Int8ArrayOID, "{" + strings.Repeat("7,", 50_000) + "90}", "n = ANY ($1)"},
		{0, "2.5", "round($1)"},
		{0, "1790000000.00099992752075195312", "to_timestamp($1) = '2026-09-21 14:13:20.001Z'"},                       // SND3: as asyncpg writes a float for a numeric
		{0, "1790000000.00099992752075195312", "$1::float8 IS NULL OR to_timestamp($1) = '2026-09-21 14:13:20.001Z'"}, // PRQ2
		{0, "1790000000.00099992752075195312", "to_timestamp(0) + make_interval(secs => $1) = '2026-09-21 14:13:20.001Z'"},
		{0, "1790000000.00099992752075195312", "n * 0 + 1.5 < $1 AND to_timestamp($1) = '2026-09-21 14:13:20.001Z'"},
		{0, "1790000000000.999755859375", "to_timestamp($1 / 1000.0)"},
		{0, "1790000000000.9998", "to_timestamp((n * 0 + $1::float8) * 0.001)"}, // U4
		// No one sample suits all of these when they are described.
		{0, "Asia/Tokyo", "time AT TIME ZONE $1"},
		{0, "Asia/Kolkata", "date_trunc('hour', time, $1)"},
		{0, "3", "time - ($1 || ' days')::interval"},
		{0, "2027-01", "($1 || '-01')::date"},
		{0, "3", "nullif($1, '')::int"},
		{0, "1,2", "('{' || $1 || '}')::int[]"},
		{0, "10.0.0.0/8", "'10.1.2.3'::inet <<= $1::text::inet"},
		{0, "9999", "to_char(id, $1)"},
		{0, "g", "SELECT regexp_replace(s, '.', 'x', $1) FROM (SELECT 'ab' AS s LIMIT 1) t"},
		{0, "0.5", "SELECT percentile_disc(ARRAY[$1, 0.9]::float8[]) WITHIN GROUP (ORDER BY n) FROM few"},
		{0, "09:00", "coalesce($1, time::time)"},
		{0, "YYYY-MM", "to_date(to_char(time, 'YYYY-MM'), $1)"},
		{0, "2027-01", "to_timestamp($1, 'YYYY-MM') < time"},
		{0, "{0.1,0.9}", "SELECT percentile_disc($1::float8[]) WITHIN GROUP (ORDER BY n) FROM few"},
		{0, "1", "substring(written FROM $1)"},
		{0, "2027-01-01", "CASE WHEN n > 1 THEN $1 ELSE time::date END"},
	} {
		sql := "SELECT (" + c.selected + ")::text FROM few ORDER BY id"
		var answers [2][]string
		for i, conn := range []*pgconn.PgConn{ours, pair.postgres} {
			// Drivers ask for the columns before they send any value.
			described, err := conn.Prepare(t.Context(), "", sql, []uint32{c.oid})
			if err != nil {
				t.Fatalf("%s: %v", sql, err)
			}
			result := conn.ExecPrepared(t.Context(), described.Name, [][]byte{[]byte(c.value)}, nil, nil).Read()
			if result.Err != nil {
				t.Errorf("%s: %v", sql, result.Err)
			}
			for _, row := range result.Rows {
				answers[i] = append(answers[i], string(row[0]))
			}
		}
		if !slices.Equal(answers[0], answers[1]) {
			t.Errorf("%s with %.40s of type %d is %q, and in PostgreSQL %q", sql, c.value, c.oid, answers[0], answers[1])
		}
	}
}
