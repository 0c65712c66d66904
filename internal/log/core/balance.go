package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/order"
)

// Each sequencer moves its own log toward where placement wants it, one step
// at a time: bring a learner up to date, make it a voter, remove a voter, hand
// over. Nodes that disagree about the members waste work and nothing else.

// sweep visits a share of the replicas at each tick.
type sweep struct {
	tick, number int
}

func (n *Node) tickSweep() {
	w, ticks := &n.sweep, int(n.cfg.Tuning.SweepEvery)
	for _, r := range n.replicas[w.tick*len(n.replicas)/ticks : (w.tick+1)*len(n.replicas)/ticks] {
		if r == nil {
			continue
		}
		r.tidy()
		if r.seq != nil {
			r.seq.dropWaiters(func(q request) bool { return q.session.client == nil })
			r.seq.rebalance()
		} else if r.hasLeader() && r.halted == nil && (r.slot+w.number)%n.cfg.Tuning.AuditEvery == 0 {
			// This is how a replica that missed its retirement finds out.
			r.ack(true)
		}
	}
	if w.tick++; w.tick == ticks {
		w.tick, w.number = 0, w.number+1
	}
}

func (n *Node) wanted(p *peer) bool {
	return p.listed && !p.draining && (p.alive || n.now-p.changedAt <= n.cfg.Tuning.ReplaceAfter)
}

// fit reports whether p has been up for long enough, and is well enough, to be given work.
func (n *Node) fit(p *peer) bool {
	return p.alive && p.health == 0 && (p == n.self || n.now-p.changedAt >= n.cfg.Tuning.SteadyAfter)
}

// target returns where the shard's replicas belong now.
func (n *Node) target(shard order.Shard) voters {
	n.candidates = n.candidates[:0]
	consider := func(p *peer) {
		if n.wanted(p) {
			n.candidates = append(n.candidates, placement.Node{ID: p.id, Host: p.host})
		}
	}
	consider(n.self)
	for _, p := range n.peers {
		consider(p)
	}
	v := make(voters, 0, n.cfg.Cluster.Replicas)
	for _, c := range placement.Choose(shard, n.candidates, n.cfg.Cluster.Replicas) {
		v = append(v, n.peersByID[c.ID])
	}
	return v
}

func (s *sequencer) rebalance() {
	n := s.node
	if !s.sealed() || s.latest.pos != s.members.pos || s.heir != nil {
		return
	}
	if n.self.health != 0 && s.handOver(func(*peer) bool { return true }) {
		return
	}
	if n.now >= n.membersAt && s.moveReplicas() || n.now-s.since < n.cfg.Tuning.SteadyAfter {
		return
	}
	own := placement.Score(s.shard, n.self.id)
	s.handOver(func(p *peer) bool { return n.wanted(p) && (!n.wanted(n.self) || placement.Score(s.shard, p.id) > own) })
}

// moveReplicas reports whether a change of voters is under way.
func (s *sequencer) moveReplicas() bool {
	n, target := s.node, s.node.target(s.shard)
	if s.learner != nil && (!target.has(s.learner.peer) || !s.learner.peer.alive) {
		s.dropFollower(s.learner)
	}
	if len(s.latest.voters) > n.cfg.Cluster.Replicas {
		return s.removeVoter(target)
	}
	for _, p := range target {
		if s.learner == nil && !s.latest.voters.has(p) && n.fit(p) && n.learners < maxLearners {
			s.setLearner(s.addFollower(p))
			s.wake(0)
		}
	}
	if s.learner != nil {
		s.promoteLearner()
		return true
	}
	return false
}

func (s *sequencer) setLearner(f *follower) {
	if s.learner != nil {
		s.node.learners--
	}
	if s.learner = f; f != nil {
		s.node.learners++
	}
}

// closeEnough is how far a learner may trail when it becomes a voter, since it
// may be needed for the very next commit.
const closeEnough = 256

func (s *sequencer) promoteLearner() {
	f := s.learner
	if s.heir == nil && f.counts() && f.match >= s.seal && f.match+closeEnough >= s.commit.pos {
		s.setLearner(nil)
		s.propose(entry{kind: entryMembers, data: append(slices.Clone(s.latest.voters), f.peer).append(nil)})
	}
}

func (s *sequencer) removeVoter(target voters) bool {
	n := s.node
	working := func(p *peer) bool { return p == n.self || p.alive && s.follower(p).counts() }
	var victim *peer
	for _, p := range s.latest.voters {
		if !target.has(p) && (victim == nil || working(victim) && (victim == n.self || !working(p))) {
			victim = p
		}
	}
	if victim == n.self { // a sequencer never removes itself
		return s.handOver(target.has)
	}
	rest := slices.DeleteFunc(slices.Clone(s.latest.voters), func(p *peer) bool { return p == victim })
	if up := rest.count(working); up < rest.majority() || up < len(rest) && working(victim) {
		return false
	}
	// Enough must know of the changes so far to stop the former voters from
	// reviving the log, after a minority has forgotten and spareWitnesses are silent.
	// One that lacks the seal could be outranked by a dead epoch's log that lacks the change.
	through := max(s.members.pos, s.seal)
	knowing := rest.count(func(p *peer) bool { return p == n.self || working(p) && s.follower(p).match >= through })
	if knowing < min(len(rest), rest.majority()+spareWitnesses) {
		return false
	}
	// The victim must not get the entry: it could then have the latest log and no right to bid.
	s.dropFollower(s.follower(victim))
	s.propose(entry{kind: entryMembers, data: rest.append(nil)})
	return true
}

func (s *sequencer) onMembersCommitted(before voters) {
	s.node.counters.MemberChanges++
	for _, p := range before {
		if !s.members.voters.has(p) && p != s.node.self {
			s.greet(p)
		}
	}
	s.rebalance()
}

// handOver picks the favourite among the acceptable voters, if there is one,
// and stops taking records until it has them all.
func (s *sequencer) handOver(acceptable func(*peer) bool) bool {
	for _, f := range s.followers {
		able := f != s.learner && s.node.fit(f.peer) && f.sound() && f.match+closeEnough >= s.commit.pos
		if able && acceptable(f.peer) &&
			(s.heir == nil || placement.Score(s.shard, f.peer.id) > placement.Score(s.shard, s.heir.peer.id)) {
			s.heir = f
		}
	}
	if s.heir == nil {
		return false
	}
	s.heirSince = s.node.now
	s.markDirty()
	s.wake(retryAfter)
	return true
}

func (s *sequencer) completeHandover() {
	if s.heir == nil || s.commit.pos < s.end() || s.heir.match < s.end() {
		return
	}
	s.sendEntries(s.heir, nil)
	s.send(s.heir.peer, message{kind: msgTakeOver})
	s.resign()
}
