package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/logtypes"
	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// A replica B that restarts has to learn all that it may have acknowledged, and
// every epoch in which it may have voted. With voters A, B and C, that takes both
// others, because B may have formed a majority with either one.
//
// So while C is gone, B pledges to A that it will be part of no majority without
// A, and tells A its epoch and its last entry at that moment. Whatever B has done
// is then covered: before the pledge by what it told A, and since by A's own log
// and epoch. If B restarts, A's report and the pledge are as good as reports from
// A and C. B's disk is trusted no more than before: it must still reach that catch-up target.
//
// The invariant is that B is bound for as long as A holds the pledge:
//
//   - B is bound before it answers, and A holds a pledge only in answer to its latest request,
//     which is never older than the last run of B that A has heard from.
//   - A sends a release only while it neither holds nor asks for a pledge. The release names
//     a token that B has replaced if it has been asked again since, so a late one does nothing.
//   - A new run of B is bound by A's report, without which it can't come to count.
//   - B is otherwise freed only by a committed change of voters, which took A's part.
//     News that A has restarted is not enough: it may be a late frame from an earlier run.
//
// All that holds for one process of A. But A may be frozen and replaced, its replacement may release B,
// and the first process may then thaw with a pledge that has ended. Only B can have heard of both.
// So B's disk names the process that holds its pledge, and B relies on no other: see mayRelyOn.
//
// Timers decide only when a pledge is asked for. journal/log-pledges.md has the whole argument.

// A pledge is what binds a replica to form majorities only with the holder.
type pledge struct {
	holder, absent *peer
	// token is drawn anew each time that the replica is bound, and a release must name it.
	token   uint64
	members logtypes.Position // of the voters that it is for
	// number counts this run's pledges, so that an operator voids only those that were surveyed.
	number uint64
	// heldBy is the holder's process, until another has been heard of.
	heldBy run
	// covered means that the holder's last report offered the pledge, and had all that it names.
	covered bool
}

// A heldPledge is one that a replica has asked for. It is never written to disk.
type heldPledge struct {
	giver, absent *peer
	serial        uint64
	members       logtypes.Position
	// given is set once the giver is bound. Its last entry is as of then. The epoch is the highest
	// that the giver had reached by then, or in which the holder has voted for it.
	given bool
	token uint64
	epoch epoch
	last  entryID
}

// gone reports whether p is unlikely to be back soon. One that refuses connections
// will have to restart, and then needs both its peers anyway, so a pledge costs
// nothing. One that is only silent may return to find the holder gone in its turn.
func (n *Node) gone(p *peer) bool {
	return n.hung(p) || !p.alive && (p.refuses || n.now-p.changedAt >= n.cfg.Tuning.GoneAfter)
}

// takesForGone also goes by the holder's verdict. A new run would otherwise wait
// GoneAfter again before it asked, and the holder could not restart meanwhile.
func (r *replica) takesForGone(p *peer) bool {
	return p != r.node.self && (r.node.gone(p) || r.pledge != nil && r.pledge.absent == p && !p.alive)
}

// mayUsePledges reports whether the replica is one of three settled voters, and has forgotten nothing.
func (r *replica) mayUsePledges() bool {
	return r.recoveryState == recovered && len(r.members.voters) == 3 && r.latest.pos == r.members.pos && r.members.voters.has(r.node.self)
}

// reviewPledges asks for the pledge that is wanted now, and ends those that are not.
// It repeats whatever may have been lost, so it is safe to call at any time.
func (r *replica) reviewPledges() {
	n := r.node
	if h := r.held; h != nil && (!r.mayUsePledges() || h.members != r.members.pos || !n.absent(h.absent)) {
		r.held = nil
		r.send(h.giver, r.releaseOf(h.token))
	}
	if r.held == nil && r.mayUsePledges() {
		voters := r.members.voters
		absent := slices.IndexFunc(voters, r.takesForGone)
		giver := slices.IndexFunc(voters, func(p *peer) bool { return p != n.self && !n.absent(p) })
		if absent >= 0 && giver >= 0 {
			n.rounds++
			r.held = &heldPledge{giver: voters[giver], absent: voters[absent], serial: n.rounds, members: r.members.pos}
		}
	}
	r.requestPledge()

	r.endPledgeIfMoved(r.members)
	if r.pledge != nil && !n.absent(r.pledge.absent) && r.pledge.holder.alive {
		r.send(r.pledge.holder, message{kind: msgStillBound, serial: r.pledge.token})
	}
}

func (r *replica) requestPledge() {
	if h := r.held; h != nil && !h.given && h.giver.alive {
		r.sendSynced(h.giver, message{kind: msgRequestPledge, serial: h.serial, pos: h.members})
	}
}

func (r *replica) onRequestPledge(from *peer, m *message) {
	self, voters := r.node.self, r.members.voters
	if !r.mayUsePledges() || m.pos != r.members.pos || !voters.has(from) {
		return
	}
	absent := voters[slices.IndexFunc(voters, func(p *peer) bool { return p != self && p != from })]
	r.endPledgeIfMoved(r.members)
	if !r.node.absent(absent) || r.pledge != nil && r.pledge.holder != from {
		return
	}
	r.bind(from, absent, m.pos)
	r.storePledge()
	if r.seq != nil { // or a crash could leave a catch-up target that no log reaches
		r.seq.writeTail()
	}
	last := r.last()
	r.node.buf = wire.AppendUint64(r.node.buf[:0], r.pledge.token)
	r.sendSynced(from, message{kind: msgPledge, serial: m.serial, lastEpoch: last.epoch, pos: last.pos, body: r.node.buf})
	r.requestPledge() // the holder may not have missed the absent one yet when it was first asked
}

func (r *replica) bind(holder, absent *peer, members logtypes.Position) {
	n := r.node
	n.pledges++
	r.pledge = &pledge{holder: holder, absent: absent, members: members, token: n.cfg.Rand.Uint64(), number: n.pledges, heldBy: holder.run()}
	// Entries that came from another sequencer before this run was bound must not be acknowledged now.
	if r.leader != nil && r.leader != holder {
		r.forgetLeader(r.leader)
	}
}

// storePledge has the disk name the process that holds the pledge, or none. Only a replica that has
// recovered may name one: it would otherwise be taking a thawed process's word for its own disk's.
func (r *replica) storePledge() {
	var holder run
	if r.pledge != nil && r.recoveryState == recovered {
		holder = r.pledge.heldBy
	}
	if r.pledgedTo != holder {
		r.pledgedTo = holder
		r.writeVote()
	}
}

// disownReplacedHolder comes before each report. While the pledge stands, no other process of the holder's can
// recover without this replica's report, and the report waits until the disk no longer names the first one.
func (r *replica) disownReplacedHolder(asker *peer) {
	if r.pledge != nil && r.pledge.holder == asker && r.pledge.heldBy != asker.run() {
		r.pledge.heldBy = run{}
	}
	if r.pledgedTo.node == asker.id && r.pledgedTo != asker.run() {
		r.pledgedTo = run{}
		r.writeVote()
	}
}

// mayRelyOn reports whether p's word that it holds a pledge is known not to come from a process that was
// replaced. The replica's own disk shows that by naming it. An empty disk, a damaged one, or a copy from before
// the pledge shows nothing, and it takes an operator's word. A copy from while the pledge stood passes for
// the replica's own. If p is out of date too, that is a majority rolled back together, which no rule can detect.
func (r *replica) mayRelyOn(p *peer) bool {
	return r.pledgedTo == p.run() && !r.damaged || r.node.vouched && r.node.answering.has(p)
}

func (r *replica) onPledge(from *peer, m *message) {
	h := r.held
	if h == nil || h.giver != from || h.serial != m.serial {
		return
	}
	h.token = wire.NewReader(m.body).Uint64()
	if !h.given {
		h.given, h.epoch, h.last = true, max(m.epoch, h.epoch), m.last()
	}
}

// castVote votes in the present epoch. A held pledge notes only votes for its giver. The giver may never
// hear of an epoch in which the holder voted for another, and may use it with the holder's replacement.
func (r *replica) castVote(candidate *peer) {
	r.vote = candidate.id
	if r.held != nil && r.held.giver == candidate {
		r.held.epoch = r.epoch
	}
}

// renewPledgeRequest is called on news that p has restarted. Its new run is not bound, so
// an answer from the old one must not be held. That may yet arrive under a higher incarnation.
func (r *replica) renewPledgeRequest(p *peer) {
	if h := r.held; h != nil && !h.given && h.giver == p {
		r.node.rounds++
		h.serial = r.node.rounds
	}
}

// onStillBound handles the news that the giver hears from the absent voter. It could
// then restart without a pledge, and with one it could not outlive this replica.
func (r *replica) onStillBound(from *peer, m *message) {
	if r.held != nil && r.held.giver == from {
		r.held = nil
	}
	r.send(from, r.releaseOf(m.serial))
}

// releaseOf tells the giver how far this replica's log went when its process started, if it still does.
func (r *replica) releaseOf(token uint64) message {
	last := r.lastAtStart
	if r.last().before(last) {
		last = r.last()
	}
	return message{kind: msgRelease, serial: token, lastEpoch: last.epoch, pos: last.pos}
}

// onRelease frees the replica. This process may have been frozen and replaced meanwhile, by one that
// recovered by the pledge, so that the holder alone heard of it. A holder that has restarted since
// cannot say so. But it started with all that the replacement acknowledged, so a replica that has less recovers anew.
func (r *replica) onRelease(from *peer, m *message) {
	if r.pledge == nil || r.pledge.holder != from || r.pledge.token != m.serial {
		return
	}
	r.endPledge()
	if r.last().before(m.last()) && (r.recoveryState == recovered || r.recoveryState == catchingUp && r.catchUpTarget.before(m.last())) {
		r.restartRound()
		r.startOver()
	}
}

func (r *replica) endPledgeIfMoved(committed membership) {
	if r.pledge != nil && committed.pos > r.pledge.members {
		r.endPledge()
	}
}

func (r *replica) endPledge() {
	r.pledge, r.tries = nil, 0
	r.storePledge()
	r.wake(retryAfter)
}

// breaksPledge reports whether acting on a message could make a majority without the holder.
// That leaves the replica following and voting for nobody else. As a sequencer it may count a
// fourth voter, since three of four, without the absent one, still include the holder.
func (r *replica) breaksPledge(from *peer, m *message) bool {
	if r.pledge == nil || from == r.pledge.holder {
		return false
	}
	switch m.kind {
	case msgVote, msgAck, msgConfirmed:
		return from == r.pledge.absent
	case msgPreVote, msgRequestVote, msgAppend, msgConfirm, msgSnapshotEntries, msgSnapshotState, msgTimeoutNow, msgTrimmed:
		return true
	}
	return false
}

// appendHeldPledge ends a report to p with the pledge that p has given, if that is still good.
func (r *replica) appendHeldPledge(dst []byte, p *peer) []byte {
	h := r.held
	if h == nil || !h.given || h.giver != p || r.members.pos != h.members {
		return dst
	}
	dst = wire.AppendUvarint(wire.AppendUint64(dst, uint64(h.absent.id)), h.epoch)
	return wire.AppendUvarint(wire.AppendUvarint(dst, h.last.epoch), h.last.pos)
}

func (n *Node) readHeldPledge(in *wire.Reader) *heldPledge {
	if in.Len() == 0 {
		return nil
	}
	absent := n.parseVoters(in.Raw(8))
	if len(absent) == 0 {
		return nil
	}
	return &heldPledge{
		absent: absent[0], epoch: epoch(in.Uvarint()),
		last: entryID{epoch(in.Uvarint()), logtypes.Position(in.Uvarint())},
	}
}

// lacksPledged reports whether a pledge has shown that this disk is an old copy.
// It is then no more evidence than a damaged one, whatever an operator says.
func (r *replica) lacksPledged() bool {
	return r.recoveryState != recovered && r.last().before(r.pledgedLast)
}

// outlived reports whether this disk shows that the pledge in a report has ended, whatever an operator says. Its holder may have been
// frozen, and replaced by a process that released it. While a pledge stands, the giver takes entries only from that
// very holder, whose log then has their epoch, or orders them itself by that holder's vote. An entry of a later epoch refutes it.
func (r *replica) outlived(rep report) bool {
	return r.last().epoch > max(rep.pledge.epoch, rep.last.epoch)
}

// withPledge returns the round with a pledge in place of the absent voter's report, or nil if it has none to use.
func (r *replica) withPledge(requiredVoters voters) *round {
	o := r.round
	for _, rep := range o.reports {
		h := rep.pledge
		if h == nil || rep.flags&flagRecovered == 0 || !r.node.absent(h.absent) || o.from(h.absent) != nil || !r.mayRelyOn(rep.from) || r.outlived(rep) {
			continue
		}
		if rep.latest.pos == rep.members.pos && slices.Equal(rep.members.voters, requiredVoters) {
			standIn := report{from: h.absent, flags: flagRecovered, epoch: h.epoch, last: h.last}
			return &round{reports: append(slices.Clone(o.reports), standIn)}
		}
	}
	return nil
}
