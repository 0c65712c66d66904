package alert

import (
	"context"
	"slices"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/shard"
)

// The log forgets a deleted rule and a removed target once their changes are delivered, so their ends can't be
// repeated from the history (see notify.RecentEnds). The node that sent them last repeats them from memory instead.
// No quota counts that memory, so these bound it.
const (
	maxAfterwords = 64
	maxRemembered = 1000
)

// remember keeps nothing of a rule whose labels may have to be erased, since erasure would not reach this copy.
func (s *sender) remember(messages []notify.Message) {
	s.runner.mu.Lock()
	if schedule := s.runner.schedule; schedule != nil {
		s.mayRemember = s.address.Type == notify.Alertmanager && !schedule.eraseLabels
	}
	s.runner.mu.Unlock()
	if !s.mayRemember {
		s.said = nil
		return
	}
	s.said = append(s.said, messages[max(0, len(messages)-maxRemembered):]...)
	s.said = slices.Delete(s.said, 0, max(0, len(s.said)-maxRemembered))
}

// afterword runs when the sender has stopped, until the ends that it remembers are a lease old.
// Each call follows a reading of the log in which those alerts do not fire.
func (s *sender) afterword() {
	e, id := s.runner.directory.evaluator, s.runner.id
	if len(s.said) == 0 {
		return
	}
	select {
	case e.afterwords <- struct{}{}:
		defer func() { <-e.afterwords }()
	default:
		return
	}
	for beat.Sleep(e.ctx, repeatEvery) && !e.cfg.View.Dropped(id.Tenant) {
		s.said = notify.RecentEnds(&shard.Rule{}, s.said, e.clock.now())
		if len(s.said) == 0 || !s.repeatEnds() {
			return
		}
	}
}

// repeatEnds returns false if the rule has an Alertmanager among its targets. That may be this one, also
// under another address, and only its own sender can keep an end from overtaking the next firing.
func (s *sender) repeatEnds() bool {
	d := s.runner.directory
	e := d.evaluator
	ctx, cancel := context.WithTimeout(e.ctx, minTryTimeout)
	defer cancel()
	q := shard.AskRule{ID: s.runner.id}
	if _, err := shard.Ask(ctx, e.cfg.Log, d.shard, &q); err != nil {
		return true
	}
	ends := s.said
	if q.Rule != nil {
		if slices.ContainsFunc(q.Rule.Targets, func(t shard.Target) bool { return t.Type == notify.Alertmanager && !t.Removed }) {
			return false
		}
		ends = notify.RecentEnds(q.Rule, ends, e.clock.now())
	}
	if len(ends) > 0 {
		_ = e.cfg.Notifier.Send(ctx, s.address, ends, e.clock.now().Std()) // the next round tries again
	}
	return true
}
