package judge

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lanternwatch/shardlog/test/check/history"
)

// A run must have done at least this much to pass.
const (
	leastShare = 0.3 // of the requests of each kind must succeed at the first try
	// LeastPerDataset is the number of saved batches, and of answers.
	LeastPerDataset = 20
	shownPerPromise = 3
)

// mustHappen are the counters of the background work that answers have to survive.
var mustHappen = []string{"compactions_total", "checkpoints_total", "log_trimmed_records_total", "blobs_collected_total"}

// An episode is what clients saw of one fault.
type episode struct {
	*history.Op
	failed int
	// skewed says that a reply showed its machine's clock to be wrong.
	skewed bool
	// stall is the longest that a dataset went without a saved batch, or without a complete answer.
	stall time.Duration
	// recovery runs from the healing until every dataset had had both.
	recovery time.Duration
}

func (e episode) bit() bool {
	return e.Fault.Bit || e.Fault.Outside && (e.failed > 0 || e.skewed && strings.Contains(e.Fault.Kind, "clock"))
}

func served(op *history.Op) bool {
	return op.SavedAnew() || op.Answer != nil && !op.Answer.Partial && op.Protocol != history.Backups
}

// troubled leaves out the failures that clients bring on themselves.
func troubled(op *history.Op) bool {
	hungUp := op.Status == history.NoReply && op.Returned-op.Sent < history.Time(time.Second)
	shed := op.Query != nil && op.Query.Flood && op.Status == 429
	return op.Node != "" && (shed || op.Answer != nil && op.Answer.Partial || (op.Status <= 0 || op.Status >= 500) && !hungUp)
}

func (v *Verdict) episodes() (all []episode) {
	streams := map[[2]any][]*history.Op{}
	for _, op := range v.ops {
		if key := [2]any{op.Dataset, op.Kind}; served(op) {
			streams[key] = append(streams[key], op)
		}
	}
	for _, ops := range streams {
		slices.SortFunc(ops, func(a, b *history.Op) int { return cmp.Compare(a.Returned, b.Returned) })
	}
	for _, f := range v.ops {
		if f.Kind != history.Fault {
			continue
		}
		e := episode{Op: f}
		for _, op := range v.ops {
			if op.Returned < f.Sent || op.Sent > f.Returned.Add(time.Second) && !f.Fault.Fatal {
				continue
			}
			if troubled(op) {
				e.failed++
			}
			e.skewed = e.skewed || op.Skewed
		}
		for _, ops := range streams {
			last := f.Sent
			for _, op := range ops {
				if op.Returned < f.Sent || f.Fault.Fatal {
					continue
				}
				e.stall, last = max(e.stall, time.Duration(op.Returned-last)), op.Returned
				if op.Sent > f.Returned {
					e.recovery = max(e.recovery, time.Duration(op.Returned-f.Returned))
					break
				}
			}
		}
		all = append(all, e)
	}
	return all
}

func kindOf(op *history.Op) string {
	switch {
	case op.Stay != nil:
		return string(op.Stay.Step) + " in a tenant's stay"
	case op.Query != nil && op.Query.Flood:
		return "read in a flood"
	case op.Query != nil && op.Query.Scans != 0:
		return "read in several scans"
	case op.Query != nil && op.Query.KnownField != "":
		return "read by " + history.KnownFields
	case op.Query != nil && op.Query.Search != nil:
		return "read by " + history.Search
	case op.Query != nil && op.Query.Measure != "":
		return "read by " + op.Query.Measure
	case op.Batch != nil && op.Batch.Offsets != nil:
		return "write to a source"
	case op.Batch != nil && op.Batch.Replaces:
		return "replace"
	case op.Protocol != "":
		return string(op.Kind) + " by " + op.Protocol
	}
	return string(op.Kind)
}

// counts returns how many tries of each kind were made and succeeded, while the failure model held.
func (v *Verdict) counts() (tried, succeeded map[string]int) {
	tried, succeeded = map[string]int{}, map[string]int{}
	for _, op := range v.ops {
		if op.Node == "" || op.Expect != "" || op.Returned > v.doom {
			continue
		}
		tried[kindOf(op)]++
		if op.OK() {
			succeeded[kindOf(op)]++
		}
	}
	return tried, succeeded
}

// checkValid fails a run that would have passed whatever the cluster did.
func (v *Verdict) checkValid() {
	invalid := func(format string, args ...any) { v.violate(history.Valid, fmt.Sprintf(format, args...)) }
	tried, succeeded := v.counts()
	// Retries are left out: they would count a refusal again and again.
	for _, kind := range []string{"write", "write by otlp", "write by grpc", "write by bulk", "delete"} {
		tried[kind], succeeded[kind] = 0, 0
	}
	for _, d := range v.datasets {
		for _, c := range slices.Concat(d.batches, d.deletes) {
			if op := c.first; op.Expect == "" && op.Returned < v.doom {
				tried[kindOf(op)]++
				if op.OK() {
					succeeded[kindOf(op)]++
				}
			}
		}
	}
	kinds := []string{"write", "read", "delete", "configure", "write by otlp", "write by grpc", "read by postgres", "read in several scans"}
	for _, name := range v.also {
		switch name {
		case history.Bulk:
			kinds = append(kinds, "write by "+name)
		case history.Passes:
			if v.counters()["query_passes_total"] == 0 {
				invalid("no query took passes")
			}
		default:
			if !slices.Contains(history.Features, name) || tried["read by "+name] > 0 { // a feature names what else it needs
				kinds = append(kinds, "read by "+name)
			}
		}
	}
	for _, kind := range kinds {
		if succeeded[kind] == 0 || float64(succeeded[kind]) < leastShare*float64(tried[kind]) {
			invalid("only %d of %d requests to %s succeeded at the first try", succeeded[kind], tried[kind], kind)
		}
	}
	if succeeded["drop in a tenant's stay"] == 0 {
		invalid("no tenant was dropped")
	}
	for _, d := range v.datasets {
		saved := slices.DeleteFunc(slices.Clone(d.batches), func(b *change) bool { return b.ack == nil })
		plain := slices.DeleteFunc(slices.Clone(d.reads), func(op *history.Op) bool {
			return !slices.Contains([]string{"read", "read by postgres", "read in a flood"}, kindOf(op))
		})
		if len(saved) < LeastPerDataset || len(plain) < LeastPerDataset {
			invalid("%v had only %d batches saved and %d answers", d, len(saved), len(plain))
		}
	}
	if v.undecided.Load() > v.compared.Load()/10 {
		invalid("%d answers could not be judged", v.undecided.Load())
	}
	bit, failed, episodes := map[string]bool{}, 0, v.episodes()
	for _, e := range episodes {
		bit[e.Fault.Kind] = bit[e.Fault.Kind] || e.bit()
		failed += e.failed
		if e.Fault.Fatal && e.failed == 0 {
			invalid("nothing was refused after %s", e.Fault.Kind)
		}
	}
	for kind, did := range bit {
		if !did {
			invalid("no fault of the kind %s took effect", kind)
		}
	}
	allMasked := len(episodes) > 0 && !slices.ContainsFunc(episodes, func(e episode) bool { return !e.Fault.Masked || !e.Fault.Bit })
	if failed == 0 && !allMasked {
		invalid("no client noticed any fault")
	}
	counters := v.counters()
	for _, name := range mustHappen {
		if counters[name] == 0 {
			invalid("shardlog_%s stayed at zero", name)
		}
	}
}

func (v *Verdict) counters() map[string]float64 {
	for _, op := range slices.Backward(v.ops) {
		if op.Kind == history.Tally {
			return op.Counters
		}
	}
	return nil
}

// Print writes what was checked, how the cluster recovered, and the first violations of each promise.
func (v *Verdict) Print(w io.Writer) {
	tried, succeeded := v.counts()
	for _, kind := range slices.Sorted(maps.Keys(tried)) {
		fmt.Fprintf(w, "%s: %d of %d tries succeeded\n", kind, succeeded[kind], tried[kind])
	}
	var events, partial int
	for _, d := range v.datasets {
		for _, b := range d.batches {
			if b.ack != nil {
				events += b.first.Batch.Rows
			}
		}
		for _, op := range d.reads {
			if op.Answer.Partial {
				partial++
			}
		}
	}
	fmt.Fprintf(w, "%d events saved; %d answers compared, %d partial, %d undecided\n", events, v.compared.Load(), partial, v.undecided.Load())
	fmt.Fprintf(w, "%d changes and %d states of alert rules judged\n", v.alertChanges, v.alertReports)
	for _, path := range slices.Sorted(maps.Keys(v.paths)) {
		fmt.Fprintf(w, "%s: %d times\n", path, v.paths[path])
	}
	fmt.Fprintf(w, "the cluster counted at least: %v\n\n", v.counters())
	v.printFaults(w)
	v.printMargins(w)
	v.printAttacks(w)
	shown := map[history.Promise]int{}
	for _, x := range v.Violations {
		shown[x.Promise]++
		if shown[x.Promise] <= shownPerPromise {
			fmt.Fprintf(w, "\nVIOLATED %s: %s\n", x.Promise, x.Text)
			for _, op := range x.Ops {
				fmt.Fprintf(w, "    %s\n", v.show(op))
			}
		}
	}
	if len(shown) > 0 {
		fmt.Fprintf(w, "\nFAIL %v\n", shown)
	} else {
		fmt.Fprintln(w, "\nPASS")
	}
}

// Reason names the first violation of each promise, on one line. It is empty if the run passed.
func (v *Verdict) Reason() string {
	var firsts []string
	seen := map[history.Promise]bool{}
	for _, x := range v.Violations {
		if !seen[x.Promise] {
			text, _, _ := strings.Cut(x.Text, "\n")
			seen[x.Promise], firsts = true, append(firsts, fmt.Sprintf("%s: %.200s", x.Promise, text))
		}
	}
	return strings.Join(firsts, "; ")
}

func (v *Verdict) printFaults(w io.Writer) {
	byKind := map[string][]episode{}
	for _, e := range v.episodes() {
		byKind[e.Fault.Kind] = append(byKind[e.Fault.Kind], e)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "fault\tinjected\tbit\tfailed tries\tworst stall\tserving, median\tworst\trepaired, worst")
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		all := byKind[kind]
		slices.SortFunc(all, func(a, b episode) int { return cmp.Compare(a.recovery, b.recovery) })
		var bit, failed int
		var stall, repair time.Duration
		for _, e := range all {
			if e.bit() {
				bit++
			}
			failed, stall, repair = failed+e.failed, max(stall, e.stall), max(repair, time.Duration(e.Fault.Repaired-e.Returned))
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.1fs\t%.1fs\t%.1fs\t%.1fs\n", kind, len(all), bit, failed,
			stall.Seconds(), all[len(all)/2].recovery.Seconds(), all[len(all)-1].recovery.Seconds(), repair.Seconds())
	}
	table.Flush()
}
