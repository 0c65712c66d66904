package query

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/base/apierr"
	"github.com/lanternwatch/shardlog/internal/engine"
	"github.com/lanternwatch/shardlog/internal/query/blockcache"
	"github.com/lanternwatch/shardlog/internal/query/views/tally"
)

// metrics have no label for tenants or shards, of which there are thousands.
type metrics struct {
	chunks, passes                     *prometheus.CounterVec
	queries, shortcuts, pruningRetries *prometheus.CounterVec
	seconds                            prometheus.Histogram
	rows, blocksScanned, blocksCached  prometheus.Counter
	busySeconds, panics, restarts      prometheus.Counter
	instalments                        prometheus.Counter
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
	stats := func() blockcache.Stats { return n.cache.Stats() }
	gauge("memory_bytes", "Working memory of the queries under way.", n.memory.Used)
	gauge("cache_memory_bytes", "Memory that the cache holds.", func() int64 { return stats().MemoryBytes })
	gauge("cache_disk_bytes", "Disk that the cache holds.", func() int64 { return stats().DiskBytes })
	counter("cache_disk_hits_total", "Columns read from the disk cache.", func() int64 { return stats().DiskHits })
	counter("cache_evictions_total", "Cache entries dropped for lack of room.", func() int64 { return stats().Evictions })
	counter("repeated_samples_total", "Samples that a read passed over as repeats.", func() int64 { return n.scanner.RepeatedSamples.Load() })
	counter("fetches_total", "Reads from the blob service.", func() int64 { return stats().Fetches })
	counter("fetched_bytes_total", "Bytes read from the blob service.", func() int64 { return stats().FetchedBytes })
	f.NewGaugeFunc(prometheus.GaugeOpts(opts("core_wait_ratio", "Time that the node's threads wait for a core, for each second that they run.")), n.cpu.CoreWait)
	gauge("views", "Views that are being maintained.", n.views.Active)
	gauge("view_bytes", "Memory that views hold.", n.views.Bytes)
	gauge("standby_views", "Queries that another node serves, and that would get views here if it failed.", func() int64 { return int64(n.views.OnStandby()) })
	f.NewCounterFunc(opts("view_seconds_total", "The part of busy_seconds_total that went on maintaining and auditing views."), func() float64 { return n.views.Busy().Seconds() })
	f.NewCounterFunc(opts("view_saving_seconds_total", "The part of view_seconds_total that went on saving slices."), func() float64 { return n.views.Saving().Seconds() })
	for event, name := range tally.Names {
		events := opts("view_events_total", "What has happened to views. An audit_mismatch is a bug.")
		events.ConstLabels = prometheus.Labels{"event": name}
		f.NewCounterFunc(events, func() float64 { return float64(n.views.Count(tally.Event(event))) })
	}
	summaries := &n.scanner.Summaries
	counter("summary_answers_total", "Results of this node's shards that came from summaries, wholly or in part.", summaries.Answers.Load)
	counter("summaries_read_total", "Tables of summaries that stood in for their rows.", summaries.Tables.Load)
	counter("summaries_kept_total", "The part of summaries_read_total for which the query's result had been kept.", summaries.Kept.Load)
	counter("summaries_searched_blocks_total", "Blocks that were searched for deletes that their summaries had yet to be corrected for.", summaries.Searched.Load)
	counter("summaries_removed_rows_total", "Deleted rows that were read to be subtracted from summaries.", summaries.RemovedRows.Load)
	counter("summaries_unusable_total", "Tables of summaries whose rows had to be scanned after all.", summaries.Unusable.Load)
	counter("dictionary_compactions_total", "Dictionaries that were replaced by empty ones, to be rid of unused values.", n.scanner.DictionaryCompactions)
	gauge("dictionary_bytes", "Memory that dictionaries hold.", n.scanner.DictionaryBytes)
	gauge("holds", "Statements for which this node holds snapshots.", func() int64 { return int64(n.leaf.Holds()) })
	counter("memory_waits_total", "Times that a query had to queue for memory and start again.", n.memory.Waits)
	counter("hedges_total", "Second tries begun while the first was under way.", func() int64 { return n.peers.Counts().Hedges })
	counter("hedges_won_total", "Second tries that beat the first.", func() int64 { return n.peers.Counts().HedgesWon })
	counter("failovers_total", "Tries that failed by their node's fault.", func() int64 { return n.peers.Counts().Failovers })
	counter("rescans_total", "Scans begun again because a block could not be read.", n.leaf.Rescans)
	counter("polled_shards_total", "Shards whose positions were confirmed together, since their requests had many.", n.leaf.Polled)
	counter("wide_turns_total", "Shards that took turns to be read, since their requests had many.", n.leaf.WideTurns)
	counter("unreadable_shards_total", "Times that this node gave a shard up.", n.leaf.Unreadable)
	m := &metrics{
		instalments:    f.NewCounter(opts("instalments_total", "Answers over the newest events that were sent ahead of the whole.")),
		chunks:         f.NewCounterVec(opts("spread_chunks_total", "Parts of long scans that this node gave to others, by outcome."), []string{"outcome"}),
		passes:         f.NewCounterVec(opts("passes_total", "Passes of queries that were split for lack of memory, by outcome."), []string{"outcome"}),
		queries:        f.NewCounterVec(opts("requests_total", "Queries that clients sent to this node, by outcome."), []string{"outcome"}),
		shortcuts:      f.NewCounterVec(opts("shortcuts_total", "Replies and answers that were made without going through all of a large result, by how."), []string{"kind"}),
		pruningRetries: f.NewCounterVec(opts("pruning_retries_total", "Queries asked again because replies left out too much, by what was then asked for whole."), []string{"whole"}),
		seconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlog_query_duration_seconds", Help: "Time from a query's arrival to its outcome.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2, 5, 10, 30},
		}),
		rows:          f.NewCounter(opts("rows_scanned_total", "Rows scanned for this node's answers.")),
		blocksScanned: f.NewCounter(opts("blocks_scanned_total", "Blocks scanned for this node's answers.")),
		blocksCached:  f.NewCounter(opts("blocks_cached_total", "Results from views in this node's answers.")),
		busySeconds:   f.NewCounter(opts("busy_seconds_total", "Time for which queries held this node's processors.")),
		restarts:      f.NewCounter(opts("restarts_total", "Statements begun again because two of their scans read a shard at different positions.")),
		panics:        f.NewCounter(opts("panics_total", "Queries that met a bug.")),
	}
	m.startAtZero()
	return m
}

// startAtZero makes every series exist before it first counts.
func (m *metrics) startAtZero() {
	for _, outcome := range []string{"ok", "too_large", "failed"} {
		m.chunks.WithLabelValues(outcome)
		m.passes.WithLabelValues(outcome)
	}
	for _, outcome := range []string{"ok", "partial", "cancelled"} {
		m.queries.WithLabelValues(outcome)
	}
	for _, code := range apierr.Codes {
		m.queries.WithLabelValues(string(code))
	}
	for _, kind := range engine.ShortcutNames {
		m.shortcuts.WithLabelValues(kind)
	}
	m.pruningRetries.WithLabelValues("groups")
	m.pruningRetries.WithLabelValues("all")
}

// partOutcome says how a chunk or a pass went.
func partOutcome(err error) string {
	switch {
	case err == nil:
		return "ok"
	case isTooLarge(err):
		return "too_large"
	}
	return "failed"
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
		outcome = string(apierr.From(err).Code)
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

// CountUnverified counts a query that never got here, because the control log, which has the tokens,
// could not be read. That has the same cause and cure as any other log that can't, and so the same outcome.
func (n *Node) CountUnverified() {
	n.metrics.queries.WithLabelValues(string(apierr.ShardsUnavailable)).Inc()
}
