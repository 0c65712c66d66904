// Package kafka feeds a Kafka topic into a dataset, each message once. docs/reference/kafka.md is its contract.
//
// Each partition is a source, whose offsets are the only truth. The consumer group only shares out the
// work: two feeders that both believe they have a partition void each other's batches, and nothing more.
package kafka

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/lanternwatch/shardlog/client"
	"github.com/lanternwatch/shardlog/internal/base/beat"
)

const (
	// checkEvery is how often a partition's offsets in Kafka and in the dataset are compared.
	checkEvery = 5 * time.Second
	// restAfterFailure also spaces out two feeders that fight over a partition.
	restAfterFailure = 500 * time.Millisecond
	kafkaTimeout     = 15 * time.Second
)

// A feed is one process's part in feeding a topic.
type feed struct {
	Options
	api     *client.Client
	dataset string
	log     *slog.Logger
	// fail ends the feed.
	fail context.CancelCauseFunc

	topic   *topic
	fetcher *fetcher
	// id is the same for all that feed this topic to this dataset, and for no others. topicID is from when that began.
	id, topicID string

	lag                        *prometheus.GaugeVec
	events, unparsed, failures prometheus.Counter
}

// Feed runs until ctx ends, and then returns nil. It rides out outages on both sides, and
// returns an error only for what needs a person.
func Feed(ctx context.Context, api *client.Client, dataset string, o Options, log *slog.Logger, registry prometheus.Registerer) error {
	connection, err := o.connection()
	if err != nil {
		return err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	metrics := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"topic": o.Topic}, registry))
	f := &feed{
		Options: o, api: api, dataset: dataset, log: log, fail: fail,
		lag: metrics.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shardlog_kafka_lag_offsets", Help: "Offsets in Kafka that are not saved yet, in the partitions that this process has."}, []string{"partition"}),
		events: metrics.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_kafka_events_total", Help: "Events that this process has saved."}),
		unparsed: metrics.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_kafka_unparsed_total", Help: "Those of them that stand for something that could not be parsed."}),
		failures: metrics.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_kafka_failures_total", Help: "Times that a partition was started again after an error."}),
	}
	learning, spared, err := newSilences(connection)
	if err != nil {
		return err
	}
	f.topic, f.fetcher = &topic{name: o.Topic}, newFetcher(spared, o.Topic)
	f.topic.kafka, err = kgo.NewClient(append(learning, kgo.WithHooks(f.topic))...)
	if err != nil {
		return err
	}
	defer f.topic.kafka.Close()
	for err = f.enrol(running); isOutage(err) && running.Err() == nil; err = f.enrol(running) {
		log.Warn("waiting to start", "error", err)
		beat.Sleep(running, checkEvery)
	}
	if err == nil {
		err = f.share(running, slices.Clip(connection))
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// A fault is an error that no retry fixes.
type fault struct{ error }

func faultf(format string, args ...any) error { return fault{fmt.Errorf(format, args...)} }

func needsPerson(err error) bool {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return slices.Contains([]string{"unauthorized", "forbidden", "bad_request", "not_found", "epoch_required"}, refusal.Code)
	}
	_, isFault := errors.AsType[fault](err)
	return isFault || slices.ContainsFunc([]error{
		kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.SaslAuthenticationFailed, kerr.InvalidSessionTimeout,
	}, func(target error) bool { return errors.Is(err, target) })
}

// isOutage tells a side that can't be reached or is not ready from one that turns this process away, as for wrong flags.
func isOutage(err error) bool {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return !needsPerson(refusal)
	}
	if op, ok := errors.AsType[*net.OpError](err); ok && (op.Op == "dial" || op.Timeout()) {
		return true
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, ofCluster := errors.AsType[*url.Error](err)
	return ofCluster && !untrusted || errors.Is(err, context.DeadlineExceeded) || kerr.IsRetriable(err) && !errors.Is(err, kerr.UnknownTopicOrPartition)
}

func isDataLoss(err error) bool {
	_, ok := errors.AsType[*kgo.ErrDataLoss](err)
	return ok
}
