package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxSummary keeps the summary within what tools that show the end of a log keep.
const maxSummary = 1800

// Details returns the tables that go before the summary.
func (r *Result) Details() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\trequests\tmissed\tp50\tp90\tp99\tp99.9\tmax\t")
	for class, h := range r.waits(between(0, r.Plan.Duration)) {
		if h.count() > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t", Class(class), h.count(), h[Never])
			for _, p := range []float64{0.5, 0.9, 0.99, 0.999, 1} {
				fmt.Fprintf(table, "%s\t", short(h.quantile(p)))
			}
			fmt.Fprintln(table)
		}
	}
	table.Flush()
	for class, list := range r.Slowest {
		for _, s := range list {
			fmt.Fprintf(&b, "slow %s: %s at %ds, tenant %d: %s %s\n", Class(class), short(s.Wait), s.Second, s.Rank, s.SQL, s.Stats)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(&b, "%d x %s, such as %.300s\n", r.Errors[kind].Count, kind, r.Errors[kind].Example)
	}
	if line := r.waits(between(-r.Plan.Warmup, 0)).firstShowings(); line != "" {
		fmt.Fprintln(&b, "first showings in the warm-up:", line)
	}
	for _, note := range r.Notes {
		fmt.Fprintln(&b, note)
	}
	fmt.Fprintln(&b, "rows checked, by kind:", strings.Trim(fmt.Sprint(r.Checks.Rows)[3:], "[]"))
	for _, v := range r.Checks.Violations {
		fmt.Fprintln(&b, "WRONG:", v)
	}
	return b.String()
}

// Summary returns the verdicts and the costs. Its heading and all that follows take under 1,800 characters.
func (r *Result) Summary() string {
	p := r.Plan
	head := fmt.Sprintf("standard load %s/s, %d tenants, %ds after %ds warm-up, history %s rows, seed %d, generators %d/%d\n",
		Count(p.Rate), r.Tenants, p.Duration, p.Warmup, Count(float64(r.HistoryRows)), p.Seed, len(r.Slices), p.Generators)
	if p.SendEvery != 0 || p.ExtraFields != 0 {
		head += fmt.Sprintf("VARIANT: producers send every %v, events have %d more fields\n", cmp.Or(p.SendEvery, time.Second), p.ExtraFields)
	}
	if p.EventScale != 1 || p.QueryScale != 1 {
		head += fmt.Sprintf("NOT STANDARD: events x%g, queries x%g\n", p.EventScale, p.QueryScale)
	}
	if p.Rules != 0 {
		head += fmt.Sprintf("NOT STANDARD: %d alert rules a tenant\n", p.Rules)
	}
	if p.Whale {
		head += "WHALE: a delete and a new dashboard each minute\n"
	}
	if p.Varied {
		head += "VARIED: own names, free text, harder queries, half OTLP\n"
	}
	if p.WithoutHuge {
		head += "WITHOUT the first-time queries past a billion rows\n"
	}
	head += r.fullness()
	verdicts := r.Judge()
	levelsFrom := len(verdicts) - len(r.judgeLevels())
	tail := r.costs() + "limits: " + tally(verdicts[:levelsFrom]) + "; levels: " + tally(verdicts[levelsFrom:]) + "\n"
	// With very many disturbances, the lines that do not fit go before the summary.
	var above, within string
	for _, v := range verdicts {
		line := v.line()
		if len(head)+len(within)+len(line)+len(tail) < maxSummary {
			within += line
		} else {
			above += line
		}
	}
	return above + head + within + tail
}

func tally(verdicts []Verdict) string {
	counts := map[Status]int{}
	for _, v := range verdicts {
		counts[v.Status]++
	}
	return fmt.Sprintf("%d held, %d missed, %d unknown", counts[Held], counts[Missed], counts[Unknown])
}

// fullness says how much of their rows at the full rate the queries' windows held.
func (r *Result) fullness() string {
	const full = 95
	percent := func(c Class) float64 { return 100 * r.Volumes[c].Rows / max(r.Volumes[c].FullRows, 1) }
	label := "windows"
	if min(percent(Alert), percent(ShortPanel)) < full {
		label = "THIN windows"
	}
	return fmt.Sprintf("%s: alerts %.0f%% full, panels %.0f%%\n", label, percent(Alert), percent(ShortPanel))
}

func (r *Result) costs() string {
	var b strings.Builder
	rate := float64(r.events(0, r.Plan.Duration)) / float64(r.Plan.Duration)
	fmt.Fprintf(&b, "saved %s events/s", Count(rate))
	if r.Plan.Cores > 0 {
		fmt.Fprintf(&b, " on %d cores", r.Plan.Cores)
	}
	sent := float64(max(1, r.SentEvents))
	fmt.Fprintf(&b, "; generator %.2f us/event, lag p99 %s; bytes/event: %.1f sent, %.1f stored (one copy)\n",
		r.GeneratorCPU*1e6/sent, short(r.waits(between(0, r.Plan.Duration))[Lag].quantile(0.99)),
		float64(r.SentBytes)/sent, float64(r.Final.Bytes)/float64(max(1, r.FinalRows)))
	batches := float64(r.sum(0, r.Plan.Duration, func(s *Second) int64 { return s.Batches }))
	fmt.Fprintf(&b, "batches/s: %s planned, %s saved; us/batch: generator %.0f",
		Count(r.PlannedBatches), Count(batches/float64(r.Plan.Duration)), r.GeneratorCPU*1e6/float64(max(1, r.SentBatches)))
	if len(r.Usage) < 2 {
		return b.String() + "\n"
	}
	first, last := r.Usage[0], r.Usage[len(r.Usage)-1]
	writing := last.CPUSeconds() - first.CPUSeconds() - (last.Roles["query"].CPUSeconds - first.Roles["query"].CPUSeconds)
	fmt.Fprintf(&b, ", write path %.0f\n", 1e6*writing/max(batches, 1))
	events := float64(r.events(first.Second, last.Second))
	var cpu, peak float64
	var byRole, peaks []string
	for _, role := range slices.Sorted(maps.Keys(last.Roles)) {
		used, largest := last.Roles[role].CPUSeconds-first.Roles[role].CPUSeconds, 0.0
		for _, u := range r.Usage {
			largest, peak = max(largest, u.Roles[role].LargestMemory), max(peak, u.memory())
		}
		cpu += used
		byRole = append(byRole, fmt.Sprintf("%s %.2f", role, 1e6*used/max(events, 1)))
		peaks = append(peaks, role+" "+Count(largest))
	}
	grew := func(metric string) string { return Count(max(0, last.Sums[metric]-first.Sums[metric])) }
	fmt.Fprintf(&b, "background: %s compactions, %s checkpoints, %s records trimmed, %s blobs collected, %d deletes, %d tenants expiring; %sB in blobs\n",
		grew(MetricCompactions), grew(MetricCheckpoints), grew(MetricTrimmed), grew(MetricCollected),
		r.waits(between(0, r.Plan.Duration))[Erasure].count(), r.Checks.Expiring, Count(last.Sums[MetricBlobBytes]))
	if crossed := last.Sums[MetricCrossZone] - first.Sums[MetricCrossZone]; crossed > 0 && len(r.Plan.Disturbances) == 0 { // a restart loses a node's count
		fmt.Fprintf(&b, "between zones: %.1f bytes/event\n", crossed/max(events, 1))
	}
	fmt.Fprintf(&b, "peak memory %sB; largest node: %s\n", Count(peak), strings.Join(peaks, ", "))
	fmt.Fprintf(&b, "%.0f events/CPU-s (%.1f cores busy); us/event: %s\n",
		events/max(cpu, 0.01), cpu/float64(last.Second-first.Second), strings.Join(byRole, ", "))
	return b.String()
}

// A Moment is one second of a run, for plotting. The warm-up's seconds are negative.
type Moment struct {
	Second int              `json:"second"`
	Events int64            `json:"events"`
	Waits  map[string]Waits `json:"waits"` // by class
}

// Waits describes one class of request. A refusal counts as a wait of Never.
type Waits struct {
	Requests int     `json:"requests"`
	Missed   int     `json:"missed"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
}

// A File is a result as it is saved, with what can be derived from it.
type File struct {
	Verdicts []Verdict        `json:"verdicts"`
	Waits    map[string]Waits `json:"waits"` // of the requests that the limits apply to
	Timeline []Moment         `json:"timeline"`
	Result   *Result          `json:"result"`
}

// File returns the result ready to be saved.
func (r *Result) File() File {
	f := File{Verdicts: r.Judge(), Waits: r.waits(r.judged).describe(), Result: r}
	for i, s := range r.Seconds {
		second := i - r.Plan.Warmup
		f.Timeline = append(f.Timeline, Moment{second, s.Events, r.waits(between(second, second+1)).describe()})
	}
	return f
}

func (w *waits) describe() map[string]Waits {
	byClass := map[string]Waits{}
	for class, h := range w {
		if h.count() > 0 {
			byClass[Class(class).String()] = Waits{h.count(), h[Never], float64(h.quantile(0.5)) / 1e6, float64(h.quantile(0.99)) / 1e6}
		}
	}
	return byClass
}

// Progress returns one line on some seconds, counted from the end of the warm-up.
func (r *Result) Progress(from, to int) string {
	w := r.waits(between(from, to))
	line := fmt.Sprintf("%4ds %s events/s, answered %.1f%%, p99:", to, Count(float64(r.events(from, to))/float64(to-from)), 100*w.answered())
	for _, class := range []Class{Alert, ShortPanel, LongPanel, Ack, Lag} {
		line += fmt.Sprintf(" %s %s,", class, short(w[class].quantile(0.99)))
	}
	return strings.TrimSuffix(line, ",")
}
