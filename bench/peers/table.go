package main

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
)

func queryNames() (names []string) {
	for _, q := range queries {
		names = append(names, q.name)
	}
	for _, q := range slidingQueries {
		names = append(names, q.name+" sliding")
	}
	return names
}

// printScores prints wall times, then the figures that count, then Shardlog against its goals.
func printScores(out io.Writer, scores []score) {
	var w *tabwriter.Writer
	row := func(label string, cell func(score) string) {
		fmt.Fprint(w, label, "\t")
		for _, s := range scores {
			fmt.Fprint(w, cell(s), "\t")
		}
		fmt.Fprintln(w)
	}
	queryRows := func(title string, of func(cost) float64) {
		w = tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
		row(title, func(s score) string { return s.Name })
		for _, name := range queryNames() {
			row(name, func(s score) string {
				if c, ok := s.Queries[name]; ok {
					return fmt.Sprintf("%.1f", of(c))
				}
				return "n/a"
			})
		}
	}
	queryRows("wall ms", func(c cost) float64 { return c.Wall })
	row("k events/s", func(s score) string { return fmt.Sprintf("%.0f", s.EventsPerSec/1e3) })
	w.Flush()
	fmt.Fprintln(out)
	queryRows("CPU ms", func(c cost) float64 { return c.CPU })
	row("k ev/CPU-s", func(s score) string { return fmt.Sprintf("%.0f", s.EventsPerCPU/1e3) })
	row("B/event", func(s score) string { return fmt.Sprintf("%.1f", s.BytesPerEvent) })
	w.Flush()
	printGoals(out, scores)
}

// printGoals compares each query with the best of ClickHouse's configurations on it.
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
	goal := func(met bool, format string, args ...any) {
		fmt.Fprintf(out, "%-7s"+format+"\n", append([]any{map[bool]string{true: "met", false: "MISSED"}[met]}, args...)...)
	}
	goal(ours.BytesPerEvent <= 22, "%.1f bytes per event (goal 22)", ours.BytesPerEvent)
	if bestIngest > 0 {
		goal(ours.EventsPerCPU >= 3*bestIngest, "ingest %.2fx the best peer (goal 3x)", ours.EventsPerCPU/bestIngest)
	}
	if len(clickhouse) == 0 {
		return
	}
	gain := func(name string) float64 { return clickhouse[name] / ours.Queries[name].CPU }
	mean, worst := 1.0, queries[0].name
	for _, q := range queries {
		if mean *= math.Pow(gain(q.name), 1/float64(len(queries))); gain(q.name) < gain(worst) {
			worst = q.name
		}
	}
	goal(mean >= 1.5 && gain(worst) >= 0.7, "Q1-Q8 %.2fx ClickHouse (goal 1.5x), worst %s %.2fx (goal 0.7x)", mean, worst, gain(worst))
	for _, name := range queryNames()[len(queries):] {
		goal(gain(name) >= 100, "%s %.1fx ClickHouse (goal 100x)", name, gain(name))
	}
}
