package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Weeks is what a run measured of its tenants with long histories.
type Weeks struct {
	Rows float64 `json:"rows"` // of their histories together
	// Idle is what the cluster used in each second at rest. The next three are net of that.
	Idle Cost `json:"idle"`
	// Served and Unserved are each of so many Panels over all history, in one dashboard for each tenant, shown twice.
	Served   Cost `json:"served"`
	Unserved Cost `json:"unserved"`
	Panels   int  `json:"panels"`
	// Delete is of so many lone Deletes, one for each tenant, and the next refresh of those dashboards.
	Delete  Cost `json:"delete"`
	Deletes int  `json:"deletes"`
	// At EraseAt seconds after the warm-up, a delete had ErasedRows rewritten.
	EraseAt    int     `json:"erase_at"`
	ErasedRows float64 `json:"erased_rows"`
	// The oracle recomputed so many answers over all history, and so many over a recent range.
	CheckedWhole  int `json:"checked_whole"`
	CheckedRecent int `json:"checked_recent"`
}

// A Cost is the CPU time of all roles, and the bytes that query nodes and compactors read from sockets and files.
type Cost struct {
	CPU     float64 `json:"cpu_seconds"`
	Bytes   float64 `json:"bytes"`
	Seconds float64 `json:"seconds,omitempty"` // over which it was measured
	// Unfinished says that the cluster had not come to rest by then.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Less returns the cost without so many times another. Noise can't take it below zero.
func (c Cost) Less(o Cost, times float64) Cost {
	return Cost{CPU: max(0, c.CPU-times*o.CPU), Bytes: max(0, c.Bytes-times*o.Bytes)}
}

// Per divides the cost.
func (c Cost) Per(n float64) Cost {
	return Cost{CPU: c.CPU / n, Bytes: c.Bytes / n, Unfinished: c.Unfinished}
}

func (c Cost) perRow() string { return fmt.Sprintf("%.3g ns and %.3g bytes a row", 1e9*c.CPU, c.Bytes) }

// The bars for the longest history.
const (
	servedCPU, servedGrowth = 0.3, 2.0
	unservedCPUPerRow       = 40e-9
	firstBucketsWait        = time.Second
	deleteCPUPerRow         = 0.5e-9
	deleteBytesPerRow       = 0.3
	historyCPUPerEvent      = 2e-6
	// In 14 days of the standard load, an event is searched by a delete every 10 minutes, and rewritten by an erasure each week.
	searchesIn14Days, erasuresIn14Days = 2016, 2
)

func judgeWait(what string, h Histogram, most time.Duration) Verdict {
	v := Verdict{fmt.Sprintf("%s p99<=%s", what, short(most)), fmt.Sprintf("%s, of %d", short(h.quantile(0.99)), h.count()), heldIf(h.quantile(0.99) <= most)}
	if h.count() == 0 {
		v.Status = Unknown
	}
	return v
}

// judgeCost does not pass a cost that may be too low, because the work or the idle cost was measured before the cluster was at rest.
func (w *Weeks) judgeCost(limit, measured string, c Cost, ok bool) Verdict {
	if ok && (c.Unfinished || w.Idle.Unfinished) {
		return Verdict{limit, measured + ", but the cluster never came to rest", Unknown}
	}
	return Verdict{limit, measured, heldIf(ok)}
}

// erasure returns the compactors' CPU time for each row of the erased day, and how much of the day they had rewritten by the end.
// Their usual work is taken from the time before the delete.
func (r *Result) erasure() (cpuPerRow, done float64) {
	at := slices.IndexFunc(r.Usage, func(u Usage) bool { return u.Second >= r.Weeks.EraseAt }) - 1
	if at < 1 || r.Weeks.ErasedRows == 0 {
		return 0, 0
	}
	first, then, last := r.Usage[0], r.Usage[at], r.Usage[len(r.Usage)-1]
	excess := func(of func(Usage) float64) float64 {
		return max(0, of(last)-of(then)-(of(then)-of(first))*float64(last.Second-then.Second)/float64(then.Second-first.Second))
	}
	const kept = 0.6 // of the day's rows, by workload.ErasureBefore
	done = excess(func(u Usage) float64 { return u.Sums[MetricRewritten] }) / (kept * r.Weeks.ErasedRows)
	if done == 0 {
		return 0, 0
	}
	return excess(func(u Usage) float64 { return u.Roles["compactor"].CPUSeconds }) / (min(done, 1) * r.Weeks.ErasedRows), done
}

// judgeHistory multiplies out what 14 days cost each event, from the costs for one row.
func judgeHistory(search, erasure float64) Verdict {
	deletes, erasures := searchesIn14Days*search, erasuresIn14Days*erasure
	v := Verdict{
		fmt.Sprintf("14 days<=%g us/event", 1e6*historyCPUPerEvent),
		fmt.Sprintf("%.3g (%d searches %.3g, %d erasures %.3g)", 1e6*(deletes+erasures), searchesIn14Days, 1e6*deletes, erasuresIn14Days, 1e6*erasures),
		heldIf(deletes+erasures <= historyCPUPerEvent),
	}
	if erasure == 0 && v.Status == Held {
		v.Status = Unknown
	}
	return v
}

// JudgeWeeks holds one run to the bars for the longest history.
func (r *Result) JudgeWeeks() []Verdict {
	w, waits := r.Weeks, r.waits(r.judged)
	served, unserved, search := w.Served.Per(float64(w.Panels)), w.Unserved.Per(w.Rows), w.Delete.Per(w.Rows)
	erasure, _ := r.erasure()
	verdicts := []Verdict{
		judgeWait("a served long panel's first showing", waits[NewServedLong], longPanelWait),
		w.judgeCost(fmt.Sprintf("a served long panel<=%g CPU-s", servedCPU), fmt.Sprintf("%.3g", served.CPU), served, served.CPU <= servedCPU),
		w.judgeCost(fmt.Sprintf("an unserved dashboard<=%g ns a row", 1e9*unservedCPUPerRow), unserved.perRow(), unserved, unserved.CPU <= unservedCPUPerRow),
		judgeWait("an unserved long panel's first buckets", waits[UnservedFirstBuckets], firstBucketsWait),
		judgeWait("a new panel's first buckets", waits[FirstBuckets], firstBucketsWait),
		w.judgeCost(fmt.Sprintf("a lone delete<=%g ns and %g bytes a row", 1e9*deleteCPUPerRow, deleteBytesPerRow), search.perRow(), search,
			search.CPU <= deleteCPUPerRow && search.Bytes <= deleteBytesPerRow),
		judgeWait("the refresh after a delete", waits[AfterDelete], longPanelWait),
	}
	for _, d := range r.Plan.Disturbances {
		verdicts = append(verdicts, r.judgeRecovery(d, d.At))
	}
	return append(verdicts, judgeHistory(search.CPU, erasure))
}

// WeeksSummary returns those verdicts, and the figures that have no bar.
func (r *Result) WeeksSummary() string {
	w := r.Weeks
	erasure, done := r.erasure()
	first := r.Volumes[FirstTime]
	first.Add(r.Volumes[HugeFirstTime])
	verdicts := append([]Verdict{r.judgeAnswers()}, r.JudgeWeeks()...)
	return fmt.Sprintf("weeks: %s rows in the long tenants; recomputed their totals, %d answers over all history and %d recent ones\n",
		Count(w.Rows), w.CheckedWhole, w.CheckedRecent) + lines(verdicts) +
		fmt.Sprintf("erasing %s rows: %.0f%% rewritten, %.3g ns a row on compactors; first-time queries: %s rows, %.3g ns of wait a row\n",
			Count(w.ErasedRows), 100*done, 1e9*erasure, Count(first.Rows), 1e9*first.WaitSeconds/max(first.Rows, 1)) +
		fmt.Sprintf("%.2f cores busy under load, %.2f at rest; bars: %s\n", r.busyCores(), w.Idle.CPU, tally(verdicts))
}

func lines(verdicts []Verdict) (text string) {
	for _, v := range verdicts {
		text += v.line()
	}
	return text
}

func (v Verdict) line() string { return fmt.Sprintf("%-7s %s: %s\n", v.Status, v.Limit, v.Measured) }

func (r *Result) busyCores() float64 {
	if len(r.Usage) < 2 {
		return 0
	}
	first, last := r.Usage[0], r.Usage[len(r.Usage)-1]
	return (last.CPUSeconds() - first.CPUSeconds()) / float64(last.Second-first.Second)
}

// ProjectWeeks fits each cost to the rows of several runs, by least squares, and multiplies the slopes out to 14 days.
func ProjectWeeks(runs []*Result) (string, error) {
	if slices.ContainsFunc(runs, func(r *Result) bool { return r.Weeks == nil }) {
		return "", errors.New("not every result is of a weeks run")
	}
	runs = slices.SortedFunc(slices.Values(runs), func(a, b *Result) int { return cmp.Compare(a.Weeks.Rows, b.Weeks.Rows) })
	if len(runs) < 2 || runs[0].Weeks.Rows == runs[len(runs)-1].Weeks.Rows {
		return "", errors.New("a slope needs runs with different histories")
	}
	for _, r := range runs {
		if w := r.Weeks; w.Idle.Unfinished || w.Served.Unfinished || w.Unserved.Unfinished || w.Delete.Unfinished {
			return "", fmt.Errorf("the run of %s rows never came to rest, so its costs may be far too low: leave it out, or repeat it with a longer --rest-within", Count(w.Rows))
		}
	}
	slope := func(of func(*Result) float64) float64 {
		var n, sumX, sumY, sumXX, sumXY float64
		for _, r := range runs {
			x, y := r.Weeks.Rows, of(r)
			n, sumX, sumY, sumXX, sumXY = n+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		}
		return max(0, (n*sumXY-sumX*sumY)/(n*sumXX-sumX*sumX))
	}
	var b strings.Builder
	var erasure, erased float64
	for _, r := range runs {
		w := r.Weeks
		cost, done := r.erasure()
		erasure, erased = erasure+cost*min(done, 1), erased+min(done, 1)
		fmt.Fprintf(&b, "%s rows: CPU-s served %.2f, unserved %.2f, delete %.2f; %.2f cores busy; %s\n",
			Count(w.Rows), w.Served.CPU, w.Unserved.CPU, w.Delete.CPU, r.busyCores(), tally(append(r.JudgeWeeks(), r.judgeAnswers())))
	}
	const medianRows = 5370 * 14 * 24 * 3600
	fit := func(name string, of func(*Weeks) Cost) Cost {
		c := Cost{CPU: slope(func(r *Result) float64 { return of(r.Weeks).CPU }), Bytes: slope(func(r *Result) float64 { return of(r.Weeks).Bytes })}
		fmt.Fprintf(&b, "slope of %s: %s; over the median tenant's 14 days %s CPU-s and %sB\n", name, c.perRow(), Count(c.CPU*medianRows), Count(c.Bytes*medianRows))
		return c
	}
	fit("a served dashboard", func(w *Weeks) Cost { return w.Served })
	fit("an unserved dashboard", func(w *Weeks) Cost { return w.Unserved })
	search := fit("a lone delete", func(w *Weeks) Cost { return w.Delete })
	fmt.Fprintf(&b, "slope of the whole load: %.3g cores for a billion rows\n", 1e9*slope((*Result).busyCores))
	least, most := runs[0].Weeks, runs[len(runs)-1].Weeks
	b.WriteString(lines([]Verdict{
		most.judgeCost(fmt.Sprintf("a served long panel<=%gx its cost on the least history", servedGrowth),
			fmt.Sprintf("%.3g against %.3g CPU-s", most.Served.CPU/float64(most.Panels), least.Served.CPU/float64(least.Panels)),
			most.Served, most.Served.CPU <= servedGrowth*least.Served.CPU),
		judgeHistory(search.CPU, erasure/max(erased, 1e-9)),
	}))
	return b.String(), nil
}
