package alert

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	evaluations, failures, records, deliveries *prometheus.CounterVec
	lost                                       prometheus.Counter
	unrecorded                                 prometheus.Gauge
	queueWait                                  prometheus.Histogram
}

func newMetrics(e *Evaluator, registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	// overDirectories adds up a count, which is called under each directory's lock.
	overDirectories := func(name, help string, count func(*directory) int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			for _, d := range e.followed() {
				d.mu.Lock()
				sum += float64(count(d))
				d.mu.Unlock()
			}
			return sum
		})
	}
	overDirectories("shardlog_alert_rules", "Alert rules that this node evaluates.", func(d *directory) int {
		if d.term == nil || e.isWatchdog() {
			return 0
		}
		rules := 0
		for _, r := range d.term.runners {
			if !r.recorded().Deleted() {
				rules++
			}
		}
		return rules
	})
	overDirectories("shardlog_alert_unreadable_shards", "Shards that may hold alert rules, and that this node cannot read.", func(d *directory) int {
		if d.unreadable {
			return 1
		}
		return 0
	})
	return &metrics{
		evaluations: counters("shardlog_alert_evaluations_total", "Evaluations of alert rules: whole, failed or superseded.", "outcome"),
		failures:    counters("shardlog_alert_failures_total", "Evaluations that failed, by the error code that the query would have had.", "code"),
		records:     counters("shardlog_alert_records_total", "Evaluations appended to the log, by their verdict.", "outcome"),
		deliveries:  counters("shardlog_alert_deliveries_total", "Calls to the targets of alert rules: taken or failed.", "type", "outcome"),
		lost: factory.NewCounter(prometheus.CounterOpts{
			Name: "shardlog_alert_changes_lost_total", Help: "Changes that a target never took, and that are no longer tried."}),
		unrecorded: factory.NewGauge(prometheus.GaugeOpts{
			Name: "shardlog_alert_rules_unrecorded", Help: "Rules that are unknown, and whose log has not taken that."}),
		queueWait: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlog_alert_queue_seconds", Help: "How long evaluations waited after they were due.",
			Buckets: []float64{.001, .01, .1, .5, 1, 2, 5, 10, 30, 60}}),
	}
}
