package alert

import (
	"context"
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/alert/notify"
	"github.com/lanternwatch/shardlog/internal/base/beat"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
)

// cutOffGrace is how much longer a node waits with a notice if it hears too few of the others.
// It can't tell their loss from being cut off itself, and in that case they evaluate the rule.
const cutOffGrace = time.Minute

// rejoinGrace is how long such a node goes on waiting once the log is back, for their word that the rule was evaluated.
const rejoinGrace = 10 * time.Second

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
// Once one has been sent, the rule is unknown until the log has, so that "known" follows.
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
	if r.notice != nil || !r.unrecorded || r.silences.Until(r.id.Name, record.Labels) > record.Now {
		return
	}
	ctx, stop := context.WithCancel(r.ctx)
	r.notice = &notice{reason: reason, stop: stop}
	for _, target := range rule.Targets {
		if !target.Removed {
			go r.sendNotice(ctx, r.notice, target.Address, notify.Notice(rule, record))
		}
	}
}

// sendNotice tries a target until it takes the message, and renews an Alertmanager's lease until ctx ends.
func (r *runner) sendNotice(ctx context.Context, n *notice, to rules.Address, message notify.Message) {
	peers, held := r.directory.peerStatus(), false
	for began := time.Now(); (peers.cutOff || peers.isolated) && time.Since(began) < cutOffGrace; peers, held = r.directory.peerStatus(), true {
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
	e := r.directory.evaluator
	for wait := minBackoff; ctx.Err() == nil; wait = min(2*wait, repeatEvery) {
		err := e.send(ctx, maxTryTimeout, to, []notify.Message{message}, e.clock.now())
		if err == nil && to.Type != notify.Alertmanager {
			return
		}
		beat.Sleep(ctx, max(wait, notify.RetryAfter(to, err)))
	}
}
