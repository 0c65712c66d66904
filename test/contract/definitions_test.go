package contract

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestDefinitions(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"refused": testRefusedDefinitions, "derived": testDerivedFields, "weights": testWeights, "redefined": testRedefinition,
		"memory": testWeightsInLittleMemory, "rules": testRulesByDefinitions, "unseen": testUnseenDefinitions,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

func (c caller) configure(settings string) reply {
	c.t.Helper()
	return c.call("PUT", "/v1/datasets/d", settings)
}

func testRefusedDefinitions(t *testing.T, _ *harness.Cluster, me caller) {
	me.send("d", numbered(0, 4)).ok()
	for _, expression := range []string{"", "n +", "count(*)", "row_number() OVER ()", "(SELECT 1)", "n IN (SELECT n FROM d)", "$1", "x + 1", "y", "n; DROP TABLE d",
		"true ORDER BY 1", "true) OR (true", "time", "ARRAY[n]", "random()", "unnest(n)", "now() > time"} {
		text, _ := json.Marshal(expression)
		me.configure(`{"derived": {"y": "x", "x": `+string(text)+`}}`).refused(400, "bad_query")
	}
	for _, settings := range []string{`{"derived": {"n": "1"}}`, `{"derived": {"time": "1"}}`, `{"derived": {"": "1"}}`, `{"derived": {"a\u0000": "1"}}`,
		`{"derived": {"x": 1}}`, `{"weight": "time"}`, `{"weight": 2}`, `{"derived": {"x": "'` + strings.Repeat("a", 9000) + `'"}}`} {
		me.configure(settings).refused(400, "bad_request")
	}
	// Each of these doubles the last one's size, if it is written out.
	doubling := map[string]string{"x0": "n"}
	for i := 1; i < 60; i++ {
		doubling[fmt.Sprint("x", i)] = fmt.Sprintf("x%d + x%[1]d", i-1)
	}
	settings, _ := json.Marshal(client.Settings{Derived: &doubling})
	me.configure(string(settings)).refused(400, "bad_query")
	if d := decode[client.Dataset](me.call("GET", "/v1/datasets/d", "")); d.Derived != nil || d.Weight != nil {
		t.Errorf("a refused change left %+v", d.Settings)
	}
}

func testDerivedFields(t *testing.T, c *harness.Cluster, me caller) {
	me.send("d", numbered(0, 6)).ok()
	me.shardlog(0, "", "dataset", "set", "d", "--derive", "half=div(n, 2)", "--derive", "gone=1")
	me.shardlog(0, "", "dataset", "set", "d", "--derive", "big=half >= 2", "--underive", "gone")
	if shown, _ := me.shardlog(0, "", "dataset", "show", "d"); !strings.Contains(shown, "big = half >= 2") || !strings.Contains(shown, "boolean") || strings.Contains(shown, "gone") {
		t.Errorf("it shows %s", shown)
	}
	me.configure(`{"retention": "100h"}`).ok()
	me.wantRows("SELECT half, count(*) FROM d WHERE NOT big GROUP BY 1 ORDER BY 1", "[[0,2],[1,2]]")
	if refusal := me.call("POST", "/v1/query", `{"sql": "SELECT hlaf FROM d", "unknown_fields": "error"}`).refused(400, "bad_query"); !strings.Contains(refusal.Message, "half") {
		t.Errorf("a misspelling gets %q", refusal.Message)
	}
	for _, options := range []string{"", `, "force": true`, `, "dry_run": true`} {
		me.call("POST", "/v1/datasets/d/deletes", `{"where": "big IS NOT TRUE"`+options+`}`).refused(400, "bad_query")
	}

	var exported strings.Builder
	if result, err := c.Client(me.token).Export(t.Context(), "d", "big", func() (io.Writer, error) { return &exported, nil }); err != nil || result.Rows != 2 {
		t.Errorf("an export has %+v, %v", result, err)
	}
	type page struct {
		Cursor string
		Events []struct{ N int }
	}
	start := decode[page](me.call("POST", "/v1/datasets/d/tail", `{"where": "half = 4"}`))
	me.send("d", numbered(6, 6)).ok()
	if next := decode[page](me.call("POST", "/v1/datasets/d/tail", `{"where": "half = 4", "cursor": "`+start.Cursor+`"}`)); fmt.Sprint(next.Events) != "[{8} {9}]" {
		t.Errorf("a tail has %v", next.Events)
	}

	// Events that bring such a field later are saved, and it shows once nothing hides it.
	me.send("d", `{"n": 20, "half": "own"}`).ok()
	me.wantRows("SELECT half FROM d WHERE n = 20", "[[10]]")
	me.configure(`{"derived": {"half": "n / 2.0"}}`).ok()
	me.configure(`{"derived": {}}`).ok()
	me.wantRows("SELECT half FROM d WHERE n = 20", `[["own"]]`)

	me.configure(`{"derived": {"x": "1"}, "weight": "n"}`).ok()
	me.call("DELETE", "/v1/datasets/d", "").ok()
	me.send("d", `{"n": 5, "x": 2}`).ok()
	me.wantRows("SELECT count(*), max(x) FROM d", "[[1,2]]")
}

// SQL5. Each statement is the first after its definition, and would be refused without that.
func testUnseenDefinitions(_ *testing.T, _ *harness.Cluster, me caller) {
	for i, c := range []struct{ sql, rows string }{
		{"SELECT status, failed, count(*) FROM %s GROUP BY status", "[[503,true,1]]"},
		{"SELECT status, failed, rank() OVER () FROM %s GROUP BY status", "[[503,true,1]]"},
		{"SELECT count(*) OVER () FROM %s WHERE code / 100 = 5", "[[1]]"},
	} {
		dataset := fmt.Sprint("d", i)
		me.send(dataset, `{"status": 503}`).ok()
		me.call("PUT", "/v1/datasets/"+dataset, `{"derived": {"failed": "status >= 500", "code": "status::int"}}`).ok()
		me.wantRows(fmt.Sprintf(c.sql, dataset), c.rows)
	}
}

func testWeights(t *testing.T, c *harness.Cluster, me caller) {
	me.configure(`{"weight": "w"}`).ok()
	me.send("d", `{"ms": 1}`).ok()
	if a := me.query("SELECT count(*) FROM d").answer(); !a.Weighted || len(a.Warnings) > 0 {
		t.Errorf("with no weight yet: %+v", a)
	}
	me.send("d", `{"ms": 10, "w": 97}`+"\n"+`{"ms": 1000, "w": 2.0}`).ok()
	const totals = "SELECT count(*), sum(ms), avg(ms), percentile_disc(0.9) WITHIN GROUP (ORDER BY ms), abs(approx_percentile(ms, 0.9) - 10) < 0.1 FROM d"
	me.wantRows(totals, "[[100,2971,29.71,10,true]]")
	for sql, want := range map[string]bool{totals: true, "SELECT max(ms) FROM d": false, "SELECT ms FROM d": false, "SELECT count(*) FROM d a JOIN (SELECT DISTINCT ms FROM d) b USING (ms)": true} {
		if got := me.query(sql).answer().Weighted; got != want {
			t.Errorf("%s: weighted is %v", sql, got)
		}
		if a, err := c.Client(me.token).Query(t.Context(), client.Query{SQL: sql, Unweighted: true}); err != nil || a.Weighted {
			t.Errorf("%s, unweighted: %+v, %v", sql, a, err)
		}
	}
	if out, _ := me.shardlog(0, "", "sql", "--unweighted", "-f", "csv", "SELECT count(*) FROM d"); out != "count\n3\n" {
		t.Errorf("unweighted, it prints %q", out)
	}
	if matched := decode[struct{ Matched int }](me.call("POST", "/v1/datasets/d/deletes", `{"where": "ms = 10", "dry_run": true}`)).Matched; matched != 1 {
		t.Errorf("a delete would take %d events", matched)
	}

	db, err := team{caller: me, cluster: c, name: "weights"}.connect(me.token)
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range []string{"on", "off", "on", "off"} {
		var count int
		_, _ = db.Exec(t.Context(), "SET shardlog.weighted = "+setting)
		if err := db.QueryRow(t.Context(), "SELECT count(*) FROM d").Scan(&count); err != nil || count != map[string]int{"on": 100, "off": 3}[setting] {
			t.Errorf("with weights %s: %d, %v", setting, count, err)
		}
		simple, err := db.PgConn().Exec(t.Context(), "SELECT count(*) FROM d").ReadAll()
		if err != nil || simple[0].FieldDescriptions[0].DataTypeOID != pgtype.Int8OID {
			t.Errorf("with weights %s a count is not a bigint: %v", setting, err)
		}
	}

	me.configure(`{"derived": {"slow": "ms > 500"}}`).ok()
	var slow bool
	var events int
	if err := db.QueryRow(t.Context(), "SELECT slow, count(*) FROM d WHERE slow = $1 GROUP BY 1", true).Scan(&slow, &events); err != nil || !slow || events != 1 {
		t.Errorf("a derived field on the PostgreSQL port: %v, %d, %v", slow, events, err)
	}

	rows, _ := db.Query(t.Context(), "SELECT * FROM d WHERE slow")
	if all, err := pgx.CollectRows(rows, pgx.RowToMap); err != nil || len(all) != 1 || len(all[0]) != 3 {
		t.Errorf("a prepared * gives %v, %v", all, err)
	}

	for i, bad := range []string{"0", "-3", "2.5", `"many"`, "true", "1e300"} {
		me.send("d", fmt.Sprintf(`{"bad": %d, "w": %s}`, i, bad)).ok()
		me.query(fmt.Sprint("SELECT count(*) FROM d WHERE bad = ", i)).refusedNaming("not a whole number")
	}
	me.send("d", `{"quoted": 2, "w": "7"}`+"\n"+`{"quoted": 2, "w": ""}`).ok()
	me.wantRows("SELECT count(*), sum(quoted) FROM d WHERE quoted = 2", "[[8,16]]")
	if a := me.query("SELECT count(*) FROM d WHERE ms > 0").answer(); len(a.Warnings) > 0 {
		t.Errorf("events that are left out are warned of: %q", a.Warnings)
	}
	me.send("d", strings.Repeat(`{"huge": 1, "w": 9007199254740992}`+"\n", 2048)).ok()
	me.query("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY huge) FROM d").refused(422, "numeric_overflow")
	if a := me.query("SELECT count(*) FROM d WHERE huge = 1").answer(); a.Rows[0][0] != nil || len(a.Warnings) == 0 {
		t.Errorf("with more than 64 bits of events: %+v", a)
	}
	me.send("d", strings.Repeat(`{"large": 1000001, "w": 9007199254740991}`+"\n", 100)).ok()
	me.wantRows("SELECT count(*), sum(large), avg(large), stddev(large), approx_percentile(large, 0.5) > 0 FROM d WHERE large > 0",
		"[[900719925474099100,900720826194024574099100,1000001,0,true]]")

	me.configure(`{"derived": {"rate": "CASE WHEN ms = 10 THEN 5 END"}, "weight": "rate"}`).ok()
	me.wantRows("SELECT count(*) FROM d WHERE ms > 0", "[[7]]")
	me.configure(`{"weight": ""}`).ok()
	me.wantRows("SELECT count(*) FROM d WHERE ms > 0", "[[3]]")
}

// testWeightsInLittleMemory has answers that take several passes.
func testWeightsInLittleMemory(t *testing.T, c *harness.Cluster, me caller) {
	me.configure(`{"partitions": 4, "derived": {"w": "1 + n % 3"}, "weight": "w"}`).ok()
	const events = 300_000
	for first := 0; first < events; first += events / 6 {
		me.send("d", numbered(first, events/6)).ok()
	}
	me.as(c.AdminToken).call("PUT", "/v1/tenants/memory", `{"query_memory_bytes": 4000000}`).ok()
	const median = "percentile_disc(0.5) WITHIN GROUP (ORDER BY n)"
	awaitStatus(t, 422, func() reply { return me.query("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY n::text) FROM d") }).refused(422, "query_too_large")
	me.wantRows("SELECT "+median+" FROM d WHERE n < 120000 AND (n % 3 = 0 OR n >= 60000)", "[[85000]]") // Without weights it is 79999.
	me.wantRows("SELECT n, sum(n), count(*) FROM d GROUP BY n ORDER BY 2 DESC LIMIT 2", "[[299999,899997,3],[299996,899988,3]]")
	me.wantRows("SELECT div(n, 3), "+median+" FROM d GROUP BY 1 ORDER BY 2 DESC LIMIT 1", "[[99999,299998]]")
	me.wantRows("SELECT count(DISTINCT n::text || 'a long tail to each'), avg(w * 3) FROM d", "[[300000,7]]")
}

// testRedefinition asks each statement often enough for its plan and results to be kept.
func testRedefinition(t *testing.T, c *harness.Cluster, me caller) {
	me.configure(`{"partitions": 4}`).ok()
	for range 4 {
		me.send("d", `{"n": 1, "w": 10}`).ok()
	}
	const recent = " FROM d WHERE time > now() - interval '1 hour'"
	// The first statement has no count, so only its sum's weight tells its plans apart.
	for _, step := range []struct{ settings, want string }{
		{`{"derived": {}}`, "[[4,null]]"},
		{`{"derived": {"x": "n + 1"}}`, "[[4,8]]"},
		{`{"derived": {"x": "n + 2"}}`, "[[4,12]]"},
		{`{"weight": "w"}`, "[[40,120]]"},
		{`{"weight": "x"}`, "[[12,36]]"},
		{`{"derived": {"x": "'text'::text"}, "weight": ""}`, ""},
		{`{"derived": {"x": "n"}}`, "[[4,4]]"},
		{`{"derived": {}, "weight": "w"}`, "[[40,null]]"},
		{`{"weight": ""}`, "[[4,null]]"},
	} {
		me.configure(step.settings).ok()
		for range 5 {
			for _, node := range c.Role("query") {
				for _, sql := range []string{"SELECT sum(n), sum(x)" + recent, "SELECT count(*), sum(x)" + recent,
					"WITH r AS (SELECT count(*) c, sum(x) s" + recent + ") SELECT max(c), max(s) FROM r",
					"SELECT count(*), sum(x) FROM (SELECT x" + recent + " ORDER BY time LIMIT 100) r"} {
					text, _ := json.Marshal(sql)
					r := me.at(node).call("POST", "/v1/query", `{"unknown_fields": "null", "sql": `+string(text)+`}`)
					if step.want != "" && r.rows() != step.want {
						t.Fatalf("after %s, on %s: %s gives %s, want %s", step.settings, node.Name, sql, r.body, step.want)
					}
				}
			}
			time.Sleep(100 * time.Millisecond) // Kept results are built meanwhile.
		}
	}
}

func testRulesByDefinitions(t *testing.T, c *harness.Cluster, me caller) {
	api := c.Client(me.token)
	me.configure(`{"derived": {"slow": "ms > 500"}}`).ok()
	me.send("d", `{"ms": 600, "w": 10}`).ok()
	for name, weighted := range map[string]*bool{"weighted": nil, "unweighted": new(false)} {
		_, err := api.PutRule(t.Context(), client.Rule{Name: name, Every: "1s", Weighted: weighted,
			SQL: "SELECT count(*) FROM d WHERE slow AND time > now() - interval '1 hour' HAVING count(*) > 5"})
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range []struct{ settings, want string }{
		{`{"weight": "w"}`, "ok firing"}, {`{"derived": {"slow": "ms > 700"}}`, "ok ok"}, {`{"derived": {}}`, "unknown unknown"},
	} {
		me.configure(step.settings).ok()
		harness.Eventually(t, "after "+step.settings+" the rules are "+step.want, func() error {
			rules, err := api.Rules(t.Context())
			if err == nil && rules[0].State+" "+rules[1].State != step.want {
				return fmt.Errorf("they are %+v", rules)
			}
			return err
		})
	}
}

// Every event has n = 1, and a weight for each version of the definitions. So an answer tells which it went by.
func TestAnswersGoByOneRecentDefinitionWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--no-restart")
	api := c.Client(c.Tenant("acme"))
	var begun, done, sent, saved, answers atomic.Int64
	redefine := func() {
		version := begun.Add(1)
		derived := map[string]string{"version": fmt.Sprint("n * ", version), "w": fmt.Sprint("n * ", version)}
		if _, err := api.Configure(t.Context(), "d", client.Settings{Partitions: 4, Derived: &derived, Weight: new("w")}); err != nil {
			t.Fatal(err)
		}
		done.Store(version)
	}
	const batch = 200
	send := func() {
		sent.Add(batch)
		if _, err := api.Send(t.Context(), "d", client.Batch{Body: []byte(strings.Repeat(`{"n": 1}`+"\n", batch))}); err != nil {
			t.Error(err)
		}
		saved.Add(batch)
	}
	redefine()
	send()

	var over atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer over.Store(true)
	repeat := func(do func()) {
		clients.Go(func() {
			for !over.Load() && !t.Failed() {
				do()
			}
		})
	}
	// Each new version has every event read again. Without a bound, slow answers would let the events grow, and so slow the answers.
	for range 2 {
		repeat(func() {
			if sent.Load()/batch < 500+2*answers.Load() {
				send()
			} else {
				time.Sleep(time.Millisecond)
			}
		})
	}
	const recent = " FROM d WHERE time > now() - interval '1 hour'"
	for _, sql := range []string{
		"SELECT min(version), max(version), count(*)" + recent,
		"SELECT (SELECT min(version)" + recent + "), (SELECT max(version)" + recent + " AND n > 0), (SELECT count(*)" + recent + " AND n < 2)",
	} {
		repeat(func() {
			oldest, least := done.Load(), saved.Load()
			a, err := api.Query(t.Context(), client.Query{SQL: sql})
			if err != nil {
				t.Errorf("%s: %v", sql, err)
				return
			}
			var low, high, count int64
			_, _ = fmt.Sscan(fmt.Sprintln(a.Rows[0]...), &low, &high, &count)
			if low != high || low < oldest || low > begun.Load() || count%(low*batch) != 0 || count/low < least || count/low > sent.Load() {
				t.Errorf("%s: %v, after version %d and %d events", sql, a.Rows, oldest, least)
			}
			answers.Add(1)
		})
	}
	for _, name := range []string{"query-1", "log-1", "query-2", "ingest-1"} {
		c.Node(name).Kill()
		c.Node(name).Start()
		for range 8 {
			redefine()
			before := answers.Load()
			harness.Eventually(t, "more is answered", func() error {
				if answers.Load() < before+10 && !t.Failed() {
					return fmt.Errorf("%d answers", answers.Load())
				}
				return nil
			})
		}
		c.Node(name).AwaitReady()
	}
	t.Logf("%d answers over %d events", answers.Load(), saved.Load())
}
