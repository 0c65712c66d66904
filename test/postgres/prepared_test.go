package postgres

import (
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
)

const upperUUID, lowerUUID = "6F9619FF-8B86-D011-B42D-00C04FC964FF", "6f9619ff-8b86-d011-b42d-00c04fc964ff"

// FXA1.
func (f fixture) uuidsAsParameters(t *testing.T) {
	f.send(t, "visits", `{"n": 1, "id": "`+lowerUUID+`"}`+"\n"+`{"n": 2}`)
	c := f.connect(t, "")
	for _, condition := range []string{"a.id::uuid = $1", "a.id::uuid IN ($1, $1)", "$1 = '' OR a.id::uuid = $1", "coalesce(a.id::uuid, $1) = a.id",
		"n = 1 AND $1 IN (SELECT id::uuid FROM visits)"} {
		c.want("1", "SELECT count(*) FROM visits a WHERE "+condition, upperUUID)
		c.want("1", "SELECT count(*) FROM visits a JOIN visits b USING (n) WHERE "+condition, upperUUID)
	}
	for _, condition := range []string{"id::uuid = ANY($1)", "NOT id::uuid <> ALL($1)", "id::uuid = ANY($1::uuid[])"} {
		c.want("1", "SELECT count(*) FROM visits WHERE "+condition, []string{upperUUID})
		c.want("1", "SELECT count(*) FROM (SELECT * FROM visits LIMIT 5) v WHERE "+condition, []string{upperUUID})
	}
	if got := c.ask("SELECT count(*) FROM visits WHERE id::uuid = $1", "second"); !strings.Contains(got, "not a valid uuid") {
		t.Errorf("a value that is no uuid gave %s", got)
	}
}

// FXA8.
func (f fixture) objectsAsParameters(t *testing.T) {
	f.send(t, "notes", `{"n": 1, "message": "failed", "attrs": {"a": 1}, "body": "failed"}`+"\n"+`{"n": 2, "body": {"a": 1}}`)
	c := f.connect(t, "")
	const object = `{"b": 2}`
	c.want(`failed{"b": 2} {"a": 1, "b": 2}`, "SELECT message || $1, attrs || $1 FROM notes WHERE n = 1", object)
	c.want(`failed{"b": 2}|{"a": 1, "b": 2}`, "SELECT body || $1 FROM notes ORDER BY n", object)
	c.want(`failed{"b": 2}`, "SELECT b.message || $1 FROM notes a LEFT JOIN notes b USING (n) WHERE n = 1", object)
}

// FXA9 and FXA11.
func (f fixture) derivedFields(t *testing.T) {
	f.send(t, "calls", `{"status": 200, "id": "`+upperUUID+`"}`+"\n"+`{"status": 503}`)
	derived := map[string]string{"failed": "status >= 500"}
	define := func() {
		t.Helper()
		if _, err := f.Client(f.token).Configure(t.Context(), "calls", client.Settings{Derived: &derived}); err != nil {
			t.Fatal(err)
		}
	}
	define()
	c := f.connect(t, "")
	c.want("200 false 1|503 true 1", "SELECT status, failed, count(*) FROM calls GROUP BY status ORDER BY 1")

	derived["who"], derived["is_me"] = "coalesce(id::uuid, 'anonymous')", "id::uuid IN ('', '"+upperUUID+"')"
	define()
	c.want(lowerUUID+" true|anonymous <nil>", "SELECT who, is_me FROM calls ORDER BY status")
	c.want(lowerUUID+"|anonymous", "SELECT b.who FROM calls a JOIN calls b USING (status) ORDER BY status")
	if got := c.ask("SELECT who, coalesce(id::uuid, 'anonymous') FROM calls"); !strings.Contains(got, "not a valid uuid") {
		t.Errorf("outside a derived field, a literal that is no uuid gave %s", got)
	}
}
