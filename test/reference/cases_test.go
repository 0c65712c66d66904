package reference

import "testing"

// mended each gave another result than PostgreSQL's once, with no warning.
var mended = []string{
	"time::date::text",
	"time::text",
	"time::timestamp::text",
	"'at ' || time",
	"time::date - started::date",
	"time::date - '2027-01-01'",
	"time::date = '2027-01-04 10:00'",
	"'2027-01-04T23:00:00-05:00'::date",
	"'2027-01-04T09:00:00+02:00'::timestamp",
	"round(half)",
	"(length(word) * 0.5)::int",
	"half::numeric::int",
	"2.5::float8::int",
	"0.1 + 0.2 = 0.3",
	"100 * 0.07 = 7",
	"floor(0.3 / 0.1)",
	"(0.1::float8 + 0.2::float8)::numeric = 0.3",
	"round(half::numeric, 3)::text",
	"1.50::text",
	"extract(epoch FROM time)::text",
	"tiny::text",
	"1e15::float8::text",
	"0.1::real::text",
	"concat(ok, 1)",
	"substr(msg, '2')",
	"interval '36 hours'",
	"extract(hour FROM interval '36 hours')",
	"extract(day FROM status * interval '1 hour')",
	"interval '-1 day 2 hours'",
	"interval '1.55 years'",
	"width_bucket(0.3, 0.1, 1.1, 10)",
	"substring(msg FROM 'a|aab')",
	"regexp_replace(word, 'b*', 'X', 'g')",
}

// onceWarnedOf each gave other rows than PostgreSQL once, with a warning.
var onceWarnedOf = []string{
	"SELECT max(codes)::bigint[] FROM e",
	"SELECT id FROM e ORDER BY codes, id LIMIT 5",
	"SELECT codes::bigint[] AS least FROM e GROUP BY codes ORDER BY codes LIMIT 1",
	"SELECT id, rank() OVER (ORDER BY codes) FROM e",
	"SELECT max(codes) OVER ()::bigint[] FROM e",
	"SELECT sum(x) = 0.3 FROM (SELECT (id * 0.1)::numeric(5, 1) AS x FROM e WHERE id IN (1, 2)) v",
	"SELECT (half * 1.0)::int FROM e",
	"SELECT round(avg(half)) FROM e GROUP BY id",
	"SELECT ('2027-01-04T23:00:00-05:00' || left(word, 0))::date FROM e",
	"SELECT count(*) FROM e GROUP BY CASE WHEN ok THEN interval '1 day' ELSE interval '24 hours' END",
	"SELECT count(DISTINCT CASE WHEN ok THEN interval '1 month' ELSE interval '30 days' END) FROM e",
	"SELECT count(*) FROM e GROUP BY (CASE WHEN ok THEN '[1]' ELSE '[1.0]' END)::jsonb",
	"SELECT ('2027-01-04 23:00:00-05:00' || left(word, 0))::time FROM e",
}

// refused would give other rows than PostgreSQL.
var refused = []string{
	"SELECT id, words || '{z}' FROM e",
	"SELECT id, words || words FROM e",
	"SELECT count(*) FROM e WHERE words = '{}'",
	"SELECT count(*) FROM e WHERE codes IN ('{200}', '{404,200,3}')",
	"SELECT count(*) FROM e WHERE codes > '{300}'",
	"SELECT count(*) FROM e WHERE codes IS DISTINCT FROM '{200}'",
	`SELECT count(*) FROM e WHERE tags = '["a", "b"]'`,
	"SELECT word::char(4) FROM e",
	"SELECT pg_typeof(n)::text FROM e",
	`SELECT substring(msg FROM '^.*?(\d+)') FROM e`,
	"SELECT cardinality(array_agg(DISTINCT (CASE WHEN ok THEN '1' ELSE '1.00' END)::jsonb)) FROM e",
	"SELECT DISTINCT max(CASE WHEN id = 1 THEN interval '1 day' ELSE interval '24 hours' END) FROM e GROUP BY id",
	`SELECT '{"a": 1e3}'::json->>'a'`,
	`SELECT body::json->>'a' FROM unusual`,
	`SELECT json_object_keys('{"b": 1, "a": 2, "b": 3}')`,
	`SELECT '"\u00e9"'::json::text`,
	`SELECT (body::json->'s')::text FROM unusual`,
	`SELECT json_array_elements('["\u00e9"]'::json)::text`,
	`SELECT json_array_elements_text('[{"b":1,"a":2}]'::json)`,
	`SELECT '1'::json->0`,
	`SELECT '[1, 2]'::jsonb #> '{" 1"}'`,
	`SELECT tags::jsonb #> ARRAY[' ' || id % 2] FROM e`,
	"SELECT 'all' AS g, count(*) FROM e GROUP BY g",
	"SELECT n % 2 AS g, count(*), rank() OVER () FROM e GROUP BY g, n",
}

// warnedOf differ by a rule of the contract, such as that an array is its JSON text, or only in digits that nothing depends on.
var warnedOf = []string{
	"SELECT doc::jsonb FROM unusual",
	"SELECT doc->'in' FROM unusual",
	"SELECT 0.1::real",
	"SELECT x FROM (VALUES (0.1::real)) v (x)",
	"SELECT id, coalesce(words, '{}') FROM e",
	"SELECT id, words::text FROM e",
	"SELECT id, concat(codes) FROM e",
	"SELECT array_agg(list) FROM unusual",
	"SELECT id, tags[1] FROM e",
}

// unwarned are near those, and ordinary. A warning for one of them would teach people to ignore warnings.
var unwarned = []string{
	"SELECT id, extract(epoch FROM time) * 1000, extract(epoch FROM time)::text FROM e",
	"SELECT g, round(100.0 * count(*) FILTER (WHERE ok) / count(*), 2)::text FROM e GROUP BY g",
	"SELECT id, word || ':' || status, msg::text FROM e ORDER BY word, id",
	"SELECT max(msg), min(word) FROM e WHERE msg <> '{}' AND ms < 1e300 AND ms > 0.30000000000000004",
	"SELECT 'all' AS metric, count(*) FROM e GROUP BY metric",
	"SELECT count(*) FROM e WHERE tags = '[]' OR words::text[] = '{a}'",
}

// overJSON compare JSON values or arrays above a scan, where their text does not tell their order or equality.
var overJSON = []string{
	"SELECT count(*) FROM j a JOIN j b ON a.v = b.v",
	"SELECT count(*) FROM j a JOIN j b ON a.v < b.v AND a.v >= '9'",
	"SELECT count(*) FROM j WHERE v IN (SELECT v FROM j WHERE v::text = '1')",
	"SELECT count(*) FROM (SELECT DISTINCT v FROM j) d",
	"SELECT count(*) FROM (SELECT v FROM j EXCEPT SELECT '1.000'::jsonb) d",
	"SELECT count(*) FROM unusual JOIN (VALUES (ARRAY[1, 2]), (ARRAY[3])) a (v) ON list = v",
	"SELECT count(*) FROM unusual WHERE list IN (SELECT ARRAY[1, n] FROM generate_series(1, 3) n)",
	"SELECT count(*) FROM unusual WHERE body::jsonb - 's' - 'long' IN (SELECT v FROM j)",
	"SELECT count(*) FROM (SELECT list FROM unusual UNION SELECT ARRAY[1, 2] UNION SELECT '{1,2}'::int[]) u",
	"SELECT a FROM (VALUES (ARRAY[10]), (ARRAY[9.5]), ('{11}')) v (a) ORDER BY 1 LIMIT 1",
	"SELECT v, v IS DISTINCT FROM '1', NULL::jsonb IS DISTINCT FROM v, NULL::int[] IS DISTINCT FROM NULL FROM j",
	"SELECT d::text FROM generate_series('2027-01-31'::date, '2027-02-02'::date, '1 day') d",
	"SELECT d::text FROM (VALUES ('2027-01-04'::date), ('2027-01-05')) v (d)",
	"SELECT count(*) FROM unusual JOIN j ON body::jsonb - 's' - 'long' = v",
}

func testCases(t *testing.T, pair *Pair) {
	pair.Load(t, "unusual", "body text, doc jsonb, huge bigint, list int[], digits text, padded text", []Event{
		{"body": `{"a": 1e3, "s": "\u00e9", "long": 0.10000000000000000001}`, "digits": "0.10000000000000000001", "padded": "1.50",
			"doc": Event{"a.b": 1, "in": Event{"none": nil, "x": 1}}, "huge": 1<<60 + 1, "list": []int{1, 2}},
	})
	for _, sql := range overJSON {
		pair.MustAgree(t, `WITH j (v) AS (VALUES ('1'::jsonb), ('1.0'), ('9'), ('10'), ('"a"'), ('{"a": 1000.0}')) `+sql)
	}
	for _, expression := range mended {
		pair.MustAgree(t, "SELECT id, "+expression+" FROM e")
	}
	pair.MustAgree(t, "SELECT id, (CASE WHEN ok THEN ARRAY[n] ELSE ARRAY[half] END)[1] FROM e")
	pair.MustAgree(t, "SELECT avg(id)::int, round(avg(id)) FROM e WHERE id IN (2, 3)")
	for ours, theirs := range map[string]string{
		"SELECT id FROM e WHERE search('qux')":                                                `SELECT id FROM e WHERE msg ~* '\yqux\y'`,
		"SELECT id FROM e WHERE search(msg, 'took api')":                                      `SELECT id FROM e WHERE msg ~ 'api.*took'`,
		"WITH w AS (SELECT id FROM e WHERE search('deep')) SELECT id, sum(id) OVER () FROM w": `SELECT id, sum(id) OVER () FROM e WHERE doc ? 'in'`,
		"SELECT g, last(word, id), first(n, big + id), min_by(time::date, -id)::text FROM e GROUP BY g": `SELECT g, (array_agg(word ORDER BY id DESC))[1],
			(array_agg(n ORDER BY big + id) FILTER (WHERE big IS NOT NULL))[1], (array_agg(time::date ORDER BY id DESC))[1]::text FROM e GROUP BY g`,
		"SELECT id, time_bucket('1 day', time, 'Europe/Berlin') FROM e": "SELECT id, date_trunc('day', time, 'Europe/Berlin') FROM e",
	} {
		outcome := pair.Compare(t, Query{SQL: ours, Postgres: theirs})
		if outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", ours, outcome)
		}
	}
	for _, sql := range unwarned {
		outcome := pair.Compare(t, Query{SQL: sql})
		if outcome.Verdict != Agrees || len(outcome.Answer.Warnings) > 0 {
			t.Errorf("%s\n\t%s %+v", sql, outcome, outcome.Answer)
		}
	}
	for _, statement := range pastFloat64 {
		mustHaveAllDigits(t, pair, statement)
	}
	for _, sql := range onceWarnedOf {
		pair.MustAgree(t, sql)
	}
	for _, sql := range refused {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	for _, sql := range warnedOf {
		outcome := pair.Compare(t, Query{SQL: sql})
		if outcome.Verdict != Warned {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
}
