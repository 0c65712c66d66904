// Package otel sends to a real cluster with OpenTelemetry's own SDK and exporters, and with Elastic's client.
// It is a module of its own, so that they are no dependency of the product.
package otel

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	batchSize   = 50
	first, most = 20 * time.Millisecond, 200 * time.Millisecond
	patience    = harness.Patience
)

var service = resource.NewSchemaless(attribute.String("service.name", "cart"))

// sender emits the event with a number, and exports what it has emitted.
type sender struct {
	emit  func(n int)
	flush func(context.Context) error
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func spans(t *testing.T, exporter sdktrace.SpanExporter) sender {
	provider := sdktrace.NewTracerProvider(sdktrace.WithResource(service),
		sdktrace.WithBatcher(exporter, sdktrace.WithBatchTimeout(time.Hour), sdktrace.WithExportTimeout(patience)))
	t.Cleanup(func() { provider.Shutdown(context.Background()) })
	return sender{func(n int) {
		_, span := provider.Tracer("test").Start(t.Context(), "work")
		span.SetAttributes(attribute.Int("n", n))
		span.AddEvent("halfway")
		span.End()
	}, provider.ForceFlush}
}

func records(t *testing.T, exporter sdklog.Exporter) sender {
	provider := sdklog.NewLoggerProvider(sdklog.WithResource(service), sdklog.WithProcessor(
		sdklog.NewBatchProcessor(exporter, sdklog.WithExportInterval(time.Hour), sdklog.WithExportTimeout(patience))))
	t.Cleanup(func() { provider.Shutdown(context.Background()) })
	return sender{func(n int) {
		var r log.Record
		r.AddAttributes(attribute.Int("n", n))
		provider.Logger("test").Emit(t.Context(), r)
	}, provider.ForceFlush}
}

// senders are by dataset. Those over HTTP go through `up`, since the SDK gives up on a refused connection.
func senders(t *testing.T, c *harness.Cluster, token string) map[string]sender {
	ctx, node := t.Context(), c.Node("ingest-1").HTTP
	to := func(dataset string) map[string]string {
		return map[string]string{"Authorization": "Bearer " + token, "Shardlog-Dataset": dataset}
	}
	return map[string]sender{
		"traces": spans(t, must(otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(c.URL+"/v1/traces"), otlptracehttp.WithHeaders(to("")),
			otlptracehttp.WithCompression(otlptracehttp.GzipCompression), otlptracehttp.WithTimeout(patience),
			otlptracehttp.WithRetry(otlptracehttp.RetryConfig{Enabled: true, InitialInterval: first, MaxInterval: most, MaxElapsedTime: patience})))),
		"logs": records(t, must(otlploghttp.New(ctx, otlploghttp.WithEndpointURL(c.URL+"/v1/logs"), otlploghttp.WithHeaders(to("")),
			otlploghttp.WithTimeout(patience),
			otlploghttp.WithRetry(otlploghttp.RetryConfig{Enabled: true, InitialInterval: first, MaxInterval: most, MaxElapsedTime: patience})))),
		"grpc_traces": spans(t, must(otlptracegrpc.New(ctx, otlptracegrpc.WithEndpointURL(node), otlptracegrpc.WithHeaders(to("grpc_traces")),
			otlptracegrpc.WithCompressor("gzip"), otlptracegrpc.WithTimeout(patience),
			otlptracegrpc.WithRetry(otlptracegrpc.RetryConfig{Enabled: true, InitialInterval: first, MaxInterval: most, MaxElapsedTime: patience})))),
		"grpc_logs": records(t, must(otlploggrpc.New(ctx, otlploggrpc.WithEndpointURL(c.URL), otlploggrpc.WithHeaders(to("grpc_logs")),
			otlploggrpc.WithTimeout(patience),
			otlploggrpc.WithRetry(otlploggrpc.RetryConfig{Enabled: true, InitialInterval: first, MaxInterval: most, MaxElapsedTime: patience})))),
	}
}

func TestEveryEventCountsOnceWhileIngestNodesAreKilled(t *testing.T) {
	c := harness.Start(t, "--no-restart", "--ingest", "2", "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	token := c.Tenant("acme")
	var sending sync.WaitGroup
	stop, finish := context.WithCancel(t.Context())
	for dataset, s := range senders(t, c, token) {
		sending.Go(func() {
			n := 0
			for stop.Err() == nil {
				for range batchSize {
					n++
					s.emit(n)
				}
				if err := s.flush(t.Context()); err != nil {
					t.Errorf("%s: %v", dataset, err)
					return
				}
			}
			answer, err := c.Client(token).Query(t.Context(), client.Query{
				SQL: "SELECT count(*), count(DISTINCT n), max(n) FROM " + dataset + " WHERE service.name = 'cart'",
			})
			if want := fmt.Sprintf("[[%d %[1]d %[1]d]]", n); err != nil || fmt.Sprint(answer.Rows) != want {
				t.Errorf("%s: got %+v, %v, want %s", dataset, answer, err, want)
			}
			t.Logf("%s: %d events", dataset, n)
		})
	}
	defer sending.Wait()
	defer finish()

	// With the log paused, appends wait in its socket, and commit after their
	// sender has died. So the resends are of batches that were saved.
	duplicates := 0.0
	for round := 0; round < 4 || duplicates == 0; round++ {
		if round == 30 {
			t.Fatal("no kill fell between a commit and its reply, so nothing was tested")
		}
		victim := c.Role("ingest")[round%2]
		time.Sleep(time.Second)
		duplicates += c.Metric("shardlog_ingest_batches_total", `outcome="duplicate"`)
		c.Node("log-1").Pause()
		time.Sleep(200 * time.Millisecond)
		victim.Kill()
		c.Node("log-1").Resume()
		victim.Start()
		victim.AwaitReady()
	}
}

func TestGRPCStatusesPassThroughUp(t *testing.T) {
	c := harness.Start(t, "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	for token, want := range map[string]codes.Code{"wrong": codes.Unauthenticated, c.Tenant("acme"): codes.InvalidArgument} {
		exporter := must(otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpointURL(c.URL),
			otlptracegrpc.WithHeaders(map[string]string{"Authorization": "Bearer " + token, "Shardlog-Dataset": "No Name"})))
		s := spans(t, exporter)
		s.emit(1)
		if err := s.flush(t.Context()); status.Code(err) != want || strings.Contains(err.Error(), "%20") {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestGRPCOverTLS(t *testing.T) {
	c := harness.Start(t, "--tls", "--query", "1", "--log", "1", "--blob", "1", "--replicas", "1")
	token := c.Tenant("acme")
	for n, url := range []string{c.URL, c.Node("ingest-1").HTTP} {
		s := spans(t, must(otlptracegrpc.New(t.Context(), otlptracegrpc.WithEndpointURL(url),
			otlptracegrpc.WithTLSCredentials(must(credentials.NewClientTLSFromFile(c.CA, ""))),
			otlptracegrpc.WithHeaders(map[string]string{"Authorization": "Bearer " + token}))))
		s.emit(n)
		if err := s.flush(t.Context()); err != nil {
			t.Errorf("%s: %v", url, err)
		}
	}
	if answer, err := c.Client(token).Query(t.Context(), client.Query{SQL: "SELECT count(*) FROM traces"}); err != nil || fmt.Sprint(answer.Rows) != "[[2]]" {
		t.Errorf("got %+v, %v", answer, err)
	}
}
