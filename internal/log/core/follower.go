package core

import (
	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// follow handles a message that only the sequencer of this epoch sends.
func (r *replica) follow(leader *peer, m *message) {
	r.leader, r.election, r.candidacy = leader, nil, candidacy{}
	if !r.hasLeader() || r.recoveryState == recovering && !r.timerSet {
		r.wake(retryAfter)
	}
	switch m.kind {
	case msgAppend:
		r.onAppend(m)
	case msgConfirm:
		// No fsync is needed: this says only that no later epoch had been promised. A recovering replica can't know that.
		if r.recoveryState != recovering {
			r.send(leader, message{kind: msgConfirmed, serial: m.serial})
		}
	case msgSnapshotEntries:
		r.onSnapshotEntries(m)
	case msgSnapshotState:
		r.onSnapshotState(m)
	case msgTrimmed:
		r.onTrimmed(m)
	case msgTimeoutNow:
		if r.mayCampaign() {
			r.campaign()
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
	if r.uninitialized || m.pos > r.matched {
		r.ack(false)
		return
	}
	if len(n.entries) > 0 && !n.admitBytes(len(m.body)) {
		r.ack(false)
		return
	}
	known := r.merge(m.pos, n.entries)
	r.matched = max(r.matched, m.pos+logtypes.Position(len(n.entries)))
	commit := max(r.commit.pos, min(m.commit, r.matched))
	if known < len(n.entries) {
		r.writeEntries(m.pos+logtypes.Position(known), commit, n.entries[known:])
	}
	r.applyThrough(commit, nil)
	r.compareVerdicts(m)
	r.tidy()
	r.checkCaughtUp()
	r.ack(true)
}

// ack tells the leader where this replica stands.
func (r *replica) ack(accepted bool) {
	r.sendSynced(r.leader, message{
		kind: msgAck, flags: r.flags() | r.agreement | flagIf(accepted, flagYes), serial: r.attempt,
		pos: max(r.matched, r.commit.pos), commit: r.commit.pos,
	})
}

// onRetire gives up a replica that is no longer wanted. What stays behind is a
// pointer to the new members, for a peer whose disk predates them.
func (r *replica) onRetire(m *message) {
	in := wire.NewReader(m.body)
	members := r.node.readMembership(in)
	// The message may be late, and the replica may have been added again since. The entry that added it
	// would be later than the end of the sender's log. If that entry has not come yet, the sender has
	// at least begun a later attempt to feed this replica as a learner. Either way the data must stay.
	stale := entryID{m.epoch, m.pos}.before(r.last()) || m.epoch == r.epoch && m.serial < r.attempt
	if in.Done() != nil || stale || r.members.newerThan(members) || members.voters.has(r.node.self) {
		return
	}
	r.raiseEpoch(m.epoch)
	r.becomeUninitialized(state{members: members, origin: r.origin})
}

// becomeUninitialized drops the replica's copy of the log. The state says only where the log is.
func (r *replica) becomeUninitialized(pointer state) {
	r.scheduleErasureOfAll()
	r.reset(pointer, nil, 0, nil)
	r.uninitialized, r.damaged, r.recoveryState = true, true, recovering
	r.round, r.election, r.leader, r.incoming, r.matched = nil, nil, nil, nil, 0
	r.checkpoint()
}
