package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternwatch/shardlog/bench/driver"
	"github.com/lanternwatch/shardlog/bench/report"
)

type tableCommand struct {
	Machines []string `arg:"" type:"existingdir" help:"Each machine's folder of records."`
	Results  []string `required:"" type:"existingfile" help:"The --json files of all generators."`
	From     int      `help:"The first second to cover, counted from the end of the warm-up."`
	To       *int     `help:"The last. By default, the end of the run."`
}

// tables writes those of one run.
type tables struct {
	out               io.Writer
	slices            []*report.Result
	merged            *report.Result
	hosts, generators []*window
	events            float64 // saved a second, in the windows
}

func (c *tableCommand) Run() error {
	t := tables{out: os.Stdout}
	for _, path := range c.Results {
		result, err := driver.LoadResult(path)
		if err == nil {
			if t.merged == nil {
				t.merged = report.NewResult(result.Plan)
			}
			err = t.merged.Merge(result)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		t.slices = append(t.slices, result)
	}
	plan := t.merged.Plan
	from, to := plan.Warmup+c.From, plan.Warmup+plan.Duration
	if c.To != nil {
		to = min(to, plan.Warmup+*c.To)
	}
	if from < 0 || from >= to {
		return errors.New("--from and --to must lie within the run, in that order")
	}
	for _, second := range t.merged.Seconds[from:to] {
		t.events += float64(second.Goodput) / float64(to-from)
	}
	for _, dir := range c.Machines {
		r, err := readRecord(dir)
		if err != nil {
			return err
		}
		switch w, ok := windowOf(r, float64(plan.Start+int64(from)), float64(plan.Start+int64(to))); {
		case !ok:
			return fmt.Errorf("%s has under two samples of that time", dir)
		case len(w.last.Nodes) > 0:
			t.hosts = append(t.hosts, w)
		default:
			t.generators = append(t.generators, w)
		}
	}
	fmt.Fprintf(t.out, "%d hosts saved %s events/s in seconds %d to %d of the load.\n", len(t.hosts), report.Count(t.events), from, to)
	t.speeds()
	t.phases()
	t.requests()
	t.machines("Hosts", t.hosts)
	t.machines("Generators", t.generators)
	t.bytes()
	t.processes()
	t.stages("batch", "ingest", "ingest_seconds_count", "api.(*server).survive")
	t.stages("query", "query", "query_duration_seconds_count", "query/leaf.(*Leaf).Serve")
	t.slowest()
	return nil
}

func (t *tables) head(name string, columns ...string) {
	fmt.Fprintf(t.out, "\n| %s | %s |\n| --- |%s\n", name, strings.Join(columns, " | "), strings.Repeat(" --: |", len(columns)))
}

func (t *tables) row(name string, figures ...float64) {
	cells := []string{name}
	for _, v := range figures {
		cells = append(cells, format(v))
	}
	fmt.Fprintf(t.out, "| %s |\n", strings.Join(cells, " | "))
}

func format(v float64) string {
	switch {
	case math.IsNaN(v):
		return ""
	case math.IsInf(v, 1):
		return "never"
	case v == 0:
		return "0"
	case math.Abs(v) >= 100:
		return strconv.FormatFloat(v, 'f', 0, 64)
	case math.Abs(v) >= 10:
		return strconv.FormatFloat(v, 'f', 1, 64)
	}
	return strconv.FormatFloat(v, 'f', 2, 64)
}

func (t *tables) spreadHead(name string) { t.head(name, "First", "Half", "90%", "Last") }

func (t *tables) spreadRow(name string, s spread) {
	t.row(name, s.at(0), s.at(0.5), s.at(0.9), s.at(1))
}

func (w *window) speed(of func(*speeds) float64) float64 {
	if w.speeds == nil {
		return math.NaN()
	}
	return of(w.speeds)
}

func decompressNanos(s *speeds) float64 { return 1e9 / s.Decompressed }

func (t *tables) speeds() {
	row := func(name string, of func(*speeds) float64) {
		t.spreadRow(name, spreadOf(t.hosts, func(w *window) float64 { return w.speed(of) }))
	}
	t.spreadHead("Hosts' own speeds")
	row("A core's cycles, GHz", func(s *speeds) float64 { return 4 * s.Multiplies / 1e9 })
	row("Decompressing an event, ns", decompressNanos)
	row("Copying memory, GB/s", func(s *speeds) float64 { return s.Copied / 1e9 })
	row("Writing to disk, MB/s", func(s *speeds) float64 { return s.Written / 1e6 })
	row("A small write and its fsync, ms", func(s *speeds) float64 { return 1e3 / s.Syncs })
	row("Sending, MB/s", func(s *speeds) float64 { return s.Sent / 1e6 })
	row("CPU for a byte at both ends, ns", func(s *speeds) float64 { return 1e9 * s.CPUPerByte })
	row("A small round trip, ms", func(s *speeds) float64 { return 1e3 / s.RoundTrips })
	row("CPU for it at both ends, µs", func(s *speeds) float64 { return 1e6 * s.CPUPerTrip })
}

// secondsUntil returns how long after a time the first sample came that meets a condition.
func (r *record) secondsUntil(from float64, met func(sample) bool) float64 {
	if i := slices.IndexFunc(r.samples, func(s sample) bool { return s.At >= from && met(s) }); i >= 0 {
		return r.samples[i].At - from
	}
	return math.Inf(1)
}

func (t *tables) phases() {
	t.spreadHead("Phase, seconds")
	t.spreadRow("Hosts: from the sampler's start until ready", spreadOf(t.hosts, func(w *window) float64 {
		return w.secondsUntil(w.samples[0].At, func(s sample) bool { return s.Ready })
	}))
	t.spreadRow("Generators: creating tenants", spreadOf(t.slices, func(r *report.Result) float64 { return r.Phases.SetUp }))
	t.spreadRow("Generators: filling in history", spreadOf(t.slices, func(r *report.Result) float64 { return r.Phases.Fill }))
	t.spreadRow("Generators: from the load's start until limits first held for 30 s", spreadOf(t.slices, func(r *report.Result) float64 {
		if seconds, ok := r.WarmAfter(); ok {
			return float64(seconds)
		}
		return math.Inf(1)
	}))
	plan := t.merged.Plan
	t.spreadRow("Hosts: from its end until no compaction was due", spreadOf(t.hosts, func(w *window) float64 {
		if !w.runs("compactor") {
			return math.NaN()
		}
		return w.secondsUntil(float64(plan.Start+int64(plan.Warmup+plan.Duration)), func(s sample) bool {
			metrics := s.Nodes["compactor"].Metrics
			return metrics != nil && metrics["compaction_debt_blocks"] == 0
		})
	}))
}

func millisOrNever(ms float64) float64 {
	if ms >= float64(report.Never.Milliseconds()) {
		return math.Inf(1)
	}
	return ms
}

// requests covers the measured part of the run, whatever the window.
func (t *tables) requests() {
	t.head("Requests, ms", "Count", "Refused", "p50", "p99", "p99 of half of the generators", "of 90%", "of the last")
	all := t.merged.File().Waits
	var each []map[string]report.Waits
	for _, r := range t.slices {
		each = append(each, r.File().Waits)
	}
	for _, class := range []report.Class{report.Ack, report.Alert, report.ShortPanel, report.LongPanel, report.FirstTime, report.Erasure, report.Lag} {
		name := class.String()
		w, p99 := all[name], spreadOf(each, func(w map[string]report.Waits) float64 { return millisOrNever(w[name].P99) })
		t.row(name, float64(w.Requests), float64(w.Missed), millisOrNever(w.P50), millisOrNever(w.P99), p99.at(0.5), p99.at(0.9), p99.at(1))
	}
	t.spreadHead("Each host's mean, ms")
	for _, h := range [][3]string{
		{"A batch", "ingest", "ingest_seconds"},
		{"A log's write and fsync", "log", "log_sync_seconds"},
		{"A query", "query", "query_duration_seconds"},
	} {
		t.spreadRow(h[0], spreadOf(t.hosts, func(w *window) float64 { return w.meanMillis(h[1], h[2]) }))
	}
}

func stolen(m machine) float64      { return m.Stolen }
func cpuPressure(m machine) float64 { return m.CPUPressure }
func ioPressure(m machine) float64  { return m.IOPressure }

func (t *tables) machines(kind string, all []*window) {
	t.head(kind+", % of the time", "Mean", "Half", "90%", "Last")
	row := func(name string, of func(*window) float64) {
		s := spreadOf(all, of)
		t.row(name, s.sum()/float64(len(s)), s.at(0.5), s.at(0.9), s.at(1))
	}
	ofCores := func(name string, of func(machine) float64) { row(name, func(w *window) float64 { return w.share(of) }) }
	ofClock := func(name string, of func(machine) float64) {
		row(name, func(w *window) float64 { return 100 * w.rate(of) })
	}
	ofCores("Cores working", machine.working)
	ofCores("in user code", func(m machine) float64 { return m.User })
	ofCores("in system calls and faults", func(m machine) float64 { return m.System })
	ofCores("in interrupts", func(m machine) float64 { return m.Interrupts })
	ofCores("Cores stolen", stolen)
	ofCores("Cores idle", func(m machine) float64 { return m.Idle + m.IOWait })
	ofClock("Disks at work", func(m machine) float64 { return m.DiskBusy })
	ofClock("Some thread waited for a core", cpuPressure)
	ofClock("for a disk", ioPressure)
	ofClock("for memory", func(m machine) float64 { return m.MemoryPressure })
}

func (t *tables) bytes() {
	t.head("Hosts' traffic", "For an event", "Millions a second: half", "90%", "Last")
	row := func(name string, of func(machine) float64) {
		s := spreadOf(t.hosts, func(w *window) float64 { return w.rate(of) })
		t.row(name, s.sum()/t.events, s.at(0.5)/1e6, s.at(0.9)/1e6, s.at(1)/1e6)
	}
	row("Bytes received", func(m machine) float64 { return m.Received })
	row("Bytes sent", func(m machine) float64 { return m.Sent })
	row("Bytes written to disk", func(m machine) float64 { return m.DiskWritten })
	row("Bytes read from disk", func(m machine) float64 { return m.DiskRead })
	t.spreadHead("Hosts")
	level := func(name string, of func(*window) float64) { t.spreadRow(name, spreadOf(t.hosts, of)) }
	level("Packets sent a second", func(w *window) float64 { return w.rate(func(m machine) float64 { return m.PacketsSent }) })
	level("Segments sent again a second", func(w *window) float64 { return w.rate(func(m machine) float64 { return m.Resent }) })
	level("Context switches a second", func(w *window) float64 { return w.rate(func(m machine) float64 { return m.Switches }) })
	level("Memory available at the end, GB", func(w *window) float64 { return w.last.Machine.MemoryAvailable / 1e9 })
	level("Disk free at the end, GB", func(w *window) float64 { return w.last.Machine.DiskFree / 1e9 })
}

func (t *tables) processes() {
	t.head("Process", "µs an event", "Of it in the kernel", "µs waited for a core", "Cores: half", "90%", "Last", "Most GB")
	cores := func(name string, on func(processes) float64) spread {
		return spreadOf(t.hosts, func(w *window) float64 {
			if _, ok := w.last.Processes[name]; !ok {
				return math.NaN()
			}
			return w.cores(name, on)
		})
	}
	micros := func(s spread) float64 { return 1e6 * s.sum() / t.events }
	costs := map[string]float64{}
	for _, w := range t.hosts {
		for name := range w.last.Processes {
			costs[name] += 1e6 * w.cores(name, processes.cpu) / t.events
		}
	}
	whole := micros(spreadOf(t.hosts, func(w *window) float64 { return w.rate(machine.working) }))
	rest := whole
	for _, name := range largest(slices.Sorted(maps.Keys(costs)), len(roles)+3, func(name string) float64 { return costs[name] }) {
		used := cores(name, processes.cpu)
		t.row(name, costs[name], micros(cores(name, func(p processes) float64 { return p.System })),
			micros(cores(name, func(p processes) float64 { return p.RunQueue })), used.at(0.5), used.at(0.9), used.at(1),
			spreadOf(t.hosts, func(w *window) float64 { return w.last.Processes[name].Resident / 1e9 }).at(1))
		rest -= costs[name]
	}
	blank := slices.Repeat([]float64{math.NaN()}, 6)
	t.row("Other processes, and in none", append([]float64{rest}, blank...)...)
	t.row("All work", append([]float64{whole}, blank...)...)
	t.row("Stolen", append([]float64{micros(spreadOf(t.hosts, func(w *window) float64 { return w.rate(stolen) }))}, blank...)...)
}

// stages applies Little's law: the mean time at a place is the mean number of requests there, over their rate.
// It counts the goroutines that are within one function. A query has one of them for each node that it asks.
func (t *tables) stages(request, role, counter, within string) {
	requests := spreadOf(t.hosts, func(w *window) float64 { return w.metricRate(role, counter) }).sum()
	waiting := map[string]float64{}
	for _, w := range t.hosts {
		for place, mean := range w.goroutines(role, within) {
			waiting[place] += mean
		}
	}
	t.head("Where a "+request+" was", "At once", "ms of the mean "+request)
	for _, place := range largest(slices.Sorted(maps.Keys(waiting)), 8, func(place string) float64 { return waiting[place] }) {
		t.row("`"+place+"`", waiting[place], 1e3*waiting[place]/requests)
	}
}

func (w *window) slowQueries() float64 {
	return 100 * (1 - w.metricRate("query", `query_duration_seconds_bucket{le="0.25"}`)/w.metricRate("query", "query_duration_seconds_count"))
}

// slowest sets the hosts whose queries were slowest beside the typical host, with what could explain it.
func (t *tables) slowest() {
	columns := []struct {
		name string
		of   func(*window) float64
	}{
		{"Queries over 250 ms, %", (*window).slowQueries},
		{"Working, %", func(w *window) float64 { return w.share(machine.working) }},
		{"Stolen, %", func(w *window) float64 { return w.share(stolen) }},
		{"Waited for a core, %", func(w *window) float64 { return 100 * w.rate(cpuPressure) }},
		{"For a disk, %", func(w *window) float64 { return 100 * w.rate(ioPressure) }},
		{"Decompressing, ns", func(w *window) float64 { return w.speed(decompressNanos) }},
		{"Thousand events/s", func(w *window) float64 { return w.metricRate("ingest", "ingest_events_total") / 1e3 }},
		{"Query cores", func(w *window) float64 { return w.cores("query", processes.cpu) }},
		{"Log cores", func(w *window) float64 { return w.cores("log", processes.cpu) }},
	}
	var names []string
	var medians []float64
	for _, c := range columns {
		names, medians = append(names, c.name), append(medians, spreadOf(t.hosts, c.of).at(0.5))
	}
	t.head("Host", names...)
	t.row("Each column's median", medians...)
	for _, w := range largest(t.hosts, 8, (*window).slowQueries) {
		var figures []float64
		for _, c := range columns {
			figures = append(figures, c.of(w))
		}
		t.row(w.name, figures...)
	}
}
