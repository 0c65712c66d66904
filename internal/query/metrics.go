package query

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/fault"
	"github.com/lanternwatch/shardlog/internal/query/cache"
)

// metrics have no label for tenants or shards, of which there are thousands.
type metrics struct {
	queries, shortcuts, doubts        *prometheus.CounterVec
	seconds                           prometheus.Histogram
	rows, blocksScanned, blocksCached prometheus.Counter
	busySeconds, panics               prometheus.Counter
}

func newMetrics(n *Node, registry prometheus.Registerer) *metrics {
	f := promauto.With(registry)
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "shardlog", Subsystem: "query", Name: name, Help: help}
	}
	counter := func(name, help string, read func() int64) {
		f.NewCounterFunc(opts(name, help), func() float64 { return float64(read()) })
	}
	gauge := func(name, help string, read func() int64) {
		f.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 { return float64(read()) })
	}
	stats := func() cache.Stats { return n.cache.Stats() }
	gauge("memory_bytes", "Working memory of the queries under way.", n.memory.Used)
	gauge("cache_memory_bytes", "Memory that the cache holds.", func() int64 { return stats().MemoryBytes })
	gauge("cache_disk_bytes", "Disk that the cache holds.", func() int64 { return stats().DiskBytes })
	counter("cache_disk_hits_total", "Columns read from the disk cache.", func() int64 { return stats().DiskHits })
	counter("cache_evictions_total", "Cache entries dropped for lack of room.", func() int64 { return stats().Evictions })
	counter("fetches_total", "Reads from the blob service.", func() int64 { return stats().Fetches })
	counter("fetched_bytes_total", "Bytes read from the blob service.", func() int64 { return stats().FetchedBytes })
	gauge("repeating", "Queries that are remembered in case they repeat.", func() int64 { return n.ahead.Stats().Habits })
	gauge("repeating_bytes", "Memory that they and their merged results hold.", func() int64 { return n.ahead.Stats().Bytes })
	counter("rehearsals_total", "Times that a repeating query was prepared for.", func() int64 { return n.ahead.Stats().Rehearsals })
	f.NewCounterFunc(opts("rehearsal_seconds_total", "Time for which that held this node's processors."), func() float64 { return n.ahead.Stats().Busy.Seconds() })
	counter("mended_results_total", "Kept results that were carried through a delete or an erasure without a rescan.", func() int64 { return n.ahead.Stats().Mended })
	counter("merged_results_total", "Kept results that were made by merging others.", func() int64 { return n.ahead.Stats().Merged })
	counter("dictionary_renewals_total", "Dictionaries that were rid of unused values, with their results kept.", func() int64 {
		done, _ := n.scanner.Renewals()
		return done
	})
	counter("dictionary_losses_total", "Dictionaries that were dropped with their results, because that failed or took too long.", func() int64 {
		_, failed := n.scanner.Renewals()
		return failed
	})
	gauge("dictionary_bytes", "Memory that dictionaries hold.", n.scanner.DictionaryBytes)
	counter("memory_waits_total", "Times that a query had to queue for memory and start again.", n.memory.Waits)
	counter("hedges_total", "Second tries begun while the first was under way.", func() int64 { return n.peers.Counts().Hedges })
	counter("hedges_won_total", "Second tries that beat the first.", func() int64 { return n.peers.Counts().HedgesWon })
	counter("failovers_total", "Tries that failed by their node's fault.", func() int64 { return n.peers.Counts().Failovers })
	counter("rescans_total", "Scans begun again because a block could not be read.", n.leaf.Rescans)
	counter("unreadable_shards_total", "Times that this node gave a shard up.", n.leaf.Unreadable)
	return &metrics{
		queries:   f.NewCounterVec(opts("requests_total", "Queries that clients sent to this node, by outcome."), []string{"outcome"}),
		shortcuts: f.NewCounterVec(opts("shortcuts_total", "Replies and answers that were made without going through all of a large result, by how."), []string{"kind"}),
		doubts:    f.NewCounterVec(opts("doubts_total", "Queries asked again because replies left out too much, by what was then asked for whole."), []string{"whole"}),
		seconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlog_query_duration_seconds", Help: "Time from a query's arrival to its outcome.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2, 5, 10, 30},
		}),
		rows:          f.NewCounter(opts("rows_scanned_total", "Rows scanned for this node's answers.")),
		blocksScanned: f.NewCounter(opts("blocks_scanned_total", "Blocks scanned for this node's answers.")),
		blocksCached:  f.NewCounter(opts("blocks_cached_total", "Cached results of blocks in this node's answers.")),
		busySeconds:   f.NewCounter(opts("busy_seconds_total", "Time for which queries held this node's processors.")),
		panics:        f.NewCounter(opts("panics_total", "Queries that met a bug.")),
	}
}

func (m *metrics) noteShortcuts(taken engine.Shortcuts) {
	for i, name := range engine.ShortcutNames {
		if taken>>i&1 != 0 {
			m.shortcuts.WithLabelValues(name).Inc()
		}
	}
}

func (m *metrics) observe(client context.Context, a *Answer, err error, took time.Duration) {
	outcome := "ok"
	switch {
	case err != nil && client.Err() == context.Canceled:
		outcome = "cancelled"
	case err != nil:
		outcome = string(fault.From(err).Code)
	case a.Partial:
		outcome = "partial"
	}
	m.queries.WithLabelValues(outcome).Inc()
	m.seconds.Observe(took.Seconds())
	if err == nil {
		m.rows.Add(float64(a.Stats.RowsScanned))
		m.blocksScanned.Add(float64(a.Stats.BlocksScanned))
		m.blocksCached.Add(float64(a.Stats.BlocksCached))
	}
}
