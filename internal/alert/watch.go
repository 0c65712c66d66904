package alert

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// An Alertmanager believes the last call to reach it, and a call that says "firing" can be overtaken by the end:
// its node was paused, or a proxy held it. Nobody may be left to know of that call. But it has no effect after its
// endsAt. So a sender records in the log, before it calls, that the target is to be watched until then. For as long,
// whichever node evaluates the rule asks the Alertmanager what it holds, and ends what does not fire.
// The log keeps a watched target, and so its rule's name, even if it is removed or the rule deleted.

const (
	// watchAhead is how much further than needed a watch is recorded, and so how often it is while alerts fire.
	watchAhead = 30 * time.Minute
	// watchLonger allows for an Alertmanager whose clock is behind.
	watchLonger = 10 * time.Minute
	// readingLasts is how long after it has read the rule a sender may call without a watch, if the log takes none.
	readingLasts = time.Minute

	// No quota counts the ends that senders remember, so these bound them: for one target, and for the node.
	maxRememberedBytes     = 1 << 20
	maxRememberedNodeBytes = 32 << 20
)

// cover has the target watched for as long as a call that is dated now can make an alert fire.
// If it returns false, what the sender has to say may be long out of date, and it must read the rule again.
//
// A log that takes no records must not let alerts lapse. So the call is also allowed if the rule was read a moment
// ago, or if no node can read it, and so none can have changed it. The next call tries again to record the watch.
func (s *sender) cover(now logtypes.Time) bool {
	r, d := s.runner, s.runner.directory
	target, _ := findTarget(r.recorded(), s.address)
	if s.address.Type != notify.Alertmanager || now.Add(notify.Lease) <= target.WatchUntil || d.peerStatus().unreadableToAll {
		return true
	}
	outcome, err := s.recordWatch(now.Add(notify.Lease+watchAhead), false)
	if err != nil {
		return time.Since(s.readAt) < readingLasts
	}
	return outcome == shard.Applied
}

func (s *sender) recordWatch(until logtypes.Time, release bool) (shard.Outcome, error) {
	r, d := s.runner, s.runner.directory
	outcome, err := d.evaluator.append(s.ctx, d.shard, &shard.Watch{Rule: r.id, Address: s.address, Until: until, Release: release})
	if err == nil {
		_ = r.read(s.ctx, &shard.AskRule{ID: r.id}) // or else the next poll does
	}
	return outcome, err
}

// watch runs beside an Alertmanager's sender, so that a slow listing holds up no change.
func (s *sender) watch() {
	e := s.runner.directory.evaluator
	defer s.remember(nil, false) // which forgets them, now that the sender has stopped
	for next := time.Now().Add(repeatEvery - rand.N(repeatEvery/2)); beat.Sleep(s.ctx, time.Until(next)); {
		next = time.Now().Add(repeatEvery)
		rule := s.runner.recorded()
		target, _ := findTarget(rule, s.address)
		switch passed := e.clock.now().Add(-watchLonger); {
		case target.WatchUntil == 0:
		case target.WatchUntil <= passed:
			_, _ = s.recordWatch(passed, true) // the next round tries again
		case s.endStrays(rule) == nil:
			s.lists.Store(true)
		case s.ctx.Err() == nil:
			s.lists.Store(false)
			e.metrics.deliveries.WithLabelValues(s.address.Type, "unchecked").Inc()
			if target.OnlyWatched() || !target.Removed {
				s.repeatEnds()
			}
		}
	}
}

// takeTurn waits until no other call to the target is under way. endTurn must follow, unless it fails.
func (s *sender) takeTurn(ctx context.Context) error {
	select {
	case s.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *sender) endTurn() { <-s.turn }

var errForgotten = errors.New("the log has forgotten the rule")

func (s *sender) readRule(ctx context.Context) (*shard.Rule, error) {
	q := shard.AskRule{ID: s.runner.id}
	err := s.runner.read(ctx, &q)
	if err == nil && q.Rule == nil {
		err = errForgotten
	}
	return q.Rule, err
}

// endStrays reads the rule and ends them in one turn. So an alert that fires again is
// either in that reading, or announced after its end.
func (s *sender) endStrays(rule *shard.Rule) error {
	e := s.runner.directory.evaluator
	ctx, cancel := context.WithTimeout(s.ctx, minTryTimeout)
	defer cancel()
	hasTurn := false
	err := e.cfg.Notifier.EndStrays(ctx, s.address, rule, e.clock.now().Std(), func() (*shard.Rule, error) {
		if err := s.takeTurn(ctx); err != nil {
			return nil, err
		}
		hasTurn = true
		return s.readRule(ctx)
	})
	if hasTurn {
		s.endTurn()
	}
	return err
}

// remember keeps the latest ends among some messages, after or in place of those that it has.
// It keeps nothing of a rule whose labels may have to be erased, since erasure would not reach this copy.
func (s *sender) remember(messages []notify.Message, replace bool) {
	r := s.runner
	inNode := &r.directory.evaluator.remembered
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.schedule != nil {
		s.mayRemember = s.address.Type == notify.Alertmanager && !r.schedule.eraseLabels
	}
	if !s.mayRemember || s.ctx.Err() != nil {
		messages, replace = nil, true
	}
	if !replace {
		messages = slices.Concat(s.said, messages)
	}
	inNode.Add(-s.saidBytes)
	s.said, s.saidBytes = notify.LatestEnds(messages, maxRememberedBytes)
	if inNode.Add(s.saidBytes) > maxRememberedNodeBytes {
		inNode.Add(-s.saidBytes)
		s.said, s.saidBytes = nil, 0
	}
}

// remembered returns the ends that the sender still has, oldest first. The caller may change the slice.
func (s *sender) remembered() []notify.Message {
	s.remember(nil, false) // the rule may have come to ask for erasure
	s.runner.mu.Lock()
	defer s.runner.mu.Unlock()
	return slices.Clone(s.said)
}

// rememberHistory takes the ends from a rule's history. Older ones are kept too, unless the target
// lists its alerts, or they could take the room that other rules need for their latest.
func (s *sender) rememberHistory(rule *shard.Rule, history []notify.Message, now logtypes.Time) {
	if !s.lists.Load() && s.runner.directory.evaluator.remembered.Load() < maxRememberedNodeBytes/2 {
		history = append(s.remembered(), history...)
	}
	ends := notify.RecentEnds(rule, history, now)
	slices.Reverse(ends)
	s.remember(ends, true)
}

// beforeRepeats returns the last change that is too old for sender.repeat to read.
func beforeRepeats(rule *shard.Rule) uint64 {
	return max(rule.HistoryAfter, rule.Seq-min(rule.Seq, shard.HistoryLength))
}

// repeatEnds is the most that can be done for a target that does not list its alerts. It sends the ends that sender.repeat
// does not, in a call of their own: a proxy that refuses so many must not make what fires lapse.
//
// A removed target gets nothing if the rule has an Alertmanager among its targets. That may be this one under
// another address, and only its own sender can keep an end from overtaking the next firing.
func (s *sender) repeatEnds() {
	e := s.runner.directory.evaluator
	ctx, cancel := context.WithTimeout(s.ctx, minTryTimeout)
	defer cancel()
	if len(s.endsToRepeat(ctx, s.runner.recorded())) == 0 || s.takeTurn(ctx) != nil {
		return
	}
	defer s.endTurn()
	rule, err := s.readRule(ctx)
	if err != nil {
		return
	}
	if ends := s.endsToRepeat(ctx, rule); len(ends) > 0 {
		_ = e.cfg.Notifier.Send(ctx, s.address, ends, e.clock.now().Std()) // the next round tries again
	}
}

func (s *sender) endsToRepeat(ctx context.Context, rule *shard.Rule) []notify.Message {
	target, listed := findTarget(rule, s.address)
	ends := s.remembered()
	switch {
	case !listed:
		return nil
	case !target.Removed:
		ends = slices.DeleteFunc(ends, func(m notify.Message) bool { return m.Seq > beforeRepeats(rule) })
	case slices.ContainsFunc(rule.Targets, func(t shard.Target) bool { return t.Type == notify.Alertmanager && !t.Removed }):
		return nil
	case target.Until > beforeRepeats(rule): // It is told of no change from after its removal.
		q := shard.AskRule{ID: rule.ID, After: beforeRepeats(rule), Limit: target.Until - beforeRepeats(rule)}
		if s.runner.read(ctx, &q) == nil && q.Rule != nil && q.Rule.Seq == rule.Seq {
			ends = append(ends, notify.Messages(rule, q.Changes)...)
		}
	}
	return notify.RecentEnds(rule, ends, s.runner.directory.evaluator.clock.now())
}
