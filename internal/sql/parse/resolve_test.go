package parse

import (
	"fmt"
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// meanings lists, for each dotted name, its item's table or name, and its column.
func meanings(t *testing.T, text string) string {
	s, err := Query(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	var found []string
	Walk(s.Tree, func(part any) {
		ref, _ := part.(*pg.ColumnRef)
		switch name := s.Name(ref); {
		case name.Parts == nil:
		case name.Item == nil:
			found = append(found, name.Column)
		case name.Item.Node.GetRangeVar() != nil:
			found = append(found, name.Item.Node.GetRangeVar().Relname+":"+name.Column)
		default:
			found = append(found, name.Item.Name+":"+name.Column)
		}
	})
	return strings.Join(found, " ")
}

func TestAQualifierMeansTheInnermostVisibleItem(t *testing.T) {
	for _, c := range [][2]string{
		{"SELECT a.x, a.http.status, http.status, d.x, public.a.x, a.* FROM d a", "d:x d:http.status http.status d.x d:x d:*"},
		{"SELECT (SELECT a.x + b.x FROM e a), a.x IN (SELECT 1 FROM e a) FROM d a, f b", "e:x f:x d:x"},
		{"SELECT 1 FROM d a, (SELECT a.x) s, LATERAL (SELECT a.x, b.x) l, unnest(a.x), e b", "a.x d:x b.x d:x"},
		{"SELECT 1 FROM d a LEFT JOIN LATERAL (SELECT a.x) l ON true, e b RIGHT JOIN LATERAL (SELECT a.x, b.x) r ON true", "d:x d:x b.x"},
		{"SELECT 1 FROM d a, e b JOIN f c ON a.x = b.x + c.x", "a.x e:x f:x"},
		{"SELECT a.x, j.x, c.x, u.k FROM (d a JOIN e b ON true) j, f c JOIN g USING (k) AS u", "a.x j:x f:x u:k"},
		{"SELECT jsonb_each.key, unnest.x FROM jsonb_each('{}'), unnest('{}') n", "jsonb_each:key unnest.x"},
		{"SELECT (SELECT 1 FROM e a ORDER BY a.x LIMIT a.x), (VALUES (a.x)), (SELECT a.x UNION SELECT a.x FROM e a) FROM d a", "e:x d:x d:x d:x e:x"},
		{"SELECT DISTINCT ON (a.k) 1 FROM d a WHERE a.w GROUP BY a.g HAVING a.h WINDOW w AS (ORDER BY a.o) OFFSET a.n", "d:k d:w d:g d:h d:o a.n"},
		{"WITH w AS (SELECT a.x) SELECT 1 FROM d a, w", "a.x"},
	} {
		if got := meanings(t, c[0]); got != c[1] {
			t.Errorf("%s\n got %s\nwant %s", c[0], got, c[1])
		}
	}
}

func TestANameInFromMeansAWithQueryOnlyWhereThatIsVisible(t *testing.T) {
	for text, want := range map[string]string{
		"WITH d AS (TABLE d), e AS (TABLE d) SELECT FROM e, public.e":  "d e",
		"WITH a AS (TABLE b), b AS (TABLE c) TABLE b":                  "b c",
		"SELECT FROM (WITH w AS (TABLE d) SELECT (TABLE w)) inside, w": "d w",
	} {
		s, err := Query(text)
		if err != nil {
			t.Fatal(err)
		}
		var tables []string
		for _, table := range s.Tables {
			tables = append(tables, table.Relname)
		}
		if got := strings.Join(tables, " "); got != want {
			t.Errorf("%s reads %s, want %s", text, got, want)
		}
	}
}

func TestResolvingTakesBoundedWork(t *testing.T) {
	text := fmt.Sprintf("SELECT 1 IN (%s1) FROM %sd", strings.Repeat("a.x,", 4000), strings.Repeat("d,", 9000))
	if _, err := Query(text); err == nil || !strings.Contains(err.Error(), "too complex to plan") {
		t.Errorf("got %v", err)
	}
}
