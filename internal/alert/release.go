package alert

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternwatch/shardlog/internal/rules"
)

// The log decides what is silenced. A runner knows the silences only to tell when one ends, and to record then what still holds.

// setSilences has the rule evaluated if an alert may have been waiting for this.
func (r *runner) setSilences(silences rules.Silences) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silences = silences
	isSilenced := func(a rules.Alert) bool { return a.Silenced }
	if !r.stopped && !r.busy && slices.ContainsFunc(r.rule.Alerts, isSilenced) {
		r.due.Reset(0)
	}
}

// silencesInForce needs r.mu.
func (r *runner) silencesInForce() rules.Silences {
	if r.directory.evaluator.cfg.Muted {
		return rules.Muting
	}
	return r.silences
}

// withReleased adds to an evaluation's alerts the silenced ones that are still in its answer, and whose silences have ended.
func withReleased(set []rules.Alert, rule *rules.Rule, answer *wholeAnswer, silences rules.Silences) []rules.Alert {
	for _, a := range rule.Alerts {
		if !a.Silenced || silences.Until(rule.ID.Name, a.Labels) > answer.now {
			continue
		}
		if i, present := rules.FindAlert(answer.alerts, a.Labels); present {
			a.Values = answer.alerts[i].Values
			set = append(set, a)
		}
	}
	slices.SortFunc(set, func(a, b rules.Alert) int { return cmp.Compare(a.Labels, b.Labels) })
	return set
}

// unknownOnceUnsilenced returns why a rule that became unknown in a silence is so, once that has ended. It needs r.mu.
func (r *runner) unknownOnceUnsilenced(s *schedule) error {
	if r.silencesInForce().Until(r.id.Name, s.labelsJSON) > r.directory.evaluator.clock.now() {
		return nil
	}
	return errors.New(cmp.Or(r.problem, r.rule.Error))
}
