package inspect

import (
	"fmt"
	"testing"
)

func TestLabelSources(t *testing.T) {
	for text, want := range map[string]string{
		"SELECT upper(t.who), count(*) FROM d t WHERE who <> 'ada' GROUP BY 1":        "{[] [{upper(who) [who]}]}",
		"SELECT CASE WHEN who = 'ada' THEN 'it''s' ELSE team END, who = 'ada' FROM d": "{[it's] [{team [team]}]}",
		"SELECT *, 'a'::text FROM (SELECT coalesce(max(http.host), 'b') FROM d) t":    "{[a b] [{http.host [http.host]}]}",
		"SELECT upper((SELECT d.who FROM d)), sum(n * 2), now()":                      "{[] [{who [who]}]}",
		"SELECT (": "{[] []}",
	} {
		if got := fmt.Sprint(FindLabelSources(text)); got != want {
			t.Errorf("%s has %s, want %s", text, got, want)
		}
	}
}

// PRB5.
func TestColumnSources(t *testing.T) {
	const untraced = "[] false"
	for _, test := range [][2]string{
		{"SELECT * FROM d", "[] true"},
		{"SELECT upper(u) AS u, string_agg(a, ',') FROM d GROUP BY 1", "[{upper(u) [u]}] true"},
		{"WITH e AS (SELECT a, b FROM d) SELECT a || e.b AS u FROM e", "[{a || b [a b]}] true"},
		{"SELECT d.a AS u FROM d JOIN e USING (k)", "[{a [a]}] true"},
		{"SELECT a || b AS u FROM d JOIN e USING (k)", untraced},
		{"WITH e AS (SELECT a AS b FROM d) SELECT upper(b) AS u FROM e", untraced},
		{"SELECT upper(u) AS u FROM (SELECT trim(u) AS u FROM d) e", untraced},
		{"SELECT * FROM (SELECT string_agg(a, ',') AS u FROM d) e", untraced},
		{"SELECT u FROM d, unnest(tags) AS u", "[{u [u]} {unnest(tags) [tags]}] true"},
		{"SELECT * FROM d, unnest(d.tags) AS t (u)", "[{unnest(tags) [tags]}] true"},
		{"SELECT upper(u) AS u FROM d, unnest(tags) AS u", untraced},
		{"SELECT t AS u FROM d, unnest(tags) AS t", untraced},
		{"SELECT t AS u FROM d, unnest(tags) AS t (x)", untraced},
		{"SELECT u FROM d, unnest(tags) AS t, unnest(t) AS u", untraced},
		{"SELECT u FROM (SELECT array_agg(a) AS tags FROM d) e, unnest(tags) AS u", untraced},
		{"SELECT u FROM d, unnest(ARRAY['a']) AS u", untraced},
		{"SELECT u FROM d, string_to_table(a, ',') AS u", untraced},
		{"SELECT u FROM (SELECT count(*) FROM d) e (u)", untraced},
		{"WITH e (u) AS (SELECT count(*) FROM d) SELECT u FROM e", untraced},
		{"SELECT u FROM d UNION SELECT string_agg(a, ',') FROM d", untraced},
		{"SELECT (", untraced},
	} {
		if got := fmt.Sprint(ColumnSources(test[0], "u")); got != test[1] {
			t.Errorf("%s has %s, want %s", test[0], got, test[1])
		}
	}
}
