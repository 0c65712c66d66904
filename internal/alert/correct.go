package alert

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// Two nodes may send one rule's changes at once, so a call can arrive after the change that ends it. People can't go
// by numbers, as a webhook can, and get no repeats, as an Alertmanager does. So a node answers for its last word on
// each subject until a later reading of the log bears that out, also once it has stopped evaluating the rule.
// Whatever changes after that reading is sent after the word arrived.

// correctFor is how long a target that fails is tried with a correction.
const correctFor = time.Hour

// correct returns once a reading of the log bears out the last that an address has been told.
func (r *runner) correct(to rules.Address, told notify.Beliefs) {
	e := r.directory.evaluator
	ctx, cancel := context.WithTimeout(e.ctx, correctFor)
	defer cancel()
	for wait := minBackoff; len(told) > 0 && ctx.Err() == nil; wait = min(2*wait, maxBackoff) {
		if err := r.correctOnce(ctx, to, told); err != nil {
			beat.Sleep(ctx, max(wait, notify.RetryAfter(to, err)))
		}
	}
}

func (r *runner) correctOnce(ctx context.Context, to rules.Address, told notify.Beliefs) error {
	e, q := r.directory.evaluator, rules.AskRule{ID: r.id}
	now := e.clock.now()
	if err := r.read(ctx, &q); err != nil {
		return err
	}
	target, listed := findTarget(q.Rule, to)
	for _, m := range told.Check(to.Type, q.Rule, now) {
		if !m.IsEnd() && (!listed || target.Removed) {
			delete(told, m.Subject(to.Type)) // it would never hear the end
			continue
		}
		if err := e.send(ctx, maxTryTimeout, to, []notify.Message{m}, now, true); err != nil {
			return err
		}
		told.Add(to.Type, m)
	}
	return nil
}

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
		_, _ = e.append(r.ctx, r.directory.shard, &rules.ForgetEnds{Rule: r.id, Now: e.clock.now(), Untold: true}) // the rule must be evaluated anyway
	}
}

// needsRetelling reports whether a rule has alerts and people to tell, and no record in a history of its log but after noteUntold.
func needsRetelling(rule *rules.Rule, history uint64) bool {
	return rule.Untold || rule.Touched.History() < history && len(rule.Alerts) > 0 && slices.ContainsFunc(rule.Targets, func(t rules.Target) bool { return isPeople(t.Address) })
}
