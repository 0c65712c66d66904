package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// TestKnownFields shares one cluster between the rules that rest on a dataset's known fields.
func TestKnownFields(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--ingest", "2", "--shards", "8", "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, caller){
		"mistaken_deletes": testMistakenDeletes, "forced_deletes": testForcedDeletes, "dry_runs": testDryRuns,
		"unknown_fields": testUnknownFields, "qualified_names": testQualifiedNames, "qualified_deletes": testQualifiedDeletes,
		"fields_stay_known": testFieldsStayKnown, "erase_within": testEraseWithin, "commands": testDeleteCommands,
		"lost_digits": testDeletesThatWouldLoseDigits, "long_integers": testLongIntegers,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, newTenant(t, c, name))
		})
	}
}

type object = map[string]any

func (c caller) post(path string, body object, headers ...string) reply {
	c.t.Helper()
	text, _ := json.Marshal(body)
	return c.call("POST", path, string(text), headers...)
}

func (c caller) remove(where string, headers ...string) reply {
	c.t.Helper()
	return c.post("/v1/datasets/d/deletes", object{"where": where, "timeout": harness.Patience.String()}, headers...)
}

func (c caller) wantCount(want int) {
	c.t.Helper()
	c.wantRows("SELECT count(*) FROM d", fmt.Sprintf("[[%d]]", want))
}

func (r reply) refusedNaming(want string) {
	r.t.Helper()
	if message := r.refused(400, "bad_query").Message; !strings.Contains(message, want) {
		r.t.Errorf("%s: %q does not mention %s", r.what, message, want)
	}
}

// sendUsers spreads 16 events over four shards.
func (c caller) sendUsers() {
	c.call("PUT", "/v1/datasets/d", `{"partitions": 4}`).ok()
	for i := range 16 {
		c.sendKeyed("d", fmt.Sprint(i), fmt.Sprintf(`{"user_id": %d, "userName": "u%[1]d", "ok": true}`, i)).ok()
	}
}

func testMistakenDeletes(_ *testing.T, me caller) {
	me.sendUsers()
	for where, hint := range map[string]string{
		"usr_id IS NULL":                      "user_id",
		"d.usr_id IS NULL":                    "user_id",
		"true OR usr_id = 1":                  "user_id",
		"userName = 'u7'":                     `"userName"`,
		"user_id IS DISTINCT FROM 'seven'":    "number",
		"user_id IS DISTINCT FROM '7'::text":  "number",
		`"userName" IS DISTINCT FROM 7`:       "string",
		`("userName" > 7) IS NOT TRUE`:        "string",
		`user_id IS DISTINCT FROM "userName"`: "userName",
		"(user_id LIKE '7%') IS NULL":         "number",
		"user_id::date IS NULL":               "number",
		"user_id::timestamptz < '2027-01-01'": "number",
		"user_id::time IS NULL":               "number",
		"user_id::interval IS NULL":           "number",
		"user_id::uuid IS NULL":               "number",
		"ok IN (1, 2)":                        "boolean",
	} {
		me.remove(where, "Idempotency-Key", "k").refusedNaming(hint)
	}
	me.remove("d.user_id IS NULL").ok()
	me.wantCount(16)
	me.remove("user_id = '7'", "Idempotency-Key", "k").ok() // the refusals did not use the key up
	me.wantCount(15)
	me.remove("user_id IS DISTINCT FROM '8'").ok()
	me.wantRows("SELECT user_id FROM d", "[[8]]")
}

func testForcedDeletes(t *testing.T, me caller) {
	me.sendUsers()
	// One shard is enough to make a field, or a type, known.
	for i := range 4 {
		me.sendKeyed("d", fmt.Sprint("rare", i), fmt.Sprintf(`{"rare%d": 1, "user_id": "x"}`, i)).ok()
		me.remove(fmt.Sprintf("rare%d = 1 AND user_id = 'x'", i)).ok()
	}
	const where = "later = 1 OR user_id < 4"
	first := me.post("/v1/datasets/d/deletes", object{"where": where, "force": true}, "Idempotency-Key", "k").ok()
	if again := me.remove(where, "Idempotency-Key", "k").ok(); !bytes.Equal(again.body, first.body) {
		t.Errorf("a repeat got %s after %s", again.body, first.body)
	}
	me.remove("nosuch = 1", "Idempotency-Key", "k").refused(422, "key_reused")
	me.remove(where, "Idempotency-Key", "other").refusedNaming("later")
	me.wantCount(12)
	for _, never := range []string{"time < now()", "user_id IN (SELECT 1)", "random() < 2"} {
		me.post("/v1/datasets/d/deletes", object{"where": never, "force": true}).refused(400, "bad_query")
	}
}

func testDeletesThatWouldLoseDigits(_ *testing.T, me caller) {
	me.send("d", `{"n": 1}`+"\n"+`{"n": 7000}`).ok()
	first := me.remove("n / 1000.0 > 5", "Idempotency-Key", "k").ok()
	me.send("d", `{"n": 1152921504606846977, "s": "0.10000000000000000001"}`).ok()
	for _, where := range []string{"n + 0.5 <= n", "s::numeric = 0.1", "floor(n / 10.0) = 115292150460684698", "n::numeric * n - 1 >= n::numeric * n", "n * 16 = n * 16 + 1"} {
		me.post("/v1/datasets/d/deletes", object{"where": where, "force": true}).ok()
	}
	me.post("/v1/datasets/d/deletes", object{"where": "n * 1e300 > 5", "force": true}).refused(422, "numeric_overflow")
	me.wantCount(2)
	if again := me.remove("n / 1000.0 > 5", "Idempotency-Key", "k").ok(); !bytes.Equal(again.body, first.body) {
		me.t.Errorf("a repeat got %s after %s", again.body, first.body)
	}
	me.remove("div(n, 10) > 5").ok()
	me.wantCount(1)
}

func testDryRuns(t *testing.T, me caller) {
	dryRun := func(body object) reply {
		body["dry_run"] = true
		return me.post("/v1/datasets/d/deletes", body, "Idempotency-Key", "k")
	}
	dryRun(object{"where": "true"}).refused(404, "not_found")
	me.sendUsers()
	me.remove("user_id = 0", "Idempotency-Key", "k").ok()
	for where, want := range map[string]int64{"d.user_id < '5' -- a comment": 4, "true;": 15, "false": 0} {
		if got := decode[client.Matches](dryRun(object{"where": where})); got.Matched != want || len(got.Positions) != 4 {
			t.Errorf("%s: got %+v, want %d", where, got, want)
		}
	}
	dryRun(object{"where": "usr IS NULL"}).refusedNaming("usr")
	dryRun(object{"where": "true GROUP BY ok"}).refused(400, "bad_query")
	if got := decode[client.Matches](dryRun(object{"where": "username IS NULL", "force": true})); got.Matched != 15 {
		t.Errorf("a forced dry run got %+v", got)
	}
	me.wantCount(15)
}

func testUnknownFields(t *testing.T, me caller) {
	me.sendUsers()
	ask := func(sql, mode string) reply { return me.post("/v1/query", object{"sql": sql, "unknown_fields": mode}) }
	const typo = "SELECT count(*) FROM d WHERE user_idd >= 5"
	ask(typo, "error").refusedNaming("the nearest is user_id")
	for _, r := range []reply{ask(typo, "null"), me.query(strings.Replace(typo, "user_idd", "user_iddd", 1))} {
		if warnings := r.answer().Warnings; r.rows() != "[[0]]" || len(warnings) != 1 || !strings.Contains(warnings[0], "user_idd") {
			t.Errorf("got %s", r.body)
		}
	}
	for _, mode := range []string{"null", "error"} {
		ask("SELECT count(nosuch), count(userName) FROM d", mode).refusedNaming(`"userName"`)
		ask(`SELECT count("USER_ID") FROM d`, mode).refusedNaming(`"user_id"`)
		ask(`SELECT count("userName") AS n FROM d HAVING n > 0 ORDER BY n`, mode).ok()
	}
	ask(typo, "ignore").refused(400, "bad_request")
}

func testQualifiedNames(t *testing.T, me caller) {
	me.sendUsers()
	const sql = "SELECT d.ok, count(*) FROM d WHERE d.user_id < 4 AND d.time > '2020-01-01' GROUP BY ok"
	if r := me.query(sql); r.rows() != "[[true,4]]" || len(r.answer().Warnings) != 0 || r.answer().Columns[0].Name != "ok" {
		t.Errorf("got %s", r.body)
	}
	me.wantRows(`SELECT count("d.user_id") FROM d`, "[[0]]")

	// A field of the whole name, in one shard, changes the meaning in all of them.
	me.send("d", `{"d": {"user_id": 1, "statusCode": 200}}`).ok()
	if r := me.query("SELECT count(d.user_id) FROM d"); r.rows() != "[[1]]" || len(r.answer().Warnings) != 1 {
		t.Errorf("got %s", r.body)
	}
	me.wantRows("SELECT count(x.user_id), count(x.d.user_id) FROM d x", "[[16,1]]")
	me.query("SELECT count(d.statusCode) FROM d").refusedNaming(`"d.statusCode"`)
}

// A delete keeps its meaning when a field of the whole name appears later.
func testQualifiedDeletes(t *testing.T, me caller) {
	me.sendUsers()
	first := me.remove("d.user_id >= 4", "Idempotency-Key", "k").ok()
	me.send("d", `{"d.user_id": 9}`).ok()
	if again := me.remove("d.user_id >= 4", "Idempotency-Key", "k").ok(); !bytes.Equal(again.body, first.body) {
		t.Errorf("a repeat got %s after %s", again.body, first.body)
	}
	me.wantCount(5)
	me.remove("d.user_id >= 4").ok()
	me.wantRows("SELECT count(*), count(user_id) FROM d", "[[4,4]]")
	me.awaitErasure()
	me.wantRows("SELECT count(*), count(user_id) FROM d", "[[4,4]]")
}

func (c caller) unerased() []client.PendingDelete {
	c.t.Helper()
	return decode[struct{ Deletes []client.PendingDelete }](c.call("GET", "/v1/datasets/d/deletes", "")).Deletes
}

func (c caller) awaitErasure() {
	c.t.Helper()
	harness.Eventually(c.t, "the deletes are erased", func() error {
		if left := c.unerased(); len(left) > 0 {
			return fmt.Errorf("%v are left", left)
		}
		return nil
	})
}

func testFieldsStayKnown(t *testing.T, me caller) {
	me.call("PUT", "/v1/datasets/d", `{"partitions": 8, "autoscale": false, "retention": "1h"}`).ok()
	var named []string
	for i := range 16 {
		me.sendKeyed("d", fmt.Sprint(i), fmt.Sprintf(`{"time": "2020-01-01T00:00:00Z", "f%d": 1}`, i)).ok()
		named = append(named, fmt.Sprintf("f%d = 1", i))
	}
	me.call("PUT", "/v1/datasets/d", `{"partitions": 1}`).ok()
	harness.Eventually(t, "the events expire, and their shards leave", func() error {
		if d := decode[client.Dataset](me.call("GET", "/v1/datasets/d", "")); len(d.Shards) != 1 || d.Blocks != 0 {
			return fmt.Errorf("got %+v", d)
		}
		return nil
	})
	all := strings.Join(named, " OR ")
	strict := object{"sql": "SELECT count(*) FROM d WHERE " + all, "unknown_fields": "error"}
	me.post("/v1/query", strict).ok()
	me.remove(all).ok()

	me.call("DELETE", "/v1/datasets/d", "").ok()
	me.send("d", `{"other": 1}`).ok()
	if d := decode[client.Dataset](me.call("GET", "/v1/datasets/d", "")); len(d.Fields) != 2 {
		t.Errorf("a new dataset of the same name has the fields %v", d.Fields)
	}
}

func testEraseWithin(t *testing.T, me caller) {
	me.call("GET", "/v1/datasets/d/deletes", "").refused(404, "not_found")
	me.sendUsers()
	setting := func(r reply) string { return decode[client.Settings](r).EraseWithin }
	if got := setting(me.call("GET", "/v1/datasets/d", "")); got != "168h" {
		t.Errorf("the default is %q", got)
	}
	for _, bad := range []string{"9m59s", "0s", "-1h", "forever", ""} {
		me.call("PUT", "/v1/datasets/d", fmt.Sprintf(`{"erase_within": %q}`, bad)).refused(400, "bad_request")
	}
	for _, change := range []string{`{"erase_within": "10m"}`, `{"partitions": 8}`} {
		if put, got := setting(me.call("PUT", "/v1/datasets/d", change)), setting(me.call("GET", "/v1/datasets/d", "")); put != "10m" || got != "10m" {
			t.Errorf("after %s it is %q and %q", change, put, got)
		}
	}
	began := time.Now()
	me.remove("user_id = 3").ok()
	listed := me.unerased()
	// Erasure takes several checkpoints, a second or more apart, so only a stalled test can miss it.
	if time.Since(began) < time.Second && (len(listed) != 1 || listed[0].Where != "user_id = 3" || began.Sub(listed[0].Created).Abs() > time.Minute) {
		t.Errorf("got %v", listed)
	}
	me.awaitErasure()
}

func testDeleteCommands(t *testing.T, me caller) {
	me.sendUsers()
	prints := func(want string, status int, stdin string, args ...string) {
		t.Helper()
		if out, said := me.shardlog(status, stdin, args...); !strings.Contains(out+said, want) {
			t.Errorf("%q printed no %q in\n%s%s", args, want, out, said)
		}
	}
	prints("4 events match", 0, "y\n", "delete", "d", "user_id < 4", "--dry-run")
	prints("4 events match", 1, "", "delete", "d", "user_id < 4")
	prints("nothing was changed", 1, "n\n", "delete", "d", "user_id < 4")
	prints("--force", 1, "", "delete", "d", "usr IS NULL", "--yes")
	me.wantCount(16)
	prints("deleted", 0, "y\n", "delete", "d", "user_id < 4")
	prints("2 events match", 0, "", "delete", "d", "user_id < 6 OR later = 1", "--yes", "--force")
	me.wantCount(10)

	prints("dataset create", 1, "", "dataset", "set", "dd", "--retention", "24h")
	prints("24h", 0, "", "dataset", "set", "d", "--retention", "24h", "--no-autoscale")
	prints("autoscale     false", 0, "", "dataset", "show", "d")
	prints("where", 0, "", "dataset", "deletes", "d")
	prints("erase within  1h", 0, "", "dataset", "create", "e", "--erase-within", "1h")
	prints("no dataset", 1, "", "dataset", "drop", "dd", "--yes")
	prints("10 events", 1, "y\n", "dataset", "drop", "d")
	prints("dropped", 0, "d\n", "dataset", "drop", "d")
	if out, _ := me.shardlog(0, "", "dataset", "list"); out != "e\n" {
		t.Errorf("the datasets are %q", out)
	}
}
