package inspect

import (
	"strings"
	"testing"
)

func TestFieldsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`SELECT service, count(*) FROM d WHERE http.route = 'slow' GROUP BY 1 ORDER BY count`: "http.route service",
		`SELECT ms > 500 AS slow, r."Zone", r.*, to_jsonb(r) FROM d r ORDER BY slow`:          "Zone ms",
		`WITH w (n) AS (SELECT sum(x) FROM d) SELECT n, k FROM w, (VALUES (1)) v (k)`:         "x",
		`SELECT FROM WHERE`: "",
	} {
		if got := strings.Join(FieldsNamed(text), " "); got != want {
			t.Errorf("%s names %q, want %q", text, got, want)
		}
	}
}
