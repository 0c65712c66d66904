package main

import (
	"fmt"
	"io"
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
