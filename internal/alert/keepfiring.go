package alert

import (
	"cmp"
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// The log records when a firing alert's row goes and when it comes back. So keep_firing_for counts on whichever node has the rule.

// watch is what is known of the time before an answer.
type watch struct {
	// answered is the now() of the last answer. It had the rows of all the recorded alerts that have no lapse.
	answered logtypes.Time
	// hasGap says that the rule was not watched throughout, so that a row may have come and gone.
	hasGap bool
	// seenAfter ends the alerts that were last seen by then.
	seenAfter logtypes.Time
}

// keepFiring adds to an answer the alerts that still fire without their rows, but none beyond an answer's limits.
func (s *schedule) keepFiring(answer *wholeAnswer, before []rules.Alert, w watch, maxAlerts int) {
	if s.keepFiringFor == 0 {
		return
	}
	observed, bytes := answer.alerts, 0
	for _, a := range observed {
		bytes += len(a.Labels) + len(a.Values)
	}
	answer.alerts = slices.Clone(observed)
	for _, a := range before {
		if _, present := rules.FindAlert(observed, a.Labels); present || !a.Firing {
			continue
		}
		absent := rules.Lapse{Since: a.Lapse.Since, LastSeen: cmp.Or(a.Lapse.LastSeen, max(a.Since, w.answered))}
		absent.LastSeen = min(absent.LastSeen, answer.now)
		if absent.Since == 0 || w.hasGap || absent.Since > answer.now { // a clock that was ahead has been set right
			absent.Since = answer.now
		}
		hasRoom := len(answer.alerts) < maxAlerts && bytes+len(a.Labels) <= maxAnswerBytes
		if hasRoom && answer.now < absent.Since.Add(s.keepFiringFor) && absent.LastSeen > w.seenAfter {
			answer.alerts = append(answer.alerts, rules.Alert{Labels: a.Labels, Values: "{}"})
			answer.kept = append(answer.kept, rules.Alert{Labels: a.Labels, Lapse: absent})
			bytes += len(a.Labels)
		}
	}
	slices.SortFunc(answer.alerts, func(a, b rules.Alert) int { return cmp.Compare(a.Labels, b.Labels) })
}

// changesLapse reports whether the answer begins, moves or ends a recorded alert's lapse.
func (w *wholeAnswer) changesLapse(a rules.Alert) bool {
	return a.Lapse != rules.LapseOf(w.kept, a.Labels)
}

// confirmed returns the time since which each of the alerts has been in some answer.
func (w *wholeAnswer) confirmed() logtypes.Time {
	confirmed := w.now
	for _, a := range w.kept {
		confirmed = min(confirmed, a.Lapse.LastSeen)
	}
	return confirmed
}
