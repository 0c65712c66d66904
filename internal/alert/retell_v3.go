package alert

import (
	"slices"
	"sync"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// This file serves a cluster that is restored at version 3, until it is finalized. From version 4 on, the log marks
// what its targets may not know: see rules/untold.go.

// retell is for a rule whose log has gone back. People may have heard, in the history that was lost, the end of what
// fires in this one. So they are told again, once an answer has borne it out.
func (r *runner) retell(restored *rules.Rule) {
	e := r.directory.evaluator
	var telling sync.WaitGroup
	for _, target := range restored.Targets {
		if isPeople(target.Address) && !target.Removed {
			told := notify.Beliefs{}
			for _, m := range notify.Active(restored, restored.Alerts, r.annotations()) {
				told.Add(target.Type, m.End(e.clock.now()))
			}
			telling.Go(func() { r.correct(target.Address, told) })
		}
	}
	telling.Wait()
	// Without this record later evaluators tell them once more.
	_, _ = e.append(r.ctx, r.directory.shard, &rules.ForgetEnds{Rule: r.id, Now: e.clock.now(), Retold: true})
}

// noteUntold comes before a rule's first evaluation in a history, whose record would hide that it needsRetelling.
func (r *runner) noteUntold() {
	r.mu.Lock()
	isDue := r.restored != nil && !r.rule.Untold
	r.mu.Unlock()
	if e := r.directory.evaluator; isDue {
		// The rule must be evaluated even if this fails.
		_, _ = e.append(r.ctx, r.directory.shard, &rules.ForgetEnds{Rule: r.id, Now: e.clock.now(), Untold: true})
	}
}

// needsRetelling reports whether a rule has alerts and people to tell, and no record in a history of its log but after noteUntold.
func needsRetelling(rule *rules.Rule, history uint64) bool {
	tellsPeople := slices.ContainsFunc(rule.Targets, func(t rules.Target) bool { return isPeople(t.Address) })
	return rule.Untold || rule.Touched.History() < history && len(rule.Alerts) > 0 && tellsPeople
}
