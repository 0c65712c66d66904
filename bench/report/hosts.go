package report

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// These are in seconds, from a fault and from the end of an outage.
const (
	alertsRecoverWithin                  = 5
	alertsRestartWithin, restartedWithin = 30, 60
)

// judgePlanned allows a planned change nothing: no failed request, and no limit missed in its time.
func (r *Result) judgePlanned(d Disturbance) Verdict {
	v := Verdict{Limit: d.String() + " none failed, limits held"}
	if slices.Contains(r.Skipped, d) {
		return Verdict{v.Limit, "not finished", Missed}
	}
	all := r.waits(between(d.At, d.At+d.For))
	top := r.waits(func(s int, c Cohort) bool { return c&Top != 0 && s >= d.At && s < d.At+d.For })
	failed := r.Seconds[r.Plan.Warmup+d.At].Dropped
	for _, h := range all[:Lag] {
		failed += int64(h[Never])
	}
	parts := []string{fmt.Sprint(failed, " failed")}
	for _, class := range []Class{Alert, ShortPanel, LongPanel, Ack} {
		parts = append(parts, fmt.Sprint(class, " ", short(all[class].quantile(0.99))))
	}
	v.Measured, v.Status = strings.Join(parts, ", "), heldIf(failed == 0 && all.hold() && top.hold())
	return v
}

// judgeRulesBack is for the changes that an outage has caught, which judgeRules counts as late whenever they come.
func (r *Result) judgeRulesBack(d Disturbance) []Verdict {
	const owed = int((RuleEvery + changeSlack) / time.Second)
	var caught, inTime int
	due := d.At + d.For + alertsRestartWithin
	for second := max(d.At-owed, 0); second < min(due, r.Plan.Duration); second++ {
		changes := r.waits(between(second, second+1))[Change]
		caught, inTime = caught+changes.count(), inTime+changes.within(time.Duration(max(due-second, owed))*time.Second)
	}
	if caught == 0 {
		return nil
	}
	return []Verdict{{
		fmt.Sprintf("%s rules back in %ds", d, alertsRestartWithin), fmt.Sprintf("%d of %d changes had come", inTime, caught), heldIf(inTime == caught),
	}}
}

// judgeAlertsBack is judgeRecovery for alerts alone, which have less time.
func (r *Result) judgeAlertsBack(d Disturbance, from, within int) Verdict {
	v := Verdict{Limit: fmt.Sprintf("%s alerts back in %ds", d, within)}
	if slices.Contains(r.Skipped, d) {
		return Verdict{v.Limit, "not injected", Unknown}
	}
	var seconds int
	v.Measured = r.classRecovery(waitLimits[0], from, r.calmUntil(from))
	_, err := fmt.Sscanf(v.Measured, "%ds", &seconds)
	v.Status = heldIf(err == nil && seconds <= within)
	return v
}
