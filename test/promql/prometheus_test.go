package promql

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"github.com/lanternwatch/shardlog/test/harness"
)

// exporter serves counters that reset, a histogram, odd values, and series that come and go, and so become stale.
func exporter(scrapes *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		n := int(scrapes.Add(1))
		w.Header().Set("Content-Type", "text/plain; version=0.0.4")
		for i := range 12 {
			fmt.Fprintf(w, "requests_total{service=\"s%d\",code=\"%d\"} %d\n", i/2, 200+300*(i%2), n%(17+i)*(i+1))
			fmt.Fprintf(w, "queue{pod=\"p%d\"} %g\n", i+n/5, math.Sin(float64(n*i))/3)
		}
		for i, le := range []string{"0.1", "0.5", "2.5", "+Inf"} {
			fmt.Fprintf(w, "wait_seconds_bucket{le=%q} %d\n", le, n*(i+1)+n/3*i)
		}
		odd := []string{"NaN", "+Inf", "-Inf", "0", "1e308", "5e-324", "9007199254740993"}
		fmt.Fprintf(w, "odd{time=\"t\",value=\"v\",text=\"é\\n'\\\"\"} %s\n", odd[n%len(odd)])
	}
}

// link is the network between Prometheus and the cluster.
type link struct {
	to *httputil.ReverseProxy
	// While isCut is set no request arrives, and while losesReplies is, Prometheus repeats what was saved.
	isCut, losesReplies atomic.Bool
	dropped, saved      atomic.Int64
}

func (l *link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if l.isCut.Load() {
		l.dropped.Add(1)
		panic(http.ErrAbortHandler)
	}
	reply := httptest.NewRecorder()
	l.to.ServeHTTP(reply, r)
	if reply.Code/100 == 2 && l.losesReplies.Load() {
		l.dropped.Add(1)
		panic(http.ErrAbortHandler)
	} else if reply.Code/100 == 2 {
		l.saved.Add(1)
	}
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	_, _ = io.Copy(w, reply.Body) // Prometheus tries again
}

// awaitMore waits until a counter has risen by so much.
func awaitMore(t *testing.T, what string, counter *atomic.Int64, by int64) {
	t.Helper()
	want := counter.Load() + by
	harness.Eventually(t, what, func() error {
		if counter.Load() < want {
			return errors.New("not yet")
		}
		return nil
	})
}

const prometheusConfig = `
global: {scrape_interval: 250ms}
scrape_configs:
  - {job_name: shop, static_configs: [{targets: [%q]}]}
remote_write:
  - url: %s/api/v1/write
    authorization: {credentials: %q}
    queue_config: {min_shards: 2, max_samples_per_send: 40, batch_send_deadline: 100ms, max_backoff: 200ms}
    %s
`

// startPrometheus runs the one on the PATH, or that in SHARDLOG_PROMETHEUS. From version 3 on, that sends remote write 2.
func startPrometheus(t *testing.T, target, to, token string) api {
	program, err := exec.LookPath(cmp.Or(os.Getenv("SHARDLOG_PROMETHEUS"), "prometheus"))
	if err != nil {
		t.Skip("needs prometheus")
	}
	protocol := ""
	if help, _ := exec.Command(program, "--help").CombinedOutput(); regexp.MustCompile(`io.prometheus.write.v2`).Match(help) {
		protocol = "protobuf_message: io.prometheus.write.v2.Request"
	}
	dir := t.TempDir()
	config, log := filepath.Join(dir, "prometheus.yml"), filepath.Join(dir, "prometheus.out")
	if err := os.WriteFile(config, fmt.Appendf(nil, prometheusConfig, target, to, token, protocol), 0o600); err != nil {
		t.Fatal(err)
	}
	harness.BackgroundProgram(t, log, program, "--config.file", config, "--storage.tsdb.path", filepath.Join(dir, "data"),
		"--web.listen-address", "127.0.0.1:0", "--storage.remote.flush-deadline", "10m") // When it reshards, it drops what it has not sent by then.
	var address [][]byte
	harness.Eventually(t, "Prometheus listens", func() error {
		out, _ := os.ReadFile(log)
		address = regexp.MustCompile(`msg="Listening on".* address=(\S+)`).FindSubmatch(out)
		if address == nil {
			return fmt.Errorf("it says %s", out)
		}
		return nil
	})
	return api{url: "http://" + string(address[1])}
}

// The ends of a window differ between versions of Prometheus, and so does what rate makes of a counter near zero.
// Each function here means the same in versions 2 and 3.
var compared = []string{
	`{job="shop"}`, `odd`, `odd{time="t",value=~"v|w",text!=""} * 2`, `count(queue)`, `timestamp(queue)`, `absent(queue{pod="p1"})`,
	`sum by (service) (irate(requests_total{code="500"}[1h])) / sum by (service) (requests_total offset 1s)`,
	`resets(requests_total[1h])`, `count_over_time({__name__=~"que.e"}[1h])`, `quantile_over_time(0.9, queue[1h])`,
	`histogram_quantile(0.7, wait_seconds_bucket)`, `max without (pod) (queue) unless on (job) up == 0`,
}

func TestARealPrometheusWritesThroughFaults(t *testing.T) {
	c := harness.Start(t, "--no-restart", "--hurry", "--shards", "4", "--ingest", "2", "--query", "1")
	ours := api{url: c.URL, token: c.Tenant("acme")}
	var scrapes atomic.Int64
	shop := httptest.NewServer(exporter(&scrapes))
	t.Cleanup(shop.Close)
	front, _ := url.Parse(c.URL)
	network := &link{to: httputil.NewSingleHostReverseProxy(front)}
	between := httptest.NewServer(network)
	t.Cleanup(between.Close)
	began := time.Now()
	theirs := startPrometheus(t, shop.Listener.Addr().String(), between.URL, ours.token)

	for _, fault := range []*atomic.Bool{&network.losesReplies, &network.isCut} {
		awaitMore(t, "samples are saved", &network.saved, 4)
		fault.Store(true)
		awaitMore(t, "Prometheus retries", &network.dropped, 6)
		fault.Store(false)
	}
	for _, names := range [][]string{{"ingest-1", "log-1", "blob-1"}, {"log-2", "log-3", "compactor-1"}, {"ingest-1", "ingest-2", "query-1"}} {
		awaitMore(t, "samples are saved", &network.saved, 4)
		for _, name := range names {
			c.Node(name).Kill()
		}
		awaitMore(t, "Prometheus goes on scraping", &scrapes, 4)
		for _, name := range names {
			c.Node(name).Start()
		}
		for _, name := range names {
			c.Node(name).AwaitReady()
		}
	}
	end := time.Now()
	awaitMore(t, "the scrapes until then are over", &scrapes, 2)

	everything := question{expr: `{job="shop"}[1h]`, start: end}
	harness.Eventually(t, "both have the same samples", func() error { return differences(t, theirs, ours, everything) })
	for _, expr := range compared {
		if err := differences(t, theirs, ours, question{expr, began, end, 170 * time.Millisecond}); err != nil {
			t.Errorf("%s: %v", expr, err)
		}
	}
	for _, path := range []string{"labels", "label/service/values", "label/__name__/values", "series"} {
		form := url.Values{"match[]": {`{__name__=~"odd|requests_total"}`}, "start": {seconds(began)}, "end": {seconds(end)}}
		if want, got := listOf(t, theirs, path, form), listOf(t, ours, path, form); len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", path, got, want)
		}
	}
}

// differences compares two matrices, of which the wanted one may not be empty.
func differences(t *testing.T, theirs, ours api, q question) error {
	want, got := theirs.ask(t.Context(), q), ours.ask(t.Context(), q)
	if err := cmp.Or(want.Err, got.Err); err != nil {
		return err
	}
	wanted, found := want.Value.(promql.Matrix), got.Value.(promql.Matrix)
	if len(wanted) == 0 || len(found) != len(wanted) {
		return fmt.Errorf("got %d series, want %d", len(found), len(wanted))
	}
	isNear := func(a, b promql.FPoint) bool {
		return a.T == b.T && (a.F == b.F || math.IsNaN(a.F) && math.IsNaN(b.F) || math.Abs(a.F/b.F-1) < 1e-12)
	}
	for _, series := range wanted {
		i := slices.IndexFunc(found, func(other promql.Series) bool { return labels.Equal(other.Metric, series.Metric) })
		if i < 0 || !slices.EqualFunc(found[i].Floats, series.Floats, isNear) {
			return fmt.Errorf("want %v\ngot %v", series, found[max(i, 0)])
		}
	}
	return nil
}

func listOf(t *testing.T, from api, path string, form url.Values) (items []string) {
	r, err := from.call(t.Context(), path, form)
	var list []any
	if err := cmp.Or(err, json.Unmarshal(r.Data, &list)); err != nil {
		t.Fatal(err)
	}
	for _, item := range list {
		items = append(items, fmt.Sprint(item))
	}
	slices.Sort(items)
	return items
}
