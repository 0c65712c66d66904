package reference

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"
)

var (
	seed    = flag.Uint64("seed", 1, "of the generated events and queries")
	queries = flag.Int("queries", 3000, "how many queries to generate")
	verbose = flag.Bool("disagreements", false, "log every query that was warned of or refused")
)

type random struct{ *rand.Rand }

func pick[T any](r random, options ...T) T { return options[r.IntN(len(options))] }

const columns = `id bigint, time timestamptz, g text, n bigint, status bigint, big bigint, half float8, ms float8, tiny float8,
	word text, msg text, ok boolean, started timestamptz, tags jsonb, doc jsonb, body text, words text[], codes bigint[]`

// events are few, and crowd round the edges: halves, ends of months, and changes of summer time.
func (r random) events() []Event {
	moment := func() string {
		day := pick(r, "2027-01-04", "2027-01-03", "2026-12-31", "2027-01-01", "2027-01-31", "2024-02-29", "2026-03-29", "2026-10-25",
			"2026-03-08", "2026-11-01", "2026-07-15")
		t, _ := time.Parse(time.DateOnly, day)
		within := time.Duration(r.Int64N(int64(pick[time.Duration](r, 24, 24, 8, 3) * time.Hour)))
		return t.Add(within.Truncate(pick(r, time.Microsecond, time.Millisecond, 500*time.Millisecond, time.Second, 30*time.Minute))).Format(time.RFC3339Nano)
	}
	var events []Event
	for id := range 80 {
		e := Event{
			"g": pick(r, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"), "n": r.IntN(14) - 4, "status": pick(r, 200, 200, 250, 404, 500, 503),
			"big":  pick(r, 1<<53+1, -1<<40, 1e15, 1234567890123, r.Int64N(1e17)),
			"half": float64(r.IntN(40)-12) / 4, "ms": float64(r.IntN(300_000)) / 1000, "tiny": pick(r, 1e-5, 0.0001, 2.5e-7, -1.25e-9, 0.1, 1.005),
			"word": pick(r, "", "a", "A", "ab", "abc", "a_b", "a%b", " pad ", "GET", "École", "привет", "日本語", "x'y", `q"\`, "a,b,,c"),
			"msg": pick(r, "GET /api/v1/users/7 took 12ms", "POST /api/v2/orders took 1500ms", "panic: boom\n\tat db.go:12", "user=ann id=42 ok",
				"foo-bar_baz QUX", "aab abab", "10.0.0.17:8080"),
			"ok": r.IntN(3) > 0, "started": moment(),
			"tags": pick(r, []any{}, []any{"a"}, []any{"a", "b"}, []any{"c", "a", "a"}, []any{1, 2.5, "x", true, nil}, []any{Event{"k": "v", "n": 1}, []any{1, 2}}),
			"doc": pick(r, Event{"k": "v"}, Event{"k": "w", "n": 7}, Event{"n": 2.5, "b": true, "list": []any{1, 2, 3}},
				Event{"k": "é\"\n", "in": Event{"k": "deep", "n": -1, "list": []any{"a", Event{"z": 1}}}}),
			"body":  pick(r, `{"k":"v","x":1e2}`, ` { "n" : 1.50, "in": {"k": null, "n": [ ]}, "n": 2.5 }`, `["a", {"k": "\u00e9"}]`, `"v"`, `7`, `{}`),
			"words": pick(r, []any{}, []any{"a"}, []any{"b", "a", "a b"}, []any{"", nil, "NULL", `q"\`}),
			"codes": pick(r, []any{}, []any{200}, []any{404, 200, 3}, []any{1, nil}),
		}
		for _, name := range []string{"g", "n", "status", "big", "half", "ms", "tiny", "word", "msg", "ok", "started", "tags", "doc", "body", "words", "codes"} {
			if r.IntN(10) == 0 {
				delete(e, name)
			}
		}
		e["id"], e["time"] = id, moment()
		events = append(events, e)
	}
	return events
}

var placeholder = regexp.MustCompile(`<([a-z]+)>`)

// expand replaces each <name> with one of the grammar's rules for it. At depth
// zero it picks among the leaves, if there are any.
func (r random) expand(template string, depth int) string {
	return placeholder.ReplaceAllStringFunc(template, func(match string) string {
		symbol, known := grammar[match[1:len(match)-1]]
		if !known {
			panic("the grammar has no " + match)
		}
		rules := symbol.rules
		if rules == "" || symbol.leaves != "" && (depth <= 0 || r.IntN(5) == 0) {
			rules = symbol.leaves
		}
		return r.expand(strings.TrimSpace(pick(r, strings.Split(rules, ";")...)), depth-1)
	})
}

func (r random) query() string {
	const rows = `(SELECT id, time, g, n, status, big, half, ms, tiny, word, msg, ok, started, tags, to_jsonb(doc) AS doc, body, words, codes
		FROM e ORDER BY id LIMIT 1000) e`
	return r.expand(pick(r,
		"SELECT id, <any> FROM e",
		"SELECT id, <any> FROM e",
		"SELECT id, <any> FROM e",
		"SELECT id FROM e WHERE <bool>",
		"SELECT <key>, count(*) FROM e GROUP BY 1",
		"SELECT g, <aggregate> FROM e GROUP BY g",
		"SELECT <aggregate> FROM e WHERE <bool>",
		"SELECT g, <aggregate> FROM e GROUP BY g",
		// These go through the layer above the engine, the last two for all of their work.
		"WITH w AS (SELECT id, <any> AS x FROM e) SELECT id, x FROM w",
		"WITH w AS (SELECT g, <aggregate> AS x FROM e GROUP BY g) SELECT g, x, row_number() OVER (ORDER BY g) FROM w",
		"SELECT id, <any> FROM "+rows,
		"SELECT g, <aggregate> FROM "+rows+" GROUP BY g",
		"SELECT id FROM e ORDER BY CASE WHEN id > 0 THEN <sortable> END <direction>, id LIMIT 10",
	), 2+r.IntN(3))
}

// testGenerated allows no difference without a warning. Nor may warnings and
// refusals become so common that little is compared.
func testGenerated(t *testing.T, pair *Pair, r random) {
	counts := map[Verdict]int{}
	for range *queries {
		sql := r.query()
		outcome := pair.Compare(t, Query{SQL: sql})
		counts[outcome.Verdict]++
		if outcome.Verdict == Differs {
			t.Errorf("%s\n\t%s", sql, outcome)
		} else if *verbose && outcome.Verdict != Agrees {
			t.Logf("%s\n\t%s", sql, outcome)
		}
	}
	summary := fmt.Sprint(counts)
	t.Log(summary)
	if counts[Agrees] < *queries*95/100 {
		t.Errorf("fewer than 95%% of the queries agree: %s", summary)
	}
}
