package otel

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetricgrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

// collected has a counter and a histogram, and also one of each kind that is refused.
func collected(t *testing.T) *metricdata.ResourceMetrics {
	reader := sdkmetric.NewManualReader(sdkmetric.WithTemporalitySelector(func(kind sdkmetric.InstrumentKind) metricdata.Temporality {
		if kind == sdkmetric.InstrumentKindUpDownCounter {
			return metricdata.DeltaTemporality
		}
		return metricdata.CumulativeTemporality
	}))
	exponential := sdkmetric.NewView(sdkmetric.Instrument{Name: "sizes"}, sdkmetric.Stream{Aggregation: sdkmetric.AggregationBase2ExponentialHistogram{MaxSize: 8}})
	meter := sdkmetric.NewMeterProvider(sdkmetric.WithReader(reader), sdkmetric.WithResource(service), sdkmetric.WithView(exponential)).Meter("test")
	must(meter.Int64Counter("http.requests")).Add(t.Context(), 3, metric.WithAttributes(attribute.Int("http.status", 500)))
	must(meter.Float64Histogram("wait", metric.WithUnit("s"), metric.WithExplicitBucketBoundaries(1, 2))).Record(t.Context(), 1.5)
	must(meter.Int64UpDownCounter("changes")).Add(t.Context(), 1)
	must(meter.Float64Histogram("sizes")).Record(t.Context(), 1)
	metrics := new(metricdata.ResourceMetrics)
	if err := reader.Collect(t.Context(), metrics); err != nil {
		t.Fatal(err)
	}
	return metrics
}

func TestMetricsFromTheSDK(t *testing.T) {
	c := harness.Start(t, "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1", "--shards", "4")
	ctx, token, metrics := t.Context(), c.Tenant("acme"), collected(t)
	to := func(dataset string) map[string]string {
		return map[string]string{"Authorization": "Bearer " + token, "Shardlog-Dataset": dataset}
	}
	for dataset, exporter := range map[string]sdkmetric.Exporter{
		"": must(otlpmetrichttp.New(ctx, otlpmetrichttp.WithEndpointURL(c.URL+"/v1/metrics"), otlpmetrichttp.WithHeaders(to("")),
			otlpmetrichttp.WithTimeout(patience))),
		"by_grpc": must(otlpmetricgrpc.New(ctx, otlpmetricgrpc.WithEndpointURL(c.URL), otlpmetricgrpc.WithHeaders(to("by_grpc")),
			otlpmetricgrpc.WithCompressor("gzip"), otlpmetricgrpc.WithTimeout(patience))),
	} {
		for range 2 {
			told := fmt.Sprint(exporter.Export(ctx, metrics))
			for _, want := range []string{`"changes" was rejected because delta`, `"sizes" was rejected because exponential`, "2 metric data points rejected"} {
				if !strings.Contains(told, want) {
					t.Errorf("%q: the sender was told %s, and not %s", dataset, told, want)
				}
			}
		}
		for query, want := range map[string]string{
			`sum_over_time(http_requests_total[1h])`: "[{map[http_status:500 job:cart] 3}]", `histogram_quantile(0.5, wait_seconds_bucket)`: "[{map[job:cart] 1.5}]",
			`count({job="cart"})`: "[{map[] 6}]",
		} {
			answer, err := c.Client(token).PromQL(ctx, client.PromQuery{Query: query, Dataset: dataset, Time: time.Now()})
			if err != nil || fmt.Sprint(answer.Samples) != want {
				t.Errorf("%q: %s gives %+v, %v, want %s", dataset, query, answer, err, want)
			}
		}
	}
}
