package core

import (
	"github.com/lanternwatch/shardlog/internal/order"
	"github.com/lanternwatch/shardlog/internal/wire"
)

// follow handles a message that only the sequencer of this epoch sends.
func (r *replica) follow(leader *peer, m *message) {
	r.leader, r.ballot = leader, nil
	if !leader.alive || r.standing == unproven && !r.timerSet {
		r.wake(retryAfter)
	}
	switch m.kind {
	case msgAppend:
		r.onAppend(m)
	case msgConfirm:
		// No fsync is needed: this says only that no later epoch had been promised.
		if r.standing != unproven {
			r.send(leader, message{kind: msgConfirmed, serial: m.serial})
		}
	case msgHistory:
		r.onHistory(m)
	case msgState:
		r.onState(m)
	case msgTakeOver:
		if r.mayBid() {
			r.bid()
		} else {
			r.forgetLeader(leader)
		}
	}
}

// onAppend takes entries that continue what is known to match the leader's
// log. Committed entries always do, so no epoch of a previous entry is needed.
func (r *replica) onAppend(m *message) {
	n := r.node
	in := wire.NewReader(m.body)
	n.entries = readEntries(n.entries[:0], in)
	defer clear(n.entries)
	if in.Done() != nil || r.halted != nil || m.serial < r.attempt {
		return
	}
	r.attempt, r.matched = m.serial, max(r.matched, r.commit.pos)
	if r.hollow || m.pos > r.matched {
		r.ack(false)
		return
	}
	known := r.merge(m.pos, n.entries)
	r.matched = max(r.matched, m.pos+order.Position(len(n.entries)))
	commit := max(r.commit.pos, min(m.commit, r.matched))
	if known < len(n.entries) {
		r.writeEntries(m.pos+order.Position(known), commit, n.entries[known:])
	}
	r.applyThrough(commit, nil)
	r.compareVerdicts(m)
	r.tidy()
	r.checkBar()
	r.ack(true)
}

// ack tells the leader where this replica stands.
func (r *replica) ack(accepted bool) {
	r.sendSynced(r.leader, message{
		kind: msgAck, flags: r.flags() | r.opinion | flagIf(accepted, flagYes), serial: r.attempt,
		pos: max(r.matched, r.commit.pos), commit: r.commit.pos,
	})
}

// onRetire gives up a replica that is no longer wanted. What stays behind is a
// pointer to the new members, for a peer whose disk predates them.
func (r *replica) onRetire(m *message) {
	in := wire.NewReader(m.body)
	members := r.node.readMembership(in)
	// An entry that brought this replica back would come after all that the sender had.
	// That entry may still be on its way, if the sender has since made it a learner.
	stale := mark{m.epoch, m.pos}.before(r.last()) || m.epoch == r.epoch && m.serial < r.attempt
	if in.Done() != nil || stale || r.members.newerThan(members) || members.voters.has(r.node.self) {
		return
	}
	r.raiseEpoch(m.epoch)
	r.reset(state{members: members}, nil, 0, nil)
	r.hollow, r.damaged, r.standing = true, true, unproven
	r.round, r.ballot, r.leader, r.incoming, r.matched = nil, nil, nil, nil, 0
	r.checkpoint()
}
