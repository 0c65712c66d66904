package logserver

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

type metric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*Status) float64
}

func newMetric[T int | int64 | uint64](kind prometheus.ValueType, name, help string, value func(*Status) T) metric {
	desc := prometheus.NewDesc("shardlog_log_"+name, help, nil, nil)
	return metric{desc, kind, func(s *Status) float64 { return float64(value(s)) }}
}

const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue

var statusMetrics = []metric{
	newMetric(counter, "appended_records_total", "Records committed by this node as sequencer.",
		func(s *Status) uint64 { return s.Counters.Appended }),
	newMetric(counter, "trimmed_records_total", "Positions trimmed by this node as sequencer.",
		func(s *Status) uint64 { return s.Counters.Trimmed }),
	newMetric(counter, "confirmed_reads_total", "Questions answered after a quorum confirmed the sequencer.",
		func(s *Status) uint64 { return s.Counters.Confirmed }),
	newMetric(counter, "elections_total", "Times that this node became a sequencer.",
		func(s *Status) uint64 { return s.Counters.Elections }),
	newMetric(counter, "member_changes_total", "Voters added or removed by this node as sequencer.",
		func(s *Status) uint64 { return s.Counters.MemberChanges }),
	newMetric(counter, "snapshots_sent_total", "Copies of a whole log started toward a peer.",
		func(s *Status) uint64 { return s.Counters.Snapshots }),
	newMetric(counter, "wal_rewrites_total", "Rewrites of the write-ahead log that gave space back.",
		func(s *Status) uint64 { return s.Counters.Rewrites }),
	newMetric(counter, "damage_total", "Times that damage was found on this disk.",
		func(s *Status) uint64 { return s.Counters.Damage }),
	newMetric(counter, "disagreements_total", "Times that a replica here had other verdicts than its sequencer.",
		func(s *Status) uint64 { return s.Counters.Disagreements }),
	newMetric(gauge, "replicas", "Logs with a replica here.", func(s *Status) int { return s.Replicas }),
	newMetric(gauge, "sequencers", "Logs that this node orders.", func(s *Status) int { return s.Sequencers }),
	newMetric(gauge, "waiting_replicas", "Replicas that do not count toward a commit yet.",
		func(s *Status) int { return s.Waiting }),
	newMetric(gauge, "leaderless_replicas", "Replicas with no known sequencer.",
		func(s *Status) int { return s.Leaderless }),
	newMetric(gauge, "held_pledges", "Logs here whose third voter is gone, and whose second can still restart by itself.",
		func(s *Status) int { return s.HeldPledges }),
	newMetric(gauge, "given_up_replicas", "Replicas that keep records which an operator has given up.",
		func(s *Status) int { return s.GivenUp }),
	newMetric(gauge, "short_of_replicas", "Logs here that have fewer voters than they should.",
		func(s *Status) int { return s.ShortOfReplicas }),
	newMetric(gauge, "retained_records", "Untrimmed positions, over all replicas here of shards that are in use.",
		func(s *Status) uint64 { return s.Retained }),
	newMetric(gauge, "retained_control_records", "Untrimmed positions in the control log's replica here.",
		func(s *Status) uint64 { return s.RetainedControl }),
	newMetric(gauge, "disk_bytes", "Size of the write-ahead log.", func(s *Status) int64 { return s.DiskBytes }),
	newMetric(gauge, "unsynced_bytes", "Bytes of the write-ahead log that wait for an fsync.", func(s *Status) int { return s.UnsyncedBytes }),
	newMetric(gauge, "slow", "1 while this node has its peers order its logs, because it is much slower than they are.",
		func(s *Status) int { return map[bool]int{true: 1}[s.Slow] }),
	newMetric(gauge, "unreachable_peers", "Members that have gone silent.",
		func(s *Status) int { return len(s.Unreachable) }),
}

// statusCollector takes one Status for each scrape.
type statusCollector struct{ server *Server }

func (c statusCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, m := range statusMetrics {
		descs <- m.desc
	}
}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status := c.server.Status()
	for _, m := range statusMetrics {
		metrics <- prometheus.MustNewConstMetric(m.desc, m.kind, m.value(&status))
	}
}

func (s *Server) registerMetrics(registry prometheus.Registerer) error {
	s.fsyncs = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "shardlog_log_sync_seconds", Help: "Time to write and fsync one batch.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 3, 10),
	})
	if registry == nil {
		return nil
	}
	return errors.Join(registry.Register(s.fsyncs), registry.Register(statusCollector{s}))
}
