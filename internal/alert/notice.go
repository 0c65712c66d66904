package alert

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// cutOffGrace is how much longer a node waits with a notice if it hears too few of the others.
// It can't tell their loss from being cut off itself, and in that case they evaluate the rule.
const cutOffGrace = time.Minute

// rejoinGrace is how long such a node goes on waiting once the log is back, for their word that the rule was evaluated.
const rejoinGrace = 10 * time.Second

// noticeEndsAfter is how long the log must be readable before a notice that it does not bear out is ended.
// By then an evaluator has recorded any gap.
const noticeEndsAfter = rejoinGrace + 5*time.Second

// seemsCutOff reports whether half of a shard's nodes are silent, or all that are outside one zone.
func seemsCutOff(nodes, silent []*place.Node) bool {
	zones, heard := map[string]bool{}, map[string]bool{}
	for _, n := range nodes {
		zones[n.Zone] = true
		if !slices.Contains(silent, n) {
			heard[n.Zone] = true
		}
	}
	return len(silent) > 0 && 2*len(silent) >= len(nodes) || len(zones) > 1 && len(heard) == 1
}

// notice tells a rule's targets that it is unknown, while its log won't record that.
// Once one has been sent, the rule is unknown until the log has, unless another node turns out to have evaluated it.
type notice struct {
	reason error
	stop   context.CancelFunc
	// sent is guarded by the runner's lock.
	sent bool
}

// giveNotice sends what a record would have said, unless that is under way or silenced, or the rule has changed.
func (r *runner) giveNotice(rule *rules.Rule, record *rules.Evaluation, reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	isSilenced := r.silencesInForce().Until(r.id.Name, record.Labels) > record.Now
	if r.notice != nil || !r.unrecorded || isSilenced || r.directory.evaluator.isWatchdog() {
		return
	}
	ctx, stop := context.WithCancel(r.ctx)
	r.notice = &notice{reason: reason, stop: stop}
	for _, target := range rule.Targets {
		if !target.Removed {
			go r.sendNotice(ctx, r.notice, target.Address, rule, record)
		}
	}
}

// sendNotice tries a target until it takes the message, and renews an Alertmanager's lease until ctx ends.
// Then it sees to the end of that.
func (r *runner) sendNotice(ctx context.Context, n *notice, to rules.Address, rule *rules.Rule, record *rules.Evaluation) {
	peers, held := r.directory.peerStatus(), false
	for began := time.Now(); peers.cutOff && time.Since(began) < cutOffGrace; peers, held = r.directory.peerStatus(), true {
		if !beat.Sleep(ctx, heartbeatEvery) {
			return
		}
	}
	r.mu.Lock()
	if held && r.notice == n && r.schedule != nil && r.gap(r.schedule, peers) == nil {
		r.setUnrecorded(false) // which ends ctx
	}
	n.sent = true
	r.mu.Unlock()
	e, message := r.directory.evaluator, notify.Notice(rule, record)
	var ended func()
	var toldAt logtypes.Time
	var err error
	for wait := minBackoff; ctx.Err() == nil; wait = min(2*wait, repeatEvery) {
		if toldAt == 0 {
			ended = e.keepOpen(openNotice{to, r.id, rule.TenantName, record.Labels, record.Now, e.clock.now().Add(diskWait), record.Outage, rule.Seq})
			e.awaitNoticesSaved(ctx)
			if ctx.Err() != nil {
				ended()
				return
			}
		}
		err = e.send(ctx, maxTryTimeout, to, []notify.Message{message}, e.clock.now(), err != nil)
		if notify.MayHaveTaken(err) {
			toldAt = e.clock.now()
		} else if toldAt == 0 {
			ended()
		}
		if err == nil && to.Type != notify.Alertmanager {
			<-ctx.Done()
		}
		beat.Sleep(ctx, max(wait, notify.RetryAfter(to, err)))
	}
	if toldAt != 0 {
		r.endNotice(to, message, toldAt, rule.Seq)
		ended()
	}
}

// endNotice returns once an address is sure to get the end of a notice: from the log, or else from here.
func (r *runner) endNotice(to rules.Address, notice notify.Message, toldAt logtypes.Time, after uint64) {
	e := r.directory.evaluator
	var end []notify.Message
	for readableSince, wait := time.Now(), pollEvery; keepsCorrecting(to, readableSince) && beat.Sleep(e.ctx, wait); {
		q := rules.AskRule{ID: r.id, After: after, Limit: changesPerRead}
		if r.read(e.ctx, &q) != nil {
			readableSince = time.Now()
			continue
		}
		if target, listed := findTarget(q.Rule, to); listed {
			bringsEnd := func(m notify.Message) bool {
				isToEnd := !m.IsEnd() && (m.Seq == q.Rule.Seq || m.IsOfPresentOutage())
				return m.Subject(to.Type) == notice.Subject(to.Type) && m.IsFor(target) && (isToEnd || m.IsEnd() && m.Happened() > toldAt)
			}
			if slices.ContainsFunc(notify.Messages(q.Rule, q.Changes), bringsEnd) {
				return
			}
			after = max(after, q.Rule.Seq-min(q.Rule.Seq, 1))
		}
		if time.Since(readableSince) < noticeEndsAfter {
			continue
		}
		if end == nil {
			end = append(end, notice.End(e.clock.now()))
		}
		err := e.send(e.ctx, maxTryTimeout, to, end, e.clock.now(), true)
		if err == nil {
			r.correct(to, notify.Beliefs{notice.Subject(to.Type): end[0]}) // the rule may have become unknown just now
			return
		}
		wait = max(min(2*wait, maxBackoff), notify.RetryAfter(to, err))
	}
}
