package reference

import (
	"strings"
	"testing"
)

// SQL3, SQL8 and FXA8.
func testNestedObjects(t *testing.T, pair *Pair) {
	pair.Load(t, "nested", "id bigint, attrs jsonb, http jsonb", []Event{
		{"id": 1, "attrs": Event{"region": "us", "password": "x"}, "http": Event{"method": "GET"}},
		{"id": 2, "attrs": Event{"region": "eu"}, "http": Event{"method": "POST"}},
	})
	pair.Load(t, "flat", "id bigint, attrs text", []Event{{"id": 1, "attrs": `{"region": "eu"}`}, {"id": 2, "attrs": `{"region": "us"}`}, {"id": 3}})
	pair.Load(t, "tagged", "id bigint, tags jsonb", []Event{{"id": 1, "tags": []string{}}, {"id": 2, "tags": []string{"a"}}, {"id": 3}})
	pair.MustAgree(t, "SELECT id FROM tagged WHERE tags NOT IN ('{}', '[]')")
	pair.MustAgree(t, "SELECT id, tags IN ('[]', '{}') FROM flat LEFT JOIN tagged USING (id)")
	pair.Load(t, "dotted", `"service.name" text`, []Event{{"service.name": "cart"}})
	pair.Load(t, "owners", "service text", []Event{{"service": "cart"}, {"service": "pay"}})
	pair.Load(t, "logs", "id bigint, message text, code text", []Event{{"id": 1, "message": "failed", "code": 7}, {"id": 2, "code": "E1"}})
	for _, sql := range []string{
		"SELECT id FROM flat WHERE id IN (SELECT id FROM nested WHERE attrs IS NOT NULL)",
		"SELECT attrs->>'region' FROM flat JOIN nested USING (id)",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql, Postgres: "SELECT 1"}); outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "ambiguous") {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	for _, sql := range []string{
		`SELECT service FROM owners WHERE NOT EXISTS (SELECT 1 FROM dotted WHERE "service.name" = service)`,
		`SELECT service || '!', count(*) FROM dotted JOIN owners ON "service.name" = lower(service) GROUP BY service`,
		"SELECT id, (SELECT max(region) FROM nested n, jsonb_to_record(attrs) AS r(region text) WHERE n.id = flat.id) FROM flat",
		"SELECT id, (SELECT count(*) FROM nested, jsonb_each(attrs)), (SELECT jsonb_agg(attrs ORDER BY id) FROM nested) FROM flat",
		"SELECT id, (SELECT attrs - 'password' FROM nested n WHERE n.id = flat.id) FROM flat",
		"SELECT id FROM flat WHERE id IN (SELECT id FROM nested WHERE attrs->>'region' = 'eu')",
		"SELECT count(*) FROM flat JOIN nested USING (id) WHERE http->>'method' = 'GET'",
		"SELECT id FROM nested n WHERE EXISTS (SELECT FROM flat f WHERE f.id = n.id AND http->>'method' = 'GET')",
		`SELECT attrs - 'password', attrs || '{"password": "*"}', '{"a": 1}' || attrs, attrs @> '{}', attrs - 'a' - 'region' FROM nested`,
		`SELECT id, n.attrs - 'password', n.attrs || '{"password": "*"}' FROM flat LEFT JOIN nested n USING (id)`,
		`SELECT message || ' {"code": 7}', '{"a":1}' || message, code || '{"a":1}' FROM logs`,
		`SELECT message || ' {"code": 7}', count(*) FROM logs GROUP BY message`,
		`SELECT message || ' {"code": 7}', '{"a":1}' || message, code || '{"a":1}' FROM flat LEFT JOIN logs USING (id)`,
		`SELECT message || ' {"code": 7}', code || '{"a":1}' FROM (SELECT * FROM logs ORDER BY id LIMIT 5) l`,
		`SELECT m || ' {"code": 7}' FROM (SELECT max(message) AS m FROM logs UNION ALL SELECT message FROM logs) l`,
		`SELECT attrs || '{"a": 1}' FROM flat`,
		`SELECT attrs || '{"a": 1}' || '{"b": 2}', ('{"a": 1}' || attrs) - 'region' FROM nested`,
		`SELECT a || '{"a": 1}' || '{"b": 2}' FROM (SELECT attrs AS a FROM nested) n`,
		"SELECT attrs || '{}', attrs || '!' FROM flat",
		"SELECT id, region FROM nested, jsonb_to_record(attrs) AS r(region text)",
	} {
		pair.MustAgree(t, sql)
	}
}

// SQL8: || merges a field's objects and joins its text, above a scan as within one.
func testObjectsAmongText(t *testing.T, pair *Pair) {
	pair.Load(t, "either", "id bigint, attrs jsonb, plain jsonb", []Event{{"id": 1, "attrs": Event{"b": 2}, "plain": Event{"b": 2}}, {"id": 2, "attrs": "text"}, {"id": 3}})
	for _, from := range []string{"either", "(SELECT id FROM either) i LEFT JOIN either USING (id)", "either JOIN generate_series(1, 3) n ON n = id", "either ORDER BY rank() OVER (ORDER BY id)"} {
		query := Query{
			SQL:      `SELECT id, attrs || '{"a": 1}', '{"a": 1}' || attrs, ('{"a": 1}' || plain)::text FROM ` + from,
			Postgres: `VALUES (1, '{"a": 1, "b": 2}', '{"a": 1, "b": 2}', '{"a": 1, "b": 2}'), (2, 'text{"a": 1}', '{"a": 1}text', NULL), (3, NULL, NULL, NULL)`,
		}
		if outcome := pair.Compare(t, query); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", query.SQL, outcome)
		}
	}
}
