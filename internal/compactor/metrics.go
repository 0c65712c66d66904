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
	debt                         prometheus.Gauge
}

func newMetrics(reg prometheus.Registerer) metrics {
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
		missed:    counter("missed_blocks_total", "Blocks that a search passed over by their bucket."),
		debt: with.NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_compaction_debt_blocks", Help: "Blocks whose compaction is due and has not begun."}),
	}
	for _, outcome := range []string{committed, "error", shard.InputGone.String(), shard.DeleteForgotten.String(), shard.EraClosed.String(), shard.Stale.String(), shard.OldList.String()} {
		m.compactions.WithLabelValues(outcome)
	}
	return m
}

func (m *metrics) countLayouts(written []*block.Block) {
	for _, b := range written {
		if b.Clustered() {
			m.clustered.Inc()
		}
		if b.Bucket.Field != "" {
			m.regrouped.Inc()
		}
	}
}

const committed = "committed"
