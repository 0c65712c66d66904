package alert

import (
	"context"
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

// keepsCorrecting reports whether a target that has failed for some time is tried again. PagerDuty's resolves are never given up.
func keepsCorrecting(to rules.Address, since time.Time) bool {
	return to.Type == notify.PagerDuty || time.Since(since) < correctFor
}

// correct returns once a reading of the log bears out the last that an address has been told.
func (r *runner) correct(to rules.Address, told notify.Beliefs) {
	ctx, began := r.directory.evaluator.ctx, time.Now()
	for wait := minBackoff; len(told) > 0 && ctx.Err() == nil && keepsCorrecting(to, began); wait = min(2*wait, maxBackoff) {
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
