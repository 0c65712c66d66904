package rules

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
)

// A target may not know what holds: it was added since, or it heard of an end in a history of the log that was then lost.
// So both events mark the open alerts, and the rule's being unknown, as untold. That is like a silence that has just ended:
// the next answer that bears a marked alert out records its firing again, for the targets that may not know.
//
// A mark is a position, and stands for the targets that were added at or after it. It takes cluster version 4.

// Everyone is the mark that stands for all of a rule's targets.
const Everyone logtypes.Position = 1

// IsWithheld reports whether an alert fires, and some target has yet to be told.
func (a Alert) IsWithheld() bool { return a.Silenced || a.Untold != 0 }

// IsUnknownWithheld reports whether the rule is unknown, and some target has yet to be told.
func (r *Rule) IsUnknownWithheld() bool { return r.UnknownSilenced || r.UnknownUntold != 0 }

// MayKnow reports whether the target may have been told of something that has a mark, or none. Repeats and ends go by it.
func (t Target) MayKnow(mark logtypes.Position) bool {
	return mark <= Everyone || t.Added < mark || t.Returned
}

// end returns the change that ends an alert. If it has the alert's mark, it goes only to the targets that may know of that.
func (a Alert) end(isMarked bool) Change {
	end := Change{State: Resolved, Labels: a.Labels, Silenced: a.Silenced}
	if isMarked && a.Untold > Everyone {
		end.For = a.Untold
	}
	return end
}

// endOfUnknown is the same for the rule's being unknown.
func (r *Rule) endOfUnknown(state ChangeState, isMarked bool) Change {
	end := Alert{Labels: r.UnknownLabels, Silenced: r.UnknownSilenced, Untold: r.UnknownUntold}.end(isMarked)
	end.State = state
	return end
}

// markUntold leaves out what is silenced, since all targets are told of that when its silence ends.
func (r *Rule) markUntold(mark logtypes.Position) {
	widen := func(old logtypes.Position) logtypes.Position {
		if old == 0 {
			return mark
		}
		return min(old, mark)
	}
	r.Alerts = slices.Clone(r.Alerts) // r may be a copy
	for i, a := range r.Alerts {
		if a.Firing && !a.Silenced {
			r.Alerts[i].Untold = widen(a.Untold)
		}
	}
	if r.Error != "" && !r.UnknownSilenced {
		r.UnknownUntold = widen(r.UnknownUntold)
	}
}

// NoteRollback marks what holds as untold, if the log has gone back since the rule's Version. at is any later position.
// Each record that moves Version does this first, so a reader that does too sees what the next such record will.
func (r *Rule) NoteRollback(at logtypes.Position) {
	hasTargets := slices.ContainsFunc(r.Targets, func(t Target) bool { return !t.Removed })
	if hasTargets && (r.Version.History() < at.History() || r.Untold) {
		r.markUntold(Everyone)
	}
	r.Untold = false
}
