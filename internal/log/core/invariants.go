package core

import (
	"fmt"
	"slices"
)

// CheckInvariants returns the first invariant that a replica or a sequencer breaks. They hold
// between any two calls on the node. The check reads every entry in memory, so it is for tests.
//
// The simulator also checks what no single node can see: that an epoch has one sequencer, that
// all replicas apply the same entry at each position, and that no reply goes back in time.
func (n *Node) CheckInvariants() error {
	var cached, uncommitted, learners int
	for _, r := range n.replicas {
		if r == nil {
			continue
		}
		broken := r.brokenState()
		if broken == "" {
			broken = r.brokenEntries()
		}
		if broken != "" {
			return fmt.Errorf("%s breaks the invariant that %s", logName(r.shard), broken)
		}
		cached, uncommitted = cached+r.cachedBytes, uncommitted+r.uncommittedBytes
		if r.seq != nil && r.seq.learner != nil {
			learners++
		}
	}
	if cached != n.cachedBytes || uncommitted != n.uncommittedBytes || learners != n.learners {
		return fmt.Errorf("the node's totals are not the sums over its %d logs", len(n.replicas))
	}
	return nil
}

// assertInvariants checks one replica's state at each tick, in production too. So do the sweep and a rewrite.
func (n *Node) assertInvariants() { n.stopIfBroken(n.replicas[int(n.now)%len(n.replicas)]) }

// stopIfBroken reports whether it has stopped the replica, which may be nil. See reload.go.
func (n *Node) stopIfBroken(r *replica) bool {
	if r == nil || r.stop != nil {
		return false
	}
	broken := r.brokenState()
	if broken != "" {
		n.stopReplica(r, broken)
	}
	return broken != ""
}

// brokenState checks what takes no pass over the entries.
func (r *replica) brokenState() string {
	switch {
	case r.commit.pos < r.base || r.commit.pos > r.end():
		return "every entry above the commit point is in memory"
	case r.trimmed > r.commit.pos:
		return "only committed entries are trimmed"
	case r.upheld > r.commit.pos:
		return "clients are shown only committed entries"
	case r.last().epoch > r.epoch:
		return "no entry is from a later epoch than the replica's"
	case !r.uninitialized && r.members.pos > r.commit.pos || r.latest.pos < r.members.pos:
		return "members are committed, and latest is no older"
	case r.uninitialized && (!r.damaged || r.end() > 0 || r.recoveryState == recovered):
		return "an uninitialized replica has no entries, knows that it is damaged, and does not count"
	case r.damaged && r.recoveryState == recovered:
		return "a replica that knows that it has lost data does not count"
	case r.election != nil && r.recoveryState != recovered:
		return "only a recovered replica campaigns"
	case r.election != nil && r.election.preVote == 0 && r.vote != r.node.self.id:
		return "a candidate has voted for itself"
	case r.frozen != nil && (r.node.space.rewrite == nil || r.node.space.rewrite.slot != r.slot):
		return "only the replica that is being rewritten is frozen"
	case r.givenUp && (r.seq != nil || r.leader != nil || r.election != nil):
		return "a replica that was given up takes no part"
	case r.pledge != nil && r.leader != nil && r.leader != r.pledge.holder:
		return "a pledged replica follows nobody but the holder"
	case r.seq != nil:
		return r.seq.brokenRole()
	}
	return ""
}

func (r *replica) brokenEntries() string {
	for i, c := range r.chunks {
		next := r.base
		if i+1 < len(r.chunks) {
			next = r.chunks[i+1].after
		}
		if c.through != next {
			return "the chunks and the tail follow one another without a gap"
		}
	}
	bytes := 0
	for i := range r.tail {
		bytes += r.tail[i].bytes()
		if i > 0 && (r.tail[i].epoch < r.tail[i-1].epoch || r.tail[i].time < r.tail[i-1].time) {
			return "epochs and stamps never fall along the log"
		}
	}
	if bytes != r.cachedBytes+r.uncommittedBytes {
		return "the entries in memory are accounted for"
	}
	if r.seq != nil {
		return r.seq.brokenChanges()
	}
	return ""
}

func (s *sequencer) brokenRole() string {
	self := s.node.self
	switch {
	case s.recoveryState != recovered || s.vote != self.id || s.leader != nil || s.election != nil:
		return "a sequencer has recovered, has voted for itself, and follows nobody"
	case !s.latest.voters.has(self):
		return "a sequencer is a voter"
	case s.last().epoch != s.epoch:
		return "a sequencer's log ends in its own epoch"
	case s.synced > s.written || s.written > s.end():
		return "a sequencer's entries are appended, then written, then synced"
	case s.transferee != nil && (s.transferee == s.learner || !slices.Contains(s.followers, s.transferee)):
		return "leadership is transferred only to a voter"
	case len(s.proposals) > 0 && s.proposals[0].pos <= s.commit.pos:
		return "an append has its reply as soon as it commits"
	}
	for _, p := range s.latest.voters {
		if p != self && (s.follower(p) == nil || s.follower(p) == s.learner) {
			return "every other voter is a follower, and no learner"
		}
	}
	for _, f := range s.followers {
		switch {
		case f != s.learner && !s.latest.voters.has(f.peer):
			return "every follower but the learner is a voter"
		case f.match > s.written:
			return "a follower matches only entries that the sequencer has written"
		}
	}
	return ""
}

func (s *sequencer) brokenChanges() string {
	changes := 0
	for pos := s.commit.pos + 1; pos <= s.end(); pos++ {
		if e := s.at(pos); e.kind == entryMembers && e.epoch == s.epoch {
			changes++
		}
	}
	if changes > 1 || changes == 1 && !s.sealed() {
		return "voters change one at a time, and only once the epoch's seal is committed"
	}
	return ""
}
