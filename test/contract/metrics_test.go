package contract

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// metricsStart is when the samples of these tests begin, in seconds.
var metricsStart = time.Now().Add(-2 * time.Hour).Unix()

func timeSeries(second int64, v float64, labels ...string) (s prompb.TimeSeries) {
	for ; len(labels) > 0; labels = labels[2:] {
		s.Labels = append(s.Labels, prompb.Label{Name: labels[0], Value: labels[1]})
	}
	s.Samples = []prompb.Sample{{Timestamp: (metricsStart + second) * 1000, Value: v}}
	return s
}

func (c caller) remoteWrite(series []prompb.TimeSeries, headers ...string) reply {
	c.t.Helper()
	body, err := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	if err != nil {
		c.t.Fatal(err)
	}
	return c.call("POST", "/api/v1/write", string(snappy.Encode(nil, body)), append(headers, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")...)
}

func (r reply) has(status int, text string) reply {
	r.t.Helper()
	if r.status != status || !strings.Contains(string(r.body), text) {
		r.t.Errorf("%s: %d %.600s, want %d and %s", r.what, r.status, r.body, status, text)
	}
	return r
}

func (c caller) promQL(expr string, second int64, headers ...string) reply {
	c.t.Helper()
	return c.call("GET", fmt.Sprintf("/api/v1/query?time=%d&timeout=%v&query=%s", metricsStart+second, harness.Patience.Seconds(), url.QueryEscape(expr)), "", headers...)
}

// sampleModel has the value that counts for each pod and second.
type sampleModel map[[2]int]int

func (m sampleModel) send(c caller, r *rand.Rand) {
	var series []prompb.TimeSeries
	for range 1 + r.IntN(200) {
		pod, second, v := r.IntN(20), r.IntN(60), 1+r.IntN(3)
		m[[2]int{pod, second}] = max(m[[2]int{pod, second}], v)
		series = append(series, timeSeries(int64(second), float64(v), "__name__", fmt.Sprint("m", pod%3), "pod", fmt.Sprint(pod)))
	}
	// A new key has deleted samples saved again. Each try has its own, so that a repeat is stored as one without a key is.
	for range 1 + r.IntN(2) {
		c.remoteWrite(series, "Idempotency-Key", uuid.NewString()).has(http.StatusNoContent, "")
	}
}

func (m sampleModel) check(c caller) {
	c.t.Helper()
	type matrix struct {
		Data struct {
			Result []struct {
				Metric struct{ Pod string }
				Values [][2]any
			}
		}
	}
	got, sum, ofFirst := sampleModel{}, 0, 0
	for _, series := range decode[matrix](c.promQL(`{pod=~".+"}[5m]`, 100)).Data.Result {
		for _, point := range series.Values {
			pod, _ := strconv.Atoi(series.Metric.Pod)
			second, _ := strconv.ParseFloat(fmt.Sprint(point[0]), 64)
			v, _ := strconv.Atoi(fmt.Sprint(point[1]))
			got[[2]int{pod, int(int64(second) - metricsStart)}] += v
		}
	}
	if !maps.Equal(got, m) {
		c.t.Fatalf("PromQL has %d samples, want %d, or their values differ", len(got), len(m))
	}
	for key, v := range m {
		sum += v
		if key[0]%3 == 0 && v < 3 {
			ofFirst++
		}
	}
	for range 3 { // which would get a view
		c.wantRows("SELECT count(*), sum(value) FROM metrics", fmt.Sprintf("[[%d,%d]]", len(m), sum))
	}
	c.wantRows("SELECT count(*) FROM metrics WHERE __name__ = 'm0' AND value < 3", fmt.Sprintf("[[%d]]", ofFirst))
	c.wantRows("SELECT (SELECT count(*) FROM metrics), (SELECT count(*) FROM (SELECT pod, time FROM metrics) s)", fmt.Sprintf("[[%d,%d]]", len(m), len(m)))
}

func TestMetrics(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--hurry", "--replicas", "1", "--log", "1", "--blob", "1", "--query", "3", "--shards", "8")
	parts := harness.NewParts(t)
	defer parts.Wait()
	for name, test := range map[string]func(*testing.T, *harness.Cluster, caller){
		"once": testASampleCountsOnce, "values": testOddValuesAndLabels, "others": testOtherEventsAreLeftAlone, "refusals": testRefusalsOfSamples,
		"limits": testLimitsOfPromQL, "listings": testListingsOfSeries, "deletes": testDeletesOfSamplesByValue, "retention": testRetentionOfSamples,
		"steps": testKeptStepsChangeNoAnswer, "series": testRecalledSeriesChangeNoAnswer, "present": testASampleOfThePresentIsSeenAtOnce,
	} {
		parts.Run(name, func(t *testing.T) {
			test(t, c, newTenant(t, c, name))
		})
	}
}

// A node's clock may trail the test's a little, so the first answer that is not from before the sample is judged.
func testASampleOfThePresentIsSeenAtOnce(t *testing.T, _ *harness.Cluster, me caller) {
	dated, series := time.Now().UnixMilli(), timeSeries(0, 7, "__name__", "m")
	series.Samples[0].Timestamp = dated
	me.remoteWrite([]prompb.TimeSeries{series}).has(http.StatusNoContent, "")
	for evaluated := int64(0); evaluated < dated; time.Sleep(time.Millisecond) {
		var answer struct {
			Data struct{ Result []struct{ Value [2]any } }
		}
		asked, reply := time.Now(), me.call("GET", "/api/v1/query?query="+url.QueryEscape("sum(m) or vector(0)"), "").ok()
		if err := json.Unmarshal(reply.body, &answer); err != nil || len(answer.Data.Result) != 1 {
			t.Fatalf("got %s, %v", reply.body, err)
		}
		seconds, _ := answer.Data.Result[0].Value[0].(float64)
		evaluated = int64(math.Round(1000 * seconds))
		if behind := asked.Sub(time.UnixMilli(evaluated)); behind > 5*time.Second {
			t.Fatalf("a query without a time is evaluated %v before it was sent", behind)
		}
		if evaluated >= dated {
			reply.has(http.StatusOK, `,"7"]`)
		}
	}
}

func testASampleCountsOnce(t *testing.T, c *harness.Cluster, me caller) {
	r, model := rand.New(rand.NewPCG(1, 2)), sampleModel{}
	for step, partitions := range []int{1, 4, 2, 8} {
		me.call("PUT", "/v1/datasets/metrics", fmt.Sprintf(`{"partitions": %d, "autoscale": false}`, partitions)).ok()
		for range 6 {
			model.send(me, r)
		}
		model.check(me)
		me.call("POST", "/v1/datasets/metrics/deletes", fmt.Sprintf(`{"where": "pod = '%d'"}`, step)).ok()
		maps.DeleteFunc(model, func(key [2]int, _ int) bool { return key[0] == step })
		model.check(me)
	}
	exported, err := c.Client(me.token).Export(t.Context(), "metrics", "", func() (io.Writer, error) { return io.Discard, nil })
	if err != nil || exported.Rows != int64(len(model)) {
		t.Errorf("an export has %d of %d samples: %v", exported.Rows, len(model), err)
	}
	harness.Eventually(t, "the samples are merged", func() error {
		model.check(me)
		if d := decode[client.Dataset](me.call("GET", "/v1/datasets/metrics", "")); d.Blocks > int64(2*len(d.Shards)) || c.Metric("shardlog_compaction_sample_blocks_total") == 0 {
			return fmt.Errorf("%d blocks", d.Blocks)
		}
		return nil
	})
	model.send(me, r)
	model.check(me)
}

func testOddValuesAndLabels(t *testing.T, c *harness.Cluster, me caller) {
	var series []prompb.TimeSeries
	for i, v := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), 0, 1 << 60, 0.1, math.Float64frombits(value.StaleNaN)} {
		series = append(series, timeSeries(int64(i), v, "__name__", "odd", "_value", "a", "empty", "", "k8s.pod", `"é"`, "time", "b", "value", "c"))
	}
	me.call("PUT", "/v1/datasets/metrics", "{}").ok()
	page, err := c.Client(me.token).Tail(t.Context(), "metrics", client.Tail{})
	me.remoteWrite(series).has(http.StatusNoContent, "")
	if err == nil {
		page, err = c.Client(me.token).Tail(t.Context(), "metrics", client.Tail{Cursor: page.Cursor})
	}
	if err != nil || len(page.Events) != len(series) || !bytes.Contains(page.Events[0], []byte(`"special":"NaN"`)) {
		t.Errorf("a tail has %s: %v", page.Events, err)
	}
	for i, text := range []string{"NaN", "+Inf", "-Inf", "0", "1152921504606847000", "0.1"} {
		me.promQL("odd", int64(i)).has(http.StatusOK, fmt.Sprintf(`[{"metric":{"__name__":"odd","_value":"a","k8s.pod":"\"é\"","time":"b","value":"c"},"value":[%d,"%s"]}]`, metricsStart+int64(i), text))
	}
	me.promQL("odd", 6).has(http.StatusOK, `"result":[]`)
	me.wantRows(`SELECT value, special FROM metrics WHERE _time = 'b' AND _value = 'c' AND __value = 'a' ORDER BY time`,
		`[[null,"NaN"],[null,"+Inf"],[null,"-Inf"],[0,null],[1152921504606846976,null],[0.1,null],[null,"stale"]]`)
}

func testOtherEventsAreLeftAlone(t *testing.T, c *harness.Cluster, me caller) {
	event := fmt.Sprintf(`{"time": %d, "__name__": "up", "value": 7}`+"\n", metricsStart*1000)
	up := []prompb.TimeSeries{timeSeries(0, 1, "__name__", "up")}
	me.call("PUT", "/v1/datasets/metrics", `{"partitions": 4}`).ok()
	me.send("metrics", event+event).ok()
	me.remoteWrite(up).has(http.StatusBadRequest, "Shardlog-Dataset")
	me.promQL("up", 0).has(http.StatusOK, `"result":[]`)
	me.wantRows("SELECT count(*), sum(value) FROM metrics", "[[2,14]]")

	for range 2 {
		me.remoteWrite(up, "Shardlog-Dataset", "samples").has(http.StatusNoContent, "")
		me.send("samples", event).ok()
	}
	harness.Eventually(t, "each kind is merged with its own", func() error {
		me.promQL("up", 0, "Shardlog-Dataset", "samples").has(http.StatusOK, `"1"]}]`)
		me.wantRows("SELECT count(*), sum(value) FROM samples", "[[3,15]]")
		if d := decode[client.Dataset](me.call("GET", "/v1/datasets/samples", "")); d.Blocks != 2 {
			return fmt.Errorf("%d blocks", d.Blocks)
		}
		return nil
	})
}

func testRefusalsOfSamples(t *testing.T, _ *harness.Cluster, me caller) {
	me.promQL("sum(up) or vector(3)", 0).has(http.StatusOK, `"positions":{"`).has(http.StatusOK, `"3"]`)
	good := timeSeries(0, 1, "__name__", "good")
	histogram := prompb.TimeSeries{Labels: good.Labels, Histograms: []prompb.Histogram{{Timestamp: 1}}}
	me.remoteWrite([]prompb.TimeSeries{histogram}).has(http.StatusBadRequest, "0 samples were saved, but not 1 native histograms")
	me.remoteWrite([]prompb.TimeSeries{histogram, timeSeries(0, 1, "__name__", "bad", "a", "1", "a", "2"), good}).has(http.StatusBadRequest, `the label "a" twice`)
	good = timeSeries(1, 1, "__name__", "good")
	good.Exemplars = []prompb.Exemplar{{Value: 1}}
	if r := me.remoteWrite([]prompb.TimeSeries{good}).has(http.StatusNoContent, ""); !strings.Contains(r.header.Get("Shardlog-Warning"), "exemplars") {
		t.Errorf("the headers are %v", r.header)
	}
	started, _ := (&writev2.Request{Symbols: []string{"", "__name__", "good"}, Timeseries: []writev2.TimeSeries{{
		LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: good.Samples[0].Timestamp, Value: 1, StartTimestamp: 1}},
	}}}).Marshal()
	r := me.call("POST", "/api/v1/write", string(snappy.Encode(nil, started)), "Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
	if !strings.Contains(r.has(http.StatusNoContent, "").header.Get("Shardlog-Warning"), "1 start timestamps") {
		t.Errorf("the headers are %v", r.header)
	}
	me.call("GET", "/api/v1/query?query=1&enable_feature=promql-duration-expr,use-start-timestamps", "").has(http.StatusBadRequest, `use-start-timestamps\" is not supported`)
	me.wantRows("SELECT __name__, count(*) FROM metrics GROUP BY 1", `[["good",2]]`)
	me.call("POST", "/api/v1/write", "\x05hello").has(http.StatusBadRequest, "")
	me.call("POST", "/api/v1/write", "{}", "Content-Type", "application/json").has(http.StatusUnsupportedMediaType, "proto=")
	me.promQL("sum(", 0).has(http.StatusBadRequest, `"errorType":"bad_data"`)
	me.promQL(`label_replace(good, "a", "", "b", "(")`, 1).has(http.StatusUnprocessableEntity, `"errorType":"execution"`)
	for _, costly := range []string{
		"max_over_time(good[10y:1ms])", "max_over_time(vector(1)[1d:1ms])", "max_over_time(max_over_time(vector(1)[5d:1s])[5d:1s])",
		strings.Repeat("label_replace(", 8) + "good" + strings.Repeat(`, "__name__", "`+strings.Repeat("$1", 20)+`", "__name__", "(.*)")`, 8),
	} {
		me.promQL(costly, 1).has(http.StatusUnprocessableEntity, "query_too_large")
	}
	me.promQL(strings.Repeat("m-", 5000)+"m", 1).has(http.StatusBadRequest, "4096")
	me.promQL("count_over_time(vector(1)[1d:1s])", 1).has(http.StatusOK, `"86400"`)
	me.call("GET", "/api/v1/query_range?query=1&start=0&end=1000000&step=1", "").has(http.StatusBadRequest, "11,000")

	basic := http.Request{Header: http.Header{}}
	basic.SetBasicAuth("anyone", me.token)
	me.as("").call("POST", "/api/v1/query_range", fmt.Sprintf("query=good&start=%d&end=%d&step=1s", metricsStart, metricsStart+1),
		"Authorization", basic.Header.Get("Authorization"), "Content-Type", "application/x-www-form-urlencoded").
		has(http.StatusOK, fmt.Sprintf(`"values":[[%d,"1"],[%d,"1"]]`, metricsStart, metricsStart+1))
}

func testLimitsOfPromQL(t *testing.T, c *harness.Cluster, me caller) {
	var series []prompb.TimeSeries
	for i := range 3000 {
		series = append(series, timeSeries(int64(i/1000), 1, "__name__", "m", "i", fmt.Sprint(i%1000)))
	}
	me.remoteWrite(series).has(http.StatusNoContent, "")
	limit := func(limits string) { me.as(c.AdminToken).call("PUT", "/v1/tenants/limits", limits).ok() }
	eventually := func(expr string, status int, text string) { // A node learns of limits a moment later.
		harness.Eventually(t, expr+" gives "+text, func() error {
			if r := me.promQL(expr, 2); r.status != status || !strings.Contains(string(r.body), text) {
				return fmt.Errorf("%d %.300s", r.status, r.body)
			}
			return nil
		})
	}
	limit(`{"query_memory_bytes": 5000000}`)
	eventually(`count(label_replace(m, "z", "`+strings.Repeat("z", 6000)+`", "i", ".*"))`, http.StatusUnprocessableEntity, "more memory")
	limit(`{"query_series": 1000}`)
	eventually(`count(m) + count(m{i="1"})`, http.StatusUnprocessableEntity, "query_series")
	eventually("count(m)", http.StatusOK, `"1000"`)
	limit(`{"query_samples": 2999}`)
	eventually("count(m)", http.StatusUnprocessableEntity, "query_samples")
	eventually("count(last_over_time(m[2s]))", http.StatusOK, `"1000"`)
	limit(`{"query_samples": 0, "query_memory_bytes": 100000}`)
	eventually("count(m)", http.StatusUnprocessableEntity, "more memory")
}

func testListingsOfSeries(t *testing.T, _ *harness.Cluster, me caller) {
	me.remoteWrite([]prompb.TimeSeries{
		timeSeries(0, 1, "__name__", "a", "early", "1"), timeSeries(100, 1, "__name__", "a", "time", "2"), timeSeries(100, 1, "__name__", "b", "secret", "3"),
	}).has(http.StatusNoContent, "")
	late := fmt.Sprint("start=", metricsStart+50)
	expect := func(answers map[string]string) {
		for path, data := range answers {
			me.call("GET", "/api/v1/"+path, "").has(http.StatusOK, `"data":`+data+"}")
		}
	}
	expect(map[string]string{
		"labels": `["__name__","early","secret","time"]`, "labels?" + late: `["__name__","secret","time"]`, "labels?match[]=a&limit=2": `["__name__","early"]`,
		"label/__name__/values": `["a","b"]`, "label/time/values": `["2"]`, "label/value/values": `[]`, "label/early/values?" + late: `[]`,
		"series?match[]=a&" + late: `[{"__name__":"a","time":"2"}]`, "series?match[]=b&match[]=" + url.QueryEscape(`{secret!=""}`): `[{"__name__":"b","secret":"3"}]`,
	})
	me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "secret = '3'"}`).ok()
	expect(map[string]string{"labels": `["__name__","early","time"]`, "label/secret/values": `[]`, "series?match[]=b": `[]`})
	me.call("GET", "/api/v1/series", "").has(http.StatusBadRequest, "match[]")
}

func testDeletesOfSamplesByValue(t *testing.T, _ *harness.Cluster, me caller) {
	me.call("PUT", "/v1/datasets/metrics", `{"partitions": 4, "autoscale": false}`).ok()
	// Samples in different shards are never merged.
	sendToTwoShards := func(series func(try int) prompb.TimeSeries) {
		shards := map[string]bool{}
		for len(shards) < 2 {
			shards[me.remoteWrite([]prompb.TimeSeries{series(len(shards))}).has(http.StatusNoContent, "").header.Get("Shardlog-Shard")] = true
		}
	}
	sendToTwoShards(func(int) prompb.TimeSeries { return timeSeries(0, 100, "__name__", "retried") })
	sendToTwoShards(func(try int) prompb.TimeSeries { return timeSeries(0, float64(3+2*try), "__name__", "contested") })
	me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "value = 5", "force": true}`).refused(http.StatusBadRequest, "bad_query")
	me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "value > 50"}`).ok()
	me.wantRows("SELECT __name__, value FROM metrics", `[["contested",5]]`)
	me.call("POST", "/v1/datasets/metrics/deletes", `{"where": "__name__ = 'contested'"}`).ok()
	me.wantRows("SELECT count(*) FROM metrics", `[[0]]`)

	// ADM102.
	again := []prompb.TimeSeries{timeSeries(0, 100, "__name__", "retried"), timeSeries(0, 3, "__name__", "contested"), timeSeries(0, 1, "__name__", "new")}
	me.remoteWrite(again).has(http.StatusBadRequest, "1 samples were saved, but not 2")
	me.wantRows("SELECT __name__ FROM metrics", `[["new"]]`)
	me.remoteWrite(again, "Idempotency-Key", "reload").has(http.StatusNoContent, "")
	me.wantRows("SELECT count(*) FROM metrics", `[[3]]`)
}

// A panel's window slides while samples come on time and late, are merged and are deleted.
func testKeptStepsChangeNoAnswer(t *testing.T, c *harness.Cluster, me caller) {
	r, node := rand.New(rand.NewPCG(5, 6)), me.at(c.Role("query")[0])
	me.call("PUT", "/v1/datasets/metrics", `{"partitions": 2}`).ok()
	exprs := []string{
		"m", "sum(increase(m[25s]))", "m offset 15s", "m offset -15s", "m - on (pod) other", "max_over_time(sum(m)[30s:7s])", "absent(m{pod='1'})",
		"m @ end()", "m * 0 + start()", "m * step()", `sum_over_time({pod="2",__name__=~"o.*"}[range()])`,
	}
	for now := int64(60); now < 260; now += 1 + r.Int64N(12) {
		var series []prompb.TimeSeries
		for pod := range 3 {
			late := r.Int64N(4) / 3 * r.Int64N(60)
			series = append(series, timeSeries(now-late, float64(r.IntN(100)), "__name__", []string{"m", "other"}[r.IntN(2)], "pod", fmt.Sprint(pod)))
		}
		me.remoteWrite(series, "Idempotency-Key", uuid.NewString()).has(http.StatusNoContent, "")
		if r.IntN(8) == 0 {
			me.call("POST", "/v1/datasets/metrics/deletes", fmt.Sprintf(`{"where": "pod = '%d'"}`, r.IntN(3))).ok()
		}
		end := (metricsStart + now + 10*r.Int64N(2)) / 5 * 5
		for _, expr := range exprs {
			path := fmt.Sprintf("/api/v1/query_range?start=%d&end=%d&step=5&lookback_delta=20&query=%s", end-100, end, url.QueryEscape(expr))
			_, kept, _ := bytes.Cut(node.call("GET", path, "").ok().body, []byte(`"data"`))
			_, whole, _ := bytes.Cut(node.call("GET", path, "", "Cache-Control", "no-store").ok().body, []byte(`"data"`))
			if !bytes.Equal(kept, whole) {
				t.Fatalf("%s at %d gives\n%s, and with no kept steps\n%s", expr, now, kept, whole)
			}
		}
	}
	if reused := c.Metric("shardlog_query_reused_steps_total"); reused == 0 {
		t.Error("no step was used again")
	}
}

// The sum's values are so far apart that it depends on the order of the series.
func testRecalledSeriesChangeNoAnswer(t *testing.T, c *harness.Cluster, me caller) {
	r, node := rand.New(rand.NewPCG(7, 8)), me.at(c.Role("query")[0])
	for now, first := int64(0), 0; now < 17*400; now, first = now+400, first+[]int{0, 1, 2, 30}[r.IntN(4)] {
		var series []prompb.TimeSeries
		for pod := first; pod < first+[]int{60, 60, 60, 5}[r.IntN(4)]; pod++ {
			name := fmt.Sprint(pod*37%101, []string{"", "\x00", "\x00pod"}[pod%3])
			series = append(series, timeSeries(now, math.Pow(-10, float64(r.IntN(40))), "__name__", "m", "node", name, "pod", fmt.Sprint(pod)))
		}
		me.remoteWrite(series).has(http.StatusNoContent, "")
		for _, expr := range []string{"m", "sum(m)", "m offset 400s or m", `count(m{pod=~".*[0-8]"})`} {
			_, recalled, _ := bytes.Cut(node.promQL(expr, now).ok().body, []byte(`"data"`))
			_, whole, _ := bytes.Cut(node.promQL(expr, now, "Cache-Control", "no-store").ok().body, []byte(`"data"`))
			if !bytes.Equal(recalled, whole) {
				t.Fatalf("%s at %d gives\n%s, and with nothing recalled\n%s", expr, now, recalled, whole)
			}
		}
	}
	if recalled := c.Metric("shardlog_query_recalled_series_total"); recalled == 0 {
		t.Error("no series was recalled")
	}
}

func testRetentionOfSamples(t *testing.T, _ *harness.Cluster, me caller) {
	const recent = 2 * 3600
	me.remoteWrite([]prompb.TimeSeries{timeSeries(0, 1, "__name__", "m"), timeSeries(recent, 2, "__name__", "m")}).has(http.StatusNoContent, "")
	me.call("PUT", "/v1/datasets/metrics", `{"retention": "90m"}`).ok()
	harness.Eventually(t, "the old sample expires", func() error {
		if r := me.promQL("sum_over_time(m[3h])", recent); !bytes.Contains(r.body, []byte(`"2"]`)) || !bytes.Contains(r.body, []byte("past the retention")) {
			return fmt.Errorf("%s", r.body)
		}
		return nil
	})
	me.wantRows("SELECT sum(value) FROM metrics", "[[2]]")
}

func TestSamplesAreRestoredAndAMissingShardIs503(t *testing.T) {
	t.Parallel()
	shape := []string{"--replicas", "1", "--log", "1", "--blob", "1", "--query", "1"}
	c := harness.Start(t, append(slices.Clip(shape), "--shards", "4", "--no-restart")...)
	me, model, r := newTenant(t, c, "acme"), sampleModel{}, rand.New(rand.NewPCG(3, 4))
	me.call("PUT", "/v1/datasets/metrics", `{"partitions": 4}`).ok()
	for range 6 {
		model.send(me, r)
	}
	backup, restored := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restored")
	for _, args := range [][]string{{"backup", "--cluster", c.Dir, "--to", backup}, append([]string{"restore", "--from", backup, "--dir", restored}, shape...)} {
		if out, err := exec.Command(harness.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
	}
	c.Node("blob-1").Kill()
	// Unlike promQL, this leaves the default timeout as the limit for answers after the fault.
	ask := func(expr string) reply {
		return me.call("GET", fmt.Sprintf("/api/v1/query?time=%d&query=%s", metricsStart+100, url.QueryEscape(expr)), "")
	}
	ask("count(m0)").has(http.StatusServiceUnavailable, `"missing_shards":[`)
	c.Kill()

	me.url = harness.StartIn(t, restored).URL
	harness.Eventually(t, "the restored cluster answers", func() error { return ask("m0").err() })
	model.check(me)
}
