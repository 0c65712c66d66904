package reference

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
)

// The dataset has few of the table's columns. It derives the others from what disguise makes of them.
var derivedColumns = map[string]string{
	"n": "next_n - 1", "status": "code::bigint", "half": "quarters / 4::float8", "ms": "coalesce(timing.ms, old_ms)",
	"g": "lower(upper_g)", "word": "substr(marked, 2)", "ok": "NOT failed", "failed": "outcome = 'failed'", "msg": "message",
}

func disguise(e Event) Event {
	out := Event{}
	for name, v := range e {
		switch name {
		case "n":
			out["next_n"] = v.(int) + 1
		case "status":
			out["code"] = fmt.Sprint(v)
		case "half":
			out["quarters"] = v.(float64) * 4
		case "ms":
			out[[]string{"timing.ms", "old_ms"}[e["id"].(int)%2]] = v
		case "g":
			out["upper_g"] = strings.ToUpper(v.(string))
		case "word":
			out["marked"] = "#" + v.(string)
		case "ok":
			out["outcome"] = map[bool]string{true: "fine", false: "failed"}[v.(bool)]
		case "msg":
			out["message"] = v
		default:
			out[name] = v
		}
	}
	return out
}

// loadDefined gives the table the events, and the dataset what change makes of each. Its settings come after half of them.
func loadDefined(t *testing.T, pair *Pair, name, columns string, events []Event, change func(Event) Event, settings client.Settings) {
	pair.Load(t, name, columns, nil)
	all, _ := json.Marshal(events)
	pair.Exec(t, fmt.Sprintf("INSERT INTO %s SELECT * FROM jsonb_populate_recordset(NULL::%[1]s, $1)", name), all)
	for i, batch := range slices.Collect(slices.Chunk(events, len(events)/8)) {
		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false)
		for _, e := range batch {
			_ = encoder.Encode(change(e))
		}
		_, err := pair.Client.Send(t.Context(), name, client.Batch{Body: body.Bytes(), ContentType: client.NDJSON})
		if err == nil && i == 4 {
			_, err = pair.Client.Configure(t.Context(), name, settings)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestDerivedFieldsAgainstPostgreSQL(t *testing.T) {
	t.Parallel()
	pair, r := Start(t, "--hurry"), random{rand.New(rand.NewPCG(*seed, 20))}
	loadDefined(t, pair, "e", columns, r.events(), disguise, client.Settings{Derived: &derivedColumns})
	for _, sql := range []string{
		"SELECT e.n, e.g FROM e WHERE e.ok",
		"SELECT x.n FROM e x WHERE x.status = '200'",
		"SELECT id FROM e WHERE status = '200' AND ok = 'true' AND ms > '10.5' AND n IN ('1', '2')",
		"SELECT n % 2 AS n, count(*) FROM e GROUP BY n",
		"SELECT n % 2 AS n, count(*) FROM e GROUP BY 1",
		"SELECT n + 1 AS status, count(*) FROM e GROUP BY n, status",
		"SELECT n, max(id) AS next_n FROM e GROUP BY n HAVING n > 2 ORDER BY n + 1",
		"SELECT -n AS n FROM e GROUP BY n HAVING n > 2",
		"SELECT -id AS n FROM e ORDER BY n LIMIT 3",
		"SELECT -id AS n FROM e WHERE n IS NOT NULL ORDER BY n + 0, id LIMIT 3",
		"SELECT id AS next_n FROM e WHERE n > 3",
		"SELECT a.id, b.id FROM e a JOIN e b ON a.n = div(b.status, 100) AND a.g = b.g",
		"SELECT g, count(*) FROM e a JOIN e b USING (g) WHERE a.ok GROUP BY g",
		"SELECT id FROM e WHERE n > (SELECT avg(n) FROM e) AND g IN (SELECT g FROM e WHERE status = 503)",
		"SELECT id FROM e a WHERE EXISTS (SELECT FROM e b WHERE b.n = a.n + 5 AND word = 'a')",
		"SELECT id, sum(n) OVER (PARTITION BY g ORDER BY id) FROM e",
		"SELECT g, ok, sum(n) FROM e GROUP BY ROLLUP (g, ok)",
		"SELECT DISTINCT ON (g) g, n FROM e ORDER BY g, id",
		"SELECT n, g FROM (SELECT * FROM e) x WHERE ok",
		"SELECT n FROM e UNION SELECT status FROM e",
		// SQL4.
		"SELECT status / 100, sum(status / 7) FROM e WHERE status / 100 > 2 GROUP BY 1",
		"SELECT a.status / 100, round(max(b.half)) FROM e a JOIN e b USING (id) GROUP BY 1, id",
	} {
		pair.MustAgree(t, sql)
	}
	testGenerated(t, pair, r)
}

// TestWeightsAgainstPostgreSQL gives PostgreSQL each event as many times as its weight.
func TestWeightsAgainstPostgreSQL(t *testing.T) {
	t.Parallel()
	pair, r := Start(t, "--hurry"), random{rand.New(rand.NewPCG(*seed, 21))}
	events := r.events()
	for _, e := range events {
		if r.IntN(5) > 0 {
			e["w"] = pick(r, 1, 2, 3, 10, 25)
		}
	}
	loadDefined(t, pair, "e", columns+", w bigint", events, disguise, client.Settings{Derived: &derivedColumns, Weight: new("w")})
	pair.Exec(t, "CREATE TABLE repeated AS SELECT e.* FROM e, generate_series(1, coalesce(w, 1))")
	pair.Load(t, "teams", "g text, team text", []Event{{"g": "a", "team": "x"}, {"g": "b", "team": "x"}, {"g": "b", "team": "y"}, {"g": "z", "team": "z"}})

	const numbered = "(SELECT id, g, row_number() OVER (PARTITION BY g ORDER BY id) rn FROM @ ) f"
	// @ is the dataset where its events are aggregated, and e where they are listed.
	compare := func(sql string) Outcome {
		return pair.Compare(t, Query{SQL: strings.ReplaceAll(sql, " @ ", " e "), Postgres: strings.ReplaceAll(sql, " @ ", " repeated ")})
	}
	for _, sql := range []string{
		"SELECT count(*), count(n), count(time), count(1), count(NULL), sum(1), avg(2), sum(w), max(w), count(DISTINCT g), sum(DISTINCT n), avg(DISTINCT n) FROM @ ",
		"SELECT count(*), sum(n), avg(n), stddev(n), mode() WITHIN GROUP (ORDER BY n), percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM @ WHERE id < 0",
		"SELECT div(count(*), 7), div(sum(n), 7), count(*) % 7, sum(n)::text, count(*)::text FROM @ ",
		"SELECT g, bit_xor(id), bit_xor(n) FILTER (WHERE w = 2), bit_and(n), bit_or(n) FROM @ GROUP BY g",
		"SELECT team, bit_xor(id) FROM @ JOIN teams USING (g) GROUP BY 1",
		"SELECT GROUPING(g), g, bit_xor(id) FROM @ GROUP BY ROLLUP (g)",
		"SELECT bit_xor(id) FROM (SELECT id FROM @ ORDER BY id LIMIT 100) x",
		"SELECT g FROM @ GROUP BY g HAVING count(*) > 40",
		"SELECT g, count(*) FROM @ GROUP BY g ORDER BY count(*) DESC, g LIMIT 3",
		"SELECT GROUPING(g, ok), g, ok, count(*), sum(n), avg(ms), percentile_disc(0.9) WITHIN GROUP (ORDER BY ms) FROM @ GROUP BY ROLLUP (g, ok)",
		"SELECT g, ok, count(*), count(n), sum(n), avg(ms) FROM @ GROUP BY CUBE (g, ok)",
		"SELECT g, count(*) * 1.0 / sum(count(*)) OVER () FROM @ GROUP BY g",
		"SELECT team, count(*), sum(n), avg(ms), count(word) FROM @ JOIN teams USING (g) GROUP BY 1",
		"SELECT team, percentile_cont(0.5) WITHIN GROUP (ORDER BY ms), max(x.time), stddev(n) FROM @ x LEFT JOIN teams USING (g) GROUP BY 1",
		"SELECT team, count(*), count(id) FROM teams LEFT JOIN @ USING (g) GROUP BY 1",
		"SELECT team, count(*), count(id) FROM teams FULL JOIN @ USING (g) GROUP BY 1",
		"SELECT team, (SELECT count(*) FROM @ x WHERE x.g = teams.g) FROM teams",
		"SELECT team, c FROM teams, LATERAL (SELECT sum(n) c FROM @ x WHERE x.g = teams.g) y",
		"SELECT max(b.n), count(DISTINCT a.n) FROM @ a JOIN @ b ON a.id = b.id + 1",
		"SELECT count(*), sum(a.n) FROM @ a JOIN (SELECT DISTINCT time FROM @ ) b USING (time)",
		"SELECT team, array_agg(id ORDER BY id), max(n) FROM e JOIN teams USING (g) GROUP BY 1",
		"SELECT count(*) FROM @ WHERE id > (SELECT id FROM @ ORDER BY id OFFSET (SELECT div(count(*), 2) FROM @ ) LIMIT 1)",
		"SELECT id FROM @ ORDER BY id OFFSET (SELECT div(count(*), 2) FROM @ ) LIMIT 1",
		"SELECT count(*), avg(id) FROM @ WHERE id IN (SELECT id FROM @ ORDER BY id DESC LIMIT 20)",
		"SELECT count(*) FROM @ WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (ORDER BY id) r FROM @ ) x WHERE r < 30)",
		"SELECT max(id) FROM (SELECT id FROM @ ORDER BY id LIMIT 50) x",
		"SELECT id FROM e WHERE id IN (SELECT id FROM e ORDER BY id DESC LIMIT 20)",
		"SELECT count(*) FROM @ WHERE g IN (SELECT g FROM teams)",
		"SELECT count(*) FROM teams WHERE g IN (SELECT g FROM e)",
		"SELECT count(*) FROM teams WHERE EXISTS (SELECT FROM e WHERE e.g = teams.g)",
		"SELECT count(*) FROM (SELECT DISTINCT g FROM @ ) x",
		"SELECT count(*), avg(c) FROM (SELECT g, count(*) c FROM @ GROUP BY g) x",
		"SELECT count(*), sum(n) FROM (SELECT n FROM @ UNION ALL SELECT status FROM @ ) x",
		"SELECT count(*), sum(n) FROM (SELECT n FROM @ UNION SELECT status FROM @ ) x",
		"SELECT count(*), sum(n) FROM (SELECT n FROM @ EXCEPT ALL SELECT n FROM @ WHERE ok) x",
		"SELECT count(*), sum(n) FROM (SELECT * FROM @ ) x",
		"SELECT count(*), sum(n) FROM (SELECT time, n FROM @ ORDER BY id LIMIT 100) x",
		"SELECT count(*), sum(n) FROM (SELECT DISTINCT ON (g) n FROM @ ORDER BY g, id) x",
		"SELECT count(*), sum(c) FROM (SELECT count(*) OVER (PARTITION BY g) c FROM @ ) x",
		"SELECT c, count(*) FROM @ , unnest(codes) c GROUP BY 1",
		"WITH w AS (SELECT time, g FROM @ ) SELECT g, count(*), min(time) FROM w GROUP BY g",
		"WITH w AS MATERIALIZED (SELECT id, g FROM @ ) SELECT (SELECT count(*) FROM w), (SELECT count(g) FROM w)",
		"WITH w AS (SELECT id, n FROM e) SELECT id FROM w WHERE n > (SELECT avg(n) FROM @ )",
		"SELECT id, g FROM e",
		"SELECT g FROM e",
		"SELECT DISTINCT g FROM e",
		"SELECT g, team FROM e JOIN teams USING (g)",
		"SELECT id FROM e ORDER BY n, id LIMIT 5",
		"SELECT id, row_number() OVER (ORDER BY id), count(*) OVER () FROM e",
		"SELECT id, (SELECT w FROM e b WHERE b.id = a.id) FROM e a",
		"SELECT id, c FROM e JOIN (SELECT g, count(*) c FROM @ GROUP BY g) x USING (g)",
		"SELECT g FROM e UNION ALL SELECT count(*)::text FROM @ ",
		// FXA2.
		"SELECT count(*), ARRAY(SELECT id FROM e WHERE e.g = x.g ORDER BY id DESC LIMIT 9) FROM @ x GROUP BY g",
		"SELECT count(*), unnest(ARRAY(SELECT id FROM e ORDER BY id LIMIT 9)) FROM @ ",
		"SELECT id, count(*) FROM @ GROUP BY 1 HAVING id IN (SELECT id FROM e ORDER BY id LIMIT 9)",
		"SELECT id FROM e WHERE id IN (SELECT id FROM e ORDER BY id DESC LIMIT 9) GROUP BY 1",
		"SELECT array_agg(id ORDER BY id) FROM (SELECT id FROM e ORDER BY id LIMIT 9) x",
		"SELECT count(*) FROM (SELECT id FROM (SELECT id FROM @ ORDER BY id LIMIT 50) x GROUP BY 1) y",
		"SELECT id IN (SELECT id FROM @ ORDER BY id LIMIT 50), count(*) FROM @ GROUP BY 1",
		"SELECT count(*) FILTER (WHERE id IN (SELECT id FROM @ ORDER BY id LIMIT 50)) FROM @ ",
		// FXA5.
		"SELECT max(a.id) FROM (SELECT id FROM @ ORDER BY id LIMIT 50) a JOIN (SELECT id FROM @ ORDER BY id LIMIT 30) b USING (id)",
		"WITH latest AS (SELECT id FROM @ ORDER BY id DESC LIMIT 1) SELECT count(*) FROM @ a, latest WHERE a.id < latest.id",
		"SELECT count(*) FROM @ a, (SELECT id FROM @ ORDER BY id OFFSET 70 LIMIT 1) b WHERE a.id < b.id",
		"SELECT count(*) FROM (SELECT g FROM @ ORDER BY g FETCH FIRST 1 ROW WITH TIES) x",
		"SELECT count(*), sum(f.id) FROM @ a JOIN " + numbered + " ON f.g = a.g AND rn = 1",
		"SELECT count(*), sum(f.id) FROM @ a LEFT JOIN " + numbered + " ON f.g = a.g AND rn < 2",
		"SELECT count(*), sum(b.id) FROM @ a JOIN (SELECT * FROM " + numbered + ") b USING (g) WHERE 30 = rn",
		"SELECT count(*), count(team) FROM " + numbered + " LEFT JOIN teams ON f.g = teams.g AND rn = 1",
		"SELECT count(*) FROM (SELECT * FROM " + numbered + " ORDER BY g, rn LIMIT 150) x WHERE rn = 1",
		"SELECT count(*) FROM " + numbered + " WHERE rn = 1 OR id < 20",
		"SELECT string_agg(id::text, ',' ORDER BY id) FROM " + numbered + " WHERE rn = 1",
		"SELECT count(*), array_agg(id ORDER BY id) FROM " + numbered + " WHERE rn = 1",
		"SELECT sum(c) FROM (SELECT row_number() OVER (ORDER BY id) rn, count(*) OVER () c FROM @ ) x WHERE rn = 1",
		"SELECT count(*) FROM (SELECT rank() OVER (ORDER BY g) r FROM @ ) x WHERE r = 1",
		"SELECT count(*) FROM @ WHERE id < (SELECT id FROM (SELECT id, rank() OVER (ORDER BY id DESC) r FROM e WHERE w > 1) x WHERE r = 1)",
		"SELECT count(*) FROM @ WHERE id < (SELECT id FROM (SELECT id, dense_rank() OVER (ORDER BY id DESC) r FROM e WHERE w > 1) x WHERE r = 3)",
		"SELECT count(*) FROM @ WHERE id < (SELECT id FROM (SELECT id, max(id) OVER () m FROM e WHERE w > 1) x WHERE id = m)",
	} {
		if outcome := compare(sql); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}
	for sql, theirs := range map[string]string{
		"SELECT approx_count_distinct(a.g) FROM e a JOIN e b USING (id)":                          "SELECT count(DISTINCT g) FROM e",
		"WITH w AS (SELECT id, n FROM e) SELECT id, (SELECT count(*) FROM w) FROM w":              "SELECT id, (SELECT count(*) FROM repeated) FROM e",
		"WITH w AS MATERIALIZED (SELECT id, n FROM e) SELECT id, (SELECT count(*) FROM w) FROM w": "SELECT id, (SELECT count(*) FROM repeated) FROM e",
	} {
		if outcome := pair.Compare(t, Query{SQL: sql, Postgres: theirs}); outcome.Verdict != Agrees {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}

	// KN9.
	for _, sql := range []string{
		"SELECT count(*), sum(a.n) FROM @ a JOIN @ b ON a.id = b.id + 1",
		"SELECT count(*), sum(a.n) FROM @ a LEFT JOIN (SELECT * FROM @ ORDER BY id LIMIT 9) b USING (time)",
		"SELECT team, count(*), array_agg(id ORDER BY id) FROM @ JOIN teams USING (g) GROUP BY 1",
	} {
		if outcome := compare(sql); outcome.Verdict != Refused || !strings.Contains(outcome.Detail, "weights") {
			t.Errorf("%s\n\t%s", sql, outcome)
		}
	}

	lists := regexp.MustCompile(`_agg\(`)
	counts, total := map[Verdict]int{}, 0
	for range *queries / 3 {
		sql := r.expand(pick(r,
			"SELECT <key>, count(*) FROM @ GROUP BY 1",
			"SELECT g, <aggregate> FROM @ GROUP BY g",
			"SELECT <aggregate>, <aggregate> FROM @ WHERE <bool>",
			"WITH w AS (SELECT g, <aggregate> AS x FROM @ GROUP BY g) SELECT g, x, row_number() OVER (ORDER BY g) FROM w",
			"SELECT team, <aggregate> FROM @ JOIN (SELECT g, team FROM teams) t USING (g) GROUP BY team",
			"SELECT GROUPING(g, ok), g, ok, <aggregate> FROM @ GROUP BY ROLLUP (g, ok)",
		), 2+r.IntN(3))
		if lists.MatchString(sql) {
			continue
		}
		outcome := compare(sql)
		counts[outcome.Verdict]++
		total++
		if outcome.Verdict == Differs {
			t.Errorf("%s\n\t%s", sql, outcome)
		} else if *verbose && outcome.Verdict != Agrees {
			t.Logf("%s\n\t%s", sql, outcome)
		}
	}
	t.Log(counts)
	if counts[Agrees] < total*95/100 {
		t.Errorf("fewer than 95%% of the queries agree: %v", counts)
	}
}

// TestKeptResultsOfDefinitions asks the same queries again and again while events arrive and are deleted.
func TestKeptResultsOfDefinitions(t *testing.T) {
	t.Parallel()
	pair, r := Start(t, "--hurry"), random{rand.New(rand.NewPCG(*seed, 22))}
	nextID := 0
	recent := func() (events []Event) {
		for range 3000 {
			late := time.Duration(r.Int64N(int64(pick(r, time.Second, time.Second, 5*time.Minute))))
			nextID++
			events = append(events, Event{"id": nextID, "time": time.Now().Add(-late).UTC().Truncate(time.Microsecond).Format(time.RFC3339Nano),
				"g": pick(r, "a", "b", "c"), "who": r.IntN(1 + r.IntN(2000)), "ms": float64(r.IntN(900_000)) / 1000, "w": pick[any](r, nil, 1, 2, 7, 1+r.IntN(20))})
		}
		return events
	}
	pair.Load(t, "live", "id bigint, time timestamptz, g text, who bigint, ms float8, w bigint", recent())
	pair.Exec(t, "CREATE VIEW repeated AS SELECT live.*, ms > 500 AS slow FROM live, generate_series(1, coalesce(w, 1))")
	if _, err := pair.Client.Configure(t.Context(), "live", client.Settings{Derived: &map[string]string{"slow": "ms > 500"}, Weight: new("w")}); err != nil {
		t.Fatal(err)
	}
	from := fmt.Sprintf(" FROM live WHERE time > '%s' ", time.Now().Add(-4*time.Minute).UTC().Format(time.RFC3339))
	for round := range 10 {
		for _, sql := range []string{
			"SELECT g, count(*), count(*) FILTER (WHERE slow), sum(who), avg(ms), max(ms)" + from + "GROUP BY g",
			"SELECT slow, percentile_disc(0.99) WITHIN GROUP (ORDER BY ms), count(DISTINCT who)" + from + "GROUP BY 1",
			"SELECT slow, percentile_disc(0.5) WITHIN GROUP (ORDER BY ms), count(DISTINCT who)" + from + "GROUP BY 1",
			"SELECT date_trunc('minute', time), percentile_cont(0.9) WITHIN GROUP (ORDER BY ms * 2.0), stddev(ms), corr(ms, who)" + from + "GROUP BY 1",
			"SELECT who, count(*), avg(ms)" + from + "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
			"SELECT who, sum(id)" + from + "AND slow GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
			"SELECT who, sum(id), avg(ms)" + from + "GROUP BY 1 ORDER BY sum(DISTINCT id) DESC, 1 LIMIT 5",
			"SELECT who, avg(ms)" + from + "GROUP BY 1 HAVING count(*) > 100",
			"SELECT g, mode() WITHIN GROUP (ORDER BY who)" + from + "GROUP BY 1",
		} {
			if outcome := pair.Compare(t, Query{SQL: sql, Postgres: strings.Replace(sql, "FROM live", "FROM repeated", 1)}); outcome.Verdict != Agrees {
				t.Fatalf("round %d: %s\n\t%s", round, sql, outcome)
			}
		}
		estimate := "SELECT abs(approx_percentile(ms, 0.9) / percentile_disc(0.9) WITHIN GROUP (ORDER BY ms) - 1) < 0.01" + from + "GROUP BY g"
		if outcome := pair.Compare(t, Query{SQL: estimate, Postgres: "VALUES (true), (true), (true)"}); outcome.Verdict != Agrees {
			t.Fatalf("round %d: %s\n\t%s", round, estimate, outcome)
		}
		pair.Append(t, "live", recent())
		if round%4 == 3 {
			where := fmt.Sprintf("id %% 9 = %d", round)
			pair.Exec(t, "DELETE FROM live WHERE "+where)
			if _, err := pair.Client.Delete(t.Context(), "live", where, ""); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(300 * time.Millisecond) // Kept results advance about once a second.
	}
}
