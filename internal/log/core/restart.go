package core

import (
	"slices"

	"github.com/lanternwatch/shardlog/internal/base/wire"
)

// This file is the recovery that every replica goes through at every start.
//
// Raft's safety rests on two things that a replica remembers: the epochs in which it has
// voted, and the entries that it has acknowledged. A disk cannot tell that it is an old copy,
// so at any start a replica may have forgotten both. Each vote and acknowledgement that mattered
// was part of a majority, so the replica asks enough peers to meet every such majority. It
// takes their highest epoch as one in which it has voted, and their latest log as one that it
// has acknowledged.

// recoveryState is how far a replica has come with that.
type recoveryState uint8

const (
	// recovering replicas store entries, but neither vote, confirm nor count.
	recovering recoveryState = iota
	// catchingUp replicas know their catch-up target: an entry at or after all that they can have
	// acknowledged. They vote only for logs that reach it, and do not count toward a commit.
	catchingUp
	// recovered replicas have reached their catch-up target.
	recovered
)

// A round gathers reports on one log, from peers that know of this incarnation.
type round struct {
	serial  uint64
	reports []report
}

type report struct {
	from            *peer
	flags           flags
	epoch           epoch
	last            entryID
	members, latest membership
	// pledge is the one that the sender holds from this replica, if any.
	pledge *heldPledge
}

func (o *round) from(p *peer) *report {
	for i := range o.reports {
		if o.reports[i].from == p {
			return &o.reports[i]
		}
	}
	return nil
}

func (o *round) put(rep report) {
	if old := o.from(rep.from); old != nil {
		*old = rep
	} else {
		o.reports = append(o.reports, rep)
	}
}

// requiredVoters returns the voters that the round must hear from. They are the newest
// committed ones, unless the latest log holds a further change. That change may have been
// committed without any of the reporters knowing. If it was not, using it is still safe:
// it adds or removes one voter, so its majorities overlap those of the voters before it.
func (o *round) requiredVoters() membership {
	members := o.committedMembers()
	if best := o.best(func(*peer) bool { return true }); best != nil && best.latest.newerThan(members) {
		members = best.latest
	}
	return members
}

// committedMembers returns the newest that any report knows to be committed.
func (o *round) committedMembers() (members membership) {
	for _, rep := range o.reports {
		if rep.members.newerThan(members) {
			members = rep.members
		}
	}
	return members
}

// best returns the report with the latest undamaged log, or nil.
func (o *round) best(among func(*peer) bool) (best *report) {
	for i := range o.reports {
		rep := &o.reports[i]
		if rep.flags&flagDamaged == 0 && among(rep.from) && (best == nil || best.last.before(rep.last)) {
			best = rep
		}
	}
	return best
}

// A finding is what a round's reports amount to.
type finding uint8

const (
	tooFew finding = iota
	// enough means that every majority which this replica was ever part of has a witness.
	enough
	// enoughUnlessMoved is enough if these are still the log's voters. Those that
	// have left a log are no part of the minority that may fail, so all of them
	// may have been wiped or rolled back to before it moved.
	enoughUnlessMoved
	// enoughIfVouched means that a majority is intact, and not old by an operator's word.
	// That word covers the nodes that are gone, but those that answer must still be heard.
	enoughIfVouched
)

func (o *round) evaluate(m membership, self *peer) finding {
	v := m.voters
	heard, undamaged := v.count(func(p *peer) bool { return o.from(p) != nil }), v.count(o.undamaged)
	isRecovered := func(p *peer) bool { return o.undamaged(p) && o.from(p).flags&flagRecovered != 0 && p != self }
	// A replica without an entry may be a lost disk that was formatted again, and has not
	// met a peer that could tell it so. No operator's word makes it evidence.
	trusted := func(p *peer) bool {
		rep := o.from(p)
		return isRecovered(p) || o.undamaged(p) && rep.flags&flagVouched != 0 && rep.last.epoch > 0
	}
	switch {
	case m.isQuorum(isRecovered):
		return enough
	case m.isQuorum(trusted):
		return enoughIfVouched
	case heard == len(v) && undamaged >= v.majority():
		return enoughUnlessMoved
	case heard == len(v) && len(v) > 2 && o.meetsEveryQuorum(m) && o.meetsEveryQuorum(o.committedMembers()):
		// Half will do while a voter is being replaced, and there is an even number. The two may share a host, and be
		// lost together. The change may not have been committed, so the voters before it must be met as well.
		return enoughUnlessMoved
	}
	return tooFew
}

func (o *round) undamaged(p *peer) bool {
	rep := o.from(p)
	return rep != nil && rep.flags&flagDamaged == 0
}

// meetsEveryQuorum reports whether each has a voter that reports an undamaged log.
func (o *round) meetsEveryQuorum(m membership) bool {
	return !m.isQuorum(func(p *peer) bool { return !o.undamaged(p) })
}

// spareWitnesses is how many of the nodes that a log may have gone to need not
// say that it has not. Once a log has moved, either one of its former voters
// still knows, or more of its present ones do than this: removeVoter sees to that.
const spareWitnesses = 1

// unheardWitnesses returns up to most of those that the log may have gone to, and that the round lacks.
func (r *replica) unheardWitnesses(most int) (unheard voters) {
	for _, p := range r.node.peers {
		if len(unheard) < most && r.round.from(p) == nil && (p.alive || r.round.names(p)) {
			unheard = append(unheard, p)
		}
	}
	return unheard
}

// names reports whether p is a node that the log may have moved to, and so has to be asked.
//
// This node's own member list is not enough, because it may be as old as this process, and
// the log may have moved to nodes that were added since. But a former voter can forget a
// move only by starting again on an old or empty disk, and at that start it reads a list with
// every node that had been added by then. So the reporter that started last names nodes that
// knew of the move at the time. They have not restarted since, or they would be that reporter.
// Hence the reporters' lists count too.
//
// The list of a reporter that is itself on nobody's list is left out. The argument does not
// need it, and it may name nodes that are long gone, for which the round would wait for ever.
func (o *round) names(p *peer) bool {
	named := func(q *peer) bool {
		return q.mayHoldLogs || slices.ContainsFunc(o.reports, func(rep report) bool { return rep.from.memberList.has(q) })
	}
	return p.mayHoldLogs || slices.ContainsFunc(o.reports, func(rep report) bool { return rep.from.memberList.has(p) && named(rep.from) })
}

// mayHaveMoved reports whether the round needs the witnesses as well as the voters.
func (r *replica) mayHaveMoved() bool {
	return r.recoveryState != recovered && r.round.evaluate(r.round.requiredVoters(), r.node.self) == enoughUnlessMoved
}

// probeTargets returns those that the round has to ask. If the voters have no more
// to say and that settles nothing, another node may know where the log has gone.
func (r *replica) probeTargets() voters {
	o, v := r.round, r.round.requiredVoters().voters
	awaited := func(p *peer) bool { return p.mayHoldLogs && o.from(p) == nil }
	finding := o.evaluate(o.requiredVoters(), r.node.self)
	votersHeard := v.count(awaited) == 0 || r.node.vouched || finding == enoughIfVouched
	if r.recoveryState != recovered && votersHeard && finding != enough {
		return slices.Clip(r.node.peers)
	}
	return v
}

func (r *replica) flags() flags {
	vouched := r.node.vouched && !r.lacksPledged()
	return flagIf(r.recoveryState == recovered, flagRecovered) | flagIf(r.damaged, flagDamaged) | flagIf(r.uninitialized, flagUninitialized) |
		flagIf(r.hasGaps(), flagHasGaps) | flagIf(vouched, flagVouched) | flagIf(r.unused(), flagUnused)
}

// reportFlags is the flags for a report. A replica with gaps may not campaign, so it must
// not set a catch-up target that no other could reach.
func (r *replica) reportFlags() flags {
	if r.hasGaps() {
		return r.flags()&^flagRecovered | flagDamaged
	}
	return r.flags()
}

// probe starts a round, or asks everyone again in the one that is running.
func (r *replica) probe() {
	if r.round == nil {
		r.node.rounds++
		r.round = &round{serial: r.node.rounds}
	}
	r.sendProbes(nil)
	r.concludeRound()
}

// restartRound drops the reports so far. It is called when a node restarts, since its new run
// may have forgotten what the old one reported, and when a member list changes, since the
// argument at round.names needs every report to be later than the lists that the round uses.
func (r *replica) restartRound() {
	if r.round != nil {
		r.round, r.probed, r.tries = nil, nil, 0
		r.wake(0)
	}
}

// sendProbes probes the nodes that the round needs, apart from those already asked.
func (r *replica) sendProbes(asked voters) {
	n := r.node
	r.round.put(report{n.self, r.reportFlags(), r.epoch, r.last(), r.members, r.latest, nil})
	n.buf = r.members.append(n.buf[:0])
	voters := r.round.requiredVoters().voters
	for _, p := range r.probeTargets() {
		// A witness seldom has news, and there are as many as nodes.
		if p != n.self && !asked.has(p) && (voters.has(p) || r.round.from(p) == nil || r.tries > triesBeforeWideSearch) {
			r.sendProbe(p, r.round.serial, n.buf)
		}
	}
}

// sendProbe does nothing until p has read the last one. Thousands of logs recover at once, and if they
// went by their timers alone, their repeats would keep a busy peer from ever coming to the end of them.
func (r *replica) sendProbe(p *peer, serial uint64, members []byte) {
	if p.index >= len(r.probed) {
		r.probed = append(r.probed, make([]uint64, len(r.node.peers)-len(r.probed))...)
	}
	if p.alive && p.acked >= r.probed[p.index] {
		r.probed[p.index] = p.sent + 1
		r.send(p, message{kind: msgProbe, serial: serial, body: members})
	}
}

const (
	// triesBeforeWideSearch comes to a few seconds, by when an ordinary election is over.
	triesBeforeWideSearch = 4
	// noRound is the serial of a probe whose report is no evidence for a recovery.
	noRound = 0
)

// searchWidely looks for the sequencer among the nodes that the round does not ask. While this node was
// away, all the other voters that it knows of may have been replaced and switched off, and nobody
// writes to a former voter. The sequencer answers as it does any probe, so the replica is still
// dropped only by onRetire, and never because its voters are silent or no longer members.
func (r *replica) searchWidely() {
	n := r.node
	var asked voters
	if r.round != nil {
		asked = r.probeTargets()
	}
	n.buf = r.members.append(n.buf[:0])
	for _, p := range n.peers {
		if !asked.has(p) {
			r.sendProbe(p, noRound, n.buf)
		}
	}
}

func (r *replica) onProbe(from *peer, m *message) {
	n := r.node
	in := wire.NewReader(m.body)
	members := n.readMembership(in)
	if in.Done() != nil {
		return
	}
	r.hearOfMembers(members)
	r.disownReplacedHolder(from)
	r.onSearchBy(from, m)
	if r.seq != nil {
		r.seq.writeTail()
	}
	last := r.last()
	n.buf = r.appendHeldPledge(r.latest.append(r.members.append(n.buf[:0])), from)
	r.sendSynced(from, message{
		kind: msgReport, serial: m.serial, flags: r.reportFlags(), lastEpoch: last.epoch, pos: last.pos, body: n.buf,
	})
}

// hearOfMembers tells an uninitialized replica whose log it may be part of.
func (r *replica) hearOfMembers(members membership) {
	if r.uninitialized && members.newerThan(r.members) {
		r.members, r.latest = members, members
		r.wake(0)
	}
}

func (r *replica) onReport(from *peer, m *message) {
	if m.serial != noRound && (r.round == nil || r.round.serial != m.serial) {
		return
	}
	in := wire.NewReader(m.body)
	rep := report{from, m.flags, m.epoch, m.last(), r.node.readMembership(in), r.node.readMembership(in), r.node.readHeldPledge(in)}
	if in.Done() != nil {
		return
	}
	r.endPledgeIfMoved(rep.members) // or it would ignore a new sequencer that wants it back
	if m.serial == noRound {
		return
	}
	if h := rep.pledge; h != nil && r.recoveryState != recovered {
		r.bind(from, h.absent, rep.members.pos)
		r.pledgedLast = h.last
		r.pledge.covered = rep.flags&flagRecovered != 0 && rep.latest.pos == rep.members.pos && !rep.last.before(h.last)
	} else if r.pledge != nil && r.pledge.holder == from {
		r.pledge.covered = false
	}
	asked := r.probeTargets()
	r.hearOfMembers(rep.members)
	r.round.put(rep)
	r.sendProbes(asked)
	r.concludeRound()
}

// roundIsComplete reports whether the round has all the reports that it needs.
func (r *replica) roundIsComplete(required membership) bool {
	o, requiredVoters := r.round, required.voters
	switch finding := o.evaluate(required, r.node.self); {
	case finding == tooFew:
		return false
	case finding == enough || r.recoveryState == recovered:
		return true
	case finding == enoughIfVouched:
		stopped := func(p *peer) bool { return r.node.vouched && !r.node.answering.has(p) }
		awaited := func(p *peer) bool { return o.from(p) == nil && (p.alive || requiredVoters.has(p) && !stopped(p)) }
		return !slices.ContainsFunc(r.node.peers, awaited) && r.clientsAgree()
	}
	return len(r.unheardWitnesses(spareWitnesses+1)) <= spareWitnesses && r.clientsAgree()
}

func (r *replica) concludeRound() {
	o, self := r.round, r.node.self
	required := o.requiredVoters()
	requiredVoters := required.voters
	if pledged := r.withPledge(requiredVoters); pledged != nil {
		o = pledged
	} else if !r.roundIsComplete(required) {
		return
	}
	if r.recoveryState != recovered && r.awaitsFounders(o, requiredVoters) {
		return
	}
	r.round = nil
	if r.recoveryState == recovered {
		return // the round only looked for the sequencer
	}
	for _, rep := range o.reports {
		r.raiseEpoch(rep.epoch)
	}
	if r.recoveryState == recovering {
		if r.vote == 0 { // it may have voted in this epoch and forgotten
			r.vote = self.id
		}
		r.tries = 0
		r.snooze(r.campaignDelay())
	}
	r.recoveryState = catchingUp
	r.catchUpTarget = o.best(requiredVoters.has).last
	if r.checkCaughtUp() && r.leader != nil {
		r.ack(true)
	}
}

// checkCaughtUp ends the recovery if the replica has reached its catch-up target, and reports whether it did.
func (r *replica) checkCaughtUp() bool {
	if r.recoveryState != catchingUp || r.uninitialized || r.last().before(r.catchUpTarget) {
		return false
	}
	r.recoveryState = recovered
	if r.damaged {
		r.damaged = false
		r.checkpoint()
	}
	r.storePledge()
	r.reviewPledges()
	return true
}
