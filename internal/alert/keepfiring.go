package alert

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// The log does not know since when a firing alert's row has been absent. A node that takes the rule over
// therefore counts keep_firing_for afresh, which may end an alert late but never early.

// lapse is the stretch for which a firing alert has been in no answer.
type lapse struct {
	// since is the now() of the first answer without it. lastSeen is that of the last answer that is known to have had it.
	since, lastSeen logtypes.Time
}

// keepFiring adds to an answer the alerts that still fire without their rows. previous is the answer before it, if that is known.
// Those that were last seen by seenAfter are not kept, nor are any beyond an answer's limits.
func (s *schedule) keepFiring(answer, previous *wholeAnswer, before []rules.Alert, seenAfter logtypes.Time, maxAlerts int) {
	if s.keepFiringFor == 0 {
		return
	}
	observed, bytes := answer.alerts, 0
	for _, a := range observed {
		bytes += len(a.Labels) + len(a.Values)
	}
	answer.alerts, answer.kept = slices.Clone(observed), map[string]lapse{}
	for _, a := range before {
		if _, present := rules.FindAlert(observed, a.Labels); present || !a.Firing {
			continue
		}
		absent := previous.lapseOf(a, answer.now)
		hasRoom := len(answer.alerts) < maxAlerts && bytes+len(a.Labels) <= maxAnswerBytes
		if hasRoom && answer.now < absent.since.Add(s.keepFiringFor) && absent.lastSeen > seenAfter {
			answer.alerts, answer.kept[a.Labels] = append(answer.alerts, rules.Alert{Labels: a.Labels, Values: "{}"}), absent
			bytes += len(a.Labels)
		}
	}
	slices.SortFunc(answer.alerts, func(a, b rules.Alert) int { return cmp.Compare(a.Labels, b.Labels) })
}

// lapseOf is for an alert that the next answer, at now, lacks. w may be nil.
func (w *wholeAnswer) lapseOf(a rules.Alert, now logtypes.Time) lapse {
	if w == nil {
		return lapse{now, a.Since}
	}
	if earlier, isKept := w.kept[a.Labels]; isKept {
		return earlier
	}
	return lapse{now, w.now}
}

// confirmed returns the time since which each of the alerts has been in some answer.
func (w *wholeAnswer) confirmed() logtypes.Time {
	confirmed := w.now
	for _, absent := range w.kept {
		confirmed = min(confirmed, absent.lastSeen)
	}
	return confirmed
}
