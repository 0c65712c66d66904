package reference

import (
	"fmt"
	"testing"
	"time"
)

// testRepeated asks the same queries again and again, as alerts do, while events
// arrive and are deleted. Such queries are answered from results that are kept.
func testRepeated(t *testing.T, pair *Pair, r random) {
	nextID := 0
	recent := func() []Event {
		events := r.events()
		for _, e := range events {
			late := time.Duration(r.Int64N(int64(pick(r, time.Second, time.Second, 3*time.Minute))))
			e["id"], e["time"] = nextID, time.Now().Add(-late).UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano)
			nextID++
		}
		return events
	}
	pair.Load(t, "live", columns, recent())
	from := fmt.Sprintf(" FROM live WHERE time > '%s' ", time.Now().Add(-2*time.Minute).UTC().Format(time.RFC3339))
	queries := []Query{
		{SQL: "SELECT count(*)" + from + "AND search('é')", Postgres: "SELECT count(*)" + from + "AND (body ~ 'u00e9' OR doc->>'k' ~ 'é')"},
		{SQL: "SELECT count(*)" + from + "AND search(msg, 'qux')", Postgres: "SELECT count(*)" + from + "AND msg ~ 'QUX'"},
		{SQL: "SELECT doc->'in', count(*) FILTER (WHERE doc ? 'n')" + from + "GROUP BY 1"},
		{SQL: "SELECT g, stddev(ms), corr(ms, half), mode() WITHIN GROUP (ORDER BY n)" + from + "GROUP BY g"},
		{SQL: "SELECT g, (array_agg(word ORDER BY time DESC, id))[1]" + from + "GROUP BY g"},
		{SQL: "SELECT date_trunc('minute', time, 'Asia/Kathmandu'), string_agg(DISTINCT word, ',' ORDER BY word)" + from + "GROUP BY 1"},
	}
	for round := range 10 {
		for _, q := range queries {
			outcome := pair.Compare(t, q)
			if outcome.Verdict != Agrees {
				t.Fatalf("round %d: %s\n\t%s", round, q.SQL, outcome)
			}
		}
		pair.Append(t, "live", recent())
		if round%4 == 3 {
			where := fmt.Sprintf("id %% 9 = %d", round)
			pair.Exec(t, "DELETE FROM live WHERE "+where)
			_, err := pair.Client.Delete(t.Context(), "live", where, "")
			if err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(300 * time.Millisecond) // Kept results advance about once a second.
	}
}
