package stored

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/fixture"
	"github.com/lanternwatch/shardlog/test/harness"
	"github.com/lanternwatch/shardlog/test/standin"
)

// ab18a17 computed these in float64, and rounded integers past int64. They must go on matching the same events.
var computingDeletes = []string{"n / 100 > 4", "n::float8 / 49 * 49 < n AND n < 100", "ms::numeric * 0.1 > 0.6", "n * 4611686018427387904 BETWEEN 1e19 AND 2e19"}

// shipped has a request in each shipper's protocol, by path. Sent again to any later build, each counts once.
var shipped = map[string]string{
	"/v1/logs":          `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1798761600123456789","body":{"stringValue":"otlp"}}]}]}]}`,
	"/loki/api/v1/push": `{"streams":[{"stream":{"app":"cart"},"values":[["1798761600123456789","loki"]]}]}`,
	"/logs/_bulk":       `{"index":{"_id":"1"}}` + "\n" + `{"@timestamp":"2027-01-01T00:00:00.123Z","body":"bulk","id":12345678901234567890}` + "\n",
}

// identified has documents whose marks fe104f07 stored. The one with the id "gone" is then deleted.
var identified = map[string]string{"/docs/_bulk": `{"index":{"_id":"a\/b"}}
{"@timestamp":"2027-01-01T01:00:00+01:00","name":"spelt","n":1.0,"tags":[{"b":2,"a":"\u0078"}],"o":{"z":1,"y":null}}
{"index":{"_id":7}}
{"@timestamp":"2027-01-01T00:00:01Z","name":"numbered"}
{"index":{"_id":"gone"}}
{"@timestamp":"2027-01-01T00:00:02Z","name":"gone"}
`}

func ship(t *testing.T, c *harness.Cluster, token string, requests map[string]string) {
	for path, body := range requests {
		harness.Eventually(t, path+" takes the request", func() error {
			req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL+path, strings.NewReader(body)))
			req.Header.Set("Authorization", "Bearer "+token)
			req.Header.Set("Content-Type", "application/json")
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				return err
			}
			defer resp.Body.Close()
			if resp.StatusCode/100 != 2 {
				return fmt.Errorf("%s: %s", resp.Status, must(io.ReadAll(resp.Body)))
			}
			return nil
		})
	}
}

// A release has left a cluster and its backup in the fixture of its name.
type release struct {
	name string
	// hasTeamFeatures is set if the fixture also has a source, a replacement, a derived field and a silence.
	hasTeamFeatures bool
	// hasV4 is set if it also has marks, samples and a rule in PromQL.
	hasV4 bool
}

var releases = []release{{"ab18a17", false, false}, {"d33a325", true, false}, {"c1638c7", true, false}, {"fe104f07", true, true}}

func writeSamples(t *testing.T, c *harness.Cluster, token string, jobs ...string) {
	var samples []standin.Sample
	for _, job := range jobs {
		for i := range int64(5) {
			samples = append(samples, standin.Sample{Labels: map[string]string{"__name__": "up", "job": job}, Millis: 1798761600000 + 15000*i, Value: float64(i)})
		}
	}
	harness.Eventually(t, "the samples are taken", func() error { return standin.WriteSamples(t.Context(), c.URL, token, "", samples...) })
}

func writeV4(t *testing.T, c *harness.Cluster, token string) {
	ctx, api := t.Context(), c.Client(token)
	ship(t, c, token, identified)
	must(api.Delete(ctx, "docs", "name = 'gone'", "gone"))
	writeSamples(t, c, token, "kept", "gone")
	must(api.Delete(ctx, "metrics", "job = 'gone'", "gone"))
	must(api.PutRule(ctx, client.Rule{Name: "down", PromQL: "up == 0", Every: "1m", Annotations: map[string]string{"summary": "{{ $labels.job | toUpper }}"}}))
}

func writeTeamFeatures(t *testing.T, api *client.Client) {
	ctx := t.Context()
	must(api.Configure(ctx, "again", client.Settings{Derived: &map[string]string{"twice": "n * 2"}}))
	must(api.Replace(ctx, "owners", batch(2)))
	must(api.Replace(ctx, "owners", batch(3)))
	var timed []byte
	for ms := 1798761600000; ms < 1798761600100; ms++ {
		timed = fmt.Appendf(timed, `{"time": %d, "ms": %[1]d}`+"\n", ms)
	}
	must(api.SendSource(ctx, "timed", "stream", client.SourceBatch{Body: timed, To: 100}))
	if err := api.PutSilence(ctx, client.Silence{Name: "night", Match: map[string]string{"alertname": "many"}, Until: time.Now().AddDate(0, 0, 7)}); err != nil {
		t.Fatal(err)
	}
}

// repliesAfterRepeats repeats every write under its key, and then reads everything back.
func (r release) repliesAfterRepeats(t *testing.T, c *harness.Cluster, token string) map[string]string {
	ctx, api := t.Context(), c.Client(token)
	got := map[string]string{}
	note := func(what string, reply ...any) { got[what] = string(must(json.Marshal(reply))) }
	for n := range batches {
		receipt := must(api.Send(ctx, "requests", batch(n)))
		note(fmt.Sprint("batch ", n), receipt.Shard, receipt.Position, receipt.Duplicate)
	}
	for _, where := range computingDeletes {
		must(api.DeleteEvents(ctx, "requests", client.Deletion{Where: where, Key: where, Force: true}))
	}
	ship(t, c, token, shipped)
	for _, sql := range []string{"SELECT n FROM requests ORDER BY 1", "SELECT body, time FROM logs ORDER BY 1", "SELECT count(*), min(n) FROM again"} {
		note(sql, must(api.Query(ctx, client.Query{SQL: sql})).Rows)
	}
	if r.hasTeamFeatures {
		// Which events this takes depends on how the release rounded to_timestamp.
		must(api.DeleteEvents(ctx, "timed", client.Deletion{Where: "time = to_timestamp(ms * 0.001)", Key: "rounded", Force: true}))
		note("source", must(api.Source(ctx, "timed", "stream")).Next)
		for _, sql := range []string{"SELECT ms FROM timed ORDER BY 1", "SELECT sum(twice) FROM again", "SELECT count(*), min(n) FROM owners"} {
			note(sql, must(api.Query(ctx, client.Query{SQL: sql})).Rows)
		}
	}
	if r.hasV4 {
		ship(t, c, token, identified)
		writeSamples(t, c, token, "kept")
		for _, sql := range []string{"SELECT name, time, tags FROM docs ORDER BY 1", "SELECT job, count(*), sum(value) FROM metrics GROUP BY 1"} {
			note(sql, must(api.Query(ctx, client.Query{SQL: sql})).Rows)
		}
		rule := must(api.Rule(ctx, "down"))
		note("rule in PromQL", rule.PromQL, rule.Annotations)
	}
	rule := must(api.Rule(ctx, "many"))
	note("rule", rule.SQL, rule.Every, rule.Labels)
	note("dashboard", must(api.Dashboard(ctx, "overview")))
	note("datasets", must(api.Datasets(ctx)))
	return got
}

// write leaves a cluster and its backup: a dataset that was widened and narrowed, with deletes that
// are not yet erased, one that was dropped and made again, shippers' keys, a rule that fires and a dashboard.
func (r release) write(t *testing.T, root string) {
	ctx, dir := t.Context(), filepath.Join(root, "cluster")
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.Mkdir(dir, 0o700))
	c := harness.StartIn(t, dir, "--shards=4", "--hurry", "--no-restart", keyWindow)
	token := c.Tenant("acme")
	api := c.Client(token)
	for n := range batches {
		if n%8 == 0 {
			must(api.Configure(ctx, "requests", client.Settings{Partitions: []int{1, 4, 2}[n/8], Autoscale: new(false)}))
		}
		must(api.Send(ctx, "requests", batch(n)))
	}
	must(api.Send(ctx, "again", batch(0)))
	check(api.DropDataset(ctx, "again"))
	must(api.Send(ctx, "again", batch(1)))
	ship(t, c, token, shipped)
	must(api.PutRule(ctx, client.Rule{Name: "many", SQL: "SELECT name, count(*) AS n FROM requests WHERE uid = 1 GROUP BY 1", Every: "1s", Labels: map[string]string{"team": "cart"}}))
	check(api.PutDashboard(ctx, "overview", json.RawMessage(storedDashboard)))
	if r.hasTeamFeatures {
		writeTeamFeatures(t, api)
	}
	if r.hasV4 {
		writeV4(t, c, token)
	}
	harness.Eventually(t, "the rule has fired, blocks are collected and logs trimmed", func() error {
		fired := len(must(api.RuleHistory(ctx, "many"))) > 0
		if !fired || c.Metric("shardlog_blobs_collected_total") < 8 || c.Metric("shardlog_log_trimmed_records_total") < 20 {
			return errors.New("not yet")
		}
		return nil
	})
	c.Node("compactor-1").Kill()
	m := releaseMemo{token, r.repliesAfterRepeats(t, c, token)}
	shardlog(t, "backup", "--cluster", dir, "--to", filepath.Join(root, "backup"))
	c.Stop()
	pack(t, dir, m)
}

func shardlog(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.Command(harness.Binary(t), args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

// A new fixture is written by its release's build, which SHARDLOG_BINARY names.
func TestStoredByEachRelease(t *testing.T) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.name, r.opensWhole)
	}
}

func (r release) opensWhole(t *testing.T) {
	root := fixture.Dir(t, r.name, func(root string) { r.write(t, root) })
	var m releaseMemo
	err := json.Unmarshal(must(os.ReadFile(filepath.Join(root, "cluster", "memo.json"))), &m)
	if err != nil || len(m.Replies) <= batches {
		t.Fatalf("the memo has %d replies: %v", len(m.Replies), err)
	}
	wantSame := func(t *testing.T, c *harness.Cluster, when string) {
		t.Helper()
		got := r.repliesAfterRepeats(t, c, m.Token)
		for what, want := range m.Replies {
			if got[what] != want {
				t.Errorf("%s, %s gives %s, want %s", when, what, got[what], want)
			}
		}
	}
	t.Run("cluster", func(t *testing.T) {
		t.Parallel()
		c := harness.StartIn(t, filepath.Join(root, "cluster"), "--hurry", keyWindow)
		wantSame(t, c, "as stored")
		c.Stop()
		c.Up()
		wantSame(t, c, "after a restart")
	})
	t.Run("backup", func(t *testing.T) {
		t.Parallel()
		dir := t.TempDir()
		shardlog(t, "restore", "--from", filepath.Join(root, "backup"), "--dir", dir)
		wantSame(t, harness.StartIn(t, dir), "as restored")
	})
}
