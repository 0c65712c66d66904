package hostile

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// inTurns asks all the queries at once, over and over. For the second half of the time
// it gives each up after a while, so that those behind get their turn at the memory.
func (t *tenant) inTurns(ctx context.Context, queries []string) {
	half, cancel := context.WithTimeout(ctx, timeLeft(ctx)/2)
	defer cancel()
	repeat(half, len(queries), func(i int) { t.query(half, queries[i%len(queries)]) })
	repeat(ctx, len(queries), func(i int) {
		briefly, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		t.query(briefly, queries[i%len(queries)])
	})
}

// compositeStatements make their work out of next to no events, on the node that is asked.
func compositeStatements(ctx context.Context, t *tenant) {
	t.send(ctx, "d", []byte(joined(5000, `{"n":%d}`, "\n")))
	const many, wide = "generate_series(1, 9000000) g", "lpad(g::text, 500000, 'x')"
	t.inTurns(ctx, []string{
		"SELECT count(*) FROM " + many + ", generate_series(1, 9000000) h WHERE g + h < 0",
		"SELECT count(*) FROM d a, d b, d c WHERE a.n + b.n < c.n",
		"SELECT g FROM " + many + " ORDER BY md5(g::text)",
		"SELECT count(DISTINCT " + wide + ") FROM " + many,
		"SELECT " + wide + " FROM " + many + " ORDER BY 1",
		"SELECT string_agg(" + wide + ", '') FROM " + many,
		"SELECT g, max(" + wide + ") FROM " + many + " GROUP BY 1",
		"SELECT array_agg(g) OVER (ORDER BY g) FROM generate_series(1, 100000) g",
		"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY g) FROM " + many,
		"SELECT max(g) OVER (ORDER BY g ROWS BETWEEN 40000 PRECEDING AND 40000 FOLLOWING) FROM generate_series(1, 100000) g",
		"SELECT (SELECT count(*) FROM generate_series(1, n * 1000) g WHERE g % 7 = n) FROM d",
		"SELECT count(*) FROM " + many + " GROUP BY CUBE (" + joined(8, "g %% (%d + 1000)", ", ") + ")",
		"WITH w AS (SELECT " + wide + " AS s FROM generate_series(1, 20) g) SELECT count(*) FROM w a, w b, w c, w d WHERE a.s || b.s < c.s || d.s",
		joined(200, "SELECT lpad(n::text, 900000 - %d, 'x') FROM d", " UNION "),
		"SELECT count(*) FROM generate_series(1, 1000) g, unnest(string_to_array(repeat('a,', 400000) || g, ',')) u",
		"SELECT count(*) FROM d a JOIN d b ON lpad(a.n::text, 900000, 'x') = lpad(b.n::text, 900000, 'x')",
	})
}

// costlyFunctions are those whose work grows faster than their arguments.
func costlyFunctions(ctx context.Context, t *tenant) {
	t.sendGzipped(ctx, "d", longValues(2, 2*mib, always("s")))
	t.send(ctx, "d", []byte(`{"a":[`+joined(200_000, "%d", ",")+`],"b":[`+joined(200_000, "-%d", ",")+`]}`))
	var queries []string
	for _, value := range []string{
		"regexp_replace(s, 'a(?:.*c)?', '', 'g')",
		"regexp_count(s, 'a(?:.*c)?')",
		"regexp_split_to_array(s, 'a(?:.*c)?')",
		"regexp_instr(s, 'a(?:.*c)?', 1, 900000)",
		`regexp_replace(s, '.+', repeat('\&', 5000))`,
		"strpos(s, left(s, 900000) || 'c')",
		"trim(s, reverse(s))",
		"s LIKE '%' || replace(left(s, 100000), 'b', '_') || 'c%'",
		"format(repeat('%1$s', 5000), s)",
		"array_to_string(string_to_array(s, NULL), s)",
		"a && b",
		"a @> a",
		"a::jsonb @> a::jsonb",
		"a::jsonb ?| string_to_array(b::text, ',')",
		nested("array_cat", "a", ", a", 100),
		nested("to_jsonb", "s", " || '\"'", 30),
		"(repeat('[', 400000) || n || repeat(']', 400000))::jsonb",
		"to_char(time, repeat('YYYY', 200000))",
	} {
		queries = append(queries, "SELECT count(*) FROM d WHERE length(("+value+")::text) < 0")
	}
	t.inTurns(ctx, queries)
}

// wideGroups is one of many queries that are worth keeping current, and dear to.
func wideGroups(i int) string {
	keys := []string{"lpad(id, 2000, 'x')", "id, n", "md5(id), " + nested("translate", "repeat(id, 3000)", ", 'ab', 'ba'", 20) + " = ''"}
	return fmt.Sprintf("SELECT %s, count(DISTINCT n + %d) AS c FROM d WHERE time > now() - interval '5 minutes' GROUP BY %s ORDER BY c LIMIT 1",
		keys[i%len(keys)], i, []string{"1", "1, 2", "1, 2"}[i%len(keys)])
}

func (t *tenant) sendUniqueIDs(ctx context.Context) {
	repeat(ctx, 1, func(i int) {
		t.send(ctx, "d", []byte(joined(500, `{"n":`+fmt.Sprint(i)+`,"id":"`+fmt.Sprint(i)+`-%d"}`, "\n")))
		time.Sleep(200 * time.Millisecond)
	})
}

// manyViews has the nodes keep queries current while they are cheap, and then makes them dear.
func manyViews(ctx context.Context, t *tenant) {
	t.send(ctx, "d", []byte(`{"n":0,"id":"0"}`))
	half, cancel := context.WithTimeout(ctx, timeLeft(ctx)/3)
	defer cancel()
	repeat(half, 8, func(i int) { t.query(half, wideGroups(i/2)) })
	t.sendUniqueIDs(ctx)
}

// costlyAlerts does the same with rules, and then deletes them.
func costlyAlerts(ctx context.Context, t *tenant) {
	const rules = 200
	t.send(ctx, "d", []byte(`{"n":0,"id":"0"}`))
	each := func(method string, body func(int) any) {
		for i := range rules {
			t.call(context.WithoutCancel(ctx), method, fmt.Sprint(pick(t.Ingest), "/v1/alerts/r", i), body(i), nil)
		}
	}
	each("PUT", func(i int) any {
		return map[string]string{"sql": strings.Replace(wideGroups(i), "LIMIT 1", "LIMIT 20", 1), "every": "1s"}
	})
	t.sendUniqueIDs(ctx)
	each("DELETE", func(int) any { return nil })
}
