package contract

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lanternwatch/shardlog/test/harness"
)

// awaitProblems waits until `status` gives each role's node a problem with that text, and calls the others ready.
func awaitProblems(t *testing.T, c *harness.Cluster, want map[string]string) {
	t.Helper()
	harness.Eventually(t, fmt.Sprint("status reports ", want), func() error {
		status, err := c.Admin().Status(t.Context())
		for _, n := range status.Nodes {
			text, troubled := want[n.Role]
			if n.Ready == troubled || !strings.Contains(n.Problem, text) || (c.Node(n.Name).Ready() != nil) != troubled {
				err = errors.Join(err, fmt.Errorf("%s: ready %v, %q", n.Name, n.Ready, n.Problem))
			}
		}
		return err
	})
}

func TestStatusTellsTheTruthOfTheBlobStore(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	backend := s3mem.New()
	err := backend.CreateBucket("events")
	if err != nil {
		t.Fatal(err)
	}
	var denyReads, denyWrites atomic.Bool
	store := gofakes3.New(backend).Server()
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reads := r.Method == http.MethodGet || r.Method == http.MethodHead
		if reads && denyReads.Load() || !reads && denyWrites.Load() {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(s3.Close)

	// As with wrong credentials. The cluster must still come up, so that it can say so.
	denyReads.Store(true)
	denyWrites.Store(true)
	c := harness.Start(t, "--blob-store", "s3://events/shardlog?region=test&endpoint="+s3.URL,
		"--hurry", "--no-restart", "--replicas", "1", "--log", "1", "--query", "1", "--shards", "2")
	const unreadable, readOnly = "cannot be read", "can be read but not written"
	awaitProblems(t, c, map[string]string{"ingest": unreadable, "query": unreadable, "compactor": unreadable, "retention": unreadable})

	denyReads.Store(false)
	awaitProblems(t, c, map[string]string{"ingest": readOnly, "compactor": readOnly, "retention": readOnly})
	me := newTenant(t, c, "acme")
	me.call("GET", "/readyz", "").refused(503, "unavailable")

	denyWrites.Store(false)
	awaitProblems(t, c, nil)
	me.call("GET", "/readyz", "").ok()

	me.send("d", numbered(0, 7)).ok()
	objects, err := backend.ListBucket("events", nil, gofakes3.ListBucketPage{})
	if err != nil {
		t.Fatal(err)
	}
	for _, object := range objects.Contents {
		_, _ = backend.DeleteObject("events", object.Key)
	}
	awaitProblems(t, c, map[string]string{"retention": "lacks at least 1 live blocks"})
	me.call("DELETE", "/v1/datasets/d", "").ok()
	awaitProblems(t, c, nil)
}

func TestStatusShowsWrongCredentialsForARealS3Server(t *testing.T) {
	s3 := harness.StartS3(t)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	c := harness.Start(t, "--blob-store", s3.URL("live"), "--replicas", "1", "--log", "1", "--query", "1", "--shards", "2")
	const cause = "signature"
	awaitProblems(t, c, map[string]string{"ingest": cause, "query": cause, "compactor": cause, "retention": cause})
}

func TestMetricsAreWholeFromTheStart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--replicas", "1", "--log", "1", "--blob", "1", "--shards", "2")
	text := string(caller{t, c.URL, ""}.call("GET", "/metrics", "").ok().body)
	for _, series := range []string{
		`shardlog_query_requests_total{outcome="shards_unavailable",node="query-1",role="query"} 0`,
		`shardlog_query_requests_total{outcome="partial",node="query-2",role="query"} 0`,
		`shardlog_ingest_batches_total{outcome="unavailable",node="ingest-1",role="ingest"} 0`,
		`shardlog_compactions_total{outcome="error",node="compactor-1",role="compactor"} 0`,
		`shardlog_replay_restarts_total{reason="diverged",node="retention-1",role="retention"} 0`,
		`shardlog_node_up{node="log-1",role="log"} 1`,
	} {
		if !strings.Contains(text, "\n"+series+"\n") {
			t.Errorf("the cluster's metrics lack %s", series)
		}
	}
}
