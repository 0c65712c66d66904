package report

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Status is how a run did against a limit.
type Status string

const (
	Held    Status = "held"
	Missed  Status = "MISSED"
	Unknown Status = "unknown" // there was nothing to judge by
)

func heldIf(ok bool) Status {
	if ok {
		return Held
	}
	return Missed
}

// A Verdict is the outcome for one limit.
type Verdict struct {
	Limit    string `json:"limit"`
	Measured string `json:"measured"`
	Status   Status `json:"status"`
}

type waitLimit struct {
	class Class
	p     float64
	most  time.Duration
}

var waitLimits = []waitLimit{
	{Alert, 0.99, 100 * time.Millisecond},
	{Alert, 0.999, time.Second},
	{ShortPanel, 0.99, shortPanelWait},
	{LongPanel, 0.99, longPanelWait},
	{FirstTime, 0.5, time.Second},
	{FirstTime, 0.99, 10 * time.Second},
	{Ack, 0.99, ackWait},
}

const leastAnswered, ackWait = 0.999, 500 * time.Millisecond

// A selection picks requests by when they were due, in seconds after the warm-up, and by tenant.
type selection func(second int, cohort Cohort) bool

type waits [classes]Histogram

func (r *Result) waits(pick selection) *waits {
	var w waits
	for i := range r.Seconds {
		for cohort := range Cohort(cohorts) {
			if pick(i-r.Plan.Warmup, cohort) {
				for class := range w {
					w[class].merge(r.Seconds[i].Waits[class][cohort])
				}
			}
		}
	}
	return &w
}

func between(from, to int) selection {
	return func(second int, _ Cohort) bool { return second >= from && second < to }
}

// judged picks the requests that the limits apply to.
func (r *Result) judged(second int, cohort Cohort) bool {
	return second >= 0 && !slices.ContainsFunc(r.Plan.Disturbances, func(d Disturbance) bool { return d.Excuses(second, cohort) })
}

func (r *Result) judgedTop(second int, cohort Cohort) bool {
	return cohort&Top != 0 && r.judged(second, cohort)
}

// answered returns the share of queries or of writes that was answered, whichever is lower.
func (w *waits) answered() float64 {
	share := func(of []Histogram) float64 {
		var all Histogram
		for _, h := range of {
			all.merge(h)
		}
		return 1 - float64(all[Never])/float64(max(1, all.count()))
	}
	return min(share(w[:Ack]), share(w[Ack:Lag]))
}

func (w *waits) hold() bool {
	return w.answered() >= leastAnswered &&
		!slices.ContainsFunc(waitLimits, func(l waitLimit) bool { return w[l.class].quantile(l.p) > l.most })
}

// Judge returns a verdict on every limit that applies to the run.
func (r *Result) Judge() []Verdict {
	verdicts := []Verdict{r.judgeAnswers()}
	all, top := r.waits(r.judged), r.waits(r.judgedTop)
	for _, l := range waitLimits {
		got, gotTop := all[l.class].quantile(l.p), top[l.class].quantile(l.p)
		v := Verdict{
			Limit:    fmt.Sprintf("%s p%.3g<=%s", l.class, 100*l.p, short(l.most)),
			Measured: short(got) + ", top10 " + short(gotTop),
			Status:   heldIf(max(got, gotTop) <= l.most),
		}
		if all[l.class].count() == 0 {
			v.Status = Unknown
		}
		verdicts = append(verdicts, v)
	}
	verdicts = append(verdicts, Verdict{
		"answered>=99.9%", fmt.Sprintf("%.2f%%, top10 %.2f%%", 100*all.answered(), 100*top.answered()),
		heldIf(min(all.answered(), top.answered()) >= leastAnswered),
	})
	verdicts = append(verdicts, all.judgeFirstShowings()...)
	if huge := all[HugeFirstTime]; huge.count() > 0 {
		v := r.Volumes[HugeFirstTime]
		verdicts = append(verdicts, Verdict{
			HugeFirstTime.String() + " finish",
			fmt.Sprintf("%d of %d, %s rows, %.2f ns of wait a row", huge.count()-huge[Never], huge.count(), Count(v.Rows), 1e9*v.WaitSeconds/max(v.Rows, 1)),
			heldIf(huge[Never] == 0),
		})
	}
	for _, d := range r.Plan.Disturbances {
		switch d.Kind {
		case Burst, Monster:
			verdicts = append(verdicts, r.judgeIsolation(d))
		case Overload, Starve:
			verdicts = append(verdicts, r.judgeOverload(d))
			if d.Kind == Overload {
				verdicts = append(verdicts, r.judgeGoodput(d), r.judgeElections(d))
			}
			verdicts = append(verdicts, r.judgeRefusals(d)...)
		case Crowd, ScopedCrowd, Incident:
			verdicts = append(verdicts, r.judgeIsolation(d), r.judgeCrowd(d), r.judgeRecovery(d, d.At+d.For))
			verdicts = append(verdicts, r.judgeRefusals(d)...)
		case Ramp:
			verdicts = append(verdicts, r.judgeRamp(d))
		case Restart, Add, Drain, GiveZones:
			verdicts = append(verdicts, r.judgePlanned(d))
		case Outage:
			verdicts = append(verdicts, r.judgeAlertsBack(d, d.At+d.For, alertsRestartWithin), r.judgeBackWithin(d, d.At+d.For, restartedWithin))
			verdicts = append(verdicts, r.judgeRulesBack(d)...)
		default:
			verdicts = append(verdicts, r.judgeRecovery(d, d.At))
			if d.Kind == SlowHost || d.Kind == Kill && strings.HasPrefix(d.Target, "query") {
				verdicts = append(verdicts, r.judgeAlertsBack(d, d.At, alertsRecoverWithin))
			}
		}
	}
	return slices.Concat(verdicts, r.judgeRules(), r.judgeLevels())
}

func (r *Result) judgeAnswers() Verdict {
	c, sampled := r.Checks, 0
	for _, n := range c.Rows {
		sampled += n
	}
	v := Verdict{
		Limit: "wrong/lost/doubled/stale=0",
		Measured: fmt.Sprintf("%d (positions of all %d answers, rows of %d in %d kinds, %d/%d totals, %d undecided)",
			c.Wrong, c.Answers, sampled, len(c.Rows), c.Totals, r.Tenants, c.Undecided),
		Status: heldIf(c.Wrong == 0),
	}
	if c.Wrong == 0 && (c.Totals < r.Tenants || sampled == 0 || len(r.Slices) < r.Plan.Generators) {
		v.Status = Unknown
	}
	return v
}

func (r *Result) judgeRecovery(d Disturbance, from int) Verdict {
	return r.judgeBackWithin(d, from, recoverWithin)
}

// calmUntil returns when the next disturbance begins, or else the run ends.
func (r *Result) calmUntil(from int) int {
	end := r.Plan.Duration
	for _, other := range r.Plan.Disturbances {
		if other.At > from {
			end = min(end, other.At)
		}
	}
	return end
}

// firstHeld finds the first second from which the limits hold, both over the next 3 seconds and over the next 30, or up to the end.
func (r *Result) firstHeld(from, end int) (second int, ok bool) {
	for s := from; s+3 <= end; s++ {
		if r.waits(between(s, s+3)).hold() && r.waits(between(s, min(end, s+30))).hold() {
			return s, true
		}
	}
	return 0, false
}

// WarmAfter returns how many seconds after the start of the warm-up the limits first held.
func (r *Result) WarmAfter() (seconds int, ok bool) {
	s, ok := r.firstHeld(-r.Plan.Warmup, r.Plan.Duration)
	return s + r.Plan.Warmup, ok
}

// judgeBackWithin looks for the limits to hold again before the next disturbance.
func (r *Result) judgeBackWithin(d Disturbance, from, within int) Verdict {
	end := r.calmUntil(from)
	v := Verdict{Limit: fmt.Sprintf("%s back in %ds", d, within), Measured: "not back", Status: Missed}
	if slices.Contains(r.Skipped, d) {
		return Verdict{v.Limit, "not injected", Unknown}
	}
	if end-from < within+3 {
		v.Status = Unknown
	}
	if s, ok := r.firstHeld(from, end); ok {
		v.Measured, v.Status = fmt.Sprintf("%ds", s-from), heldIf(s-from <= within)
	}
	if v.Status == Missed {
		v.Measured += fmt.Sprintf(" (alerts %s, panels %s)", r.classRecovery(waitLimits[0], from, end), r.classRecovery(waitLimits[2], from, end))
	}
	if v.Status == Missed && !r.waits(between(max(0, d.At-30), d.At)).hold() {
		v.Measured += " (missed before it too)"
	}
	return v
}

// classRecovery is judgeRecovery's measure for one limit alone.
func (r *Result) classRecovery(l waitLimit, from, end int) string {
	holds := func(from, to int) bool { return r.waits(between(from, to))[l.class].quantile(l.p) <= l.most }
	for s := from; s+3 <= end; s++ {
		if holds(s, s+3) && holds(s, min(end, s+30)) {
			return fmt.Sprintf("%ds", s-from)
		}
	}
	return "not back"
}

func (r *Result) judgeOverload(d Disturbance) Verdict {
	v := r.judgeRecovery(d, d.At+d.For)
	events := r.events(d.At, d.At+d.For)
	during := r.waits(between(d.At, d.At+d.For))
	v.Measured += fmt.Sprintf(" after it; in it %s/s saved, %.0f%% of batches refused", Count(float64(events)/float64(max(1, d.For))),
		100*float64(during[Ack][Never])/float64(max(1, during[Ack].count())))
	return v
}

// judgeIsolation compares the other tenants' p99 during a disturbance with theirs
// before the first, since nothing says when an aftermath is over.
// A class with too few requests to have a p99 is left out.
func (r *Result) judgeIsolation(d Disturbance) Verdict {
	during := r.waits(func(s int, c Cohort) bool { return c&Noisy == 0 && s >= d.At && s < d.At+d.For })
	first := slices.MinFunc(r.Plan.Disturbances, func(a, b Disturbance) int { return a.At - b.At })
	calm := r.waits(func(s int, c Cohort) bool { return c&Noisy == 0 && s >= 0 && s < first.At })
	v := Verdict{Limit: d.String() + " others' p99<=2x", Status: Unknown}
	var parts []string
	for _, class := range []Class{Alert, ShortPanel, LongPanel, FirstTime, Ack} {
		if min(during[class].count(), calm[class].count()) < 100 {
			continue
		}
		was, is := calm[class].quantile(0.99), during[class].quantile(0.99)
		parts = append(parts, fmt.Sprintf("%s %s>%s", class, short(was), short(is)))
		if v.Status != Missed {
			v.Status = heldIf(is <= 2*was && is < Never)
		}
	}
	v.Measured = strings.Join(parts, ", ")
	return v
}

func short(d time.Duration) string {
	switch {
	case d == 0:
		return "-"
	case d >= Never:
		return "refused"
	case d >= time.Second:
		return fmt.Sprintf("%.3gs", d.Seconds())
	}
	return fmt.Sprintf("%.3gms", d.Seconds()*1e3)
}

// Count writes a number in three digits and a suffix.
func Count(n float64) string {
	for _, suffix := range []string{"", "k", "M", "G"} {
		if n < 999.5 {
			return fmt.Sprintf("%.3g%s", n, suffix)
		}
		n /= 1000
	}
	return fmt.Sprintf("%.3gT", n)
}
