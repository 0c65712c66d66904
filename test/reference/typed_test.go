package reference

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

// CON9 and SQL2. PostgreSQL's columns have the types that the strings stand for.
func testTypedStrings(t *testing.T, pair *Pair) {
	const columns, id, bare = "id bigint, uid uuid, ended timestamptz", "6F9619FF-8B86-D011-B42D-00C04FC964FF", "6f9619ff8b86d011b42d00c04fc964ff"
	events := []Event{
		{"id": 1, "uid": id, "ended": "2026-03-21T12:00:00.500Z"},
		{"id": 2, "uid": strings.ToLower(id), "ended": "2026-03-21T09:00:00-08:00"},
		{"id": 3, "uid": "00000000-0000-0000-0000-000000000001", "ended": "2026-03-21 12:00:00"},
		{"id": 4, "ended": "2026-03-21"},
		{"id": 5, "ended": "9999-12-31T00:00:00Z"},
		{"id": 6},
	}
	conditions := []string{
		"uid::uuid = '" + id + "'", "uid::uuid <> '" + id + "'", "uid::uuid IN ('" + bare + "', '" + id + "')", "uid::uuid = ANY('{" + bare + "}')",
		"uid = '" + bare + "'::uuid", "uid::uuid IS DISTINCT FROM '" + id + "'", "uid::uuid >= '" + bare + "'", "coalesce(uid::uuid, '" + id + "') = '" + bare + "'",
		"uid = ANY('{" + bare + "}'::uuid[])", "uid::uuid <> ALL('{" + id + "}')", "nullif(uid::uuid, '" + id + "') IS NULL",
		"uid::uuid::text = '" + id + "'", "uid::uuid::text LIKE '6f%'",
		"ended < '2026-03-21T12:00:00Z'", "ended BETWEEN '2026-03-21 09:00:00' AND '2026-03-21 17:00:00'", "'2026-03-21T12:00+05:00' <= ended",
		"ended = '2026-03-21T17:00:00Z'", "ended <> '2026-03-21T12:00:00Z'", "ended IN ('2026-03-21 00:00', '2026-03-21 17:00')", "ended > '2026-03-21'",
	}
	pair.Load(t, "typed", columns, events)
	for i, outcome := range compareDeletes(t, pair, "typed_copies", columns, events, conditions) {
		if outcome.Verdict != Agrees {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
		pair.MustAgree(t, "SELECT id FROM typed WHERE "+conditions[i])
		pair.MustAgree(t, "SELECT id FROM (SELECT * FROM typed ORDER BY id LIMIT 100) t WHERE "+conditions[i])
	}
	pair.MustAgree(t, "SELECT a.id, b.id FROM typed a JOIN typed b ON a.uid::uuid = b.uid")
	pair.MustAgree(t, "SELECT id FROM typed WHERE uid IN (SELECT uid::uuid FROM typed WHERE id = 1)")
	pair.MustAgree(t, "SELECT id FROM typed a WHERE EXISTS (SELECT FROM typed b WHERE b.id = 1 AND b.uid::uuid = a.uid)")
	pair.MustAgree(t, "SELECT id FROM typed a WHERE EXISTS (SELECT FROM typed b WHERE b.id = 1 AND b.uid = a.uid::uuid)")
	pair.MustAgree(t, "SELECT id FROM typed WHERE uid::uuid IN (SELECT uid FROM typed WHERE id = 1)")
	pair.MustAgree(t, "SELECT id FROM typed WHERE uid = (SELECT uid::uuid FROM typed WHERE id = 1)")
	pair.MustAgree(t, "SELECT uid::uuid FROM typed UNION SELECT '"+id+"'")

	// FXA3.
	pair.MustAgree(t, "SELECT uid::uuid::text, '/users/' || uid::uuid, concat(uid::uuid, '!'), format('%s', uid::uuid), count(*) FROM typed GROUP BY uid::uuid")
	pair.MustAgree(t, "SELECT uid::uuid::text, count(*) OVER () FROM typed GROUP BY uid::uuid HAVING uid::uuid::text LIKE '6f%'")

	// KN11.
	pair.Load(t, "spans_in_text", "began timestamptz, ended timestamptz", []Event{{"began": "2026-03-21T12:00:00Z", "ended": "2026-03-21T12:00:00.5Z"}})
	for sql, want := range map[string]Verdict{
		"SELECT count(*) FROM spans_in_text WHERE began < ended":                           Refused,
		"SELECT count(*) FROM (SELECT * FROM spans_in_text LIMIT 5) t WHERE began < ended": Refused,
		"SELECT count(*) FROM spans_in_text WHERE began::timestamptz < ended":              Agrees,
	} {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != want {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
}

// SQL1 and CLI3. Each condition would take the first event, which PostgreSQL keeps.
func testDeletesInDoubt(t *testing.T, pair *Pair) {
	const columns = "id bigint, expires text, flags text[], name text, owner jsonb"
	events := []Event{
		{"id": 1, "expires": "9999-12-31", "flags": []string{}, "name": "Émile", "owner": Event{"id": 7}},
		{"id": 2, "expires": "2025-06-01", "name": "1 3", "owner": "ada"},
		{"id": 3, "expires": "2030-01-01", "name": "Ada"},
		{"id": 4},
	}
	conditions := []string{"expires::date IS NULL OR expires::date < '2026-01-01'", `name !~ '^\w+$'`, "owner IS NULL", "flags::text <> '{}'"}
	for i, outcome := range compareDeletes(t, pair, "doubts", columns, events, conditions) {
		if outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "PostgreSQL may keep") {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
	}
	for i, outcome := range compareDeletes(t, pair, "no_doubts", columns, events[1:], conditions[:3]) {
		if outcome.Verdict != Agrees {
			t.Errorf("without the first event, a delete of %s\n\t%s", conditions[i], outcome)
		}
	}
	if outcome := compareDeletes(t, pair, "arrays", columns, events, []string{"flags <> '{}'"})[0]; outcome.Verdict != Refused {
		t.Errorf("a delete by an array's literal\n\t%s", outcome)
	}
	matches, err := pair.Client.CountMatches(t.Context(), "doubts", client.Deletion{Where: conditions[3], Force: true}, 0)
	if err != nil || len(matches.Warnings) == 0 {
		t.Errorf("a forced dry run gave %+v, %v", matches, err)
	}
}
