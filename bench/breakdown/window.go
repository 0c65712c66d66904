package main

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A window is the part of one machine's record that lies between two times.
type window struct {
	*record
	within      []sample
	first, last sample
}

// windowOf reports false if the machine has under two samples in that time.
func windowOf(r *record, from, to float64) (*window, bool) {
	within := slices.DeleteFunc(slices.Clone(r.samples), func(s sample) bool { return s.At < from || s.At > to })
	if len(within) < 2 {
		return nil, false
	}
	return &window{r, within, within[0], within[len(within)-1]}, true
}

func (w *window) runs(role string) bool { _, ok := w.last.Nodes[role]; return ok }

// rate returns a counter's growth a second.
func (w *window) rate(of func(machine) float64) float64 {
	return (of(w.last.Machine) - of(w.first.Machine)) / (w.last.At - w.first.At)
}

// share returns a percentage of the processors' time.
func (w *window) share(of func(machine) float64) float64 {
	return 100 * w.rate(of) / w.rate(machine.coreTime)
}

// cores returns the seconds a second that the processes of one name spent on something.
func (w *window) cores(name string, on func(processes) float64) float64 {
	return (on(w.last.Processes[name]) - on(w.first.Processes[name])) / (w.last.At - w.first.At)
}

// metricRate returns the growth a second of the series that begin with a prefix. It leaves out the span in which a node restarted.
func (w *window) metricRate(role, prefix string) float64 {
	var growth, span, last, lastAt float64
	for _, s := range w.within {
		if metrics := s.Nodes[role].Metrics; metrics != nil {
			now := sumSeries(metrics, prefix)
			if lastAt != 0 && now >= last {
				growth, span = growth+now-last, span+s.At-lastAt
			}
			last, lastAt = now, s.At
		}
	}
	return growth / span
}

func sumSeries(metrics map[string]float64, prefix string) (sum float64) {
	for name, v := range metrics {
		if strings.HasPrefix(name, prefix) {
			sum += v
		}
	}
	return sum
}

// meanMillis returns the mean of a histogram of seconds.
func (w *window) meanMillis(role, histogram string) float64 {
	return 1e3 * w.metricRate(role, histogram+"_sum") / w.metricRate(role, histogram+"_count")
}

// goroutines returns the mean number of a node's goroutines within a function, by their two innermost functions.
func (w *window) goroutines(role, within string) map[string]float64 {
	means, taken := map[string]float64{}, 0.0
	for _, s := range w.within {
		if stacks := s.Nodes[role].Stacks; stacks != nil {
			taken++
			for stack, count := range stacks {
				if functions := strings.Split(stack, ";"); slices.Contains(functions, within) {
					means[strings.Join(functions[max(0, len(functions)-2):], " > ")] += float64(count)
				}
			}
		}
	}
	for place := range means {
		means[place] /= taken
	}
	return means
}

// A spread is one figure of each machine, sorted. Machines that lack the figure are left out.
type spread []float64

func spreadOf[T any](machines []T, figure func(T) float64) (s spread) {
	for _, m := range machines {
		if v := figure(m); !math.IsNaN(v) {
			s = append(s, v)
		}
	}
	slices.Sort(s)
	return s
}

// at returns the least figure that a share of the machines do not pass.
func (s spread) at(share float64) float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	return s[max(0, int(math.Ceil(share*float64(len(s))-1e-9))-1)]
}

func (s spread) sum() (sum float64) {
	for _, v := range s {
		sum += v
	}
	return sum
}

// largest returns up to n items, by falling size.
func largest[T any](items []T, n int, size func(T) float64) []T {
	items = slices.Clone(items)
	slices.SortStableFunc(items, func(a, b T) int { return cmp.Compare(size(b), size(a)) })
	return items[:min(n, len(items))]
}
