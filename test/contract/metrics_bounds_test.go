package contract

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestBoundsOfPromQL(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--hurry", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "1", "--shards", "2")
	t.Run("labels", func(t *testing.T) { testLabelsAreChargedBeforeTheyAreBuilt(t, c, newTenant(t, c, "labels")) }) // alone, since it measures the node
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"made": testWhatAQueryMakesIsCharged, "deadlines": testLongStretchesEndAtTheirDeadline, "patterns": testPatternsPassSQLsChecks,
		"relabeling": testLargeRelabelingsGiveTheSame, "reuse": testOnlyStepwiseExpressionsAreReused, "errors": testTheClientReadsPromQLsErrors,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

// longSeries has a sample at each second of a range.
func longSeries(from, to int64, value func(second int64) float64, labels ...string) prompb.TimeSeries {
	s := timeSeries(from, value(from), labels...)
	for second := from + 1; second < to; second++ {
		s.Samples = append(s.Samples, timeSeries(second, value(second)).Samples...)
	}
	return s
}

// saveSeries sends a write again while the node is too busy for it, as Prometheus does.
func (c caller) saveSeries(series []prompb.TimeSeries, headers ...string) {
	c.t.Helper()
	var r reply
	harness.Eventually(c.t, "the node has time for the write", func() error {
		r = c.remoteWrite(series, headers...)
		if r.status == http.StatusServiceUnavailable && bytes.Contains(r.body, []byte("again shortly")) {
			return errors.New(string(r.body))
		}
		return nil
	})
	r.has(http.StatusNoContent, "")
}

func constant(int64) float64 { return 1 }

// promRange asks for a step at each second up to end, or for an instant at second -end if that is not positive.
func (c caller) promRange(expr string, end int64, more ...string) reply {
	c.t.Helper()
	path, form := "/api/v1/query", url.Values{"query": {expr}, "time": {fmt.Sprint(metricsStart - end)}}
	if end > 0 {
		path, form = "/api/v1/query_range", url.Values{"query": {expr}, "start": {fmt.Sprint(metricsStart)}, "end": {fmt.Sprint(metricsStart + end)}, "step": {"1"}}
	}
	return c.promForm(path, form, more...)
}

func (c caller) promForm(path string, form url.Values, more ...string) reply {
	c.t.Helper()
	form.Set("timeout", fmt.Sprint(harness.Patience.Seconds()))
	for ; len(more) > 0; more = more[2:] {
		form.Set(more[0], more[1])
	}
	r := c.call("POST", path, form.Encode(), "Content-Type", "application/x-www-form-urlencoded")
	r.what = fmt.Sprintf("%.200v", form)
	return r
}

func limitQueryMemory(c *harness.Cluster, me caller, tenant string, bytes int) {
	me.as(c.AdminToken).call("PUT", "/v1/tenants/"+tenant, fmt.Sprintf(`{"query_memory_bytes": %d}`, bytes)).ok()
	harness.Eventually(me.t, "the node knows the limit", func() error {
		if r := me.promRange(fmt.Sprintf("count_over_time(vector(1)[%ds:1s])", bytes/100), 0); r.status != http.StatusUnprocessableEntity {
			return fmt.Errorf("%d", r.status)
		}
		return nil
	})
}

// BND5, BND10, and their kind. Each refused query takes well over its limit, and has a small answer. A like one that fits is answered.
func testWhatAQueryMakesIsCharged(t *testing.T, c *harness.Cluster, me caller) {
	long := strings.Repeat("x", 40_000)
	series := []prompb.TimeSeries{timeSeries(0, 1, "__name__", "big", "job", "j", "long", long), timeSeries(0, 1, "__name__", "target_info", "job", "j", "long", long)}
	for i := range 400 {
		id := fmt.Sprint(i)
		series = append(series, timeSeries(0, 1, "__name__", "m", "job", "j", "i", id), longSeries(0, 1000, constant, "__name__", "raw", "i", id))
		if i < 20 {
			series = append(series, longSeries(0, 300, func(second int64) float64 { return float64(second*20) + float64(i) }, "__name__", "gauge", "i", id),
				timeSeries(0, 1, "__name__", "h", "le", "+Inf", "i", id), longSeries(int64(15*i), int64(15*i+15), constant, "__name__", "version", "job", "j", "v", id))
		}
	}
	me.saveSeries(series)
	limitQueryMemory(c, me, "made", 5_000_000)
	copies := "big"
	for i := range 200 {
		copies = fmt.Sprintf(`label_replace(%s, "l%d", "$1", "long", "(.*)")`, copies, i)
	}
	// The engine has a limit of its own, on just its values. Beside the ballast, it takes fewer of those to pass the query's.
	at, ballast := fmt.Sprint(" @ ", metricsStart), " + count_over_time(vector(1)[6000s:1s])"
	for _, q := range []struct {
		refused, answered string
		end               int64
	}{
		{`count(count_values("v", gauge))`, `count(count_values("v", gauge % 10))`, 299},
		{`count(histogram_quantiles(h, "q", time() % 1000 / 1000))`, `count(histogram_quantiles(h, "q", 0.5, 0.9))`, 299},
		{`count(m * on (job) group_left (long) big)`, `count(m * on (job) group_left sum by (job) (big))`, 0},
		{`count(big * on (job) group_right m)`, `count(sum by (job) (big) * on (job) group_right m)`, 0},
		{`count(m * on (job) group_left (v) last_over_time(version[1s]))`, `count(m * on (job) group_left sum by (job) (version))`, 299},
		// VAL1. Pairs whose results have the same labels make one series.
		{`count(last_over_time(version[1s]) * on (job) group_right (v) m)`, `count(last_over_time(version{v=~"[0-4]"}[1s]) * on (job) group_right m)`, 299},
		{`count(m > on (job) group_left (v) last_over_time(version{v=~"[0-4]"}[1s]))`, `count(m * on (job) group_left last_over_time(version{v=~"[0-4]"}[1s]))`, 299},
		{`count(info(m))`, `count(info(m{i="1"}))`, 0},
		{"count(" + copies + ")", `count(label_replace(big, "l", "$1", "long", "(.*)"))`, 0},
		{`count(topk by (i) (1000, m))`, `count(topk by (job) (1000, m))`, 0},
		{`count(topk by (i) (scalar(big) * 1000, m))`, `count(topk by (i) (scalar(big) * 2, m))`, 0},
		{`count(last_over_time(m[1h:4m]))` + ballast, `count(last_over_time(sum(m)[1h:4m]))` + ballast, 600},
		{`count(m` + at + ` or gauge{i="1"})` + ballast, `count(sum(m` + at + `) or gauge{i="1"})` + ballast, 600},
		{`count(predict_linear(raw[5s]` + fmt.Sprint(" @ ", metricsStart+9) + `, 1))` + ballast, `count(raw` + at + `)` + ballast, 600},
		{`raw{i=~"..?|1..|2[0-3]."}[1h]`, `count(count_over_time(raw[1h]))`, -1000},
	} {
		me.promRange(q.refused, q.end, "limit", "50").has(http.StatusUnprocessableEntity, "more memory")
		me.promRange(q.answered, q.end).has(http.StatusOK, `"metric"`)
	}
}

// BND7 and BND6. Each query would allocate 60 MB or more before it was refused.
func testLabelsAreChargedBeforeTheyAreBuilt(t *testing.T, c *harness.Cluster, me caller) {
	long := strings.Repeat("x", 40_000)
	var shared, distinct, short []prompb.TimeSeries
	for i := range 1500 {
		shared = append(shared, timeSeries(0, 1, "__name__", "m", "i", fmt.Sprint(i), "l", long))
		distinct = append(distinct, timeSeries(0, 1, "__name__", "m", "l", fmt.Sprint(long, i)))
	}
	for i := range 50_000 {
		short = append(short, timeSeries(0, 1, "__name__", "m", "l", fmt.Sprint(149_999-i)))
	}
	for dataset, series := range map[string][]prompb.TimeSeries{"shared": shared, "distinct": distinct, "short": short} {
		me.saveSeries(series, "Shardlog-Dataset", dataset)
	}
	limitQueryMemory(c, me, "labels", 5_000_000)
	allocated := func() float64 {
		bytes, err := c.Role("query")[0].Metric("go_memstats_alloc_bytes_total")
		if err != nil {
			t.Fatal(err)
		}
		return bytes
	}
	count := fmt.Sprint("query?query=count(m)&time=", metricsStart)
	for _, q := range [][2]string{{"shared", count}, {"distinct", count}, {"distinct", "label/l/values"}} {
		before := allocated()
		me.call("GET", "/api/v1/"+q[1], "", "Shardlog-Dataset", q[0]).has(http.StatusUnprocessableEntity, "more memory")
		if bytes := allocated() - before; bytes > 50e6 {
			t.Errorf("%v allocated %.0f bytes", q, bytes)
		}
	}
	me.call("GET", "/api/v1/label/l/values?limit=2", "", "Shardlog-Dataset", "short").has(http.StatusOK, `["100000","100001"]`).has(http.StatusOK, "truncated")
}

// BND3, and its kind. Each would run for many minutes, and so past the client's patience.
func testLongStretchesEndAtTheirDeadline(t *testing.T, _ *harness.Cluster, me caller) {
	long := strings.Repeat("ab", 1<<20)
	me.saveSeries([]prompb.TimeSeries{
		longSeries(-150_000, 0, func(second int64) float64 { return float64(second * second % 9973) }, "__name__", "m"), timeSeries(0, 1, "__name__", "big", "long", long),
	})
	slow := strings.Repeat("(?:a?b?){900}", 3) + ".*c"
	for expr, end := range map[string]int64{
		"mad_over_time(m[3d])": 10_000, "mad_over_time(sin(vector(time()))[150000s:1s])": 10_000,
		fmt.Sprintf(`big{long=~".*%s.*d?"}`, slow): 0, fmt.Sprintf(`label_replace(big, "l", "x", "long", ".*%s")`, slow): 0,
	} {
		// HIS1.
		if r := me.promRange(expr, end, "timeout", "300ms").has(http.StatusServiceUnavailable, `"timeout"`); r.header.Get("Retry-After") == "" {
			t.Errorf("%s has no Retry-After", r.what)
		}
	}
}

// BND4.
func testPatternsPassSQLsChecks(t *testing.T, _ *harness.Cluster, me caller) {
	me.saveSeries([]prompb.TimeSeries{timeSeries(0, 1, "__name__", "m", "i", "host-7.example")})
	large := "(" + strings.Repeat(".", 30) + "){1000}"
	for selector, reason := range map[string]string{
		`m{i=~"` + large + `"}`: "too large", "m{i!~ # why\n`" + large + "`}": "too large",
		"m{i=~`(?i)" + strings.Repeat(`[B-\x{1e942}]`, 20) + "`}": "large classes", "m{" + strings.Repeat(`i=~"(.{15}){60}a{1000}",`, 300) + "}": "together",
	} {
		me.promRange(selector, 0).has(http.StatusBadRequest, reason)
		me.promForm("/api/v1/series", url.Values{"match[]": {selector}}).has(http.StatusBadRequest, reason)
		me.call("PUT", "/v1/alerts/r", fmt.Sprintf(`{"promql": %q}`, selector)).has(http.StatusBadRequest, reason)
	}
	replace := `label_replace(m, "a", "b", "i", ("` + large + `"))`
	me.promRange(replace, 0).has(http.StatusBadRequest, "too large")
	me.call("PUT", "/v1/alerts/r", fmt.Sprintf(`{"promql": %q}`, replace)).has(http.StatusBadRequest, "too large")
	var hosts []string
	for i := range 3000 {
		hosts = append(hosts, fmt.Sprintf(`host-%d\.example`, i))
	}
	me.promRange("m{i=~`("+strings.Join(hosts, "|")+")`}", 0).has(http.StatusOK, "host-7.example")
}

// The size of what count_values gives is not known ahead, so its relabeling goes the way for large inputs.
func testLargeRelabelingsGiveTheSame(t *testing.T, _ *harness.Cluster, me caller) {
	me.saveSeries([]prompb.TimeSeries{
		longSeries(0, 3, constant, "__name__", "m", "i", "a-1"), longSeries(1, 3, constant, "__name__", "m", "i", "é\n-2", "l", "old"), timeSeries(0, 1, "__name__", "m"),
	})
	for _, call := range []string{
		`label_replace(%s, "l", "$2:${1}", "i", "(.*)-(.)")`, `label_replace(%s, "l", "", "i", ".*2")`, `label_replace(-%s, "__name__", "n", "i", "a.*")`,
		`label_join(%s, "l", "+", "i", "none", "l")`, `label_join(%s, "i", "")`, `label_replace(%s, "l", "x", "i", "(")`, `label_join(%s, "l", "", "")`,
	} {
		for _, end := range []int64{-2, 2} {
			for _, feature := range []string{"", "promql-delayed-name-removal"} {
				answer := func(input string) string {
					body := me.promRange(fmt.Sprintf(call, input), end, "enable_feature", feature).body
					return string(body[max(bytes.Index(body, []byte(`"data"`)), 0):])
				}
				if small, large := answer(`(m or m{i="none"})`), answer(`(m or count_values("i", m{i="none"}))`); small != large {
					t.Errorf("%s up to %d with %q gives\n%s, and for a large input\n%s", call, end, feature, small, large)
				}
			}
		}
	}
}

// EXT2.
func testOnlyStepwiseExpressionsAreReused(t *testing.T, _ *harness.Cluster, me caller) {
	second := func(second int64) float64 { return float64(second) }
	me.saveSeries([]prompb.TimeSeries{
		longSeries(0, 5, constant, "__name__", "errors", "pod", "1", "service", "web"), longSeries(0, 60, constant, "__name__", "errors", "pod", "2", "service", "api"),
		longSeries(0, 60, constant, "__name__", "errors", "pod", "3", "service", "web"),
		longSeries(0, 20, second, "__name__", "old_total"), longSeries(45, 60, second, "__name__", "new_total"),
		longSeries(0, 20, second, "__name__", "typed_total"), longSeries(45, 60, second, "__name__", "typed_total", "__type__", "counter"),
	})
	for _, expr := range []string{
		"topk(1, max by (service) (errors))", `rate({__name__=~"old_total|new_total"}[3s])`, `rate({__name__=~"old_total|new_total"}[3s:1s])`, "rate(typed_total[3s])",
	} {
		answer := func(end int64, cache string) string {
			path := fmt.Sprintf("/api/v1/query_range?start=%d&end=%d&step=1&lookback_delta=2&query=%s", metricsStart, metricsStart+end, url.QueryEscape(expr))
			body := me.call("GET", path, "", "Cache-Control", cache).body
			return string(body[max(bytes.Index(body, []byte(`"data"`)), 0):])
		}
		answer(40, "")
		if kept, whole := answer(59, ""), answer(59, "no-store"); kept != whole {
			t.Errorf("%s gives\n%.400s, and with no kept steps\n%.400s", expr, kept, whole)
		}
	}
}

// USR4.
func testTheClientReadsPromQLsErrors(t *testing.T, c *harness.Cluster, me caller) {
	_, err := c.Client(me.token).PromQL(t.Context(), client.PromQuery{Query: "raet(up[5m])", Time: time.Now()})
	if f, isOurs := errors.AsType[*client.Error](err); !isOurs || f.Code != "bad_query" || !strings.Contains(f.Message, "raet") {
		t.Errorf("got %v", err)
	}
}
