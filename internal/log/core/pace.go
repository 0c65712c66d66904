package core

import (
	"slices"
	"time"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// An election takes two fsyncs in a row, and each may wait behind another. With fixed timers, disks
// that take seconds would have every election begun again before it could end, and every node shun
// work as if the others were faster. So the timers that wait for disks go by their pace.
//
// They go by the pace of a majority, so that one slow node among fast ones holds up nobody.
// None of this bears on safety: it decides only when a replica campaigns, supports a pre-vote,
// hands over or takes entries, and never how it votes or what it acknowledges.

const (
	// minPace is the least that counts. The fixed timers allow for anything faster.
	minPace = retryAfter
	// maxPace keeps a disk that has hung from putting off every timer for as long again.
	maxPace = 30 * second
	// batchesPerElection is the candidate's vote and then a voter's, each behind a batch that was already under way.
	batchesPerElection = 4
	// balancePace is the pace from which an even spread of sequencers is not worth an election.
	balancePace = second
	// remeasureAfter is how long a disk whose last batch was slow may be idle before it is tried again.
	remeasureAfter = 5 * second
)

// noteBatch takes the time that a batch took. A long one is remembered over the next few, since
// a swamped disk is erratic. It is not forgotten with time: an idle disk has shown nothing better.
func (s *space) noteBatch(took Ticks) {
	if took < minPace {
		s.batchTime = 0
	} else {
		s.batchTime = min(max(took, s.batchTime*3/4), maxPace)
	}
}

// remeasure gives an idle disk the chance to show that it is fast again. Until it has, an election
// or a transfer that loses one message would be waited for at the old pace, which may be minutes.
func (n *Node) remeasure() {
	s := &n.space
	if s.batchTime > 0 && !s.writing && !n.wal.HasWork() && n.now-s.idleSince >= remeasureAfter {
		n.writeInert(logtypes.Control, recordChunk, func(dst []byte) []byte {
			return appendEntries(wire.AppendUvarint(wire.AppendUvarint(dst, 0), 0), nil)
		})
	}
}

// delayOf returns how long work waits for a node, as that node tells its peers. It allows for the
// next batch even while there is none, or an idle node would seem faster than one with the same disk.
func (n *Node) delayOf(p *peer) time.Duration {
	if p != n.self {
		return p.delay
	}
	batch := n.space.batchTime
	if age := n.now - n.space.writingSince; n.space.writing && age >= minPace {
		batch = max(batch, age)
	}
	return max(p.delay, time.Duration(batch)*TickInterval)
}

// paceOf returns the time to allow for one of a node's batches, beyond the fixed timers.
func (n *Node) paceOf(p *peer) Ticks { return paceFor(n.delayOf(p)) }

func paceFor(delay time.Duration) Ticks {
	if pace := Ticks(delay / TickInterval); pace >= minPace {
		return min(pace, maxPace)
	}
	return 0
}

// pace returns that of the fastest majority of the log's live voters, or zero if there is none.
func (r *replica) pace() Ticks {
	paces := make([]Ticks, 0, maxVoters)
	for _, p := range r.latest.voters {
		if p.alive {
			paces = append(paces, r.node.paceOf(p))
		}
	}
	if !r.latest.quorumAlive() {
		return 0
	}
	slices.Sort(paces)
	return paces[min(len(paces), r.latest.voters.majority())-1]
}

// batchIsOverdue reports whether the batch under way has taken long, and much longer than the peers' do.
func (n *Node) batchIsOverdue() bool {
	age := n.now - n.space.writingSince
	if !n.space.writing || age <= stalledAfter {
		return false
	}
	median, _ := n.medianPeerDelay()
	return age > min(slowFactor*paceFor(median), maxPace)
}

// hungFor reports whether p has said that its disk has kept it stalled for so long.
func (n *Node) hungFor(p *peer, long Ticks) bool {
	return p.health&stalled != 0 && n.delayOf(p) >= time.Duration(long)*TickInterval
}

// hung reports whether p's disk has stalled for as long as makes a silent node gone.
func (n *Node) hung(p *peer) bool { return n.hungFor(p, n.cfg.Tuning.GoneAfter) }

// absent reports whether p is of no use as a voter. One whose disk hangs still echoes
// heartbeats, but every vote, report and acknowledgement of its waits for that disk.
func (n *Node) absent(p *peer) bool { return !p.alive || n.hung(p) }

// leavesElectionsToOthers reports whether this node is stalled, and a majority of the voters is not.
func (r *replica) leavesElectionsToOthers() bool {
	able := func(p *peer) bool { return p.alive && p.health&stalled == 0 }
	return !able(r.node.self) && r.latest.isQuorum(able)
}

// outpaces reports whether p is enough faster than this node to be worth an election. That p is
// not stalled at this moment says little: between two long batches, no node is.
func (n *Node) outpaces(p *peer) bool {
	return n.paceOf(p) == 0 || slowFactor*p.delay <= n.delayOf(n.self)
}

// A candidacy is the last campaign that a replica knows to be under way, its own included.
type candidacy struct {
	candidate *peer // nil once the log has a sequencer
	epoch     epoch // that it is for
	since     Ticks
}

func (r *replica) noteCandidacy(p *peer, e epoch) { r.candidacy = candidacy{p, e, r.node.now} }

// notePreVote is for a pre-vote that this replica supports. Nothing more is heard of the campaign until
// the candidate's vote is durable. It counts once in an epoch, so that one who can't win holds up nobody for good.
func (r *replica) notePreVote(p *peer, e epoch) {
	if c := r.candidacy; c.candidate == nil || !c.candidate.alive || c.epoch < e {
		r.noteCandidacy(p, e)
	}
}

// awaitsCandidate reports whether a campaign may only be waiting for disks. Meanwhile the replica begins no
// other, and supports no rival's pre-vote. It goes by the pace as it is now, which the campaign itself may reveal.
func (r *replica) awaitsCandidate() bool {
	c := r.candidacy
	return c.candidate != nil && c.candidate.alive && r.node.now-c.since < batchesPerElection*r.pace()
}
