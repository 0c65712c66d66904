package compactor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwatch/shardlog/internal/block"
	"github.com/lanternwatch/shardlog/internal/shard"
)

type metrics struct {
	compactions                  *prometheus.CounterVec
	races, rows, bytes           prometheus.Counter
	wasted, restamped            prometheus.Counter
	searched, helped             prometheus.Counter
	clustered, regrouped, missed prometheus.Counter
	ofSamples                    prometheus.Counter
	debt                         prometheus.Gauge

	summaries                                       *prometheus.CounterVec
	summarizedRows, rereadRows, summaryBytesWritten prometheus.Counter
	overtaken                                       prometheus.Counter
	sharedRows, correctedSummaries, removedRows     prometheus.Counter
}

func newMetrics(reg prometheus.Registerer, stock func() summaryStock) metrics {
	with := promauto.With(reg)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "shardlog_compaction_" + name, Help: help})
	}
	m := metrics{
		compactions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_compactions_total", Help: "Compactions: committed, or why not."}, []string{"outcome"}),
		races:     counter("delete_races_total", "Compactions whose inputs a delete hit while they ran."),
		rows:      counter("rows_total", "Rows written by compactions that committed."),
		bytes:     counter("bytes_total", "Bytes written by compactions that committed."),
		wasted:    counter("wasted_rows_total", "Rows written by compactions that were void."),
		restamped: counter("restamped_blocks_total", "Blocks found to have no deleted rows."),
		searched:  counter("searched_blocks_total", "Blocks whose deletion vectors were brought up to date."),
		helped:    counter("helped_blocks_total", "Blocks that query nodes searched for deleted rows."),
		clustered: counter("clustered_blocks_total", "Blocks written that are clustered by keys."),
		regrouped: counter("regrouped_blocks_total", "Blocks written that are a bucket of the field that deletes name."),
		ofSamples: counter("sample_blocks_total", "Blocks written that are of samples, merged by series."),
		missed:    counter("missed_blocks_total", "Blocks that a search passed over by their bucket."),
		debt: with.NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_compaction_debt_blocks", Help: "Blocks whose compaction is due and has not begun."}),

		summaries: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlog_summaries_total", Help: "Jobs for summaries: built from blocks, merged from others, void, or failed."}, []string{"outcome"}),
		summarizedRows:      counter("summarized_rows_total", "Rows read into summaries, once for each set of tables."),
		sharedRows:          counter("shared_rows_total", "Rows read into summaries from blocks that had been fetched and decoded for another set."),
		rereadRows:          counter("reread_rows_total", "Rows read again for tables that finer summaries lacked."),
		summaryBytesWritten: counter("summary_bytes_total", "Bytes of summaries written."),
		correctedSummaries:  counter("corrected_summaries_total", "Summaries that were brought up to date with deletes."),
		overtaken:           counter("overtaken_corrections_total", "Corrections of summaries that were begun for an announced delete, and saved after it."),
		removedRows:         counter("removed_rows_total", "Deleted rows written beside summaries, for readers to subtract."),
	}
	gauge := func(name, help string, of func(summaryStock) int) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(of(stock())) })
	}
	gauge("shardlog_live_summary_blobs", "Blobs of summaries and their removed rows, in this worker's own shards.", func(s summaryStock) int { return s.blobs })
	gauge("shardlog_live_summary_bytes", "Bytes of those summaries.", func(s summaryStock) int { return s.bytes })
	gauge("shardlog_summary_debt_jobs", "Jobs for summaries that are due or running.", func(s summaryStock) int { return s.jobs })
	for _, outcome := range []string{built, merged, voided, failed} {
		m.summaries.WithLabelValues(outcome)
	}
	for _, outcome := range []string{committed, "error", shard.InputGone.String(), shard.DeleteForgotten.String(), shard.EraClosed.String(), shard.Stale.String(), shard.OldList.String()} {
		m.compactions.WithLabelValues(outcome)
	}
	return m
}

func (m *metrics) countLayouts(written []*block.Block) {
	for _, b := range written {
		if b.Series > 0 {
			m.ofSamples.Inc()
		}
		if b.Clustered() {
			m.clustered.Inc()
		}
		if b.Bucket.Field != "" {
			m.regrouped.Inc()
		}
	}
}

const committed = "committed"

// The outcomes of a job for summaries.
const built, merged, voided, failed = "built", "merged", "void", "error"
