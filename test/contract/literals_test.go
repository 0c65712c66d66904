package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/test/harness"
)

// TestNoWrongZeros asks what a user of PostgreSQL would, of fields that have no declared type.
func TestNoWrongZeros(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--log", "1", "--blob", "1", "--replicas", "1", "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, caller){
		"queries": testOrdinaryPostgreSQL, "quoted_deletes": testQuotedDeletes, "long_values": testDeletesOverLongValues,
		"numbers_as_text": testNumbersAsText, "doubtful_deletes": testDoubtfulDeletes, "misspelt_fields": testMisspeltFields,
		"ranks_of_text": testRulesThatRankText, "rules_over_text": testRulesOverNumbersAsText, "lookups": testBacktestsReadLookupTablesWhole,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, newTenant(t, c, name))
		})
	}
}

func testOrdinaryPostgreSQL(t *testing.T, me caller) {
	me.send("d", `{"time": "2027-01-04T09:00:10Z", "status": 503, "ok": false, "msg": "panic:\nin db", "started": "2027-01-04T10:00:00+01:00"}
		{"time": "2027-01-04T09:00:20Z", "status": 404, "ok": true, "started": "2027-01-04T09:00:15.5Z"}`).ok()
	me.send("d", `{"time": "2027-01-04T09:01:10Z", "status": "503"}`).ok()
	const count = "SELECT count(*) FROM d WHERE "
	for _, c := range []struct{ sql, rows, warning string }{
		{count + "status IN ('503')", "[[2]]", ""},
		{count + "status IN ('503', '404')", "[[3]]", ""},
		{count + "status >= '500'", "[[2]]", ""},
		{count + "status = '503'::text", "[[1]]", "wrong type"},
		{count + "status = 503", "[[1]]", "wrong type"},
		{count + "status <> 'n/a'", "[[1]]", "wrong type"},
		{count + "ok = 'T'", "[[1]]", ""},
		{count + "msg ~ 'panic.*db'", "[[1]]", ""},
		{count + "status::int / 100 = 4", "[[1]]", ""},
		{count + "started BETWEEN time - interval '10 s' AND time", "[[2]]", ""},
		{count + "started BETWEEN '2027-01-04T09:00:00Z' AND '2027-01-04T09:01:00Z'", "[[2]]", ""},
		{"SELECT (extract(epoch FROM time)::int / 60) * 60, count(*) FROM d GROUP BY 1 ORDER BY 1", "[[1799053200,2],[1799053260,1]]", ""},
		{"SELECT max(status) FROM d HAVING min(status) = '404'", `[["503"]]`, "written as text"},
	} {
		got := me.query(c.sql)
		warnings := strings.Join(got.answer().Warnings, "\n")
		if got.rows() != c.rows || (warnings == "") != (c.warning == "") || !strings.Contains(warnings, c.warning) {
			t.Errorf("%s gave %s and the warnings %q, want %s and %q", c.sql, got.rows(), warnings, c.rows, c.warning)
		}
	}
	me.query(count + "status / 100 = 4").refusedNaming("div(x, y)")
}

func testQuotedDeletes(_ *testing.T, me caller) {
	me.send("d", "{\"uid\": 7}\n{\"uid\": 8}").ok()
	me.send("d", "{\"uid\": \"7\"}\n{\"uid\": \"8\"}").ok()
	me.send("d", "{\"uid\": 7}\n{\"uid\": \"7\"}\n{\"uid\": 9}").ok()
	me.remove("uid = '7'").ok()
	me.wantRows("SELECT uid FROM d ORDER BY uid", `[[8],[9],["8"]]`)
	me.remove("uid IS DISTINCT FROM '8'").ok()
	me.wantRows("SELECT uid FROM d ORDER BY uid", `[[8],["8"]]`)
}

func testDeletesOverLongValues(_ *testing.T, me caller) {
	list := make([]string, 500)
	for i := range list {
		list[i] = fmt.Sprintf("%x.person%d@example.com", i*2654435761%(1<<20), i)
	}
	matches := "body ~ '" + strings.Join(list, "|") + "'"
	send := func() {
		for _, size := range []int{10, 30_000, 100_000} {
			padding := strings.Repeat("x", size)
			me.send("d", fmt.Sprintf("{\"listed\": true, \"body\": %q}\n{\"listed\": false, \"body\": %q}", padding+list[499], padding)).ok()
		}
	}
	const left = "SELECT listed, count(*) FROM d GROUP BY 1 ORDER BY 1"
	send()
	me.remove(matches).ok()
	me.wantRows(left, "[[false,3]]")
	send()
	me.remove("(" + matches + ") IS NOT TRUE").ok()
	me.wantRows(left, "[[true,3]]")
	me.wantRows("SELECT count(*) FROM d WHERE "+matches, "[[3]]")

	// What can't be exact is refused, by a query as by a delete.
	me.query("SELECT count(*) FROM d WHERE body ~ body").refused(422, "query_too_large")
	for _, where := range []string{"body ~ body", "repeat(body, 20) IS NULL", "time < now()"} {
		me.post("/v1/datasets/d/deletes", object{"where": where, "force": true}).refused(400, "bad_query")
		me.post("/v1/datasets/d/deletes", object{"where": where, "dry_run": true}).refused(400, "bad_query")
	}
	me.wantRows(left, "[[true,3]]")
}
