package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// A ballot is a bid to be the sequencer, or the poll that comes before one.
type ballot struct {
	poll uint64 // the poll's serial, or zero for a bid
	yes  voters
}

// strike removes p's support.
func (b *ballot) strike(p *peer) {
	b.yes = slices.DeleteFunc(b.yes, func(q *peer) bool { return q == p })
}

// tally adds p's support and reports whether that makes a majority.
func (b *ballot) tally(p *peer, v voters) bool {
	if !b.yes.has(p) {
		b.yes = append(b.yes, p)
	}
	return v.count(b.yes.has) >= v.majority()
}

// bidDelay lets the log's favourite among the live replicas go first, so that
// votes are rarely split and sequencers end up evenly spread.
func (r *replica) bidDelay() Ticks {
	own := placement.Score(r.shard, r.node.self.id)
	ahead := r.latest.voters.count(func(p *peer) bool { return p.alive && placement.Score(r.shard, p.id) > own })
	return Ticks(ahead) * staggerBy
}

func (r *replica) mayBid() bool {
	self := r.node.self
	return r.standing == good && r.halted == nil && !r.outvoted && !r.holey() && self.health&stalled == 0 &&
		r.latest.voters.has(self) && r.latest.voters.majorityAlive()
}

func (r *replica) poll() {
	r.node.rounds++
	r.ballot = &ballot{poll: r.node.rounds}
	r.canvass(message{kind: msgPoll, serial: r.ballot.poll})
	if r.ballot.tally(r.node.self, r.latest.voters) {
		r.bid()
	}
}

func (r *replica) bid() {
	r.raiseEpoch(r.epoch + 1)
	r.vote, r.ballot = r.node.self.id, &ballot{}
	r.writeVote()
	r.snooze(r.backoff() + staggerBy) // two fsyncs are on the way
	r.canvass(message{kind: msgBid})
	if r.ballot.tally(r.node.self, r.latest.voters) {
		r.node.soleBids = append(r.node.soleBids, soleBid{r, r.ballot, r.ticket})
	}
}

// A soleBid is that of a log's only voter. It is won once its vote is durable, or a
// power cut could free that vote for another. Other bids are not even sent before that.
type soleBid struct {
	replica *replica
	ballot  *ballot
	ticket  wal.Ticket
}

func (n *Node) settleSoleBids() {
	n.soleBids = slices.DeleteFunc(n.soleBids, func(b soleBid) bool {
		durable := b.ticket <= n.wal.Synced()
		if r := b.replica; durable && r.ballot == b.ballot && n.replicas[r.slot] == r && r.mayBid() {
			r.lead()
		}
		return durable
	})
}

func (r *replica) canvass(m message) {
	last := r.last()
	m.lastEpoch, m.pos = last.epoch, last.pos
	for _, p := range r.latest.voters {
		if p != r.node.self {
			r.sendSynced(p, m)
		}
	}
}

// wouldVoteFor reports whether a log that ends at last holds all that this
// replica has acknowledged, in this run or in any that it has forgotten.
func (r *replica) wouldVoteFor(last mark) bool {
	return r.standing != unproven && !last.before(r.last()) && (r.standing == good || !last.before(r.bar))
}

// onSearchBy handles the news that p knows of no sequencer.
func (r *replica) onSearchBy(p *peer, m *message) {
	if r.seq != nil {
		r.seq.greet(p)
	} else if m.epoch >= r.epoch {
		r.forgetLeader(p)
	}
}

func (r *replica) onPoll(from *peer, m *message) {
	r.onSearchBy(from, m)
	yes := !r.hasLeader() && m.epoch >= r.epoch && r.node.self.health&stalled == 0 && r.wouldVoteFor(m.last())
	if yes {
		r.snooze(max(r.due-r.node.now, r.backoff()))
	}
	r.send(from, message{kind: msgPolled, serial: m.serial, flags: flagIf(yes, flagYes)})
}

func (r *replica) onPolled(from *peer, m *message) {
	if r.ballot == nil || r.ballot.poll == 0 || r.ballot.poll != m.serial {
		return
	}
	if m.epoch > r.epoch {
		r.raiseEpoch(m.epoch)
	} else if m.has(flagYes) && r.ballot.tally(from, r.latest.voters) && !r.hasLeader() {
		r.bid()
	}
}

func (r *replica) onBid(from *peer, m *message) {
	if r.vote != 0 && r.vote != from.id || !r.wouldVoteFor(m.last()) {
		return
	}
	r.vote = from.id
	r.writeVote()
	r.snooze(r.backoff() + staggerBy + r.bidDelay())
	r.sendSynced(from, message{kind: msgVote, flags: flagYes})
}

func (r *replica) onVote(from *peer, m *message) {
	if r.ballot != nil && r.ballot.poll == 0 && m.has(flagYes) && r.ballot.tally(from, r.latest.voters) {
		r.lead()
	}
}
