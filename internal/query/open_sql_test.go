package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/internal/sql"
)

func TestAnEventAsJSONHasItsObjects(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"u.id": int64(7)})
	for text, rows := range map[string]string{
		"SELECT to_jsonb(d)->>'u.id', to_jsonb(d)->'u'->>'id', to_jsonb(d)#>>'{u,id}', to_jsonb(d)->>'u' FROM d":           `[[7 7 7 {"id": 7}]]`,
		"SELECT to_jsonb(d) ? 'u', to_jsonb(d) ? 'id', to_jsonb(d)->'other' IS NULL FROM d":                                "[[true false true]]",
		`SELECT to_jsonb(d) @> '{"u": {"id": 7}}', to_jsonb(d) @> '{"u": {"id": 8}}', to_jsonb(d) @> '{"u.id": 7}' FROM d`: "[[true false true]]",
		"SELECT j->'u'->>'id', count(*) FROM (SELECT to_jsonb(d) AS j FROM d) t GROUP BY 1":                                "[[7 1]]",
		"SELECT j->'u'->>'id' FROM (SELECT to_jsonb(d) AS j FROM d LIMIT 1) t":                                             "[[7]]",
		"SELECT to_jsonb(d)->>'u.id' FROM d GROUP BY to_jsonb(d)":                                                          "[[7]]",
	} {
		if a := c.expect(text, rows); len(a.Warnings) > 0 {
			t.Errorf("%s warns %q", text, a.Warnings)
		}
	}
}

// DIA2. Each check must give the same however the event has come to it.
func TestAnEventAsJSONMeansTheSameWhereverItFlows(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"u.id": int64(7), "u.home.city": "Oslo", "k": "u", "dotted": "u.home", "a": int64(1), "a.b": int64(2), "body": `{"x.y": 1, "p": {"q": 2}}`})
	checks := map[string]string{
		"$->'u'->>'id', $->>'u.id', $->'u'->>'home.city', $->'u.home'->>'city', $->>'u'":                       `7 7 Oslo Oslo {"id": 7, "home": {"city": "Oslo"}}`,
		"$->($->>'k')->>'id', $->($->>'dotted')->>'city', $#>>ARRAY[$->>'k', 'home.city'], $#>>'{u,id}'":       "7 Oslo Oslo 7",
		"$ ? 'u', $ ? ($->>'k'), $->'u' ? 'home.city', $ ?& '{u,u.id}', $ ? 'id', $->'u.' IS NULL":             "true true true true false true",
		`$ @> '{"u": {"id": 7}, "u.home": {"city": "Oslo"}}', $ @> '{"u": {"id": 8}}', '{"u": {}}' <@ $`:       "true false true",
		"($ - 'u') ? 'u.id', ($ - ARRAY['u.home', 'k'])->>'u', ($ #- '{u,home}')->>'u'":                        `false {"id": 7} {"id": 7}`,
		"jsonb_set($, '{u,id}', '8')->>'u.id', ($ || '{}')->'u'->>'id', jsonb_extract_path_text($, 'u', 'id')": "8 7 7",
		"jsonb_build_array($)#>>'{0,u,id}', $::text::jsonb->'u'->>'id', $::text LIKE '%\"u.id\": 7%'":          "7 7 true",
		"$->>'a', $->>'a.b'": "1 2",
		// JSON that the sender put in a string keeps PostgreSQL's meaning.
		"($->>'body')::jsonb->'x', ($->>'body')::jsonb->'p.q', '{\"u.id\": 7}'::jsonb->'u'": "NULL NULL NULL",
	}
	for _, flow := range []struct{ json, from string }{
		{"to_jsonb(d)", "d"},
		{"to_jsonb(d)", "d GROUP BY to_jsonb(d)"},
		{"to_jsonb(t)", "(SELECT * FROM d LIMIT 1) t"},
		{"(jsonb_agg(d)->0)", "d"},
		{"(array_agg(to_jsonb(d)))[1]", "d"},
		{"j", "(SELECT to_jsonb(d) AS j FROM d LIMIT 1) t"},
		{"j", "(SELECT to_jsonb(d) AS j, count(*) FROM d GROUP BY 1) t"},
		{"j", "(SELECT DISTINCT ON (k) to_jsonb(d) AS j FROM d ORDER BY k, time) t"},
		{"j", "(SELECT NULL::jsonb AS j WHERE false UNION SELECT to_jsonb(d) FROM d) t"},
		{"j", "(SELECT first_value(to_jsonb(d)) OVER (ORDER BY time) AS j FROM d) t"},
		{"j", "jsonb_array_elements((SELECT jsonb_agg(d) FROM d)) t (j)"},
		{"j", "unnest(ARRAY(SELECT to_jsonb(d) FROM d)) t (j)"},
		{"j", "d, LATERAL (SELECT to_jsonb(d) AS j LIMIT 1) t"},
		{"to_jsonb(y)", "d x LEFT JOIN d y ON x.a = y.a"},
		{"(SELECT to_jsonb(d) FROM d LIMIT 1)", "d"},
	} {
		for columns, row := range checks {
			text := "SELECT " + strings.ReplaceAll(columns, "$", flow.json) + " FROM " + flow.from
			if a := c.expect(text, "[["+row+"]]"); len(a.Warnings) > 0 {
				t.Errorf("%s warns %q", text, a.Warnings)
			}
		}
	}
	c.expect("SELECT count(*) FROM d WHERE (SELECT to_jsonb(d) FROM d LIMIT 1)->k->>'id' = '7'", "[[1]]")
	c.expect("SELECT count(*) FROM d t WHERE EXISTS (SELECT 1 FROM jsonb_each_text(to_jsonb(t)) WHERE value = 'Oslo')", "[[1]]")
	c.expect("SELECT (SELECT to_jsonb(t)->'u'->>'id' FROM d x WHERE x.a = t.a) FROM d t", "[[7]]")
	c.expect("SELECT (SELECT to_jsonb(t.*)->'u'->>'id') FROM (SELECT * FROM d LIMIT 1) t", "[[7]]")
	c.expect("SELECT (SELECT to_jsonb(t) FROM (SELECT 5 AS t) x) FROM d t", "[[5]]")
	if a, err := c.try(Request{SQL: "SELECT to_jsonb(t) FROM d LEFT JOIN (SELECT * FROM d LIMIT 1) t ON true"}); err == nil {
		t.Errorf("a row that may be missing was taken for a field: %v", a.Rows)
	}
	c.expect("SELECT body->'x', body->'p.q', body ? 'x', to_jsonb(d) ? 'u' FROM d", "[[NULL NULL false true]]")
}

func TestAnInnerQuerySeesAnOuterQuerysObject(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"n": int64(1), "u.id": int64(7), "u.home.zip.code": "0150"}, fields{"n": int64(2)})
	const rebuilt = "put together"
	for inner, rows := range map[string]string{
		"t.u->>'id'":                    "[[7] [NULL]]",
		"t.u->'home'->>'zip.code'":      "[[0150] [NULL]]",
		"t.u::jsonb - 'home'":           `[[{"id": 7}] [NULL]]`,
		"t.u IS NULL":                   "[[false] [true]]",
		"(t.u, t.n) IS NOT NULL":        "[[true] [false]]",
		"typeof(t.u)":                   "[[object] [NULL]]",
		"coalesce(t.u ? 'home', false)": "[[true] [false]]",
	} {
		for _, shape := range []string{
			"SELECT x FROM d t, LATERAL (SELECT $ AS x) l",
			"SELECT x FROM d t, LATERAL (SELECT $ AS x LIMIT 1) l",
			"SELECT x FROM d t LEFT JOIN LATERAL (SELECT $ AS x FROM d b WHERE b.n <= t.n ORDER BY b.n LIMIT 1) l ON true",
			"SELECT x FROM d o LEFT JOIN d t ON t.n = o.n, LATERAL (SELECT $ AS x LIMIT 1) l",
			"SELECT x FROM d t, LATERAL (SELECT (SELECT $ FROM d b WHERE b.n = t.n) AS x LIMIT 1) l",
			"SELECT (SELECT $ FROM d b WHERE b.n = t.n) FROM d t",
			"SELECT (SELECT (SELECT $ FROM d c WHERE c.n = b.n) FROM d b WHERE b.n = t.n) FROM d t",
		} {
			text := strings.ReplaceAll(shape, "$", inner) + " ORDER BY t.n"
			for _, warning := range c.expect(text, rows).Warnings {
				if !strings.Contains(warning, rebuilt) || !strings.Contains(inner, "::jsonb") {
					t.Errorf("%s warns %q", text, warning)
				}
			}
		}
	}
}

func TestATimeThatWasReadBackIsNoDistanceFromItsEvents(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"k": int64(1)}) // Its time is 1 ns after the epoch.
	const epoch = "'1970-01-01 00:00:00+00'::timestamptz"
	for _, condition := range []string{"time = $", "time - $ = interval '0'", "time - $ <= interval '0'", "$ - time >= interval '0'", "NOT time - $ > interval '0'"} {
		text := "SELECT count(*) FROM d WHERE " + strings.ReplaceAll(condition, "$", epoch)
		a, err := c.try(Request{SQL: text, Session: utcSession{}})
		c.must(err)
		if got := fmt.Sprint(a.Rows); got != "[[1]]" {
			t.Errorf("%s gave %s", text, got)
		}
	}
}

type utcSession struct{ relational.Session }

func (utcSession) OtherZone() string { return "" }

func TestATestForNullIsRefusedIfTwoTablesCouldBeMeant(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"n": int64(1), "u.id": int64(7)})
	c.id.Name = "e"
	c.sendEvents(fields{"k": int64(1)})
	for _, tested := range []string{"u", "(u, 1)"} {
		a, err := c.try(Request{SQL: "SELECT (SELECT " + tested + " IS NOT NULL FROM e LIMIT 1) FROM d"})
		if err == nil {
			t.Errorf("%s gave %v, with the warnings %q", tested, a.Rows, a.Warnings)
		} else if !strings.Contains(err.Error(), "ambiguous") {
			t.Errorf("%s: %v", tested, err)
		}
	}
}

// DIA4. A plain scan says what each expression gives for each event, and whether it warns.
func TestALateralSubquerySeesAnObjectWhoseFieldHasHeldText(t *testing.T) {
	c := newCluster(t, 1, 1)
	events := []fields{
		{"u.id": int64(7), "u.name": "Al", "u.home.zip.code": "0150", "w.id": int64(7), "o.id": int64(7)}, {"u": "text", "o.id": int64(7), "w.id": int64(7)},
		{"u": `{"id": 8, "home": {"zip.code": "x"}}`, "w": `{"id": 8}`}, {"u": int64(5)}, {}, {"u.other": true, "w": "text"},
	}
	for i := range events {
		events[i]["n"], events[i]["k"] = int64(i), "id"
	}
	c.sendEvents(events...)
	c.expect("SELECT x FROM d t, LATERAL (SELECT t.u->>'id' AS x LIMIT 1) l WHERE t.n = 0", "[[7]]")
	for _, inner := range []string{
		"t.u->>'id'", "t.u->'home'->>'zip.code'", "t.u#>>'{home,zip,code}'", "t.u ? 'id'", "t.u::jsonb", "to_jsonb(t.u)", "t.u->>t.k", "t.u['id']",
		"(t.u->>'name')::jsonb", "(t.u->>'name')->>'x'", "jsonb_typeof(t.u)", "jsonb_build_array(t.u)", "t.u @> t.w", "t.o @> t.u", "t.u @> t.o", "t.u::jsonb - 'home'",
		"t.u->'home' ? 'zip.code'", `t.u->'home' @> '{"zip.code": "0150"}'`, "jsonb_extract_path_text(t.u->'home', 'zip.code')", "t.u->'home'->'zip'->>'code'",
		"try(t.u->>'id')", "CASE WHEN t.n = 0 THEN t.u->>'id' END", "typeof(t.u)", "t.u IS NULL",
	} {
		for n := range events {
			want, err := c.try(Request{SQL: fmt.Sprintf("SELECT %s FROM d t WHERE t.n = %d", inner, n)})
			c.must(err)
			for _, shape := range []string{
				"d t, LATERAL (SELECT $ AS x WHERE t.n = # LIMIT 1) l",
				"d t, LATERAL (SELECT (array_agg(1))[1], $ AS x FROM d b WHERE b.n = t.n) l WHERE t.n = #",
				"d o LEFT JOIN d t ON t.n = o.n, LATERAL (SELECT $ AS x WHERE t.n = # LIMIT 1) l",
			} {
				text := "SELECT x FROM " + strings.Replace(strings.Replace(shape, "#", fmt.Sprint(n), 1), "$", inner, 1)
				if got := c.expect(text, fmt.Sprint(want.Rows)); (sql.RuleRefusal(got.Warnings) == nil) != (sql.RuleRefusal(want.Warnings) == nil) {
					t.Errorf("%s warns %q, and a scan %q", text, got.Warnings, want.Warnings)
				}
			}
		}
	}
}

// The rows are PostgreSQL's.
func TestARowIsNullIfAllItsValuesAre(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"n": int64(1), "a": int64(1), "u.id": int64(7)}, fields{"n": int64(2), "u.id": int64(7)}, fields{"n": int64(3)})
	for test, rows := range map[string]string{
		"(a, u) IS NULL": "[[false] [false] [true]]", "(a, u) IS NOT NULL": "[[true] [false] [false]]",
		"NOT (a, u) IS NULL": "[[true] [true] [false]]", "ROW(u) IS NULL": "[[false] [false] [true]]",
		"(NULL, a + 1) IS NULL": "[[false] [true] [true]]", "(SELECT (t.a, t.u) IS NULL)": "[[false] [false] [true]]",
		"((a, u), a) IS NULL": "", "ROW() IS NULL": "",
	} {
		text := "SELECT " + test + " FROM d t ORDER BY n"
		if rows != "" {
			c.expect(text, rows)
		} else if a, err := c.try(Request{SQL: text}); err == nil {
			t.Errorf("%s is not supported, and gave %v with the warnings %q", test, a.Rows, a.Warnings)
		}
	}
	c.expect("SELECT n FROM d WHERE (a, u) IS NULL", "[[3]]")
	c.expect("SELECT n FROM d GROUP BY n HAVING (max(a), n) IS NOT NULL", "[[1]]")
	c.expect("SELECT x.n FROM d x LEFT JOIN d y ON y.n = x.n + 1 WHERE (y.a, y.u) IS NULL ORDER BY 1", "[[2] [3]]")
	const joined = "SELECT x.n FROM d x LEFT JOIN d y ON y.n = x.n + 1 WHERE "
	for _, test := range []string{"y IS NULL", "y.* IS NULL", "(y, y.a) IS NULL", "(SELECT y IS NULL)"} {
		c.expect(joined+test, "[[3]]")
	}
	for _, text := range []string{joined + "y IS NOT NULL", "SELECT x.n FROM d x LEFT JOIN (SELECT 1 AS n) y USING (n) WHERE y IS NULL"} {
		if a, err := c.try(Request{SQL: text}); err == nil {
			t.Errorf("%s is not supported, and gave %v with the warnings %q", text, a.Rows, a.Warnings)
		}
	}
}
