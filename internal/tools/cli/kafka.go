package cli

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lanternwatch/shardlog/internal/tools/kafka"
)

// Kafka is `shardlog kafka`.
type Kafka struct {
	Dataset string `arg:"" help:"Dataset to add to. It is created if need be."`
	kafka.Options
	Metrics string `placeholder:"HOST:PORT" help:"Serve the lag and other metrics for Prometheus there, at /metrics."`
	Connection
}

// Help is the longer text of --help.
func (*Kafka) Help() string {
	return `Each committed message is saved once, whatever fails. Run as many as you like: they share the partitions.

    shardlog kafka logs --brokers kafka-1:9092,kafka-2:9092 --topic logs --metrics :7490`
}

// Run feeds the topic until it is interrupted.
func (c *Kafka) Run(ctx context.Context, log *slog.Logger) error {
	api, err := c.asTenant(30 * time.Second)
	if err != nil {
		return err
	}
	metrics := prometheus.NewRegistry()
	if c.Metrics != "" {
		listener, err := net.Listen("tcp", c.Metrics)
		if err != nil {
			return err
		}
		routes := http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // it ends only by Close
		log.Info("serving metrics", "address", listener.Addr())
	}
	return kafka.Feed(ctx, api, c.Dataset, c.Options, log, metrics)
}
