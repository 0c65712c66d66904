package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestAnEventAsJSONHasItsObjects(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"u.id": int64(7)})
	for text, rows := range map[string]string{
		"SELECT to_jsonb(d)->>'u.id', to_jsonb(d)->'u'->>'id', to_jsonb(d)#>>'{u,id}', to_jsonb(d)->>'u' FROM d":           `[[7 7 7 {"id": 7}]]`,
		"SELECT to_jsonb(d) ? 'u', to_jsonb(d) ? 'id', to_jsonb(d)->'other' IS NULL FROM d":                                "[[true false true]]",
		`SELECT to_jsonb(d) @> '{"u": {"id": 7}}', to_jsonb(d) @> '{"u": {"id": 8}}', to_jsonb(d) @> '{"u.id": 7}' FROM d`: "[[true false true]]",
		"SELECT j->'u'->>'id', count(*) FROM (SELECT to_jsonb(d) AS j FROM d) t GROUP BY 1":                                "[[7 1]]",
		"SELECT to_jsonb(d)->>'u.id' FROM d GROUP BY to_jsonb(d)":                                                          "[[7]]",
	} {
		if a := c.expect(text, rows); len(a.Warnings) > 0 {
			t.Errorf("%s warns %q", text, a.Warnings)
		}
	}
	a := c.scan("SELECT j->'u'->>'id' FROM (SELECT to_jsonb(d) AS j FROM d LIMIT 1) t")
	isolate.ExpectFailure(t, "DIA2", isolate.Limits{}, func(t *testing.T) {
		if got := fmt.Sprint(a.Rows); got != "[[7]]" && len(a.Warnings) == 0 {
			t.Errorf("above its scan the member is %s, with no warning", got)
		}
	})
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
