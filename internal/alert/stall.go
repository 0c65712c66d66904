package alert

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// A node whose disk hangs still answers heartbeats. So its willingness to evaluate rests on the work that it finishes.
// If an evaluation is late, and the node has finished no other meanwhile, it is stalled: it leaves the shard's rules to a standby.
// It goes on asking the late query, without recording the answer, and is willing again once that finishes.
//
// A rule counts as late so soon only if this node has seen it to be quick. So a standby does not pass the rules on in turn
// when the cause is a shard that no node can read, and a slow rule is not handed back and forth.

const (
	// lateAfter leaves a standby time to take over within 5 s, with a rule that is due every second.
	lateAfter = 2500 * time.Millisecond
	// maxProbeWait bounds the wait between a stalled node's tries.
	maxProbeWait = time.Minute
)

// progress is when an evaluation last finished on a node. It is safe for concurrent use.
type progress struct{ at atomic.Pointer[time.Time] }

func (p *progress) note() { p.at.Store(new(time.Now())) }

func (p *progress) isRecent() bool {
	at := p.at.Load()
	return at != nil && time.Since(*at) < lateAfter
}

// isFinished reports whether a query's outcome shows that the node works. An error that is the rule's own does too.
func isFinished(err error) bool {
	return err == nil || isLasting(err) || errors.Is(err, errNoWrites) || errors.Is(err, errGapFound)
}

// expectAnswer notes when the evaluation that is being queued will be late, unless an earlier one has yet to finish. It needs r.mu.
func (r *runner) expectAnswer() {
	switch {
	case r.latest != nil && !r.slow && r.lateAt.IsZero():
		r.lateAt = time.Now().Add(lateAfter)
	case r.lateAt.IsZero():
		r.hungAt = time.Now().Add(r.schedule.queryTimeout() + lateAfter)
	}
}

// isLate reports whether a quick rule has had no answer in time, or a query has outlived its timeout.
func (r *runner) isLate() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	return !r.lateAt.IsZero() && now.After(r.lateAt) || r.busy && !r.hungAt.IsZero() && now.After(r.hungAt)
}

// checkStall marks the directory as stalled, if it is. It needs d.mu.
func (d *directory) checkStall() {
	if d.stalled || d.term == nil || d.evaluator.progress.isRecent() {
		return
	}
	for id, r := range d.term.runners {
		if r.isLate() {
			d.stalled = true
			go d.awaitRecovery(id)
			return
		}
	}
}

// awaitRecovery ends the stall once the rule's query finishes on this node.
func (d *directory) awaitRecovery(id rules.ID) {
	for wait := pollEvery; !d.probe(d.ctx, id); wait = min(2*wait, maxProbeWait) {
		if !beat.Sleep(d.ctx, wait) {
			return
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stalled = false
}

// probe reports whether a rule's query finishes, or the rule is no longer evaluated.
func (d *directory) probe(ctx context.Context, id rules.ID) bool {
	e := d.evaluator
	d.mu.Lock()
	rule := d.last.rules[id]
	d.mu.Unlock()
	if rule == nil {
		return true
	}
	s, err := parseSchedule(rule.Definition)
	tenant, isKnown := e.cfg.View.Tenant(rule.TenantName)
	if err != nil || !s.runs() || !isKnown || tenant.ID != id.Tenant {
		return true
	}
	answer, err := e.query(ctx, tenant, s, round{now: e.clock.now()}, s.queryTimeout())
	answer.Release()
	return isFinished(err)
}

// yields reports whether this node leaves the shard's rules to any other that is willing. It needs d.mu.
func (d *directory) yields() bool { return d.stalled || d.evaluator.cordoned() }
