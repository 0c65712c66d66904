package logclient

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/protocol"
)

// A read asks just enough witnesses, at the same time as the sequencer. If they are late it asks the rest, and if that
// proves nothing either, it has the sequencer confirm the read. Only protocol.Assertion.Lacks has a part in safety.

const (
	// Witnesses are late once the assertion has waited for them as long as it took to come, and at least leastLate.
	leastLate = 2 * time.Millisecond
	// The rest get that long again, and at least leastPatience.
	leastPatience = 50 * time.Millisecond
	// A witness that was late is not asked first for shunLateFor, unless the others have been late since.
	shunLateFor = 5 * time.Second
	// Reads that find more than crowdedCalls waiting at their sequencer leave the confirming to it. They would wait for
	// their turn anyway, and witnesses would double the calls of a client that may already be behind.
	crowdedCalls = 32
	// After witnesses have been silent, none is asked for restAfterSilence. Their calls queue with other clients', where a round's go first.
	restAfterSilence = time.Second
)

// An inquiry gathers the testimony for one try of a read. Client.mu guards it.
type inquiry struct {
	read  *call
	began time.Time
	// calls has one for each of the nodes that were asked.
	asked []*node
	calls []*call
	heard []protocol.Testimony
	// asserted is set once the read has its provisional reply, and hedged once all witnesses have been asked.
	asserted, hedged bool
	timer            *time.Timer
}

type proofCounters struct{ prompt, hedged, failed prometheus.Counter }

func newProofCounters(metrics prometheus.Registerer) proofCounters {
	reads := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shardlog_log_client_witnessed_reads_total", Help: "Reads whose freshness followers were asked to bear out, by how that ended.",
	}, []string{"outcome"})
	if metrics != nil {
		_ = metrics.Register(reads) // a second client in one process goes uncounted
	}
	return proofCounters{reads.WithLabelValues("prompt"), reads.WithLabelValues("hedged"), reads.WithLabelValues("failed")}
}

// UseWitnesses has reads take one round trip, and not two. Every log node must speak cluster version 4.
func (c *Client) UseWitnesses() { c.usesWitnesses.Store(true) }

// beginInquiry decides whether a call that is about to go to a node may be answered provisionally.
// The control log's never are: its whole crowd shares each round, and would need a second connection.
func (c *Client) beginInquiry(k *call, sequencer *node) {
	isRead := k.Op == protocol.OpCommitted || k.Op == protocol.OpRead || k.Op == protocol.OpInspect
	k.Provisional = isRead && !k.unproven && k.Shard != logtypes.Control && c.usesWitnesses.Load() &&
		len(sequencer.pending)-sequencer.follows <= crowdedCalls && time.Since(c.witnessesSilentAt) >= restAfterSilence
	if !k.Provisional {
		return
	}
	known, up := c.witnesses[k.Shard], 0
	for _, n := range known {
		if n.mayTestify() {
			up++
		}
	}
	if up < protocol.NeededOf(len(known)) {
		k.Provisional = false
		return
	}
	k.inquiry = &inquiry{read: k, began: time.Now()}
	if !slices.Contains(known, sequencer) {
		c.summon(k.inquiry, protocol.NeededOf(len(known)))
	}
}

func (n *node) mayTestify() bool { return n.listed && !n.down }

// summon asks up to so many more witnesses, and returns how many it has. The caller has the calls sent.
func (c *Client) summon(q *inquiry, count int) (summoned int) {
	for ; summoned < count; summoned++ {
		best := bestWitness(c.witnesses[q.read.Shard], q.asked, q.began)
		if best == nil {
			break
		}
		k := &call{Request: protocol.Request{Op: protocol.OpWitness, Shard: q.read.Shard}, inquiry: q}
		q.asked, q.calls = append(q.asked, best), append(q.calls, k)
		c.assign(k, best)
	}
	return summoned
}

// bestWitness returns nil if none is left to ask.
func bestWitness(known, asked []*node, now time.Time) (best *node) {
	for _, n := range known {
		if n.mayTestify() && !slices.Contains(asked, n) && (best == nil || n.isBetterWitnessThan(best, now)) {
			best = n
		}
	}
	return best
}

// isBetterWitnessThan prefers a node that has not been late, and then one for which a frame is waiting anyway.
func (n *node) isBetterWitnessThan(other *node, now time.Time) bool {
	if n.wasLate(now) || other.wasLate(now) {
		return n.lateAt.Before(other.lateAt)
	}
	return len(n.frames) > len(other.frames)
}

func (n *node) wasLate(now time.Time) bool {
	return !n.lateAt.IsZero() && now.Sub(n.lateAt) < shunLateFor
}

// flush has the calls to the witnesses sent. q may be nil.
func (q *inquiry) flush() {
	if q == nil {
		return
	}
	for _, n := range q.asked {
		if len(n.frames) > 0 {
			n.flush()
		}
	}
}

// endInquiry forgets the calls to a read's witnesses, if it has any.
func (k *call) endInquiry() {
	q := k.inquiry
	if q == nil {
		return
	}
	k.inquiry = nil
	if q.timer != nil {
		q.timer.Stop()
	}
	for _, w := range q.calls {
		if w.at != nil {
			w.at.release(w)
		}
	}
}

func (q *inquiry) isOver() bool { return q.read.inquiry != q }

func (c *Client) onTestimony(k *call, n *node, p *protocol.Reply) {
	if t, ok := protocol.ParseTestimony(p); ok {
		k.inquiry.heard = append(k.inquiry.heard, t)
	} else {
		n.lateAt = time.Now()
	}
	c.weigh(k.inquiry)
}

// onAssertion is called once a read has its provisional reply.
func (c *Client) onAssertion(k *call) {
	q := k.inquiry
	q.asserted = true
	c.noteWitnesses(k.Shard, &k.reply.Assertion)
	c.reached(k.Shard, k.reply.Position) // so that its records are on their way meanwhile
	took := time.Since(q.began)
	if len(q.asked) == 0 { // as a witness is only now asked
		took *= 2
	}
	c.weigh(q)
	if !q.isOver() {
		q.timer = time.AfterFunc(max(took, leastLate), func() { c.onLate(q, took) })
	}
}

func (c *Client) noteWitnesses(shard logtypes.Shard, a *protocol.Assertion) {
	known := c.witnesses[shard]
	if slices.EqualFunc(known, a.Witnesses(), func(n *node, id placement.NodeID) bool { return n.id == id }) {
		return
	}
	known = known[:0]
	for _, id := range a.Witnesses() {
		known = append(known, c.node(id))
	}
	c.witnesses[shard] = known
}

// weigh ends an inquiry, or sees to it that enough witnesses are still to be heard.
func (c *Client) weigh(q *inquiry) {
	if q.isOver() || !q.asserted {
		return
	}
	lacks := q.read.reply.Assertion.Lacks(q.heard)
	if lacks == 0 {
		if q.hedged {
			c.proofs.hedged.Inc()
			q.noteLate()
		} else {
			c.proofs.prompt.Inc()
		}
		c.finish(q.read)
		return
	}
	for _, k := range q.calls {
		if k.at != nil {
			lacks--
		}
	}
	if c.summon(q, lacks) < lacks {
		c.giveUp(q)
	}
	q.flush()
}

// noteLate marks the witnesses that one who was asked later has overtaken.
func (q *inquiry) noteLate() {
	overtaken := false
	for _, k := range slices.Backward(q.calls) {
		if k.at == nil {
			overtaken = true
		} else if overtaken {
			k.at.lateAt = time.Now()
		}
	}
}

func (c *Client) onLate(q *inquiry, assertionTook time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case q.isOver():
	case q.hedged || c.ctx.Err() != nil:
		c.witnessesSilentAt = time.Now()
		c.giveUp(q)
	default:
		q.hedged = true
		c.summon(q, len(c.witnesses[q.read.Shard]))
		q.flush()
		q.timer.Reset(max(assertionTook, leastPatience))
	}
}

// giveUp drops the provisional reply, and asks for one that the sequencer has confirmed.
func (c *Client) giveUp(q *inquiry) {
	c.proofs.failed.Inc()
	q.read.unproven, q.read.reply = true, protocol.Reply{}
	c.dispatch(q.read)
}
