package contract

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestLookupTables(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--hurry")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"keys": testReplacementKeys, "quotas": testReplacementAtAQuota, "erasure": testReplacedEventsAreErased, "rules": testRulesOverALookupTable,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

func (c caller) replace(dataset, key, body string, headers ...string) reply {
	c.t.Helper()
	if key != "" {
		headers = append(headers, "Idempotency-Key", key)
	}
	return c.call("PUT", "/v1/datasets/"+dataset+"/events", body, append(headers, "Content-Type", client.NDJSON)...)
}

func testReplacementKeys(t *testing.T, c *harness.Cluster, me caller) {
	const all = "SELECT count(*), sum(n) FROM d"
	first := me.replace("d", "a", numbered(0, 5)).receipt()
	me.wantRows(all, totals(5))
	me.replace("d", "", numbered(0, 3)).ok()
	me.send("d", numbered(3, 1), "Shardlog-Source", "s", "Shardlog-Offsets", "0-1").ok()
	first.Duplicate = true
	if again := me.replace("d", "a", numbered(0, 5)).receipt(); again != first || first.Events != 5 {
		t.Errorf("a repeat got %+v after %+v", again, first)
	}
	me.replace("d", "a", numbered(0, 6)).refused(422, "key_reused")
	me.replace("d", "b", numbered(0, 6)+"{").refused(400, "bad_event")
	me.replace("d", "b", "").refused(400, "bad_event")
	me.replace("d", "", "{}", "Shardlog-Source", "s", "Shardlog-Offsets", "1-2").refused(400, "bad_request")
	me.replace("d", "00000000-0001-7000-8000-000000000000", "{}").refused(422, "key_expired")
	me.wantRows(all, totals(4))

	me.shardlog(1, "", "send", "--replace", "d")
	me.shardlog(0, "n\n0\n1\n", "send", "--replace", "--format", "csv", "d")
	half, err := os.Create(filepath.Join(t.TempDir(), "half.csv")) // SHP7
	if err == nil {
		defer half.Close()
		_, err = half.WriteString("n\n12")
	}
	if err != nil {
		t.Fatal(err)
	}
	me.shardlog(1, "", "send", "--replace", "d", half.Name())
	me.wantRows(all, totals(2))
	me.call("GET", "/v1/datasets/d/sources/s", "").ok()
	if audit := me.as(c.AdminToken).call("GET", "/v1/audit?subject=keys", "").ok().body; strings.Count(string(audit), "replace_events") != 3 {
		t.Errorf("the audit list is %s", audit)
	}
}

func testReplacementAtAQuota(t *testing.T, c *harness.Cluster, me caller) {
	var large strings.Builder
	for range 1000 {
		fmt.Fprintf(&large, `{"n": %d}`+"\n", rand.Int32())
	}
	me.replace("d", "large", large.String()).ok()
	me.setLimits(c, "quotas", `{"stored_bytes": 1, "datasets": 1}`)
	node := me.at(c.Role("ingest")[0])
	awaitStatus(t, 422, func() reply { return node.send("d", "{}") })
	node.replace("d", "small", numbered(0, 2)).ok()
	node.replace("d", "large", large.String()).ok()
	node.replace("d", "larger", large.String()).refused(422, "quota_exceeded")
	node.replace("other", "small", numbered(0, 2)).refused(422, "quota_exceeded")
	me.wantCount(2)
}

func testReplacedEventsAreErased(t *testing.T, c *harness.Cluster, me caller) {
	const secret = "grace@example.org"
	me.configure(`{"partitions": 4}`).ok()
	for range 8 {
		me.send("d", `{"seen": {"`+secret+`": 1}}`).ok()
	}
	if fileWith(c, secret) == "" {
		t.Fatal("the search does not find what is there")
	}
	me.replace("d", "k", "{}").ok()
	harness.Eventually(t, "the old events leave the disks", func() error {
		if path := fileWith(c, secret); path != "" {
			return fmt.Errorf("%s has one", path)
		}
		return nil
	})
	me.wantCount(1)
}

func testRulesOverALookupTable(t *testing.T, c *harness.Cluster, me caller) {
	api := c.Client(me.token)
	me.send("d", `{"customer": 1, "ms": 900}`+"\n"+`{"customer": 2, "ms": 10}`).ok()
	for i, want := range []string{"firing", "ok", "firing"} {
		me.replace("customers", client.NewKey(), fmt.Sprintf(`{"id": %d, "plan": "gold"}`, 1+i%2)).ok()
		_, err := api.PutRule(t.Context(), client.Rule{Name: "slow", Every: "1s", SQL: `SELECT c.plan, count(*) FROM d JOIN customers c ON c.id = d.customer
			WHERE d.time > now() - interval '1 hour' GROUP BY 1 HAVING percentile_disc(0.99) WITHIN GROUP (ORDER BY d.ms) > 500`})
		if err != nil {
			t.Fatal(err)
		}
		harness.Eventually(t, "the rule is "+want, func() error {
			if rule := decode[struct{ State string }](me.call("GET", "/v1/alerts/slow", "")); rule.State != want {
				return fmt.Errorf("it is %s", rule.State)
			}
			return nil
		})
	}
}

// Every row has its version's number. After each replacement more rows are added, so that the next has several shards to empty.
func TestAnswersSeeOneWholeVersionOfATableWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--shards", "4", "--ingest", "2", "--no-restart", "--hurry")
	api, ctx := c.Client(c.Tenant("acme")), t.Context()
	must := func(_ any, err error) {
		if err != nil {
			t.Error(err)
		}
	}
	must(c.Admin().PutTenant(ctx, "acme", client.Limits{"dataset_changes_per_minute": 1 << 20}))
	const size, added = 100, 4
	var begun, done, answers atomic.Int64
	replace := func() {
		version := begun.Add(1)
		rows := strings.ReplaceAll(numbered(0, size), "{", fmt.Sprintf(`{"version": %d, `, version))
		must(api.Replace(ctx, "table", client.Batch{Body: []byte(rows)}))
		done.Store(version)
		var adding sync.WaitGroup
		for range added {
			adding.Go(func() { must(api.Send(ctx, "table", client.Batch{Body: fmt.Appendf(nil, `{"version": %d}`, version)})) })
		}
		adding.Wait()
	}
	replace()
	must(api.Send(ctx, "d", client.Batch{Body: []byte(numbered(0, size))}))

	var over atomic.Bool
	var clients sync.WaitGroup
	defer clients.Wait()
	defer over.Store(true)
	loads := []func(){
		replace,
		func() { must(api.Configure(ctx, "table", client.Settings{Partitions: 1 << rand.N(3)})) },
		func() {
			file, err := api.Export(ctx, "table", "", func() (io.Writer, error) { return io.Discard, nil })
			if err != nil || file.Rows < size || file.Rows > size+added {
				t.Errorf("an export has %+v, %v", file, err)
			}
		},
	}
	for _, sql := range []string{
		`SELECT min(version), max(version), count(n) FROM "table"`,
		`SELECT min(version), max(version), count(n) FROM "table" WHERE time > now() - interval '1 hour'`,
		`SELECT min(t.version), max(t.version), count(d.n) FROM d FULL JOIN "table" t ON d.n = t.n`,
		`SELECT (SELECT min(version) FROM "table"), (SELECT version FROM "table" ORDER BY version DESC LIMIT 1), (SELECT count(n) FROM "table")`,
	} {
		loads = append(loads, func() {
			oldest := done.Load()
			a, err := api.Query(ctx, client.Query{SQL: sql})
			if err != nil {
				t.Errorf("%s: %v", sql, err)
				return
			}
			var low, high, count int64
			_, _ = fmt.Sscan(fmt.Sprintln(a.Rows[0]...), &low, &high, &count)
			if low != high || low < oldest || low > begun.Load() || count != size {
				t.Errorf("%s: %v, after version %d", sql, a.Rows, oldest)
			}
			answers.Add(1)
		})
	}
	for _, load := range loads {
		clients.Go(func() {
			for !over.Load() && !t.Failed() {
				load()
			}
		})
	}
	for _, name := range []string{"ingest-1", "query-1", "log-1", "blob-1", "query-2", "ingest-2"} {
		c.Node(name).Kill()
		versions, answered := done.Load(), answers.Load()
		harness.Eventually(t, "all goes on without "+name, func() error {
			if (done.Load() < versions+4 || answers.Load() < answered+40) && !t.Failed() {
				return fmt.Errorf("%d versions and %d answers", done.Load(), answers.Load())
			}
			return nil
		})
		c.Node(name).Start()
		c.Node(name).AwaitReady()
	}
	t.Logf("%d answers over %d versions", answers.Load(), done.Load())
}
