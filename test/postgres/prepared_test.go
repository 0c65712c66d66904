package postgres

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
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

// DRV1. The driver declares each list's type, as psycopg does.
func (f fixture) declaredLists(t *testing.T) {
	f.send(t, "runs", `{"id": "`+upperUUID+`", "started": "2026-03-21T00:00:00.000Z", "took": "90 minutes"}`)
	c := f.connect(t, "")
	check := func(condition string, oid uint32, list, want string) {
		t.Helper()
		for _, from := range []string{"runs", "(SELECT * FROM runs LIMIT 5) r"} {
			got := c.PgConn().ExecParams(t.Context(), "SELECT count(*) FROM "+from+" WHERE "+condition, [][]byte{[]byte("{" + list + "}")}, []uint32{oid}, nil, nil).Read()
			if got.Err != nil || string(got.Rows[0][0]) != want {
				t.Errorf("%s from %s with %.40s gave %s, %v; want %s", condition, from, list, got.Rows, got.Err, want)
			}
		}
	}
	for test, want := range map[string]string{" = ANY($1)": "1", " <> ALL($1)": "0", " < ANY($1)": "0"} {
		check("id"+test, pgtype.UUIDArrayOID, lowerUUID, want)
		check("started"+test, pgtype.TimestamptzArrayOID, "2026-03-21T02:00:00+02", want)
		check("started"+test, pgtype.TimestampArrayOID, "2026-03-21T00:00:00", want)
		check("started"+test, pgtype.DateArrayOID, "2026-03-21", want)
		check("took::interval"+test, pgtype.IntervalArrayOID, "01:30:00", want)
	}
	check("id = ANY($1)", pgtype.UUIDArrayOID, strings.Repeat(lowerUUID+",", 20_000)+"NULL", "1")
	c = f.connect(t, "?TimeZone=Europe/Oslo&DateStyle=ISO")
	check("started = ANY($1)", pgtype.TimestamptzArrayOID, strings.Repeat("2026-03-21T00:00:00Z,", 20_000)+"NULL", "1")
	check("started = ANY($1)", pgtype.TimestamptzArrayOID, "", "0")
	days := make([]string, 20_000) // END3
	for i := range days {
		days[i] = time.Date(2026, 3, 21+i, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
	}
	options := ""
	if harness.Race() { // under which this list takes much of the default
		options = "?statement_timeout=2min"
	}
	c = f.connect(t, options)
	check("started::date = ANY($1)", pgtype.DateArrayOID, strings.Join(days, ","), "1")
	check("started::date = ANY($1)", pgtype.DateArrayOID, strings.Join(days[1:], ","), "0")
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
