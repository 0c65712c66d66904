package ingest

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/ingest/memory"
)

type metrics struct {
	batches                                                     *prometheus.CounterVec
	events, bodyBytes, blocks, blockBytes, forwarded, ejections prometheus.Counter
	repeatedEvents, lookups, ticked, tombstoneMatches           prometheus.Counter
	atDoor, routed                                              prometheus.Counter
	// These are some of batches.
	saved, overLimit prometheus.Counter
	seconds          prometheus.Histogram
	share, slowed    prometheus.Gauge
	// warnings keeps an outage from flooding the node's log.
	warnings rate.Sometimes
}

func newMetrics(reg prometheus.Registerer, m *memory.Budget) *metrics {
	with := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "shardlog_ingest_" + name, Help: help})
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlog_ingest_memory_bytes", Help: "Memory held by batches in progress."},
		func() float64 { return float64(m.InUse()) })
	all := &metrics{
		batches: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_ingest_batches_total", Help: "Batches answered: saved, duplicate, or an error code.",
		}, []string{"outcome"}),
		events:     counter("events_total", "Events saved, without duplicates."),
		bodyBytes:  counter("body_bytes_total", "Bytes of bodies, once decompressed."),
		blocks:     counter("blocks_total", "Blocks saved."),
		blockBytes: counter("block_bytes_total", "Bytes of the blocks saved."),
		forwarded:  counter("forwarded_batches_total", "Batches that another node saved for this one."),
		ejections:  counter("ejections_total", "Times that this node stopped passing batches to another, which was slow."),

		repeatedEvents: counter("repeated_events_total", "Documents and spans that were left out, since one with the same id and contents was saved."),
		lookups:        counter("lookups_total", "Times that the blocks were read to learn whether events were saved already."),
		ticked:         counter("ticked_batches_total", "Batches that were saved in a block that others shared, and that left on a tick."),

		tombstoneMatches: counter("tombstone_matches_total", "Marks that lookups found among those of deleted events."),
		atDoor:           counter("door_refusals_total", "Batches that were refused for the node's load as soon as they were read."),
		routed:           counter("routed_sample_batches_total", "Batches of samples whose series chose their partition."),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlog_ingest_seconds", Help: "Time from the start of a batch to its receipt.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
		share: with.NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_ingest_processor_share", Help: "The part of its time that a processor may work: below 1 while compaction is behind.",
		}),
		slowed: with.NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_ingest_slowed_tenants", Help: "Tenants that are being slowed, since they send far more than usual and alert rules have run late.",
		}),
		warnings: rate.Sometimes{Interval: 5 * time.Second},
	}
	all.saved, all.overLimit = all.batches.WithLabelValues("saved"), all.batches.WithLabelValues(string(apierr.OverLimit))
	all.batches.WithLabelValues("duplicate")
	for _, code := range apierr.Codes {
		all.batches.WithLabelValues(string(code))
	}
	return all
}

// countCongestion exports what the batcher and the window count under their own locks.
func (n *Node) countCongestion(reg prometheus.Registerer) {
	export := func(name, help string, count *atomic.Int64) {
		promauto.With(reg).NewCounterFunc(prometheus.CounterOpts{Name: "shardlog_ingest_" + name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	export("skipped_ticks_total", "Ticks at which all groups stayed, since most were small and their partitions still saving.", &n.batcher.skippedTicks)
	export("narrowed_refusals_total", "Batches that were refused while the node had narrowed its window, for want of processors.", &n.overload.narrowedRefusals)
}

func (m *metrics) answered(r Receipt, err error, took time.Duration) {
	if err != nil {
		m.batches.WithLabelValues(string(apierr.From(err).Code)).Inc()
		return
	}
	m.seconds.Observe(took.Seconds())
	if r.Duplicate {
		m.batches.WithLabelValues("duplicate").Inc()
		return
	}
	m.saved.Inc()
	m.events.Add(float64(r.Events))
}
