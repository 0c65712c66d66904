// Package stored runs this build on what earlier builds left on their disks.
package stored

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/fixture"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	batches        = 24
	eventsPerBatch = 20
	// The stored keys must not expire while the fixture is in use.
	keyWindow = "--key-window=876000h"
	otlpLogs  = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1798761600000000000","body":{"stringValue":"stored"}}]}]}]}`
)

// The first of these removed the events of one user. When they were accepted, a quoted
// number was only a string, so the others removed nothing, and must never remove anything.
var storedDeletes = []string{"name = 'u3'", "uid = '7'", "uid < '5'"}

// memo is what the clients of the stored cluster were told.
type memo struct {
	Token    string
	Receipts []client.Receipt
	Deletes  []map[int]uint64
}

func batch(n int) client.Batch {
	var body []byte
	for i := n * eventsPerBatch; i < (n+1)*eventsPerBatch; i++ {
		body = fmt.Appendf(body, `{"time": %d, "n": %d, "uid": %d, "name": "u%d", "ms": %d.25}`+"\n", 1798761600+i, i, i%10, i%10, i%7)
	}
	return client.Batch{Body: body, ContentType: client.NDJSON, Key: fmt.Sprint("batch-", n)}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sendOTLP(t *testing.T, c *harness.Cluster, token string) (duplicate string) {
	harness.Eventually(t, "the OTLP request is taken", func() error {
		req := must(http.NewRequestWithContext(t.Context(), http.MethodPost, c.URL+"/v1/logs", strings.NewReader(otlpLogs)))
		req.Header.Set("Authorization", "Bearer "+token)
		req.Header.Set("Content-Type", "application/json")
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return errors.New(resp.Status)
		}
		duplicate = resp.Header.Get("Shardlog-Duplicate")
		return nil
	})
	return duplicate
}

// writeCluster leaves merged blocks, checkpoints and trimmed logs, and above those
// fresh blocks and deletes that are not yet erased. The dataset has been repartitioned.
func writeCluster(t *testing.T, dir string) {
	ctx := t.Context()
	c := harness.StartIn(t, dir, "--shards=4", "--hurry", "--no-restart", keyWindow)
	m := memo{Token: c.Tenant("acme")}
	api := c.Client(m.Token)
	send := func(from, to int) {
		for n := from; n < to; n++ {
			m.Receipts = append(m.Receipts, must(api.Send(ctx, "requests", batch(n))))
		}
	}
	send(0, 8)
	must(api.Configure(ctx, "requests", client.Settings{Partitions: 4, Autoscale: new(false)}))
	send(8, 16)
	sendOTLP(t, c, m.Token)
	harness.Eventually(t, "blocks are merged and collected, and logs trimmed", func() error {
		if c.Metric("shardlog_blobs_collected_total") < 8 || c.Metric("shardlog_log_trimmed_records_total") < 20 {
			return errors.New("not yet")
		}
		return nil
	})
	c.Node("compactor-1").Kill()
	send(16, batches)
	for i, where := range storedDeletes {
		m.Deletes = append(m.Deletes, must(api.Delete(ctx, "requests", where, fmt.Sprint("delete-", i))))
	}
	c.Stop()
	pack(t, dir, m)
}

// pack leaves a stopped cluster's folder fit to be moved, with what its clients were told.
func pack(t *testing.T, dir string, memo any) {
	topology := filepath.Join(dir, "topology.json")
	moved := strings.ReplaceAll(string(must(os.ReadFile(topology))), dir, "data")
	err := errors.Join(
		os.WriteFile(topology, []byte(moved), 0o600),
		os.WriteFile(filepath.Join(dir, "memo.json"), must(json.Marshal(memo)), 0o600),
		os.RemoveAll(filepath.Join(dir, "logs")),
	)
	if err != nil {
		t.Fatal(err)
	}
}

func TestClusterStoredByBc6673b(t *testing.T) {
	ctx := t.Context()
	dir := fixture.Dir(t, "cluster-bc6673b", func(dir string) { writeCluster(t, dir) })
	var m memo
	err := json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "memo.json"))), &m)
	if err != nil {
		t.Fatal(err)
	}
	c := harness.StartIn(t, dir, "--hurry", keyWindow)

	wantSame := func(when string) {
		t.Helper()
		api := c.Client(m.Token)
		for n, first := range m.Receipts {
			first.Duplicate = true
			again := must(api.Send(ctx, "requests", batch(n)))
			if again != first {
				t.Fatalf("%s, batch %d sent again got %+v, want %+v", when, n, again, first)
			}
		}
		for i, first := range m.Deletes {
			again := must(api.Delete(ctx, "requests", storedDeletes[i], fmt.Sprint("delete-", i)))
			if fmt.Sprint(again) != fmt.Sprint(first) {
				t.Fatalf("%s, delete %d sent again got %v, want %v", when, i, again, first)
			}
		}
		if sendOTLP(t, c, m.Token) != "true" {
			t.Fatalf("%s, the OTLP request sent again was taken for a new one", when)
		}
		for sql, want := range map[string]string{
			"SELECT count(*), sum(n), count(DISTINCT name), sum(ms), max(time) FROM requests": "[[432 103536 9 1395 2027-01-01T00:07:59Z]]",
			"SELECT count(*) FROM requests WHERE uid = 7 OR uid < 5":                          "[[240]]",
			"SELECT count(*), min(body) FROM logs":                                            "[[1 stored]]",
		} {
			got := fmt.Sprint(must(api.Query(ctx, client.Query{SQL: sql})).Rows)
			if got != want {
				t.Errorf("%s, %s gives %s, want %s", when, sql, got, want)
			}
		}
	}
	wantSame("as stored")

	harness.Eventually(t, "this build has merged the stored blocks and written checkpoints", func() error {
		if c.Metric("shardlog_compactions_total", `outcome="committed"`) < 4 || c.Metric("shardlog_checkpoints_total") < 4 {
			return errors.New("not yet")
		}
		return nil
	})
	c.Stop()
	c.Up()
	wantSame("after compaction and a restart")
}
