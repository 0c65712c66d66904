package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// The peers that must have finished before a goal against them counts as met.
var (
	queryPeers  = []string{"clickhouse", "clickhouse-zstd"}
	ingestPeers = []string{"clickhouse", "clickhouse-zstd", "duckdb", "victorialogs"}
)

// printGoals compares Shardlog's ingest with the best peer's, and each query with
// the best of ClickHouse's configurations on it.
func printGoals(out io.Writer, scores []score) {
	var ours *score
	bestIngest, clickhouse := 0.0, map[string]float64{}
	for i, s := range scores {
		if s.Name == "shardlog" {
			ours = &scores[i]
			continue
		}
		bestIngest = max(bestIngest, s.EventsPerCPU)
		for name, c := range s.Queries {
			if best, ok := clickhouse[name]; strings.HasPrefix(s.Name, "clickhouse") && (!ok || c.CPU < best) {
				clickhouse[name] = c.CPU
			}
		}
	}
	if ours == nil {
		return
	}
	goal := func(ahead bool, peers []string, format string, args ...any) {
		fmt.Fprintln(out, verdict(ahead, unfinished(peers, scores), fmt.Sprintf(format, args...)))
	}
	goal(ours.BytesPerEvent <= 22, nil, "%.1f bytes per event (goal 22)", ours.BytesPerEvent)
	if bestIngest > 0 {
		goal(ours.EventsPerCPU >= 4*bestIngest, ingestPeers, "ingest %.2fx the best peer (goal 4x)", ours.EventsPerCPU/bestIngest)
	} else {
		goal(true, ingestPeers, "ingest")
	}
	if len(clickhouse) == 0 {
		goal(true, queryPeers, "queries")
		return
	}
	gain := func(name string) float64 { return clickhouse[name] / ours.Queries[name].CPU }
	mean, worst := 1.0, queries[0].name
	for _, q := range queries {
		mean *= math.Pow(gain(q.name), 1/float64(len(queries)))
		if gain(q.name) < gain(worst) {
			worst = q.name
		}
	}
	goal(mean >= 4 && gain(worst) >= 1.5, queryPeers, "Q1-Q8 %.2fx ClickHouse (goal 4x), worst %s %.2fx (goal 1.5x)", mean, worst, gain(worst))
	for _, name := range queryNames()[len(queries):] {
		goal(gain(name) >= 100, queryPeers, "%s %.1fx ClickHouse (goal 100x)", name, gain(name))
	}
}

// unfinished returns the peers that failed, were stopped or were not run.
func unfinished(peers []string, scores []score) []string {
	return slices.DeleteFunc(slices.Clone(peers), func(name string) bool {
		return slices.ContainsFunc(scores, func(s score) bool { return s.Name == name })
	})
}

// verdict judges a goal. An absent peer can only raise the bar, so a miss stands without it.
func verdict(ahead bool, absent []string, figures string) string {
	word := "met"
	if !ahead {
		word = "MISSED"
	} else if len(absent) > 0 {
		word = "UNKNOWN"
	}
	if len(absent) > 0 {
		figures += "; no result from " + strings.Join(absent, ", ")
	}
	return fmt.Sprintf("%-8s%s", word, figures)
}
