package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/log/placement"
	"github.com/lanternwatch/shardlog/internal/log/wal"
)

// An election is a campaign to be the sequencer, or the pre-vote that comes before one.
type election struct {
	preVote uint64 // the pre-vote's serial, or zero for a campaign
	yes     voters
}

// withdraw removes p's support.
func (b *election) withdraw(p *peer) {
	b.yes = slices.DeleteFunc(b.yes, func(q *peer) bool { return q == p })
}

// tally adds p's support and reports whether that makes a quorum.
func (b *election) tally(p *peer, m membership) bool {
	if !b.yes.has(p) {
		b.yes = append(b.yes, p)
	}
	return m.isQuorum(b.yes.has)
}

// campaignDelay lets the log's favourite among the live replicas go first, so that
// votes are rarely split and sequencers end up evenly spread. Slow nodes go last.
func (r *replica) campaignDelay() Ticks {
	own := placement.Score(r.shard, r.node.self.id)
	ahead := r.latest.voters.count(func(p *peer) bool {
		if p.keepsUp() != r.node.self.keepsUp() {
			return p.alive && p.keepsUp()
		}
		return p.alive && placement.Score(r.shard, p.id) > own
	})
	return Ticks(ahead) * staggerBy
}

func (r *replica) mayCampaign() bool {
	self := r.node.self
	return r.recoveryState == recovered && r.halted == nil && !r.outvoted && !r.hasGaps() && !r.leavesElectionsToOthers() &&
		r.latest.voters.has(self) && r.latest.quorumAlive()
}

// awaitsFavourite reports whether a new log's first election is still left to the replica that it would be handed
// to anyway. Founders end their recovery seconds apart, which is far more than campaignDelay allows for.
func (r *replica) awaitsFavourite() bool {
	return r.last().epoch == 0 && r.tries <= favouriteTries && r.campaignDelay() > 0
}

func (r *replica) startPreVote() {
	r.node.rounds++
	r.election = &election{preVote: r.node.rounds}
	r.sendToVoters(message{kind: msgPreVote, serial: r.election.preVote})
	if r.election.tally(r.node.self, r.latest) {
		r.campaign()
	}
}

func (r *replica) campaign() {
	r.raiseEpoch(r.epoch + 1)
	r.castVote(r.node.self)
	r.election = &election{}
	r.writeVote()
	r.noteCandidacy(r.node.self, r.epoch)
	r.snooze(r.backoff() + staggerBy) // two fsyncs are on the way
	r.sendToVoters(message{kind: msgRequestVote})
	if r.election.tally(r.node.self, r.latest) {
		r.node.soleCampaigns = append(r.node.soleCampaigns, soleCampaign{r, r.election, r.ticket})
	}
}

// A soleCampaign is that of a log's only voter. It is won once its vote is durable, or a
// power cut could free that vote for another. Other campaigns are not even sent before that.
type soleCampaign struct {
	replica  *replica
	election *election
	ticket   wal.Ticket
}

func (n *Node) resolveSoleCampaigns() {
	n.soleCampaigns = slices.DeleteFunc(n.soleCampaigns, func(b soleCampaign) bool {
		durable := b.ticket <= n.wal.Synced()
		if r := b.replica; durable && r.election == b.election && n.replicas[r.slot] == r && r.mayCampaign() {
			r.lead()
		}
		return durable
	})
}

func (r *replica) sendToVoters(m message) {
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
func (r *replica) wouldVoteFor(last entryID) bool {
	return r.recoveryState != recovering && !last.before(r.last()) && (r.recoveryState == recovered || !last.before(r.catchUpTarget))
}

// onSearchBy handles the news that p knows of no sequencer.
func (r *replica) onSearchBy(p *peer, m *message) {
	if r.seq != nil {
		r.seq.announceTo(p)
	} else if m.epoch >= r.epoch {
		r.forgetLeader(p)
	}
}

func (r *replica) onPreVote(from *peer, m *message) {
	r.onSearchBy(from, m)
	rival := r.awaitsCandidate() && from != r.candidacy.candidate
	yes := !r.hasLeader() && m.epoch >= r.epoch && !rival && !r.leavesElectionsToOthers() && r.wouldVoteFor(m.last())
	if yes {
		r.notePreVote(from, m.epoch+1)
		r.snooze(max(r.due-r.node.now, r.backoff()))
	}
	r.send(from, message{kind: msgPreVoteReply, serial: m.serial, flags: flagIf(yes, flagYes)})
}

func (r *replica) onPreVoteReply(from *peer, m *message) {
	if r.election == nil || r.election.preVote == 0 || r.election.preVote != m.serial {
		return
	}
	if m.epoch > r.epoch {
		r.raiseEpoch(m.epoch)
	} else if m.has(flagYes) && r.election.tally(from, r.latest) && !r.hasLeader() {
		r.campaign()
	}
}

func (r *replica) onRequestVote(from *peer, m *message) {
	if !r.hasLeader() && (r.vote == 0 || r.candidacy.epoch < r.epoch) { // it may win without this replica's vote
		r.noteCandidacy(from, r.epoch)
	}
	if r.vote != 0 && r.vote != from.id || !r.wouldVoteFor(m.last()) {
		return
	}
	r.castVote(from)
	r.writeVote()
	r.snooze(r.backoff() + staggerBy + r.campaignDelay())
	r.sendSynced(from, message{kind: msgVote, flags: flagYes})
}

func (r *replica) onVote(from *peer, m *message) {
	if r.election != nil && r.election.preVote == 0 && m.has(flagYes) && r.election.tally(from, r.latest) {
		r.lead()
	}
}
