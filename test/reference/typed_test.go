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
	conditions := []string{"expires::date IS NULL OR expires::date < '2026-01-01'", `name !~ '^\w+$'`, "owner::text IS NULL", "flags::text <> '{}'"}
	for i, outcome := range compareDeletes(t, pair, "doubts", columns, events, conditions) {
		if outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "PostgreSQL may keep") {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
	}
	for _, outcome := range compareDeletes(t, pair, "objects_seen", columns, events, []string{"owner IS NULL", "owner IS NOT NULL"}) { // U3
		if outcome.Verdict != Agrees {
			t.Errorf("a delete by an object\n\t%s", outcome)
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

// DRV2.
func testTimesInSetOperations(t *testing.T, pair *Pair) {
	pair.Load(t, "shifts", "time timestamptz, due timestamptz, ended timestamptz, day date", []Event{
		{"time": "2026-03-21T10:00:00Z", "due": "2026-03-21T12:00:00+02:00", "ended": "2026-03-21T10:30:00Z", "day": "2026-03-21"},
		{"time": "2026-03-21T11:00:00Z", "due": "2026-03-21T11:00:00.000Z", "ended": "2026-03-21T11:30:00Z", "day": "2026-03-22"},
	})
	for _, sql := range []string{
		"SELECT t, sum(d) OVER (ORDER BY t) FROM (SELECT time t, 1 d FROM shifts UNION ALL SELECT ended, -1 FROM shifts) x",
		"SELECT ended FROM shifts UNION ALL SELECT due FROM shifts UNION ALL SELECT time FROM shifts ORDER BY 1 DESC LIMIT 1",
		"SELECT due FROM shifts EXCEPT SELECT time FROM shifts",
		"SELECT time FROM shifts INTERSECT SELECT due FROM shifts GROUP BY due",
		"SELECT max(time) FROM shifts UNION SELECT max(due) FROM shifts",
		"SELECT count(*) FROM (SELECT day FROM shifts EXCEPT SELECT time::date FROM shifts) x",
		"SELECT d::text FROM (SELECT time::date d FROM shifts UNION SELECT NULL) x",
		"SELECT count(DISTINCT t) FROM shifts, LATERAL (VALUES (due), (time), (ended)) v(t)",
	} {
		pair.MustAgree(t, sql)
	}
}

// DRV3.
func testQuotedArrays(t *testing.T, pair *Pair) {
	const columns, id = "id bigint, ok boolean, due timestamptz, uid uuid, ns bigint[], tags text[]", "6F9619FF-8B86-D011-B42D-00C04FC964FF"
	events := []Event{
		{"id": 1, "ok": true, "due": "2026-03-21T12:00:00+02:00", "uid": id, "ns": []int{1}, "tags": []string{"a"}},
		{"id": 2, "ok": false, "due": "2026-03-21T11:00:00Z", "ns": []int{2, 3}, "tags": []string{"7"}},
	}
	pair.Load(t, "sought", columns, events)
	for _, e := range []string{
		"array_position('{2,NULL,1}', id)", "array_positions('{2,3,2}', id + 1)", "array_position('{f,t}', ok)",
		"array_position('{2026-03-21T10:00:00Z}', due)", "array_position('{2026-03-21T10:00:00Z}', due::timestamptz)",
		"array_position('{" + id + "}', uid::uuid)", "array_remove('{1,2,3}', id)::text", "array_replace('{1,2}', id::bigint, '7')",
		"to_jsonb(array_cat(ns, '{7,NULL}'))", "to_jsonb(array_append(ns, '7'))", "to_jsonb(array_prepend('7', ns))", "to_jsonb(array_append(tags, '7'))",
	} {
		pair.MustAgree(t, "SELECT id, "+e+" FROM sought")
		pair.MustAgree(t, "SELECT id, "+e+" FROM (SELECT * FROM sought LIMIT 5) s")
	}
	for _, sql := range []string{
		"SELECT tags FROM sought EXCEPT SELECT '{a}'", "SELECT greatest(tags, '{a}') FROM sought", "SELECT array_position('{1}'::text[], id) FROM sought",
	} {
		if answer, err := pair.Client.Query(t.Context(), client.Query{SQL: sql}); err != nil || len(answer.Warnings) == 0 {
			t.Errorf("%s gave no warning: %v", sql, err)
		}
	}
}
