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
	"github.com/lanternwatch/shardlog/internal/rules"
)

const (
	// changesPerRead bounds the changes that a sender holds.
	changesPerRead = 200
	// noteEvery bounds how long deliveries go unrecorded, and so what another node repeats.
	noteEvery = time.Second

	minBackoff = time.Second
	// maxBackoff is from the start of one try to the next. It keeps a change within 30 s of its receiver's return.
	maxBackoff = 20 * time.Second
	// giveUpAfter is how long after a change was recorded it is still tried again.
	giveUpAfter = 24 * time.Hour
	// giveUpTries is how long a target must also have been seen to fail, since the cluster may have been off for most of that day.
	giveUpTries = time.Hour
	// A try's timeout grows, so that a hung receiver is soon tried again and a slow one still served.
	minTryTimeout = 10 * time.Second
	maxTryTimeout = 25 * time.Second
	// readingLasts is how long a change is tried on one reading of the log, which dates an Alertmanager's lease.
	readingLasts = 30 * time.Minute
)

// sender delivers one rule's changes to one address, in order. It exists only while there
// is something to send, and shares no queue with other senders.
type sender struct {
	runner  *runner
	address rules.Address
	ctx     context.Context
	stop    context.CancelFunc
	wake    chan struct{}
	// readAt is when the last reading of the backlog began.
	readAt logtypes.Time
	// checkedAt is when the log was last asked how far the address has got.
	checkedAt time.Time

	// taken is the last change that the address has taken, and noted the last that the log knows of.
	taken, noted uint64
	lastNoted    time.Time
	// failedAt is when the last try failed, if it did. expired counts changes that were given up, until that is reported.
	failedAt time.Time
	expired  uint64
	// failingSince is when the tries began to fail, if they do.
	failingSince time.Time
	// unresolved has PagerDuty's keys of the ends that were given up, until the log has them.
	unresolved []rules.DedupKey
	// told has what it has been told since the last reading that bore that out: see correct.go.
	told notify.Beliefs
	// failing says that the last call which was made failed.
	failing bool
	// slow is set once the address has outlasted minTryTimeout.
	slow bool
	// problem is why the last try failed. The runner's lock guards it.
	problem string

	// repeatAt is when the next round of repeats is due, and repeatedAt when the last began. While one has ends left, repeatingEnds
	// is set, and endsAfter is the last that it has covered.
	repeatAt, repeatedAt time.Time
	repeatingEnds        bool
	endsAfter            uint64
}

// hasWork reports whether a target needs a sender.
func hasWork(rule *rules.Rule, target rules.Target) bool {
	return target.Delivered < rule.Owed(target) || target.RepeatUntil != 0 || len(target.Resolves) > 0 || holdsLeases(rule, target)
}

// updateSenders starts, wakes and stops senders to match the rule. It needs r.mu.
func (r *runner) updateSenders() {
	for address, s := range r.senders {
		if _, listed := findTarget(r.rule, address); listed {
			signal(s.wake)
		} else {
			s.stop()
			delete(r.senders, address)
		}
	}
	for _, target := range r.rule.Targets {
		if r.senders[target.Address] != nil || !hasWork(r.rule, target) {
			continue
		}
		s := &sender{runner: r, address: target.Address, wake: make(chan struct{}, 1), taken: target.Delivered, noted: target.Delivered, lastNoted: time.Now()}
		s.told, s.repeatedAt = notify.Beliefs{}, time.Now()
		s.ctx, s.stop = context.WithCancel(r.ctx)
		if r.senders == nil {
			r.senders = map[rules.Address]*sender{}
		}
		r.senders[target.Address] = s
		go s.run()
	}
}

func findTarget(rule *rules.Rule, address rules.Address) (rules.Target, bool) {
	if rule != nil {
		for _, target := range rule.Targets {
			if target.Address == address {
				return target, true
			}
		}
	}
	return rules.Target{}, false
}

func (s *sender) run() {
	defer s.runner.correct(s.address, s.told)
	defer s.stop()
	for s.ctx.Err() == nil {
		rule, advanced, err := s.sendBacklog()
		switch {
		case advanced:
			continue
		case err == nil && s.retire():
			return
		case err != nil && s.runner.directory.peerStatus().unreadableToAll:
			// No node can record a change meanwhile, so the last reading still holds.
			rule = s.runner.recorded()
		}
		wait := pollEvery
		if s.runner.directory.evaluator.cfg.Muted && err == nil {
			wait = repeatEvery
		}
		if target, listed := findTarget(rule, s.address); listed && s.taken >= rule.Owed(target) {
			wait = min(s.repeat(rule, target), s.sendOwedResolves(target))
		}
		select {
		case <-s.ctx.Done():
		case <-s.wake:
		case <-time.After(wait):
		}
	}
}

func (r *runner) recorded() *rules.Rule {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rule
}

// retire takes the sender off its runner if it has nothing more to do.
func (s *sender) retire() bool {
	r := s.runner
	r.mu.Lock()
	defer r.mu.Unlock()
	if target, listed := findTarget(r.rule, s.address); listed && hasWork(r.rule, target) {
		return false
	}
	if r.senders[s.address] == s {
		delete(r.senders, s.address)
	}
	return true
}

// sendBacklog reads the rule, and sends some of the changes that the address is owed.
func (s *sender) sendBacklog() (rule *rules.Rule, advanced bool, err error) {
	if err := s.note(); err != nil {
		return nil, false, err
	}
	q := rules.AskRule{ID: s.runner.id, After: s.taken, Limit: changesPerRead}
	began := s.runner.directory.evaluator.clock.now()
	s.checkedAt = time.Now()
	if err := s.runner.read(s.ctx, &q); err != nil {
		return nil, false, err
	}
	s.readAt = began
	target, listed := findTarget(q.Rule, s.address)
	if !listed {
		return q.Rule, false, nil
	}
	s.noted = max(s.noted, target.Delivered)
	if target.Delivered > s.taken {
		// Another node has sent some. This node's last call may have undone them, which a repeat or a correction puts right.
		s.taken, s.repeatAt = target.Delivered, time.Time{}
	}
	owed := q.Rule.Owed(target)
	if len(q.Changes) > 0 && q.Changes[0].First > s.taken+1 {
		dropped := min(q.Changes[0].First-1, owed)
		s.lose(dropped-min(dropped, s.taken), "their target was off the rule's list, or an earlier build gave them up to stay within alert_state_bytes")
		s.taken = max(s.taken, dropped)
	}
	var messages []notify.Message
	for _, m := range notify.Messages(q.Rule, q.Changes) {
		if m.Seq > s.taken && m.Seq <= owed {
			messages = append(messages, m)
		}
	}
	if len(messages) > 0 && time.Since(s.repeatedAt) >= repeatEvery {
		s.repeat(q.Rule, target) // it may never catch up
	}
	for len(messages) > 0 && s.ctx.Err() == nil {
		batch := notify.NextBatch(s.address.Type, messages)
		news := slices.DeleteFunc(slices.Clone(batch), func(m notify.Message) bool { return !m.IsFor(target) })
		// A target that was removed will not hear of the other alert's end.
		if s.address.Type == notify.Alertmanager && !target.Removed {
			news = notify.WithoutSharedEnds(q.Rule, news)
		}
		if len(news) > 0 && !s.deliver(news) {
			break
		}
		s.taken, messages = batch[len(batch)-1].Seq, messages[len(batch):]
		if time.Since(s.lastNoted) > noteEvery {
			_ = s.note() // the next call tries again
		}
	}
	s.lose(s.expired, "their receiver has not taken them for 24 hours")
	s.expired = 0
	return q.Rule, s.taken > q.After, nil
}

// note records how far the address has got.
func (s *sender) note() error {
	if s.taken <= s.noted {
		return nil
	}
	d := s.runner.directory
	_, err := d.evaluator.append(s.ctx, d.shard, d.evaluator.delivered(s.runner.id, s.address, s.taken, s.unresolved))
	s.lastNoted = time.Now()
	if err == nil {
		s.noted, s.unresolved = s.taken, nil
	}
	return err
}

// delivered returns the record that takes an address past some changes, and keeps what it is owed of their ends.
func (e *Evaluator) delivered(rule rules.ID, to rules.Address, through uint64, unresolved []rules.DedupKey) *rules.Delivered {
	record := &rules.Delivered{Rule: rule, Address: to, Seq: through, Unresolved: unresolved}
	if to.Type == notify.Alertmanager {
		record.RepeatFor, record.Now = endsOwedFor, e.clock.now()
	}
	return record
}

// giveUp passes over a batch. PagerDuty stays owed its ends.
func (s *sender) giveUp(batch []notify.Message) {
	var keys []rules.DedupKey
	if s.address.Type == notify.PagerDuty {
		keys = notify.ResolveKeys(batch)
	}
	s.unresolved, s.expired = append(s.unresolved, keys...), s.expired+uint64(len(batch)-len(keys))
}

// deliver tries until the address takes a batch, or it is too old. It returns false if the
// sender is to read the rule again first.
func (s *sender) deliver(batch []notify.Message) bool {
	e := s.runner.directory.evaluator
	if e.cfg.Muted {
		s.noteProblem(errMuted)
		return false
	}
	expired := func() bool {
		isOld := e.clock.now() > batch[len(batch)-1].Happened().Add(giveUpAfter)
		return isOld && !s.failingSince.IsZero() && time.Since(s.failingSince) >= giveUpTries
	}
	// A receiver that hangs would take longer to refuse its old changes than new ones take to come.
	if expired() && time.Since(s.failedAt) < maxBackoff {
		s.giveUp(batch)
		return true
	}
	for backoff := minBackoff; s.ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		if s.address.Type == notify.Alertmanager && e.clock.now() > s.readAt.Add(readingLasts) {
			return false
		}
		if s.isOvertaken() {
			return false
		}
		began, timeout := time.Now(), minTryTimeout
		if s.slow {
			timeout = maxTryTimeout
		}
		err := s.try(timeout, batch)
		if isPeople(s.address) && notify.MayHaveTaken(err) {
			s.told.Add(s.address.Type, slices.DeleteFunc(slices.Clone(batch), func(m notify.Message) bool { return err != nil && m.IsEnd() })...)
		}
		if err == nil {
			e.repeatResolves(s.address, s.runner.id, notify.ResolveKeys(batch), resolveAgainAfter...)
			s.failedAt, s.failingSince = time.Time{}, time.Time{}
			return true
		}
		s.failedAt = time.Now()
		if s.failingSince.IsZero() {
			s.failingSince = began
		}
		if expired() && s.ctx.Err() == nil {
			s.giveUp(batch)
			return true
		}
		s.slow = s.slow || time.Since(began) >= timeout
		_ = s.note() // the next failure tries again
		beat.Sleep(s.ctx, max(time.Until(began.Add(backoff-rand.N(backoff/4))), notify.RetryAfter(s.address, err)))
	}
	return false
}

// isPeople reports whether an address believes whatever it hears last, and gets no repeats of what holds.
func isPeople(to rules.Address) bool {
	return to.Type == notify.Slack || to.Type == notify.PagerDuty
}

// isOvertaken reports whether another node has got through. People can't drop what they have seen, and a
// stale firing would page them after its end. So before a call to them, a node that was held up asks the log.
func (s *sender) isOvertaken() bool {
	if isPeople(s.address) && time.Since(s.checkedAt) > noteEvery {
		_ = s.runner.read(s.ctx, &rules.AskRule{ID: s.runner.id}) // without the log, a repeat is better than no page
		s.checkedAt = time.Now()
	}
	target, _ := findTarget(s.runner.recorded(), s.address)
	return target.Delivered > max(s.taken, s.noted)
}

func (s *sender) try(timeout time.Duration, batch []notify.Message) error {
	err := s.runner.directory.evaluator.send(s.ctx, timeout, s.address, batch, s.readAt, s.failing)
	if !errors.Is(err, notify.ErrCrowded) {
		s.failing = err != nil
	}
	s.noteProblem(err)
	return err
}

func (s *sender) noteProblem(err error) {
	s.runner.mu.Lock()
	defer s.runner.mu.Unlock()
	s.problem = ""
	if err != nil {
		s.problem = describe(err)
	}
}

var errMuted = errors.New("alerts are muted: --no-mute-alerts ends that")

// send makes one call to a target.
func (e *Evaluator) send(ctx context.Context, timeout time.Duration, to rules.Address, batch []notify.Message, readAt logtypes.Time, isRetry bool) error {
	if e.cfg.Muted {
		return errMuted
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcome := "taken"
	err := e.cfg.Notifier.Send(ctx, to, batch, readAt.Std(), isRetry)
	if err != nil {
		outcome = "failed"
	}
	e.metrics.deliveries.WithLabelValues(to.Type, outcome).Inc()
	return err
}

func (s *sender) lose(changes uint64, why string) {
	if changes > 0 {
		e, id := s.runner.directory.evaluator, s.runner.id
		e.metrics.lost.Add(float64(changes))
		e.logger.Warn("giving up on a rule's changes", "tenant", id.Tenant, "rule", id.Name, "changes", changes, "because", why)
	}
}
