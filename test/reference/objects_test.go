package reference

import "testing"

// SQL3 and SQL8.
func testNestedObjects(t *testing.T, pair *Pair) {
	pair.Load(t, "nested", "id bigint, attrs jsonb, http jsonb", []Event{
		{"id": 1, "attrs": Event{"region": "us", "password": "x"}, "http": Event{"method": "GET"}},
		{"id": 2, "attrs": Event{"region": "eu"}, "http": Event{"method": "POST"}},
	})
	pair.Load(t, "flat", "id bigint, attrs text", []Event{{"id": 1, "attrs": `{"region": "eu"}`}, {"id": 2, "attrs": `{"region": "us"}`}, {"id": 3}})
	for _, sql := range []string{
		"SELECT id FROM flat WHERE id IN (SELECT id FROM nested WHERE attrs->>'region' = 'eu')",
		"SELECT count(*) FROM flat JOIN nested USING (id) WHERE http->>'method' = 'GET'",
		"SELECT id FROM nested n WHERE EXISTS (SELECT FROM flat f WHERE f.id = n.id AND http->>'method' = 'GET')",
		`SELECT attrs - 'password', attrs || '{"password": "*"}', '{"a": 1}' || attrs, attrs @> '{}', attrs - 'a' - 'region' FROM nested`,
		`SELECT id, n.attrs - 'password', n.attrs || '{"password": "*"}' FROM flat LEFT JOIN nested n USING (id)`,
		"SELECT attrs || '{}', attrs || '!' FROM flat",
		"SELECT id, region FROM nested, jsonb_to_record(attrs) AS r(region text)",
	} {
		pair.MustAgree(t, sql)
	}
}
