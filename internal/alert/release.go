package alert

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/rules"
)

// The log decides what is silenced. A runner knows the silences only to tell when one ends, and to record then what still holds.
// What a target may not know is withheld and released likewise: see rules/untold.go.

// setSilences has the rule evaluated if an alert may have been waiting for this.
func (r *runner) setSilences(silences rules.Silences) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.silences = silences
	if !r.stopped && !r.busy && slices.ContainsFunc(r.rule.Alerts, rules.Alert.IsWithheld) {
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

// withReleased adds to an evaluation's alerts the withheld ones that are still in its answer, and that no silence matches.
func withReleased(set []rules.Alert, rule *rules.Rule, answer *wholeAnswer, silences rules.Silences) []rules.Alert {
	for _, a := range rule.Alerts {
		if !a.IsWithheld() || silences.Until(rule.ID.Name, a.Labels) > answer.now {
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

// unknownOnceReleased returns why a rule is unknown, once the targets that have not been told can be. It needs r.mu.
func (r *runner) unknownOnceReleased(s *schedule) error {
	if r.rule.UnknownUntold != 0 && r.problem == "" && time.Since(r.answered) <= s.unknownAfter() {
		return nil // its next answer may end it
	}
	if r.silencesInForce().Until(r.id.Name, s.labelsJSON) > r.directory.evaluator.clock.now() {
		return nil
	}
	return errors.New(cmp.Or(r.problem, r.rule.Error))
}
