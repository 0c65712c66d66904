package alert

import (
	"context"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An Alertmanager believes the last call to reach it, so it is told again of all that fires or has lately ended.
//
// That answers every late "firing". Such a call rests on a reading of the log in which its target had not
// taken the end yet, and its lease counts from that reading. The end is owed for longer than a lease after
// it was taken. So whenever the call arrives, it has either lapsed or a repeat of the end follows.

const (
	// repeatEvery is the time between rounds of repeats. At most 20 s are promised.
	repeatEvery = 15 * time.Second
	// endsOwedFor allows for an Alertmanager whose clock is behind.
	endsOwedFor = notify.Lease + 10*time.Minute
)

// holdsLeases reports whether the target would let some of the rule's alerts lapse without repeats.
func holdsLeases(rule *rules.Rule, target rules.Target) bool {
	if target.Type != notify.Alertmanager || target.Removed {
		return false
	}
	for _, a := range rule.Alerts {
		if a.Firing && !a.Silenced {
			return true
		}
	}
	return rule.Error != "" && !rule.UnknownSilenced
}

// repeat sends what is due to a target, and returns the wait until more is.
// Ends go a page at a time, so that they hold up neither new changes nor the leases of what fires.
func (s *sender) repeat(rule *rules.Rule, target rules.Target) time.Duration {
	if !time.Now().Before(s.repeatAt) {
		s.repeatAt, s.repeatingEnds = time.Now().Add(repeatEvery), target.RepeatUntil != 0
		s.repeatedAt = time.Now()
		if holdsLeases(rule, target) && s.repeatFiring(rule, target) != nil {
			s.repeatAt = time.Now().Add(3 * minBackoff)
		}
	}
	if s.repeatingEnds {
		s.endsAfter, s.repeatingEnds = s.repeatEnds(s.endsAfter)
	}
	if s.repeatingEnds {
		return 0
	}
	return time.Until(s.repeatAt)
}

func (s *sender) repeatFiring(rule *rules.Rule, target rules.Target) error {
	r := s.runner
	if r.directory.evaluator.clock.now() >= s.readAt.Add(notify.Lease) {
		return nil // the log has been unreadable for so long that the call would end them
	}
	r.mu.Lock()
	alerts := withLatestValues(rule.Alerts, r.latest)
	r.mu.Unlock()
	return s.sendOnce(notify.ActiveFor(target, rule, alerts, r.annotations()))
}

// repeatEnds sends a page of ends, and has the log forget those that are owed no longer.
// It returns where the next page begins. Whatever fails is left to the next round.
func (s *sender) repeatEnds(after uint64) (next uint64, more bool) {
	r, d, e := s.runner, s.runner.directory, s.runner.directory.evaluator
	q := rules.AskEnds{ID: r.id, Address: s.address, After: after}
	ctx, cancel := context.WithTimeout(s.ctx, pollTimeout)
	defer cancel()
	if _, err := shard.AskRules(ctx, e.cfg.Log, d.shard, &q); err != nil || q.Rule == nil {
		return 0, false
	}
	if current, err := e.currentNamesake(ctx, q.Rule); err == nil {
		_ = s.sendOnce(notify.Ends(q.Rule, current, q.Ends, r.annotations()))
	}

	target, _ := findTarget(q.Rule, s.address)
	if now := e.clock.now(); target.RepeatUntil <= now || len(q.Ends) > 0 && q.Ends[0].Until <= now {
		_, _ = e.append(s.ctx, d.shard, &rules.ForgetEnds{Rule: r.id, Now: now})
	}
	if !q.More {
		return 0, false
	}
	return q.Ends[len(q.Ends)-1].Seq, true
}

func (s *sender) sendOnce(messages []notify.Message) error {
	if len(messages) == 0 {
		return nil
	}
	return s.try(maxBackoff, messages)
}

// annotations are empty once the rule is deleted.
func (r *runner) annotations() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.schedule == nil {
		return ""
	}
	return r.schedule.annotationsJSON
}
