package query

import (
	"fmt"
	"testing"

	"github.com/lanternwatch/shardlog/internal/relational"
	"github.com/lanternwatch/shardlog/test/isolate"
)

func TestAnEventAsJSONHasItsObjects(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"u.id": int64(7)})
	a := c.scan("SELECT to_jsonb(d)->>'u.id', to_jsonb(d)->'u'->>'id' FROM d")
	if got := fmt.Sprint(a.Rows[0][0]); got != "7" {
		t.Fatalf("by its dotted name the member is %s", got)
	}
	isolate.ExpectFailure(t, "DIA2", isolate.Limits{}, func(t *testing.T) {
		if got := fmt.Sprint(a.Rows[0][1]); got != "7" && len(a.Warnings) == 0 {
			t.Errorf("by its path the member is %s, with no warning", got)
		}
	})
}

func TestATimeThatWasReadBackIsNoDistanceFromItsEvents(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.sendEvents(fields{"k": int64(1)}) // Its time is 1 ns after the epoch.
	const epoch = "'1970-01-01 00:00:00+00'::timestamptz"
	text := "SELECT time > " + epoch + ", time - " + epoch + " > interval '0' FROM d"
	a, err := c.try(Request{SQL: text, Session: utcSession{}})
	c.must(err)
	if got := fmt.Sprint(a.Rows[0][0]); got != "false" {
		t.Fatalf("the event is later than its shown time: %s", got)
	}
	isolate.ExpectFailure(t, "DIA3", isolate.Limits{}, func(t *testing.T) {
		if got := fmt.Sprint(a.Rows[0][1]); got != "false" {
			t.Errorf("the difference is above zero: %s", got)
		}
	})
}

type utcSession struct{ relational.Session }

func (utcSession) OtherZone() string { return "" }
