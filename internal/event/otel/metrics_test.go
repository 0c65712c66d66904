package otel

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	metrics "go.opentelemetry.io/proto/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/event"
	"github.com/lanternwatch/shardlog/internal/event/samples"
)

// In requests, NOW stands for this time. Samples are written with their distance from it in seconds.
const nowMillis = 1800000000000

func requestOf(resource string, metrics ...string) []byte {
	return withTimes(fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[%s]},"scopeMetrics":[{"scope":{"name":"lib"},"metrics":[%s]}]}]}`,
		resource, strings.Join(metrics, ",")))
}

func withTimes(text string) []byte {
	return []byte(strings.ReplaceAll(text, "NOW", fmt.Sprintf(`"timeUnixNano":"%d999999"`, nowMillis)))
}

func text(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, key, value)
}

// translate returns a line for each sample, and then for each thing that the sender is told.
func translate(data []byte, isJSON bool) (string, error) {
	var out strings.Builder
	translation := &Translation{Add: func(labels []samples.Label, millis int64, v float64) {
		var pairs []string
		for _, l := range labels {
			pairs = append(pairs, l.Name+"="+l.Value)
		}
		slices.Sort(pairs)
		value := fmt.Sprint(v)
		if math.Float64bits(v) == block.StaleBits {
			value = "stale"
		}
		fmt.Fprintf(&out, "\n%s %s @%d", strings.TrimPrefix(strings.Join(pairs, " "), "__name__="), value, (millis-nowMillis)/1000)
	}}
	translation.Reset = out.Reset
	decode := translation.FromProtobuf
	if isJSON {
		decode = translation.FromJSON
	}
	notes, err := event.Lines(event.Body{Decoder: decode, Data: data}, func([]byte) error { return errors.New("an event") })
	if notes.Rejected > 0 {
		fmt.Fprintf(&out, "\n%d rejected%s", notes.Rejected, strings.Join(append([]string{notes.Reason}, translation.Refusals...), "\n"))
	}
	return out.String(), err
}

func asProtobuf(t testing.TB, request []byte) []byte {
	var message metrics.MetricsData
	if err := protojson.Unmarshal(request, &message); err != nil {
		t.Fatal(err)
	}
	data, err := proto.Marshal(&message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

var translations = []struct {
	request []byte
	want    string
}{{
	requestOf(text("service.name", "cart")+","+text("service.namespace", "shop")+","+text("service.instance.id", "i1")+","+text("host.name", "h"),
		`{"name":"http.requests","unit":"{request}","sum":{"isMonotonic":true,"aggregationTemporality":2,"dataPoints":[{NOW,"asInt":"-7"}]}}`,
		`{"name":"queue.size","unit":"By","sum":{"aggregationTemporality":2,"dataPoints":[{NOW,"asDouble":"NaN"},{NOW,"asDouble":3,"flags":1,"attributes":[`+text("a", "b")+`]}]}}`,
		`{"name":"cpu.utilization","unit":"1","gauge":{"dataPoints":[{NOW,"asDouble":0}]}}`), `
http_requests_total instance=i1 job=shop/cart -7 @0
queue_size_bytes instance=i1 job=shop/cart NaN @0
queue_size_bytes a=b instance=i1 job=shop/cart stale @0
cpu_utilization_ratio instance=i1 job=shop/cart 0 @0
target_info host_name=h instance=i1 job=shop/cart 1 @0`,
}, {
	requestOf(text("service.name", "cart"),
		`{"name":"wait","unit":"s","histogram":{"aggregationTemporality":2,"dataPoints":[
			{NOW,"count":"6","sum":0,"min":0,"max":9,"bucketCounts":["1","2","3"],"explicitBounds":[0.000001,5],"attributes":[`+text("le", "own")+`]},
			{NOW,"count":"1","attributes":[`+text("a", "b")+`]}]}}`,
		`{"name":"size","summary":{"dataPoints":[{NOW,"count":"2","sum":5,"quantileValues":[{"value":1},{"quantile":0.99,"value":4}]}]}}`), `
wait_seconds_sum job=cart le=own 0 @0
wait_seconds_count job=cart le=own 6 @0
wait_seconds_bucket job=cart le=0.000001 1 @0
wait_seconds_bucket job=cart le=5 3 @0
wait_seconds_bucket job=cart le=+Inf 6 @0
wait_seconds_count a=b job=cart 1 @0
wait_seconds_bucket a=b job=cart le=+Inf 1 @0
size_sum job=cart 5 @0
size_count job=cart 2 @0
size job=cart quantile=0 1 @0
size job=cart quantile=0.99 4 @0`,
}, {
	requestOf(text("host.name", "h"), `{"name":"g","gauge":{"dataPoints":[{NOW,"asInt":"1","attributes":[`+
		strings.Join([]string{text("a_b", "2"), text("a.b", "1"), text("empty", ""), text("__name__", "no"), text("job", "own"), text("0k", "x"),
			`{"key":"n","value":{"intValue":"5"}},{"key":"f","value":{"doubleValue":2}},{"key":"t","value":{"boolValue":true}}`,
			`{"key":"y","value":{"bytesValue":"AAE="}},{"key":"z","value":{"arrayValue":{"values":[{"stringValue":"p"}]}}}`}, ",")+`]}]}}`), `
g a_b=1;2 f=2 job=own key_0k=x n=5 t=true y=AAE= z=["p"] 1 @0`,
}, {
	requestOf("",
		`{"name":"d","sum":{"aggregationTemporality":1,"dataPoints":[{NOW,"asInt":"1"},{NOW,"asInt":"2"}]}}`,
		`{"name":"e","exponentialHistogram":{"aggregationTemporality":2,"dataPoints":[{NOW,"scale":-3,"positive":{"offset":-1,"bucketCounts":["9999999999"]}}]}}`,
		`{"name":"h","histogram":{"aggregationTemporality":1,"dataPoints":[{NOW}]}}`,
		`{"name":"kept","gauge":{"dataPoints":[{"asInt":"1"},{NOW,"asInt":"2"},{NOW,"attributes":[`+text("", "x")+`]}]}}`), `
kept 2 @0
6 rejected
the metric "d" was rejected because delta temporality is not supported: send it as cumulative, or use the Collector's deltatocumulative processor
the metric "e" was rejected because exponential histograms are not supported: use explicit buckets
the metric "kept" was rejected because it has no time, or one past the year 2261
the metric "kept" was rejected because an attribute's name has no letters or digits`,
}, {
	requestOf(text("service.name", "j")+","+text("a", "b"), `{"name":"g","gauge":{"dataPoints":[{NOW,"asInt":0},{"timeUnixNano":"1700000000000000000","asInt":0}]}}`), `
g job=j 0 @0
g job=j 0 @-100000000
target_info a=b job=j 1 @-100000000
target_info a=b job=j 1 @-99999850
target_info a=b job=j 1 @-100
target_info a=b job=j 1 @0`,
}}

func TestMetricsAreTranslatedAsByPrometheus(t *testing.T) {
	for _, c := range translations {
		for isJSON, data := range map[bool][]byte{true: c.request, false: asProtobuf(t, c.request)} {
			if got, err := translate(data, isJSON); got != c.want || err != nil {
				t.Errorf("in JSON: %v. Got %v%s\nwant%s", isJSON, err, got, c.want)
			}
		}
	}
}

func TestAnUnreadableDataPointCostsNoOther(t *testing.T) {
	got, err := translate(requestOf("", `{"name":"g","gauge":{"dataPoints":[{NOW,"asInt":"1e19"},{NOW,"asInt":2}]}}`), true)
	if !strings.HasPrefix(got, "\ng 2 @0\n1 rejected") || err != nil {
		t.Errorf("got %v%s", err, got)
	}
}

func TestBucketsCannotUnfoldWithoutBound(t *testing.T) {
	ones := strings.Repeat("1,", 5000) + "1"
	request := requestOf(text("service.name", strings.Repeat("x", 1<<16)),
		`{"name":"h","histogram":{"aggregationTemporality":2,"dataPoints":[{NOW,"count":5001,"bucketCounts":[`+ones+`],"explicitBounds":[`+ones+`]}]}}`)
	translation := &Translation{Add: func([]samples.Label, int64, float64) {}}
	_, err := event.Lines(event.Body{Decoder: translation.FromJSON, Data: request}, func([]byte) error { return nil })
	if err != ErrTooLarge {
		t.Errorf("got %v", err)
	}
}

func FuzzMetrics(f *testing.F) {
	for _, c := range translations {
		f.Add(c.request, true)
		f.Add(asProtobuf(f, c.request), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, isJSON bool) {
		event.RepairJSON(data[:map[bool]int{true: len(data)}[isJSON]])
		if _, err := translate(data, isJSON); err != nil && err.Error() == "an event" {
			t.Error("it made an event")
		}
	})
}
