package otel

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/elastic/go-elasticsearch/v8"
	"github.com/elastic/go-elasticsearch/v8/esutil"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// bulkIndex sends numbered documents to two indexes with Elastic's own client, and a bad one with each batch.
// retries counts the client's, and nothing else uses it meanwhile.
func bulkIndex(ctx context.Context, t *testing.T, es *elasticsearch.Client, retries *atomic.Int64, from int) {
	retriesBefore := retries.Load()
	indexer := must(esutil.NewBulkIndexer(esutil.BulkIndexerConfig{Client: es, NumWorkers: 1, OnError: func(_ context.Context, err error) { t.Error(err) }}))
	var savedBefore uint64 // by a try whose reply was lost: these documents have no id or time
	onFailure := func(_ context.Context, _ esutil.BulkIndexerItem, reply esutil.BulkIndexerResponseItem, _ error) {
		if reply.Status == http.StatusConflict && retries.Load() > retriesBefore {
			savedBefore++
		}
	}
	add := func(index, document string) {
		if err := indexer.Add(ctx, esutil.BulkIndexerItem{Action: "create", Index: index, Body: strings.NewReader(document), OnFailure: onFailure}); err != nil {
			t.Error(err)
		}
	}
	add("es-a", `{"time": "never"}`)
	for n := from + 1; n <= from+batchSize; n++ {
		add("es-a", fmt.Sprintf(`{"n": %d}`, n))
		add("es-b", fmt.Sprintf(`{"n": %d}`, n))
	}
	err := indexer.Close(ctx)
	if stats := indexer.Stats(); err != nil || stats.NumFailed-savedBefore != 1 || stats.NumFlushed+savedBefore != 2*batchSize {
		t.Errorf("%+v, %v", stats, err)
	}
}

// lokiPush retries as Promtail is documented to: after no reply, a 429 or a 5xx.
func lokiPush(t *testing.T, url, token string, from int) {
	var values []string
	for n := from + 1; n <= from+batchSize; n++ {
		values = append(values, fmt.Sprintf(`["%d", "line", {"n": %d}]`, time.Now().UnixNano(), n))
	}
	body := `{"streams": [{"stream": {"job": "a"}, "values": [` + strings.Join(values, ",") + `]}]}`
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(first) {
		request := must(http.NewRequest("POST", url+"/loki/api/v1/push", strings.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		request.SetBasicAuth("promtail", token)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			continue
		}
		reply.Body.Close()
		if reply.StatusCode == http.StatusNoContent {
			return
		}
		if reply.StatusCode < 500 && reply.StatusCode != http.StatusTooManyRequests {
			break
		}
	}
	t.Error("a push was dropped")
}

func TestShippersCountOnceWhileIngestNodesAreKilled(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--no-restart", "--ingest", "2", "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	token := c.Tenant("acme")
	var retries atomic.Int64
	es := must(elasticsearch.NewClient(elasticsearch.Config{
		Addresses: []string{c.Node("ingest-1").HTTP, c.Node("ingest-2").HTTP, c.URL}, Username: "elastic", Password: token,
		CompressRequestBody: true, MaxRetries: 1000, RetryBackoff: func(int) time.Duration { retries.Add(1); return most },
	}))
	if info, err := es.Info(); err != nil || info.IsError() {
		t.Fatal(info, err)
	}
	var sending sync.WaitGroup
	stop, finish := context.WithCancel(t.Context())
	ship := func(send func(from int), datasets ...string) {
		sending.Go(func() {
			n := 0
			for ; stop.Err() == nil; n += batchSize {
				send(n)
			}
			for _, dataset := range datasets {
				answer, err := c.Client(token).Query(t.Context(), client.Query{SQL: fmt.Sprintf("SELECT count(*), count(DISTINCT n), max(n) FROM %q", dataset)})
				if want := fmt.Sprintf("[[%d %[1]d %[1]d]]", n); err != nil || fmt.Sprint(answer.Rows) != want {
					t.Errorf("%s: got %+v, %v, want %s", dataset, answer, err, want)
				}
			}
		})
	}
	ship(func(from int) { bulkIndex(t.Context(), t, es, &retries, from) }, "es-a", "es-b")
	ship(func(from int) { lokiPush(t, c.URL, token, from) }, "logs")
	defer sending.Wait()
	defer finish()

	// With the log paused, appends wait in its socket, and commit after their sender has died.
	duplicates := map[string]float64{}
	for round := 0; duplicates["elasticsearch"] == 0 || duplicates["loki"] == 0; round++ {
		if round == 60 {
			t.Fatalf("no kill fell between a commit and its reply, so nothing was tested: %v", duplicates)
		}
		victim := c.Role("ingest")[round%2]
		c.Node("log-1").Pause()
		time.Sleep(200 * time.Millisecond)
		victim.Kill()
		c.Node("log-1").Resume()
		victim.Start()
		victim.AwaitReady()
		time.Sleep(time.Second)
		for _, protocol := range []string{"elasticsearch", "loki"} {
			duplicates[protocol] += c.Metric("shardlog_shipper_duplicates_total", `protocol="`+protocol+`"`)
		}
	}
}
