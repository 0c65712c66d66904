package reference

import (
	"fmt"
	"strings"
	"testing"
)

// KN11: a field's times and arrays are sorted as columns of those types are.
func testSortedByContent(t *testing.T, pair *Pair) {
	times := []string{"2026-03-21T12:00:00.5Z", "2026-03-21T12:00:00Z", "2026-03-21T13:30:00+02:00", "2026-03-21 12:10:00", "2026-03-20T23:00:00-14:00",
		"2026-03-21T12:00:00.25Z", "2026-03-21", "2026-03-21T01:00:00+09:00"}
	arrays := [][]int{{9}, {10}, {9, 1}, {}, {-1, 5}, {-2}, {100, 0}, {9, 0, 0}}
	var events []Event
	for i := range times {
		events = append(events, Event{"id": i, "g": i % 2, "at": times[i], "at2": times[(i+1)%8], "written": times[i], "sizes": arrays[i], "sizes2": arrays[(i+1)%8]})
	}
	const columns = "id bigint, g bigint, at timestamptz, at2 timestamptz, written text, sizes bigint[], sizes2 bigint[]"
	pair.Load(t, "kept", columns, append(events, Event{"id": 8, "g": 0}))
	for field, cast := range map[string]string{"at": "::timestamptz", "sizes": "::bigint[]"} {
		for _, sql := range []string{
			"SELECT id FROM kept ORDER BY X LIMIT 3",
			"SELECT id FROM kept ORDER BY X DESC NULLS LAST LIMIT 2 OFFSET 1",
			"SELECT min(id) FROM kept GROUP BY X ORDER BY X LIMIT 3",
			"SELECT id FROM kept GROUP BY id ORDER BY max(X) LIMIT 3",
			"SELECT g, min(X)::T, max(X)::T, (percentile_disc(0.75) WITHIN GROUP (ORDER BY X))::T FROM kept GROUP BY g",
			"SELECT min(X)::T, max(X)::T, (percentile_disc(0.75) WITHIN GROUP (ORDER BY X))::T FROM (SELECT * FROM kept LIMIT 100) t",
			"SELECT max(a.X)::T FROM kept a JOIN kept b ON a.g = b.id",
			"SELECT string_agg(id::text, ',' ORDER BY X), string_agg(id::text, ',' ORDER BY X DESC), (array_agg(id ORDER BY X))[1] FROM kept",
			"SELECT id, rank() OVER (PARTITION BY g ORDER BY X), (max(X) OVER (ORDER BY id ROWS 1 PRECEDING))::T FROM kept",
			"SELECT DISTINCT ON (g) id FROM kept ORDER BY g, X DESC NULLS LAST",
			"SELECT id FROM (SELECT id, X FROM kept WHERE g = 0 UNION ALL SELECT id, X FROM kept WHERE g = 1 ORDER BY 2 LIMIT 3) t",
			"SELECT id, greatest(X, X2)::T, least(X, X2)::T FROM kept",
		} {
			pair.MustAgree(t, strings.NewReplacer("X", field, "::T", cast).Replace(sql))
		}
	}
	for _, sql := range []string{
		"SELECT id, greatest(at, '2026-03-21 12:00:00.3')::timestamptz FROM kept",
		"SELECT id FROM kept ORDER BY written::text LIMIT 3",
		"SELECT min(written::text), max(written::text), string_agg(id::text, ',' ORDER BY written::text) FROM kept",
		"SELECT max(a.written::text) FROM kept a JOIN kept b ON a.g = b.id",
		"SELECT id, rank() OVER (ORDER BY written::text) FROM kept",
	} {
		pair.MustAgree(t, sql)
	}
	for _, sql := range []string{
		"SELECT count(*) FROM kept WHERE sizes < sizes2",
		"SELECT count(*) FROM kept a JOIN kept b ON a.at > b.at WHERE a.id = 0 AND b.id = 1",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	conditions := []string{"greatest(at, at2) = at", "least(sizes, sizes2) = sizes"}
	for i, outcome := range compareDeletes(t, pair, "kept_copies", columns, events, conditions) {
		if outcome.Verdict != Agrees {
			t.Errorf("a delete of %s\n\t%s", conditions[i], outcome)
		}
	}

	pair.Load(t, "spelled", "id bigint, at timestamptz", []Event{{"id": 1, "at": "2026-03-21T13:00:00+01:00"}, {"id": 2, "at": "2026-03-21T12:00:00Z"}})
	pair.MustAgree(t, "SELECT id FROM spelled ORDER BY at, id LIMIT 1")
	pair.MustAgree(t, "SELECT id, rank() OVER (ORDER BY at) FROM spelled")
}

// Whatever goes by a field's order agrees with the equality or the comparison that it stands for.
func testOrdersAgree(t *testing.T, pair *Pair) {
	load := func(name, columnType string, values ...any) {
		var events []Event
		for i, v := range values {
			events = append(events, Event{"id": i, "s": v})
		}
		pair.Load(t, name, "id bigint, s "+columnType, events)
	}

	// BRK1. No two times here are misordered as text, so the columns can be text.
	kinds := [][]any{
		{"2026-03-20", "2026-03-21", "2026-03-21 05:00:00", "2026-03-22"},
		{"2026-03-21 04:00:00,123", "2026-03-21 06:00:00 +0000 UTC", "2026-03-21 05", "2026-03-21/part-05.log", "[1] up"},
		{"", "2026-03-20 07", "2026-03-21 03:00:00", "2026-03-21 07:00:00", "none"},
		{"2026-03-21", "2026-03-21 02:00:00", "2026-03-21 03 h", "2026-03-21 08:00:00"},
	}
	for i, values := range kinds {
		load(fmt.Sprint("dated", i), "text", values...)
	}
	for i := range len(kinds) * len(kinds) {
		for _, op := range []string{"<", ">="} {
			pair.MustAgree(t, fmt.Sprintf("SELECT a.id, b.id FROM dated%d a JOIN dated%d b ON a.s %s b.s", i/len(kinds), i%len(kinds), op))
		}
	}
	pair.MustAgree(t, "SELECT id FROM dated1 WHERE s >= (SELECT s FROM dated0 WHERE id = 2)")
	pair.MustAgree(t, "SELECT id FROM dated3 ORDER BY s LIMIT 1")

	// BRK2.
	load("lookalikes", "text", "2026-03-21 06:00:00", "2026-03-21 07 h", "2026-03-21T05:00", "2026-03-21T09:00+08:00", "[9]", "[10]", "[5 up")
	for _, query := range []string{
		"SELECT s FROM @ ORDER BY s", "SELECT id FROM @ ORDER BY s", "SELECT id FROM @ ORDER BY s DESC LIMIT 2", "SELECT min(s), max(s) FROM @",
		"SELECT percentile_disc(0.4) WITHIN GROUP (ORDER BY s), string_agg(id::text, ',' ORDER BY s) FROM @",
		"SELECT id FROM @ WHERE s BETWEEN (SELECT min(s) FROM @) AND (SELECT max(s) FROM @)", "SELECT id, rank() OVER (ORDER BY s) FROM @",
		"SELECT a.id, b.id FROM @ a JOIN @ b ON a.s < b.s", "SELECT greatest(s, (SELECT s FROM @ WHERE id = 1)) FROM @",
	} {
		pair.MustAgree(t, strings.ReplaceAll(query, "@", "lookalikes"))
	}

	// BRK2 and BRK4.
	times := []any{"2026-03-21T12:00:00Z", "2026-03-21T12:00:00.5Z", "2026-03-21T13:00:00+02:00"}
	load("ranked_times", "timestamptz", times...)
	load("ranked_arrays", "bigint[]", []int{1, 9}, []int{1, 10}, []int{1, 8})
	for _, table := range []string{"ranked_times", "ranked_arrays"} {
		for _, condition := range []string{
			"s > (SELECT max(s) FROM @)", "(SELECT max(s) FROM @) <= s", "s = (SELECT max(s) FROM @)", "s > (SELECT s FROM @ WHERE id = 0)",
			"s BETWEEN (SELECT min(s) FROM @) AND (SELECT max(s) FROM @)", "(SELECT min(s) FROM @) < (SELECT max(s) FROM @)",
			"s < coalesce((SELECT s FROM @ WHERE id = 9), (SELECT max(s) FROM @))", "s = greatest(s, (SELECT s FROM @ WHERE id = 0))",
			"s > least((SELECT min(s) FROM @), (SELECT max(s) FROM @))", "s = (SELECT mode() WITHIN GROUP (ORDER BY s) FROM @)",
			"s = (SELECT mode() WITHIN GROUP (ORDER BY s DESC) FROM (SELECT s FROM @ LIMIT 9) t)",
		} {
			pair.MustAgree(t, strings.ReplaceAll("SELECT id FROM @ WHERE "+condition, "@", table))
		}
		pair.MustAgree(t, strings.ReplaceAll("SELECT id FROM @, (SELECT max(s) AS m FROM @) t WHERE s < m", "@", table))
	}
	pair.MustAgree(t, "SELECT id FROM ranked_times WHERE s < coalesce((SELECT max(s) FROM ranked_times), '2000-01-01')")
	pair.MustAgree(t, "SELECT id FROM ranked_times WHERE (SELECT max(s) FROM ranked_times) > '2026-03-21T12:00:00Z'")
	pair.MustAgree(t, "SELECT max(greatest(s, '2000-01-01'))::timestamptz FROM ranked_times")
	pair.MustAgree(t, "SELECT id, rank() OVER (ORDER BY least('2100-01-01', s)) FROM ranked_times")
	load("ranked_text", "text", times...)
	pair.MustAgree(t, `SELECT min(s COLLATE "C"), max(s COLLATE "C") FROM ranked_text`)
	load("bracketed", "text", "[9]", "[10]")
	pair.MustAgree(t, "SELECT id FROM bracketed WHERE s < (SELECT s FROM bracketed WHERE id = 0)::text")

	// BRK3 and BRK6.
	spellings := []any{"2026-03-21", "2026-03-21T00:00:00Z", "2026-03-21", "2026-03-21T01:00:00+01:00", "2026-03-22"}
	load("spelled_text", "text", spellings...)
	pair.MustAgree(t, "SELECT id, count(*) OVER (PARTITION BY s), row_number() OVER (PARTITION BY s ORDER BY id) FROM spelled_text")
	load("spelled_times", "timestamptz", spellings...)
	pair.MustAgree(t, "SELECT id FROM (SELECT id FROM spelled_times ORDER BY s FETCH FIRST 1 ROWS WITH TIES) t ORDER BY id")
	pair.MustAgree(t, "SELECT dense_rank('2026-03-22') WITHIN GROUP (ORDER BY s) FROM spelled_times")
}
