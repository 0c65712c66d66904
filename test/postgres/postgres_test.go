// Package postgres tests the PostgreSQL port of a real cluster with real clients.
package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const events = `
{"time":"2026-01-01T00:00:10.123456789Z","service":"cart","status":200,"big":9223372036854775807,"ms":0.1,"ok":true,"code":200,"userId":""}
{"time":"2026-01-01T00:04:00Z","service":"cart","status":503,"big":9223372036854775807,"ms":1e-7,"ok":false,"code":"200"}
{"time":"2026-01-01T00:06:00Z","service":"200","status":200,"big":3,"ms":-12345.678}
`

type fixture struct {
	*harness.Cluster
	token string
}

type receipt struct{ Shard, Position int64 }

func (f fixture) send(t *testing.T, dataset, body string) (r receipt) {
	t.Helper()
	req, _ := http.NewRequest("POST", f.URL+"/v1/datasets/"+dataset+"/events", strings.NewReader(body))
	req.Header = http.Header{"Authorization": {"Bearer " + f.token}, "Content-Type": {"application/x-ndjson"}}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(&r); err != nil || resp.StatusCode != 200 {
		t.Fatal(resp.Status, err)
	}
	return r
}

func (f fixture) url(user, token string) string {
	return fmt.Sprintf("postgres://%s:%s@%s/shardlog", user, token, f.Role("query")[0].Postgres)
}

type conn struct {
	*pgx.Conn
	t       *testing.T
	notices []string
}

func (f fixture) connect(t *testing.T, options string) *conn {
	t.Helper()
	cfg, err := pgx.ParseConfig(f.url("acme", f.token) + options)
	if err != nil {
		t.Fatal(err)
	}
	c := &conn{t: t}
	cfg.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { c.notices = append(c.notices, n.Severity+" "+n.Message) }
	c.Conn, err = pgx.ConnectConfig(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close(context.Background()) })
	return c
}

// ask returns the rows as text, or the error's SQLSTATE and message.
func (c *conn) ask(sql string, args ...any) string {
	c.notices = nil
	rows, _ := c.Query(c.t.Context(), sql, args...)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		values, err := row.Values()
		for i, v := range values {
			switch v := v.(type) {
			case pgtype.Numeric:
				values[i], _ = v.Value()
			case pgtype.Interval:
				values[i], _ = v.Value()
			case time.Time:
				values[i] = v.UTC().Format(time.RFC3339Nano)
			}
		}
		return strings.TrimSuffix(fmt.Sprintln(values...), "\n"), err
	})
	if err != nil {
		return stateOf(err) + " " + err.Error()
	}
	return strings.Join(lines, "|")
}

func stateOf(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return fmt.Sprint(err)
}

func (c *conn) want(want, sql string, args ...any) {
	c.t.Helper()
	if got := c.ask(sql, args...); got != want && !strings.HasSuffix(got, "(SQLSTATE "+want+")") {
		c.t.Errorf("%s\n got %s\nwant %s", sql, got, want)
	}
}

func (c *conn) provenance() (p struct {
	Positions map[int64]int64
	Stats     map[string]float64
}) {
	c.t.Helper()
	if len(c.notices) == 0 || json.Unmarshal([]byte(strings.TrimPrefix(c.notices[0], "NOTICE ")), &p) != nil {
		c.t.Fatalf("got the notices %q", c.notices)
	}
	return p
}

func TestPostgres(t *testing.T) {
	f := fixture{Cluster: harness.Start(t, "--no-restart", "--log", "1", "--blob", "1", "--replicas", "1", "--compactor", "0")}
	f.token = f.Tenant("acme")
	f.send(t, "requests", events)
	t.Run("values", f.values)
	t.Run("formats", f.formats)
	t.Run("parameters", f.parameters)
	t.Run("changing fields", f.changingFields)
	t.Run("unknown fields", f.unknownFields)
	t.Run("session", f.session)
	t.Run("settings", f.settings)
	t.Run("settings in a script", f.settingsInAScript)
	t.Run("portals", f.portals)
	t.Run("arrays", f.arrays)
	t.Run("cursors", f.cursors)
	t.Run("psql's commands", f.psqlCommands)
	t.Run("python", f.python)
	t.Run("jdbc", f.jdbc)
	t.Run("psql", f.psql)
	t.Run("grafana", f.grafana)
	t.Run("dates as parameters", f.datesAsParameters)
	t.Run("times of day as parameters", f.timesOfDayAsParameters)
	t.Run("text for want of a type", f.textForWantOfAType)
	t.Run("arrays told ahead", f.arraysToldAhead)
	t.Run("types told ahead", f.typesToldAhead)
	t.Run("elements passed on", f.elementsPassedOn)
	t.Run("typed arrays and intervals", f.typedArraysAndIntervals)
	t.Run("a portal's own columns", f.portalsOwnColumns)
	t.Run("large floats", f.largeFloats)
	t.Run("uuids as parameters", f.uuidsAsParameters)
	t.Run("declared lists", f.declaredLists)
	t.Run("objects as parameters", f.objectsAsParameters)
	t.Run("derived fields", f.derivedFields)
	t.Run("times read back", f.timesReadBack)
	t.Run("parameters' types", f.parameterTypes)
	t.Run("what drivers read of the catalog", f.driversCatalog)
	t.Run("logins", f.logins)
	t.Run("session zone", f.sessionZone)
	t.Run("outage", f.outage)
}

func (f fixture) values(t *testing.T) {
	for _, mode := range []string{"cache_statement", "describe_exec", "exec", "simple_protocol"} {
		c := f.connect(t, "?shardlog.unknown_fields=null&default_query_exec_mode="+mode)
		c.want("3 18446744073709551617 -12345.678 0.1 2026-01-01T00:00:10.123456Z false 25:00:00",
			"SELECT count(*), sum(big), min(ms), max(ms), min(time), bool_and(ok), interval '25 hours' FROM requests")
		c.want("0.1 200 |0.0000001 200 <nil>|-12345.678 <nil> <nil>", `SELECT ms, code, "userId" FROM requests ORDER BY time`)
		c.want("2026-01-01T00:06:00Z 3 <nil> -12345.678 <nil> 200 200 <nil>", "SELECT * FROM requests WHERE big < $1", 4)
		c.want("", "SELECT status FROM requests WHERE false")
		c.want("1", "SELECT count(*) FROM requests WHERE service = $2 AND status >= $1;", 500, "cart")
		c.want("42601", "SELECT FROM FROM")
		c.want("42601", "DELETE FROM requests")
		c.want("42P01", "SELECT x FROM nothing")
		c.want("<nil>", "SELECT max(absent) FROM requests")
		if len(c.notices) != 2 || !strings.HasPrefix(c.notices[1], "WARNING") {
			t.Errorf("got the notices %q", c.notices)
		}
	}
}

func (f fixture) parameters(t *testing.T) {
	c := f.connect(t, "?shardlog.unknown_fields=null")
	at := time.Date(2026, 1, 1, 0, 5, 0, 0, time.UTC)
	const count = "SELECT count(*) FROM requests WHERE "
	c.want("1", count+"service = $1", "200")
	c.want("2", count+"$1 = status", 200)
	c.want("3", count+"status IN ($1, $2)", 200, 503)
	c.want("2", count+"big = $1", int64(9223372036854775807))
	c.want("0", count+"big = $1", int64(9223372036854775806))
	c.want("1", count+"ms = $1", 0.1)
	c.want("1", count+"ms * $1 < $2", 2, -1.5)
	c.want("1", count+"ok = $1", true)
	c.want("0", count+"status = $1", nil)
	c.want("2", count+"time BETWEEN $1 AND $2", at.Add(-time.Hour), at)
	c.want("1", count+"time > $1::timestamptz - $2", at.Add(time.Hour), time.Hour)
	c.want("2", count+"upper(service) LIKE $1", "CA%")
	c.want("0", count+"absent = $1", 7)
	c.want("1", count+"time > $1 - interval '1 hour'", at.Add(time.Hour))
	c.want("cart 503", "SELECT service, max(status) AS worst FROM requests GROUP BY 1 HAVING worst > $1", 500)
	c.want("2", count+"code = $1", 200)
	c.want("2", count+"code = $1", "200")
	c.want("2", count+"code = '200'")
	c.want("1", count+"status IN ('503')")
	c.want("1", count+"status >= '500'")
	for declared, want := range map[uint32]string{0: "2", pgtype.UnknownOID: "2", pgtype.TextOID: "1", pgtype.Int4OID: "1"} {
		got := c.PgConn().ExecParams(t.Context(), count+"code = $1", [][]byte{[]byte("200")}, []uint32{declared}, nil, nil).Read()
		if got.Err != nil || string(got.Rows[0][0]) != want {
			t.Errorf("a parameter of type %d counted %s, %v", declared, got.Rows, got.Err)
		}
	}
	c.want("1", count+"code = $1::int", 200)
	c.want("1", count+"code = $1::text", "200")
	c.want("2026-01-01T00:00:00Z 503", "SELECT date_bin($1, time, $2), percentile_disc($3) WITHIN GROUP (ORDER BY status) FROM requests GROUP BY 1 HAVING count(*) > $4 LIMIT $5",
		5*time.Minute, at, 0.9, 1, 10)
	c.want("200|200|0", "SELECT CASE WHEN service = 'cart' THEN 200 ELSE coalesce(ms * 0, $1) END FROM requests ORDER BY time", 1)
}

// A prepared statement must never answer under columns that no longer hold.
func (f fixture) changingFields(t *testing.T) {
	c := f.connect(t, "?shardlog.unknown_fields=null")
	f.send(t, "changing", `{"time":1,"x":1}`)
	const all, later = "SELECT x FROM changing ORDER BY time", "SELECT count(*) FROM changing WHERE y = $1"
	c.want("1", all)
	c.want("0", later, 5)
	const numbers = "SELECT count(*) FROM changing WHERE x = $1"
	c.want("1", numbers, 1)
	r := f.send(t, "changing", `{"time":2,"x":"two","y":5}`)
	c.want("0A000", all)
	c.want("1|two", all)
	c.want("1", later, 5)
	if p := c.provenance(); p.Positions[r.Shard] < r.Position {
		t.Errorf("got %v after %+v", p, r)
	}
	// The client was told to send a number, but its parameter is still untyped.
	f.send(t, "changing", `{"time":3,"x":"1"}`)
	c.want("2", numbers, 1)
}

func (f fixture) datesAsParameters(t *testing.T) {
	f.send(t, "days", `{"time":"2027-01-03T12:00:00Z"}`+"\n"+`{"time":"2027-01-04T00:30:00Z"}`+"\n"+`{"time":"2027-01-04T10:15:00Z"}`)
	berlin := time.Date(2027, 1, 4, 0, 0, 0, 0, time.FixedZone("", 3600))
	c := f.connect(t, "")
	for _, day := range []any{"2027-01-04 +01", "2027-01-04T00:00:00.000-05:00", berlin} {
		c.want("2", "SELECT count(*) FROM days WHERE time::date = $1", day)
		c.want("2", "SELECT count(*) FROM days WHERE time::date = $1::date", day)
		c.want("2", "WITH d AS (SELECT time::date AS day FROM days) SELECT count(*) FROM d WHERE day = $1", day)
	}
	c.want("2", "SELECT count(*) FROM days WHERE time < $1::timestamp", "2027-01-04 02:00:00+02")
}

func (f fixture) textForWantOfAType(t *testing.T) {
	f.send(t, "later", `{"time":1,"a":1}`)
	c := f.connect(t, "?options=-c%20shardlog.unknown_fields%3Dnull")
	const most = "SELECT max(retries) FROM later"
	c.want("<nil>", most)
	f.send(t, "later", `{"time":2,"retries":10}`)
	c.want("0A000", most)
	c.want("10", most)
}

func (f fixture) session(t *testing.T) {
	c := f.connect(t, "?TimeZone=Europe/Oslo&DateStyle=ISO&max_protocol_version=3.2")
	c.want("Europe/Oslo", "SHOW TIME ZONE")
	c.want("", "SET TIME ZONE 'UTC'")
	c.want("0A000", "SET timezone = 'Europe/Oslo'")
	c.want("0A000", "BEGIN ISOLATION LEVEL SERIALIZABLE")
	c.want("", "BEGIN")
	c.want("42601", "nonsense")
	c.want("25P02", "SELECT 1")
	c.want("", "ROLLBACK")
	c.want("", "SET client_min_messages TO warning")
	c.want("3", "SELECT count(*) FROM requests")
	if c.notices != nil {
		t.Errorf("got the notices %q", c.notices)
	}
	c.want(`x as "table" from information_schema.tables`, `SELECT 'x as "table" from information_schema.tables'`)
	c.want("1", "SELECT 1 -- "+strings.Repeat("long", 100_000))
	if got := c.ask("SELECT 1 -- " + strings.Repeat("long", 1<<20)); got == "1" || !c.IsClosed() {
		t.Errorf("a 4 MiB message got %.100s", got)
	}
}

func (f fixture) psql(t *testing.T) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("psql is not installed")
	}
	cmd := exec.Command("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", f.url("acme", f.token))
	cmd.Stdin = strings.NewReader("SET shardlog.report_positions = on;\nSELECT sum(big), min(time) FROM requests \\; SELECT ';';\n\\dt\nSELECT version();\n")
	var notices strings.Builder
	cmd.Stderr = &notices
	out, err := cmd.Output()
	for _, want := range []string{"18446744073709551617|2026-01-01 00:00:10.123456+00\n;\n", "public|requests|table|acme\n", "PostgreSQL 16"} {
		if err != nil || !strings.Contains(string(out), want) || !strings.Contains(notices.String(), `{"positions":{"`) {
			t.Errorf("want %q, got %v\n%s%s", want, err, out, &notices)
		}
	}
}

func (f fixture) logins(t *testing.T) {
	ctx := t.Context()
	writer, err := f.Admin().CreateToken(ctx, "acme", "ingest")
	if err != nil {
		t.Fatal(err)
	}
	other := f.Tenant("other")
	for url, want := range map[string]string{
		f.url("acme", "wrong"): "28P01", f.url("acme", other): "28P01", f.url("acme", f.AdminToken): "28P01", f.url("acme", writer.Token): "42501",
	} {
		if _, err := pgx.Connect(ctx, url); stateOf(err) != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	fixture{f.Cluster, other}.connect(t, "?user=other").want("42P01", "SELECT count(*) FROM requests")

	reader, err := f.Admin().CreateToken(ctx, "acme", "query")
	if err != nil {
		t.Fatal(err)
	}
	busy, silent := fixture{f.Cluster, reader.Token}.connect(t, ""), fixture{f.Cluster, reader.Token}.connect(t, "")
	busy.want("3", "SELECT count(*) FROM requests")
	if err := f.Admin().RevokeToken(ctx, "acme", reader.ID); err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, "the revocation ends the session", func() error {
		if got := busy.ask("SELECT count(*) FROM requests"); !busy.IsClosed() {
			return errors.New(got)
		}
		return nil
	})
	wait, cancel := context.WithTimeout(ctx, harness.Patience)
	defer cancel()
	if _, err := silent.PgConn().ReceiveMessage(wait); err == nil || wait.Err() != nil {
		t.Errorf("a silent session outlived its token: %v", err)
	}
}

func (f fixture) outage(t *testing.T) {
	c := f.connect(t, "?default_query_exec_mode=simple_protocol")
	f.Node("log-1").Pause()
	defer f.Node("log-1").Resume()
	const count = "SELECT count(*) FROM requests"
	c.want("58000", count)

	done := make(chan struct{})
	go func() {
		defer close(done)
		c.want("57014", count)
	}()
	for waiting := true; waiting; { // a cancel that comes before its query does nothing
		if err := c.PgConn().CancelRequest(t.Context()); err != nil {
			t.Error(err)
		}
		select {
		case <-done:
			waiting = false
		case <-time.After(20 * time.Millisecond):
		}
	}
	c.wantOnceTrusted("", "SET statement_timeout = '50ms'")
	c.wantOnceTrusted("57014", count)
}

// wantOnceTrusted is want for an outage of the control log. A node that is short of processors can't at first tell that
// from its own slowness, and must not vouch for a token meanwhile. The first answer other than that refusal is judged.
func (c *conn) wantOnceTrusted(want, sql string) {
	c.t.Helper()
	var got string
	harness.Eventually(c.t, "the node trusts the token", func() error {
		got = c.ask(sql)
		if stateInText(got, "58000") && strings.Contains(got, "cannot verify the token") {
			return errors.New(got)
		}
		return nil
	})
	if got != want && !stateInText(got, want) {
		c.t.Errorf("%s\n got %s\nwant %s", sql, got, want)
	}
}

func stateInText(answer, state string) bool { return strings.HasSuffix(answer, "(SQLSTATE "+state+")") }

// Grafana shows no warnings, so on this port a mistyped name must not count zero.
func (f fixture) unknownFields(t *testing.T) {
	c := f.connect(t, "")
	const typo = "SELECT count(*) FROM requests WHERE statuss >= 500"
	c.want("42703", typo)
	c.want("1", "SELECT count(*) FROM requests WHERE requests.status = 503")
	c.want("503", "SELECT requests.status FROM requests WHERE requests.status > $1", 200)
	c.want("error", "SHOW shardlog.unknown_fields")
	c.want("", "SET shardlog.unknown_fields = 'null'")
	c.want("0", typo)
	c.want("42703", "SELECT count(userId) FROM requests")
	c.want("", "RESET shardlog.unknown_fields")
	c.want("42703", typo)
	f.connect(t, "?options=-c%20shardlog.unknown_fields%3Dnull").want("0", typo)
}
