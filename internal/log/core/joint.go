package core

import "slices"

// While one voter replaces another on its host or in its zone, the two may be lost together, and they
// are too many to spare. So that step is a joint configuration, as in Raft: a quorum is a majority of the voters
// before it that is also one of those after it. That comes to a majority of all, or else of those that stay.
//
// Its quorums meet those of only three other configurations: without the one that leaves, without the
// newcomer, and the same voters by plain majority. Any other change goes through the last of these.

// isQuorum reports whether the voters that match can decide for the log.
func (m membership) isQuorum(matches func(*peer) bool) bool {
	return m.voters.count(matches) >= m.voters.majority() || m.staying.count(matches) >= m.staying.majority()
}

func (m membership) isJoint() bool { return len(m.staying) > 0 }

// pair returns the two of which one replaces the other.
func (m membership) pair() voters { return slices.DeleteFunc(slices.Clone(m.voters), m.staying.has) }

func (m membership) quorumAlive() bool { return m.isQuorum(func(p *peer) bool { return p.alive }) }

// agreedByQuorum returns the highest value that a quorum has reached.
func agreedByQuorum[T ~int64 | ~uint64](m membership, reached func(*peer) T) T {
	if m.isJoint() {
		return max(agreed(m.voters, reached), agreed(m.staying, reached))
	}
	return agreed(m.voters, reached)
}

// withVoter returns the configuration in which p has joined. It comes last.
func (s *sequencer) withVoter(p *peer) membership {
	cfg, v := &s.node.cfg, s.latest.voters
	m := membership{voters: append(slices.Clone(v), p)}
	if leaving := s.replacedBy(p); leaving != nil && len(v) == cfg.Cluster.Replicas {
		m.staying = v.without(leaving)
	}
	return m
}

// replacedBy is beside, but of several it prefers one that does not belong.
func (s *sequencer) replacedBy(p *peer) *peer {
	rival, target := s.beside(p), s.node.target(s.shard)
	for _, q := range s.latest.voters {
		if rival != nil && target.has(rival) && !target.has(q) && p.site().To(q.site()) == p.site().To(rival.site()) {
			return q
		}
	}
	return rival
}

// mayFinishJoint reports whether the pair crowd each other, and enough of the rest work for one of the two to leave.
// No other change is then made, since by plain majority the log would not outlive their zone.
func (s *sequencer) mayFinishJoint() bool {
	m := s.latest
	return m.isJoint() && s.beside(m.voters[len(m.voters)-1]) != nil && m.staying.count(s.working)+1 >= witnessesAmong(len(m.voters)-1)
}

// endJoint goes on with the same voters by plain majority, unless that would stop the log. It reports whether it did.
func (s *sequencer) endJoint() bool {
	v := s.latest.voters
	if v.count(s.working) < v.majority() {
		return false
	}
	s.proposeVoters(membership{voters: v})
	return true
}

// undoJoint removes a newcomer that is gone, and reports whether it did. Unlike another removal, this needs
// no witnesses: the log is back with its former voters, and a majority of those has had a part in every decision since.
func (s *sequencer) undoJoint(target voters) bool {
	v := s.latest.voters
	newcomer := v[len(v)-1]
	if !s.latest.isJoint() || target.has(newcomer) || s.working(newcomer) || !s.latest.isQuorum(s.working) {
		return false
	}
	s.dropVoter(newcomer)
	return true
}
