package report

import (
	"fmt"
	"time"
)

const (
	// RuleEvery is the period of the real rules. A change may come changeSlack after that.
	RuleEvery   = 10 * time.Second
	changeSlack = 5 * time.Second
	// refuseWithin is how long a 429 may take.
	refuseWithin = 2 * time.Second
	// From crowdConverges seconds on, crowdShare of a crowd's panels must be answered within crowdWait.
	crowdConverges, crowdShare, crowdWait = 30, 0.9, 10 * time.Second
	// Of a scoped crowd's panels, from the first on, scopedShare must be answered within scopedWait.
	scopedShare, scopedWait = 0.85, time.Second
	// On a rising load, the limits must hold until the cores are leastBusy.
	leastBusy = 0.75
)

// judgeRules covers the whole run: no disturbance excuses a rule.
func (r *Result) judgeRules() []Verdict {
	if r.Plan.RealRules == 0 {
		return nil
	}
	changes := r.waits(between(0, r.Plan.Duration))[Change]
	v := Verdict{
		Limit: fmt.Sprintf("rules known, changes<=%s", short(RuleEvery+changeSlack)),
		Measured: fmt.Sprintf("%d went unknown; %d of %d in time, worst %s", r.UnknownRules,
			changes.within(RuleEvery+changeSlack), changes.count(), short(changes.quantile(1))),
		Status: heldIf(r.UnknownRules == 0 && changes.quantile(1) <= RuleEvery+changeSlack),
	}
	if v.Status == Held && changes.count() == 0 {
		v.Status = Unknown
	}
	return []Verdict{v}
}

// judgeRefusals has a verdict only if some query failed while the load was raised.
func (r *Result) judgeRefusals(d Disturbance) []Verdict {
	refusals := r.waits(between(d.At, d.At+d.For))[Refusal]
	if refusals.count() == 0 {
		return nil
	}
	return []Verdict{{
		fmt.Sprintf("%s refusals<=%s", d, short(refuseWithin)),
		fmt.Sprintf("%d of %d, worst %s", refusals.within(refuseWithin), refusals.count(), short(refusals.quantile(1))),
		heldIf(refusals.quantile(1) <= refuseWithin),
	}}
}

func (r *Result) judgeCrowd(d Disturbance) Verdict {
	all, converged := r.waits(between(d.At, d.At+d.For))[CrowdPanel], r.waits(between(d.At+crowdConverges, d.At+d.For))[CrowdPanel]
	if d.Kind == ScopedCrowd {
		return Verdict{
			fmt.Sprintf("%s panels p%.0f<=%s", d, 100*scopedShare, short(scopedWait)),
			fmt.Sprintf("%d of %d, p%.0f %s", all.within(scopedWait), all.count(), 100*scopedShare, short(all.quantile(scopedShare))),
			heldIf(all.share(scopedWait) >= scopedShare),
		}
	}
	v := Verdict{
		Limit: fmt.Sprintf("%s panels p%.0f<=%s from %ds on", d, 100*crowdShare, short(crowdWait), crowdConverges),
		Measured: fmt.Sprintf("%d of %d, p90 %s; in all %d of %d answered", converged.within(crowdWait), converged.count(), short(converged.quantile(crowdShare)),
			all.count()-all[Never], all.count()),
		Status: heldIf(converged.quantile(crowdShare) <= crowdWait),
	}
	if converged.count() == 0 {
		v.Status = Unknown
	}
	return v
}

// judgeRamp finds how busy the cores were in the last stretch of about 10 s before one in which a limit was missed.
func (r *Result) judgeRamp(d Disturbance) Verdict {
	const stretch = 10
	v := Verdict{Limit: fmt.Sprintf("%s limits hold to %.0f%% busy", d, 100*leastBusy), Measured: "needs --cores", Status: Unknown}
	if r.Plan.Cores == 0 || len(r.Usage) == 0 {
		return v
	}
	held, from := 0.0, r.Usage[0]
	for _, to := range r.Usage {
		if to.Second <= d.At {
			from = to
		}
		if to.Second-from.Second < stretch || to.Second > d.At+d.For {
			continue
		}
		var cpu float64
		for role, used := range to.Roles {
			cpu += used.CPUSeconds - from.Roles[role].CPUSeconds
		}
		length := float64(to.Second - from.Second)
		busy := cpu / length / float64(r.Plan.Cores)
		if !r.waits(between(from.Second, to.Second)).hold() {
			v.Measured = fmt.Sprintf("held at %.0f%%, missed at %.0f%% and %s events/s", 100*held, 100*busy, Count(float64(r.events(from.Second, to.Second))/length))
			v.Status = heldIf(held >= leastBusy)
			return v
		}
		held, from = max(held, busy), to
	}
	v.Measured = fmt.Sprintf("held throughout, up to %.0f%%", 100*held)
	if held >= leastBusy {
		v.Status = Held
	}
	return v
}

// within counts the waits of at most that length.
func (h Histogram) within(most time.Duration) (total int) {
	for wait, n := range h {
		if wait <= most {
			total += n
		}
	}
	return total
}
