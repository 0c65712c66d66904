package contract

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func (c caller) callWith(method, path string, body map[string]any) reply {
	c.t.Helper()
	text, _ := json.Marshal(body)
	return c.call(method, path, string(text))
}

// backtest returns what `alert test` prints for a rule.
func (c caller) backtest(sql string) string {
	c.t.Helper()
	cmd := exec.Command(harness.Binary(c.t), "alert", "test", "-", "--over=1h", "--evaluations=12")
	cmd.Env = append(os.Environ(), "SHARDLOG_URL="+c.url, "SHARDLOG_TOKEN="+c.token)
	cmd.Stdin = strings.NewReader(fmt.Sprintf("rules: [{name: r, sql: %q}]", sql))
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.t.Fatalf("%s: %v\n%s", sql, err, out)
	}
	return string(out)
}

func testNumbersAsText(t *testing.T, me caller) {
	me.send("d", `{"k": 1, "status": 200, "ms": 12, "digits": "9", "name": "a"}`).ok()
	me.send("d", `{"k": 1, "status": "503", "ms": "-", "digits": "80", "name": "b"}`).ok()
	me.send("d", `{"k": 1, "status": 404, "ms": 300, "digits": "1200", "name": "c"}`).ok()
	const count, asText, mixed = "SELECT count(*) FROM d WHERE ", "written as text", "wrong type"
	for sql, want := range map[string]string{
		count + "status >= 500":                        asText,
		count + "status IN (500, 503)":                 asText,
		count + "status IN (500, '404')":               asText,
		count + "status BETWEEN 500 AND 599":           asText,
		count + "status IS NOT DISTINCT FROM 503":      asText,
		count + "div(status, 100) = 5":                 asText,
		count + "status * 1.5 > 700":                   asText,
		count + "digits > '500'":                       asText,
		count + "ms > 100":                             mixed,
		count + "status >= '500'":                      "",
		count + "digits::int > 500":                    "",
		count + "digits::text > '500'":                 "",
		"SELECT avg(status) FROM d":                    asText,
		"SELECT stddev(status) FROM d":                 asText,
		"SELECT min(status) FROM d":                    asText,
		"SELECT max(digits) FROM d":                    asText,
		"SELECT max(ms) FROM d":                        mixed,
		"SELECT k, min(ms) FROM d GROUP BY 1":          mixed,
		"SELECT max(name), max(k) FROM d":              "",
		"SELECT max(digits::text) FROM d":              "",
		"SELECT max(ms) FROM d WHERE name <> 'b'":      "",
		"SELECT max(ms) OVER () FROM d":                mixed,
		"SELECT max(digits) OVER () FROM d":            asText,
		"SELECT sum(status) OVER () FROM d":            asText,
		"SELECT approx_percentile(digits, 0.9) FROM d": asText,

		"SELECT percentile_disc(0.99) WITHIN GROUP (ORDER BY digits) FROM d":          asText,
		"SELECT count(*) FROM d a JOIN d b USING (k) WHERE a.status >= 500":           asText,
		"SELECT count(*) FROM (SELECT status FROM d LIMIT 5) x WHERE x.status >= 500": asText,
	} {
		warnings := strings.Join(me.query(sql).answer().Warnings, "\n")
		if (warnings == "") != (want == "") || !strings.Contains(warnings, want) || want == mixed && strings.Contains(warnings, asText) {
			t.Errorf("%s has the warnings %q, want %q", sql, warnings, want)
		}
	}
}

func testDoubtfulDeletes(_ *testing.T, me caller) {
	me.call("PUT", "/v1/datasets/d", `{"partitions": 4, "autoscale": false}`).ok()
	for n := range 8 {
		me.sendKeyed("d", fmt.Sprint(n), fmt.Sprintf(`{"uid": %d, "status": 404, "ms": 600}`, n)).ok()
	}
	me.send("d", `{"uid": "7", "status": 503, "ms": "1200"}`).ok()
	remove := func(where, option string) reply {
		return me.callWith("POST", "/v1/datasets/d/deletes", map[string]any{"where": where, option: true})
	}
	for _, where := range []string{"uid = 7", "7 = d.uid -- a comment", "uid IN (1, 7)", "uid BETWEEN 6 AND 8", "NOT uid <> 7", "uid = ANY (ARRAY[7])",
		"uid IS NOT DISTINCT FROM 7", "CASE uid WHEN 7 THEN true END", "ms > 500", "uid + 1 = 8", "uid = 7.0", "uid = 7;",
		"uid = 7::bigint", "d.uid = CAST(7 AS integer)", "uid = ANY('{7,9}'::bigint[])", "uid = ANY(ARRAY[7, 9]::bigint[])", "uid = '7'::int",
		"uid = 3 + 4", "abs(uid) = 7", "coalesce(uid, 0) = 7"} {
		me.remove(where).refusedNaming("quote the number")
		remove(where, "dry_run").refusedNaming("quote the number")
	}
	for _, where := range []string{"status / 100 > 4", "4 >= status / 100", "status / 100 BETWEEN 4 AND 5"} {
		me.remove(where).refusedNaming("div(x, y)")
	}
	remove("uid <> '2026-01-02 +00'", "force").refusedNaming("without an offset")
	remove("time::time >= '0900'", "force").refusedNaming("not a valid time of day")
	me.wantRows("SELECT count(*) FROM d", "[[9]]")

	me.remove("uid = 1").ok()
	me.remove("uid IN (2, 7) AND status = 404").ok()
	me.remove("status / 100.0 > 6").ok()
	remove("uid IN (3, 7)", "force").ok()
	me.wantRows("SELECT uid FROM d ORDER BY 1", `[[0],[4],[5],[6],["7"]]`)
	remove("status / 100 > 5", "force").ok()
	me.wantRows("SELECT count(*) FROM d", "[[4]]")
}

func testMisspeltFields(t *testing.T, me caller) {
	me.send("d", `{"status": 503, "größe": 1, "uid": 1}`).ok()
	for name, meant := range map[string]string{"stauts": "status", "statu": "status", "statuss": "status", "xtatus": "status",
		"tsatus": "status", "statsu": "status", "gröeß": "größe", "tmie": "time", "uuid": "uid"} {
		sql := fmt.Sprintf("SELECT count(%q) FROM d", name)
		me.query(sql).refusedNaming(meant)
		me.query("SELECT * FROM (" + sql + ") x").refusedNaming(meant)
		if got := me.callWith("POST", "/v1/query", map[string]any{"sql": sql, "unknown_fields": "null"}).rows(); got != "[[0]]" {
			t.Errorf("%s gives %s as NULL", name, got)
		}
	}
	me.wantRows("SELECT count(pid), count(sutats), count(state), count(region) FROM d", "[[0,0,0,0]]")
}

func testRulesOverNumbersAsText(t *testing.T, me caller) {
	const sql, advice = "SELECT count(*) AS n FROM d WHERE status >= 500 HAVING count(*) > 0", "quote the number"
	put := func(name, sql string) reply {
		return me.callWith("PUT", "/v1/alerts/"+name, map[string]any{"sql": sql, "every": "1s"})
	}
	await := func(state, mention string) {
		harness.Eventually(t, "the rule is "+state, func() error {
			got := me.call("GET", "/v1/alerts/errors", "")
			if got.err() != nil {
				return got.err()
			}
			if rule := decode[client.RuleStatus](got); rule.State != state || !strings.Contains(rule.Error, mention) {
				return fmt.Errorf("it is %s: %s", rule.State, rule.Error)
			}
			return nil
		})
	}
	earlier := time.Now().Add(-30 * time.Minute).Unix()
	me.send("d", `{"status": 200}`).ok()
	put("errors", sql).ok()
	await("ok", "")
	me.send("d", `{"status": "-"}`).ok()
	await("unknown", "try(")
	put("allowing", strings.Replace(sql, "status >= 500", "try(status >= 500)", 1)).ok()
	me.send("d", fmt.Sprintf(`{"time": %d, "status": "503"}`, earlier)).ok()
	await("unknown", advice)
	put("other", sql).refusedNaming(advice)
	if out := me.backtest(sql); !strings.Contains(out, "unknown") || !strings.Contains(out, advice) {
		t.Errorf("alert test printed %s", out)
	}
	put("errors", strings.Replace(sql, "500", "'500'", 1)).ok()
	await("firing", "")
}

func testBacktestsReadLookupTablesWhole(t *testing.T, me caller) {
	outage := time.Now().Add(-30 * time.Minute).Truncate(time.Second)
	me.send("requests", fmt.Sprintf(`{"time": %d, "customer": 1}`, outage.Unix())).ok()
	me.send("plans", `{"customer": 1, "plan": "gold"}`).ok()
	const recent = " > now() - interval '10 minutes'"
	for _, sql := range []string{
		"SELECT p.plan, count(*) FROM requests r JOIN plans p USING (customer) WHERE r.time" + recent + " GROUP BY 1",
		"SELECT plan, count(*) FROM plans JOIN requests USING (customer) WHERE requests.time" + recent + " GROUP BY 1",
		"SELECT customer FROM requests WHERE customer IN (SELECT customer FROM plans) AND time" + recent + " GROUP BY 1",
		"WITH j AS (SELECT r.*, p.plan FROM requests r JOIN plans p USING (customer)) SELECT plan FROM j WHERE time" + recent + " GROUP BY 1",
	} {
		if out := me.backtest(sql); !strings.Contains(out, "r: 2 changes") || !strings.Contains(out, `"plans", so that is taken for a lookup table`) {
			t.Errorf("%s: alert test printed %s", sql, out)
		}
		for now, rows := range map[time.Time]int{outage.Add(-time.Second): 0, outage: 1} {
			got := me.callWith("POST", "/v1/query", map[string]any{"sql": sql, "now": now, "until_now": true}).answer()
			if len(got.Rows) != rows || len(got.Warnings) != 1 {
				t.Errorf("%s at %v: got %v and %q", sql, now, got.Rows, got.Warnings)
			}
		}
	}
}

// TEA2.
func testRulesThatRankText(_ *testing.T, me caller) {
	me.send("d", `{"a": "1200", "b": "500", "n": 90}`+"\n"+`{"a": "90"}`).ok()
	for _, sql := range []string{
		"SELECT count(*) AS c FROM d WHERE greatest(a, b) = '1200'",
		"SELECT count(*) AS c FROM (SELECT a FROM d GROUP BY 1 ORDER BY a DESC LIMIT 1) t WHERE a = '1200'",
		"SELECT count(*) AS c FROM (SELECT a FROM d GROUP BY 1 ORDER BY a OFFSET 1) t WHERE a = '1200'",
		"SELECT count(*) AS c FROM (SELECT a FROM d ORDER BY a DESC LIMIT 1) t WHERE a = '1200'",
		"SELECT count(*) AS c FROM (SELECT a FROM d UNION SELECT b FROM d ORDER BY a LIMIT 1) t WHERE a = '90'",
		"SELECT count(*) AS c FROM (SELECT a, rank() OVER (ORDER BY a) r FROM d) t WHERE r = 1 AND a = '90'",
		"SELECT count(*) AS c FROM (SELECT a FROM d INTERSECT SELECT n FROM d) t",
		"SELECT count(*) AS c FROM d x JOIN d y ON x.a = y.n",
		"SELECT count(y.n) AS c FROM d x FULL JOIN d y ON x.a = y.n",
		"SELECT count(*) AS c FROM d WHERE n IN (SELECT a FROM d)",
	} {
		me.callWith("PUT", "/v1/alerts/ranks", map[string]any{"sql": sql + " HAVING count(*) > 0", "every": "1s"}).refusedNaming("written as text")
	}

	// FXA10.
	me.send("codes", `{"status": "500"}`+"\n"+`{"status": "503"}`).ok()
	for _, sql := range []string{
		"SELECT status, count(*) AS n FROM codes GROUP BY 1 ORDER BY 1 LIMIT 100",
		"SELECT status, count(*) AS n FROM codes GROUP BY 1 ORDER BY 1 DESC LIMIT 1",
		"SELECT a, count(*) AS n FROM d GROUP BY 1 ORDER BY 1 LIMIT 100",
		"SELECT count(*) AS n FROM (SELECT a FROM d ORDER BY a LIMIT 100) t WHERE a = '90' HAVING count(*) > 0",
	} {
		me.callWith("PUT", "/v1/alerts/ranks", map[string]any{"sql": sql, "every": "1s"}).ok()
	}
}
