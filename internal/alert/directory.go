package alert

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/place"
	"github.com/lanternwatch/shardlog/internal/rules"
	"github.com/lanternwatch/shardlog/internal/shard"
)

const (
	// decisionLasts is how long after a round of heartbeats began its outcome is acted on.
	decisionLasts = 5 * time.Second
	// A node that takes a shard over starts its rules this far apart, within maxStartSpread.
	startGap       = 2 * time.Millisecond
	maxStartSpread = 5 * time.Second
)

// directory is one directory shard, as a query node follows it. While another
// node evaluates the rules, it only reads them.
type directory struct {
	evaluator *Evaluator
	shard     logtypes.Shard
	ctx       context.Context
	stop      context.CancelFunc
	wake      chan struct{}
	// polling is held while the shard is read, so that readings are taken in in order.
	polling chan struct{}
	// purging has the dropped tenants for which purge is at work.
	purging sync.Map

	mu         sync.Mutex
	count      uint64
	last       reading
	unreadable bool
	// readableSince is when unreadable was last cleared, if it was ever set.
	readableSince time.Time
	// stalled is set while this node's evaluations don't finish: see stall.go.
	stalled bool
	// hasNews says that last has changed since it was saved: see contacts.go.
	hasNews bool
	// standby is set while a node above is willing. willingAt is when one last said so.
	standby   bool
	willingAt time.Time
	// decided is when the last round of heartbeats began.
	decided time.Time
	// isolated is when this node last had neither the log nor enough peers, unless it has heard them all since.
	isolated time.Time
	// wasCutOff says that it was cutOff meanwhile. A cut that refuses connections looks like the others' death.
	wasCutOff bool
	// unreadableToAll is set while every ranked node says that it cannot read the shard.
	unreadableToAll bool
	// cutOff is set unless most of the ranked nodes, this one included, answer or are known to be dead.
	cutOff bool
	// evaluated is the last time at which this node evaluated the rules and could read the
	// shard. covered is the same for the other nodes and for this node's earlier terms.
	evaluated, covered time.Time
	// coveredAt is the later of those by the log's clock, which outlasts a restart: see coverage.go.
	coveredAt logtypes.Time
	// unanswered has the rules that were failing at coveredAt, for which none of those times holds.
	unanswered unanswered
	uptime     uptime
	// term is nil unless this node evaluates the rules.
	term *term
}

// term is an unbroken stretch in which a node evaluates a shard's rules.
type term struct {
	ctx context.Context
	end context.CancelFunc
	// through is the position up to which runners reflect the shard.
	through logtypes.Position
	runners map[rules.ID]*runner
}

func newDirectory(e *Evaluator, s logtypes.Shard) *directory {
	d := &directory{evaluator: e, shard: s, wake: make(chan struct{}, 1), polling: make(chan struct{}, 1)}
	saved := e.coverageAtStart[s]
	d.coveredAt, d.unanswered, d.uptime = saved.At, saved.Unanswered, saved.Uptime
	d.ctx, d.stop = context.WithCancel(e.ctx)
	return d
}

func (d *directory) hasRules() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.count > 0
}

func (d *directory) hasTerm() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.term != nil
}

func (d *directory) heartbeat() heartbeat {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.count == 0 && !d.unreadable {
		signal(d.wake) // the caller has seen rules here
	}
	decides := d.decided.IsZero() || time.Since(d.decided) < decisionLasts
	h := heartbeat{
		Willing:    decides && !d.standby && !d.unreadable && !d.yields(),
		Unreadable: d.unreadable, Blind: d.count == 0, CoveredAt: d.coveredAt, Unanswered: d.unanswered, Uptime: d.uptime,
	}
	if !d.evaluated.IsZero() {
		h.EvaluatedAgo = new(time.Since(d.evaluated))
	}
	return h
}

// decide takes in a round of heartbeats, and starts or ends this node's term.
func (d *directory) decide(began time.Time, replies map[string]*peerReply) {
	above, below, _ := d.evaluator.rankOf(d.shard)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.decided.IsZero() {
		d.willingAt = began // give the nodes above the benefit of the doubt
	}
	d.checkStall()
	d.decided, d.standby, d.unreadableToAll = began, false, d.unreadable
	var silent, unheard []*place.Node
	speaks := d.unreadable
	for i, node := range slices.Concat(above, below) {
		reply := replies[node.Name]
		if reply == nil {
			reply = &peerReply{} // the members changed during the round
		}
		h, follows := reply.shards[d.shard]
		speaks = speaks && (i >= len(above) || !follows || h.Blind)
		d.unreadableToAll = d.unreadableToAll && h.Unreadable
		slow := reply.shards == nil && !reply.dead
		if reply.shards == nil {
			unheard = append(unheard, node)
		}
		if reply.shards == nil && !reply.refused {
			silent = append(silent, node)
		}
		switch {
		case i >= len(above):
			d.standby = d.standby || h.Willing && d.yields()
		case h.Willing:
			d.standby, d.willingAt = true, time.Now()
		case slow && time.Since(d.willingAt) < silentAfter:
			d.standby = true
		}
	}
	for _, reply := range replies { // stand-ins' too
		h := reply.shards[d.shard]
		if h.EvaluatedAgo != nil {
			d.covered = later(d.covered, began.Add(-*h.EvaluatedAgo))
		}
		if h.CoveredAt > d.coveredAt {
			d.coveredAt, d.unanswered = h.CoveredAt, h.Unanswered
		}
		d.uptime = d.uptime.merged(h.Uptime)
	}
	d.updateUptime()
	d.updateStalls()
	ranked := d.evaluator.cfg.Peers.rank(d.shard)
	d.cutOff = seemsCutOff(ranked, silent)
	if d.unreadable && seemsCutOff(ranked, unheard) {
		d.isolated, d.wasCutOff = time.Now(), d.cutOff
	} else if len(unheard) == 0 || d.wasCutOff && len(silent) == 0 {
		d.isolated = time.Time{}
	}
	switch {
	case d.standby:
		d.endTerm()
	case d.term == nil && d.ctx.Err() == nil:
		d.term = &term{runners: map[rules.ID]*runner{}}
		d.term.ctx, d.term.end = context.WithCancel(d.ctx)
		if !d.evaluator.isWatchdog() {
			go d.eraseLabels(d.term)
		}
		signal(d.wake)
	}
	// While no node can read the shard, each has a term. The first that knows the rules runs them, and so gives notice.
	if speaks && d.term != nil && len(d.term.runners) < len(d.last.rules) {
		spread := d.startSpread()
		for _, rule := range d.last.rules {
			d.install(rule, spread)
		}
	}
}

// isUncovered reports whether no node is known to have evaluated the rules lately.
func (d *directory) isUncovered() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(later(d.covered, d.evaluated)) > silentAfter
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// endTerm needs d.mu.
func (d *directory) endTerm() {
	if d.term == nil {
		return
	}
	d.term.end()
	for _, r := range d.term.runners {
		r.stop()
	}
	d.term, d.covered = nil, later(d.covered, d.evaluated)
}

// peerStatus is what a directory knows of the other evaluators.
type peerStatus struct {
	// current is false after this node was paused, until it has heard from the others
	// again. Acting before that would be safe, but could call a rule unknown that another
	// node has evaluated all along.
	current         bool
	covered         time.Time
	unanswered      unanswered
	unreadableToAll bool
	cutOff          bool
	// isolated says that other nodes may have evaluated the rules, and have yet to say so.
	isolated bool
}

func (d *directory) peerStatus() peerStatus {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.peerStatusLocked()
}

func (d *directory) peerStatusLocked() peerStatus {
	isolated := time.Since(d.isolated) < rejoinGrace
	return peerStatus{time.Since(d.decided) < decisionLasts, d.covered, d.unanswered, d.unreadableToAll, d.cutOff || isolated && d.wasCutOff, isolated}
}

// poll brings the directory up to date with everything that was committed before the call.
func (d *directory) poll(ctx context.Context) error {
	select {
	case d.polling <- struct{}{}:
		defer func() { <-d.polling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for more := true; more; {
		var err error
		more, err = d.pollPage(ctx)
		if err != nil {
			if ctx.Err() == nil {
				d.noteUnreadable()
			}
			return err
		}
	}
	return nil
}

func (d *directory) noteUnreadable() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unreadable = true
}

func (d *directory) pollPage(ctx context.Context) (more bool, err error) {
	e := d.evaluator
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	d.mu.Lock()
	term := d.term
	q := rules.AskRules{After: d.last.through}
	if term != nil {
		q.After = term.through
	}
	d.mu.Unlock()

	began := time.Now()
	stuck := time.AfterFunc(pollTimeout, d.noteUnreadable) // a call that is stuck may not return at its deadline
	position, err := shard.AskRules(ctx, e.cfg.Log, d.shard, &q)
	if err == nil && term != nil && q.Count > 0 {
		_, err = e.clock.Now(ctx) // no rule's timers start by a guess
	}
	stuck.Stop()
	if err != nil {
		return false, err
	}
	for i := range q.Rules {
		q.Rules[i].NoteRollback(position) // so that it shows what its targets may not know, as its next record will
	}
	for _, tenant := range q.Tenants {
		if e.cfg.View.Dropped(tenant) {
			go d.purge(tenant)
		}
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	if d.count == 0 && q.Count > 0 {
		signal(e.decideNow)
	}
	if d.unreadable {
		d.readableSince = time.Now()
	}
	d.count, d.unreadable = q.Count, false
	d.hasNews = d.hasNews || q.After == 0 || len(q.Rules)+len(q.Remaining)+len(q.Silences) > 0 || !slices.Equal(q.Tenants, d.last.tenants)
	for _, id := range d.last.add(&q, position) {
		if d.term != nil && d.term.runners[id] != nil {
			d.term.runners[id].stop()
			delete(d.term.runners, id)
		}
	}
	if d.count == 0 {
		d.endTerm()
		d.standby, d.decided = false, time.Time{}
	}
	if term == nil || term != d.term {
		return q.More, nil
	}
	if d.covered.IsZero() && d.evaluated.IsZero() && d.coveredAt != 0 {
		d.covered = e.clock.monotonic(d.coveredAt) // No running node has evaluated these rules.
	}
	d.takeIn(&q)
	// An isolated node's failures would pass for later news than its stand-in's answers.
	if peers := d.peerStatusLocked(); peers.current && !peers.isolated {
		d.evaluated, d.coveredAt, d.unanswered = began, e.clock.now(), d.listUnanswered(q.More)
	}
	return q.More, nil
}

// takeIn starts and updates runners. It needs d.mu.
func (d *directory) takeIn(q *rules.AskRules) {
	if len(q.Silences) > 0 {
		for id, r := range d.term.runners {
			if silences, changed := q.Silences[id.Tenant]; changed {
				r.setSilences(silences)
			}
		}
	}
	spread := d.startSpread()
	for _, rule := range q.Rules {
		d.install(d.last.rules[rule.ID], spread)
	}
	d.term.through = d.last.through
}

// startSpread needs d.mu.
func (d *directory) startSpread() time.Duration {
	unstarted := max(int(d.count)-len(d.term.runners), 1)
	return min(time.Duration(unstarted)*startGap, maxStartSpread)
}

// install needs d.mu.
func (d *directory) install(rule *rules.Rule, spread time.Duration) {
	if r := d.term.runners[rule.ID]; r != nil {
		r.install(rule)
		return
	}
	r := newRunner(d.term.ctx, d, rule.ID)
	d.term.runners[rule.ID], r.silences = r, d.last.silences[rule.ID.Tenant]
	r.start(rule, d.peerStatusLocked(), rand.N(spread))
}

var errNotEvaluating = errors.New("this node does not evaluate the tenant's rules")

// currentRunners returns a rule's runner, or those of all its tenant's rules if the name
// is empty, as of a fresh reading of the shard.
func (d *directory) currentRunners(ctx context.Context, wanted rules.ID) ([]*runner, error) {
	d.mu.Lock()
	term := d.term
	d.mu.Unlock()
	if term == nil {
		signal(d.wake)
		return nil, errNotEvaluating
	}
	if err := d.poll(ctx); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if term != d.term {
		return nil, errNotEvaluating
	}
	if r := term.runners[wanted]; r != nil {
		return []*runner{r}, nil
	}
	var runners []*runner
	for id, r := range term.runners {
		if id.Tenant == wanted.Tenant && wanted.Name == "" {
			runners = append(runners, r)
		}
	}
	return runners, nil
}
