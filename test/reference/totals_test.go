package reference

import (
	"strings"
	"testing"
)

func testLongTotals(t *testing.T, pair *Pair) {
	pair.Load(t, "terms", "id bigint, days bigint", []Event{{"id": 1, "days": 60_000}, {"id": 2, "days": 60_000}, {"id": 3}})
	// SQL6.
	for _, sql := range []string{
		"SELECT sum(days * interval '1 day') FROM terms",
		"SELECT count(*) FROM terms HAVING sum(days * interval '24 hours') > interval '1 day'",
		"SELECT sum(days * interval '1 day') OVER () FROM terms",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql}); outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "292 years") {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	pair.MustAgree(t, "SELECT id, extract(epoch FROM sum(days * interval '1 day')) FROM terms GROUP BY id")
	pair.MustAgree(t, "SELECT extract(epoch FROM avg(days * interval '1 day')) FROM terms")
}
