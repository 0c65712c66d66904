package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/topology"
)

// Each sequencer moves its own log toward where placement wants it, one step
// at a time: bring a learner up to date, make it a voter, remove a voter, hand
// over. Some node will always have an old list of members, so an old list must be harmless:
//
//   - A node becomes a voter only on its own word, which it gives if it has read the list since
//     it started, and is active in it. One that leaves is the only node that is sure to have heard.
//   - A sequencer changes no voters until it has read the list, nor while a peer has a later one.
//     That covers a node that was removed while it was silent, and so never heard.
//
// And no change may weaken a log. Its voters keep to the topology's rule, or else it stays one short.
// They crowd a host or a zone only while one replaces another there, which is then the next to leave: see joint.go.
// A log that is found crowded, as when a cluster is given zones, gets less so with each step.

// sweep visits a share of the replicas at each tick.
type sweep struct {
	tick, number int
}

func (n *Node) tickSweep() {
	w, ticks := &n.sweep, int(n.cfg.Tuning.SweepEvery)
	for _, r := range n.replicas[w.tick*len(n.replicas)/ticks : (w.tick+1)*len(n.replicas)/ticks] {
		if r == nil || r.stop != nil || n.stopIfBroken(r) {
			continue
		}
		r.tidy()
		r.reviewPledges()
		if r.seq != nil {
			r.seq.dropWaiters(func(q request) bool { return q.session.client == nil })
			r.seq.rebalance()
		}
		if (r.slot+w.number)%n.cfg.Tuning.AuditEvery == 0 {
			r.audit()
		}
	}
	w.tick++
	if w.tick == ticks {
		w.tick, w.number = 0, w.number+1
	}
}

// audit is how a replica of an idle log finds out that the log has gone on without it.
// Nobody writes to a former voter, and its old peers still echo its heartbeats.
func (r *replica) audit() {
	if r.seq != nil {
		r.seq.askToConfirm()
	} else if r.hasLeader() && r.halted == nil {
		r.ack(true)
	}
}

// takesReplicas is this node's word that it may be made a voter.
func (n *Node) takesReplicas() bool { return n.membersRead && n.self.listed && !n.self.draining }

// hasLatestMembers reports whether this node has read the list of members, and no peer a later one.
func (n *Node) hasLatestMembers() bool {
	return n.membersRead && !slices.ContainsFunc(n.peers, func(p *peer) bool { return p.alive && p.membersVersion > n.self.membersVersion })
}

func (n *Node) wanted(p *peer) bool {
	patience := n.cfg.Tuning.ReplaceAfter
	isLost := !p.alive && n.now-p.changedAt > patience || n.hung(p) && n.hungFor(p, patience)
	return p.listed && !p.draining && p.health&holdsGivenUp == 0 && !isLost
}

// fit reports whether p has been up for long enough, and is well enough, to be given work.
// A slow node is fit, or a replica that belongs on it could never move.
func (n *Node) fit(p *peer) bool { return n.fitDespite(p, 0) }

func (n *Node) fitDespite(p *peer, tolerated health) bool {
	return p.alive && p.health&^(slow|tolerated) == 0 && (p == n.self || n.now-p.changedAt >= n.cfg.Tuning.SteadyAfter)
}

// target returns where the shard's replicas belong now.
func (n *Node) target(shard logtypes.Shard) voters {
	n.candidates = n.candidates[:0]
	consider := func(p *peer) {
		if n.wanted(p) {
			n.candidates = append(n.candidates, placement.Node{ID: p.id, Host: p.host, Zone: p.zone})
		}
	}
	consider(n.self)
	for _, p := range n.peers {
		consider(p)
	}
	v := make(voters, 0, n.cfg.Cluster.Replicas)
	for _, c := range placement.Choose(shard, n.candidates, n.rule) {
		v = append(v, n.peersByID[c.ID])
	}
	return v
}

// allTargets returns each slot's target. Ranking every node for every log would hold up
// a large cluster's node if it were done at each Status, so that waits for the nodes to change.
func (n *Node) allTargets() []voters {
	wanted := slices.DeleteFunc(append(voters{n.self}, n.peers...), func(p *peer) bool { return !n.wanted(p) })
	if n.targets == nil || !slices.Equal(wanted, n.targetsAmong) {
		n.targets, n.targetsAmong = make([]voters, len(n.replicas)), wanted
		for slot := range n.targets {
			n.targets[slot] = n.target(shardAt(slot))
		}
	}
	return n.targets
}

func (s *sequencer) rebalance() {
	n := s.node
	if !s.sealed() || s.latest.pos != s.members.pos || s.transferee != nil {
		return
	}
	better := func(p *peer) bool { return n.self.health&^(slow|stalled) != 0 || n.outpaces(p) }
	if n.self.health != 0 && s.transferLeadership(func(p *peer) bool { return p.keepsUp() && better(p) }) {
		return
	}
	if n.self.health&^slow != 0 && s.transferLeadership(better) || s.transferForRoom() {
		return
	}
	if !n.hasLatestMembers() || s.moveReplicas() || n.now-s.since < n.cfg.Tuning.SteadyAfter {
		return
	}
	own := placement.Score(s.shard, n.self.id)
	s.transferLeadership(func(p *peer) bool {
		quick := p.keepsUp() && max(s.pace(), n.paceOf(p)) < balancePace
		// One that is to leave would hand the log straight back, and each change begins a follower's snapshot anew.
		leaves := len(s.latest.voters) > n.cfg.Cluster.Replicas && !n.target(s.shard).has(p)
		return n.wanted(p) && !leaves && (!n.wanted(n.self) || quick && placement.Score(s.shard, p.id) > own)
	})
}

// moveReplicas reports whether a change of voters is under way.
func (s *sequencer) moveReplicas() bool {
	n, target := s.node, s.node.target(s.shard)
	if f := s.learner; f != nil && (!target.has(f.peer) || !s.mayJoin(f.peer)) {
		s.dropFollower(f)
		if !f.peer.takesReplicas {
			s.announceTo(f.peer) // so that it need not wait for its audit to be drained
		}
	}
	if len(s.latest.voters) > n.cfg.Cluster.Replicas && (s.undoJoint(target) || s.removeVoter(target)) {
		return true
	}
	// A node that crowds no voter goes first, since the log is never the weaker for it.
	for _, besideAVoter := range []bool{false, true} {
		for _, p := range target {
			if s.learner == nil && !s.latest.voters.has(p) && (s.beside(p) != nil) == besideAVoter &&
				n.fit(p) && s.mayJoin(p) && n.learners < maxLearners {
				s.setLearner(s.addFollower(p))
				s.wake(0)
			}
		}
	}
	if s.learner != nil {
		s.promoteLearner()
		return true
	}
	return false
}

// working reports whether a voter counts toward commits now.
func (s *sequencer) working(p *peer) bool {
	return p == s.node.self || !s.node.absent(p) && s.follower(p).counts()
}

// beside returns a voter that has to leave if p is to stay, or nil. Of several, it prefers a silent one.
func (s *sequencer) beside(p *peer) (rival *peer) {
	conflict := topology.Conflict(s.node.rule, p, s.latest.voters, (*peer).site)
	for _, q := range s.latest.voters {
		if conflict != topology.Apart && q != p && p.site().To(q.site()) == conflict && (rival == nil || s.node.absent(q)) {
			rival = q
		}
	}
	return rival
}

// spread returns the most voters, apart from one, among which none crowds another.
func (s *sequencer) spread(without *peer) int {
	apart := make(voters, 0, maxVoters)
	for _, p := range s.latest.voters {
		if p != without && topology.Conflict(s.node.rule, p, apart, (*peer).site) == topology.Apart {
			apart = append(apart, p)
		}
	}
	return len(apart)
}

// mayJoin reports whether p could be made a voter now, if it were up to date.
func (s *sequencer) mayJoin(p *peer) bool {
	v, replicas := s.latest.voters, s.node.cfg.Cluster.Replicas
	if !p.alive || !p.takesReplicas {
		return false
	}
	// If a third voter is lost for good while two crowd each other, neither of those may leave
	// until it has been replaced, and it may not leave before them. So that takes one voter more.
	stuck := len(v) > replicas && len(v) < maxVoters && s.spread(nil) <= replicas && v.count(s.working) < len(v) && !s.mayFinishJoint()
	switch leaving := s.beside(p); {
	case leaving == nil:
		return len(v) <= replicas || stuck
	case stuck:
		return s.node.absent(leaving) && s.beside(leaving) == nil
	default:
		// The two crowd each other until removeVoter can take one away, so that must be soon.
		return len(v) == replicas && s.spread(nil) == replicas && (s.node.absent(leaving) || v.count(s.working) == len(v))
	}
}

func (s *sequencer) setLearner(f *follower) {
	if s.learner != nil {
		s.node.learners--
	}
	s.learner = f
	if f != nil {
		s.node.learners++
	}
}

// closeEnough is how far a learner may trail when it becomes a voter, since it
// may be needed for the very next commit.
const closeEnough = 256

func (s *sequencer) promoteLearner() {
	f := s.learner
	caughtUp := f.counts() && f.match >= s.seal && f.match+closeEnough >= s.commit.pos
	if caughtUp && s.transferee == nil && s.latest.pos == s.members.pos && s.node.hasLatestMembers() && s.mayJoin(f.peer) {
		if s.latest.isJoint() {
			s.endJoint()
			return
		}
		s.setLearner(nil)
		s.proposeVoters(s.withVoter(f.peer))
	}
}

func (s *sequencer) proposeVoters(m membership) {
	s.propose(entry{kind: entryMembers, data: m.appendVoters(nil)})
}

// dropVoter does not send p the entry: it could then have the latest log and no right to campaign.
func (s *sequencer) dropVoter(p *peer) {
	s.dropFollower(s.follower(p))
	s.proposeVoters(membership{voters: s.latest.voters.without(p)})
}

// witnessesAmong is how many of the voters that remain must know of the changes so far, before another leaves: see removeVoter.
func witnessesAmong(remaining int) int { return min(remaining, remaining/2+1+spareWitnesses) }

func (s *sequencer) removeVoter(target voters) bool {
	n, v, working := s.node, s.latest.voters, s.working
	// One of the rivals is to leave. One that works does so only while all of them do.
	rivals := v
	if s.mayFinishJoint() {
		rivals = s.latest.pair()
	}
	leavers := slices.DeleteFunc(slices.Clone(rivals), target.has)
	if len(leavers) == 0 { // both of the pair belong after all, so one must come back in place of a third
		leavers = rivals
	}
	// If voters crowd each other, the last to leave must be among those.
	needed := min(s.spread(nil), n.cfg.Cluster.Replicas)
	var victim *peer
	for _, p := range leavers {
		if s.spread(p) >= needed && (victim == nil || working(victim) && (victim == n.self || !working(p))) {
			victim = p
		}
	}
	if victim == nil { // a node and its peers' list differ about its host
		return false
	}
	if victim == n.self { // a sequencer never removes itself
		return s.transferLeadership(target.has)
	}
	rest := v.without(victim)
	if rest.count(working) < rest.majority() || rivals.count(working) < len(rivals) && working(victim) {
		return false
	}
	// Once the log has left its former voters, all of them may lose or roll back their disks, and
	// then take the log to be theirs still. They ask the other nodes first, and go on if all but
	// spareWitnesses say that it has not moved (see restart.go). So the changes so far must be known
	// to more nodes than that, even after a minority of the present voters has forgotten them.
	//
	// A follower counts as knowing only if it also has the seal. Otherwise a log from an abandoned
	// epoch, without the change, could end in a later entry than its own and be preferred.
	// Only what is synced counts, on this node too: the others can commit a change without its disk.
	through := max(s.members.pos, s.seal)
	knowing := rest.count(func(p *peer) bool {
		if p == n.self {
			return s.synced >= through
		}
		return working(p) && s.follower(p).match >= through
	})
	if knowing < witnessesAmong(len(rest)) {
		return false
	}
	if s.latest.staying.has(victim) {
		return s.endJoint()
	}
	s.dropVoter(victim)
	return true
}

func (s *sequencer) onMembersCommitted(before voters) {
	s.node.counters.MemberChanges++
	for _, p := range before {
		if !s.members.voters.has(p) && p != s.node.self {
			s.announceTo(p)
		}
	}
	s.rebalance()
}

// transferLeadership picks the favourite among the acceptable voters, and reports whether there
// is one. The log takes no records until that one has them all, and has been told to campaign.
func (s *sequencer) transferLeadership(acceptable func(*peer) bool) bool {
	return s.transferDespite(0, acceptable)
}

// transferForRoom hands the log to a voter that is less short of room, if a majority could take records that this node must refuse.
func (s *sequencer) transferForRoom() bool {
	tolerated := lowOnSpace
	for _, lack := range []health{noCapacityToRemove, noCapacityToReclaim} {
		if s.node.self.health&lack != 0 && s.latest.isQuorum(func(p *peer) bool { return p.alive && p.health&lack == 0 }) &&
			s.transferDespite(tolerated, func(p *peer) bool { return !s.spares(s.follower(p)) }) {
			return true
		}
		tolerated |= lack
	}
	return false
}

func (s *sequencer) transferDespite(tolerated health, acceptable func(*peer) bool) bool {
	for _, f := range s.followers {
		able := f != s.learner && s.node.fitDespite(f.peer, tolerated) && f.sound() && f.match+closeEnough >= s.commit.pos
		if able && acceptable(f.peer) &&
			(s.transferee == nil || placement.Score(s.shard, f.peer.id) > placement.Score(s.shard, s.transferee.peer.id)) {
			s.transferee = f
		}
	}
	if s.transferee == nil {
		return false
	}
	s.transferSince = s.node.now
	s.markDirty()
	s.wake(retryAfter)
	return true
}

func (s *sequencer) completeTransfer() {
	if s.transferee == nil || s.upheld < s.end() || s.transferee.match < s.end() {
		return
	}
	s.sendEntries(s.transferee, nil)
	s.send(s.transferee.peer, message{kind: msgTimeoutNow})
	s.noteCandidacy(s.transferee.peer, s.epoch+1)
	s.resign()
}
